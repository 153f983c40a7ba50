#include "relay/governor.h"

#include <algorithm>
#include <cmath>

#include "base/time.h"

namespace leash::relay {
namespace {

// Metres peak near this much waiting for each second of lease, over the root of the slots.
constexpr double kBestWaitShare = 0.075;
constexpr double kFillGain = 0.002;
constexpr double kLargestError = 5;
constexpr double kLeastFill = 0.7;
constexpr double kMostFill = 1.3;
// Borrowing counts as waiting, and lending against it. Otherwise one relay would grow on another's
// idle slots while that one shrank from the waits that this caused.
constexpr Duration kLoanAsWait = 15ms;
constexpr Duration kBorrowingAsWait = 3ms;
// A longer wait is a fault, and says nothing of how full the slots are.
constexpr Duration kLongestWait = 250ms;

}  // namespace

void Governor::on_request(Duration waited, Duration covers) {
  waited_ += std::min(waited, kLongestWait);
  covered_ += covers;
  ++requests_;
}

void Governor::on_borrowed(int slots) {
  waited_ += slots * kLoanAsWait + std::max(slots, 0) * kBorrowingAsWait;
}

void Governor::adjust(int slots, bool anyone_waits) {
  if (!anyone_waits) fill_ += (kUsualFill - fill_) / 50;
  if (requests_ > 0 && anyone_waits) {
    const double best = kBestWaitShare / std::sqrt(std::max(slots, 1));
    const double error = to_seconds(waited_) / to_seconds(covered_) / best - 1;
    fill_ -= kFillGain * std::clamp(error, -kLargestError, kLargestError);
    fill_ = std::clamp(fill_, kLeastFill, kMostFill);
  }
  forget();
}

void Governor::forget() {
  waited_ = covered_ = 0s;
  requests_ = 0;
}

}  // namespace leash::relay
