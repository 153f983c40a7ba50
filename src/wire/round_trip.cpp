#include "wire/round_trip.h"

#include <algorithm>
#include <utility>

namespace leash::wire {
namespace {

constexpr Duration kLongestFirstSample = 500ms;
constexpr Duration kMostJitter = 40ms;

}  // namespace

// Samples are cut short, since an answer that a paused peer sat on says little about the path.
void RoundTrip::add(Duration sample) {
  if (!std::exchange(known_, true)) {
    mean_ = std::min(sample, kLongestFirstSample);
    deviation_ = mean_ / 2;
  } else if (const Duration fall = mean_ - sample; fall > std::max(mean_ / 2, kMostJitter)) {
    // A slow spell is over. Relays give no slots while the round trip looks hopeless, so it may
    // not take seconds to sink. The patience stays as it was.
    mean_ -= fall;
    deviation_ += fall / 4;
  } else {
    sample = std::min(sample, 2 * patience());
    deviation_ += (std::chrono::abs(sample - mean_) - deviation_) / 4;
    mean_ += (sample - mean_) / 8;
  }
}

}  // namespace leash::wire
