#include "relay/scheduler/media/line_gauge.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <vector>

namespace leash::relay {
namespace {

constexpr std::size_t kFewestTrains = 3;
constexpr double kTrainLastsS = 1;
// A radio alone carries more than this share of its stated rate.
constexpr double kOfRadio = 0.55;
// On a faster line, a frame takes no longer than a path's jitter, and shows no rate.
constexpr double kFastestLine = 35e6;
constexpr double kStaysThinTo = 1.3;  // Times either.

}  // namespace

void LineGauge::add(const Train& train) {
  // Whatever else crossed meanwhile counts too. So robots that each have a modem are not taken to
  // share one.
  double bits = train.bits;
  double radio_bit_s = train.radio_bit_s;
  for (const Train& other : trains_) {
    const double both_s = other.to_s - std::max(other.from_s, train.from_s);
    if (both_s > 0) bits += other.bits * both_s / (other.to_s - other.from_s);
    radio_bit_s = std::max(radio_bit_s, other.radio_bit_s);
  }
  trains_.push_back(train);
  rates_.push_back(train.to_s > train.from_s ? bits / (train.to_s - train.from_s) : INFINITY);
  while (trains_.size() > kFewestTrains && trains_.front().to_s < train.to_s - kTrainLastsS) {
    trains_.pop_front();
    rates_.pop_front();
  }
  if (rates_.size() < kFewestTrains) return;
  // A fade or a slow radio draws a train out, and a stall of this relay may bunch one up.
  std::vector<double> rates(rates_.begin(), rates_.end());
  std::ranges::nth_element(rates, rates.begin() + 1, std::greater());
  const double most =
      std::min(kOfRadio * radio_bit_s, kFastestLine) * (bit_s_ > 0 ? kStaysThinTo : 1);
  bit_s_ = rates[1] < most ? rates[1] : 0;
}

}  // namespace leash::relay
