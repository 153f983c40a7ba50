#include "relay/timing/outlook.h"

#include <algorithm>

namespace leash::relay {
namespace {

constexpr double kUnlikely = 0.01;

}  // namespace

void Forecast::add(const Attempt& attempt, const Gain& gain) {
  if (gain.chance < kUnlikely) return;
  for (Branch& branch : branches_) branch.chance *= 1 - gain.chance;
  Branch added{gain.chance, {attempt.window.ends_s, gain.speed / gain.chance}};
  while (!branches_.empty()) {
    const auto least = std::ranges::min_element(branches_, {}, &Branch::chance);
    if (least->chance >= kUnlikely && branches_.size() < branches_.capacity()) break;
    added.chance += least->chance;
    branches_.erase(least);
  }
  branches_.push_back(added);
}

Gain Forecast::gain(const Ramps& ramps, const Attempt& attempt, double waited_s) const {
  Gain sum;
  for (const auto& [chance, lease] : branches_)
    sum.add(expect_gain(ramps, lease, attempt, waited_s), chance);
  return sum;
}

const Lease& Forecast::likeliest() const {
  return std::ranges::max_element(branches_, {}, &Branch::chance)->lease;
}

void Outlook::grant(const Ramps& ramps, const Window& window, double ready_s) {
  const Lease before = held ? held->lease : Lease{ready_s, 0};
  held = {window.captured_s, {window.ends_s, speed_after(ramps, before, window, ready_s)}};
}

void Outlook::end_by(double time_s) {
  if (held) held->lease.ends_s = std::min(held->lease.ends_s, time_s);
  for (Flight& flight : flights) {
    flight.attempt.window.ends_s = std::min(flight.attempt.window.ends_s, time_s);
  }
}

Forecast Outlook::forecast(const Ramps& ramps, double time_s) const {
  Forecast forecast(held ? held->lease : Lease{time_s, 0});
  for (const Flight& flight : flights) {
    forecast.add(flight.attempt, forecast.gain(ramps, flight.attempt, time_s - flight.sent_s));
  }
  return forecast;
}

}  // namespace leash::relay
