#include "ops/fleet/monitor.h"

namespace leash::ops {

void Monitor::update(Instant now, double unix_s, Poll round) {
  round_ = std::move(round);
  keep_outcomes(now);
  registry_.update(now, round_.states, !unseen_relays(round_.states).empty());
  fleet_.emplace(round_.states, registry_);
  findings_ = judge(*fleet_);
  history_.push_back({now, unix_s, fleet_->figures});
  if (history_.size() > kSamples) history_.pop_front();
}

void Monitor::keep_outcomes(Instant now) {
  for (const RelayState& relay : round_.states.relays()) {
    calls_[{relay.name(), relay.boot()}] = {now,
                                            {relay.outcomes().begin(), relay.outcomes().end()}};
  }
  std::erase_if(calls_,
                [&](auto& relay) { return now - relay.second.first > kOutcomesOverMs * 1ms; });
  // Another watcher has done this already.
  if (!round_.states.outcomes().empty()) return;
  for (const auto& [relay, last] : calls_) {
    if (last.first == now) continue;
    for (const Outcomes& calls : last.second) {
      const Duration ago = calls.ago_ms() * 1ms + (now - last.first);
      if (ago > kOutcomesOverMs * 1ms) continue;
      (*round_.states.add_outcomes() = calls).set_ago_ms(ago / 1ms);
    }
  }
}

}  // namespace leash::ops
