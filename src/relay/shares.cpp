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
  count(weight, need);
}

void Demand::add_suitor(double weight, double need) {
  has_suitors_ = true;
  count(weight, need);
}

void Demand::count(double weight, double need) {
  weight_ += weight;
  largest_need_ = std::max(largest_need_, need);
}

double Demand::bid(double slots) const {
  if (weight_ == 0 || slots >= largest_need_ + (has_suitors_ ? 1 : 0)) return level(slots);
  const double as_if = std::max(slots, 2 * largest_need_ - slots);
  return std::min(level(as_if), as_if / weight_);
}

double Demand::level(double slots) const {
  const double phantom = kIdleRelayWeight + kParkedWeight * parked_;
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
