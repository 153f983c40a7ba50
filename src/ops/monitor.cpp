#include "ops/monitor.h"

namespace leash::ops {
namespace {

constexpr std::size_t kSamples = 600;

}  // namespace

void Monitor::update(Instant now, double unix_s, Round round) {
  round_ = std::move(round);
  registry_.update(now, round_.states, !unseen_relays(round_.states).empty());
  fleet_ = std::make_unique<Overview>(round_.states, registry_);
  findings_ = judge(*fleet_);
  history_.push_back({now, unix_s, fleet_->figures});
  if (history_.size() > kSamples) history_.pop_front();
}

States Monitor::states() const {
  States states = round_.states;
  states.set_gathered(true);
  states.clear_missing();
  for (auto& [relay, missing] : registry_.missing()) *states.add_missing() = std::move(missing);
  return states;
}

}  // namespace leash::ops
