#include "relay/shares.h"

namespace leash::relay {
namespace {

constexpr double kIdleRelayWeight = 0.05;
constexpr double kParkedWeight = 0.002;
constexpr int kMaxSteps = 64;

}  // namespace

void Demand::add(double weight, double need) {
  Class& peers = by_weight_[weight];
  ++peers.robots;
  peers.need += need;
}

double Demand::level(double slots) const {
  const double phantom = kIdleRelayWeight + kParkedWeight * parked_;
  if (by_weight_.empty() && suitors_ > 0 && slots <= 1) return std::max(slots, 0.0) / suitors_;
  // With nobody to serve, even the last slot can go.
  if (by_weight_.empty()) return std::max(slots + 1, 0.0) / phantom;
  if (slots <= 0) return 0;
  double heavy = phantom;
  double light = phantom;
  for (const auto& [weight, peers] : by_weight_) {
    heavy += peers.robots * weight;
    light += peers.robots * std::min(weight, 1.0);
  }
  double low = slots / heavy;
  double high = slots / light;
  for (int step = 0; step < kMaxSteps && high - low > 1e-6 * high; ++step) {
    const double level = (low + high) / 2;
    double taken = phantom * level;
    for (const auto& [weight, peers] : by_weight_) {
      taken += peers.robots * share_at(level, weight, peers.need / peers.robots);
    }
    (taken > slots ? high : low) = level;
  }
  return high;
}

}  // namespace leash::relay
