#include "ops/fleet/lateness.h"

#include <algorithm>
#include <array>

namespace leash::ops {
namespace {

// Shares of the calls. A slow board at the shortest expiry loses over a quarter, and drives.
constexpr double kRiseInLost = 0.25;
constexpr double kTooManyLost = 0.4;
constexpr std::uint64_t kFewestLate = 2;
// The last sample alone shows a change at once. With more, one lucky sample does not hide it.
constexpr std::array kLatelyMs{3000U, 7000U, 13'000U};
// The start of what the relays remember shows what is usual.
constexpr std::uint32_t kUsualOverMs = 10'000;

Lateness lateness_between(const States& states, std::uint32_t newest_ms, std::uint32_t oldest_ms) {
  Lateness sum;
  for (const RelayState& relay : states.relays()) {
    for (const Outcomes& calls : relay.outcomes()) {
      if (calls.ago_ms() < newest_ms || calls.ago_ms() > oldest_ms) continue;
      sum.late += calls.late();
      sum.lost += calls.late() + calls.recalled();
      sum.calls += calls.late() + calls.recalled() + calls.planned();
    }
  }
  return sum;
}

double lost_share(const Lateness& sum) {
  return static_cast<double>(sum.lost) / std::max(static_cast<double>(sum.calls), 1.0);
}

}  // namespace

std::optional<Lateness> unusual_lateness(const States& states) {
  std::uint32_t oldest_ms = kUsualOverMs;
  for (const RelayState& relay : states.relays()) {
    for (const Outcomes& calls : relay.outcomes()) oldest_ms = std::max(oldest_ms, calls.ago_ms());
  }
  const double usual = lost_share(lateness_between(states, oldest_ms - kUsualOverMs, oldest_ms));
  const double too_many = std::min(usual + kRiseInLost, kTooManyLost);
  for (const std::uint32_t over_ms : kLatelyMs) {
    const Lateness lately = lateness_between(states, 0, over_ms);
    if (lately.late >= kFewestLate && lost_share(lately) >= too_many) return lately;
  }
  return std::nullopt;
}

}  // namespace leash::ops
