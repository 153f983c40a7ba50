#include "ops/fleet/monitor.h"

#include <algorithm>

namespace leash::ops {

void Monitor::update(Instant now, double unix_s, Poll round, const Surroundings& region) {
  round_ = std::move(round);
  keep_outcomes(now);
  keep_orders();
  keyrings_.see(round_.states);
  registry_.note_drains(region.drained);
  registry_.update(now, round_.states, !unseen_relays(round_.states).empty());
  fleet_.emplace(round_.states, registry_, site_, region.shared);
  findings_ = judge(*fleet_);
  history_.push_back({now, unix_s, fleet_->figures});
  if (history_.size() > kSamples) history_.pop_front();
}

void Monitor::add(Finding finding) {
  findings_.insert(findings_.begin(), std::move(finding));
  std::erase_if(findings_, [](const Finding& found) { return found.level == Level::kWell; });
  std::ranges::stable_sort(findings_, std::greater(), &Finding::level);
}

States Monitor::states(Duration age) const {
  States states = round_.states;
  states.set_gathered(true);
  states.clear_missing();
  const auto ms = static_cast<std::uint32_t>(age / 1ms);
  for (RelayState& relay : *states.mutable_relays()) relay.set_age_ms(relay.age_ms() + ms);
  for (SilentRelay& relay : *states.mutable_silent()) relay.set_age_ms(relay.age_ms() + ms);
  for (Outcomes& calls : *states.mutable_outcomes()) calls.set_ago_ms(calls.ago_ms() + ms);
  for (auto& [relay, missing] : registry_.missing()) {
    for (RobotState& robot : *missing.mutable_robots()) robot.set_silent_ms(robot.silent_ms() + ms);
    for (ServerState& one : *missing.mutable_servers()) one.set_silent_ms(one.silent_ms() + ms);
    *states.add_missing() = std::move(missing);
  }
  return states;
}

void Monitor::keep_orders() {
  const auto& relays = round_.states.relays();
  const auto sure = std::ranges::find(relays, false, &RelayState::catching_up);
  auto& last = *round_.states.mutable_last_orders();
  if (sure != relays.end()) {
    orders_.assign(sure->orders().begin(), sure->orders().end());
    last.Clear();
  } else if (last.empty()) {
    last.Add(orders_.begin(), orders_.end());
  }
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
