#include "wire/transport/round_trip.h"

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
    mean_.set(std::min(sample, kLongestFirstSample));
    deviation_.set(mean_.get() / 2);
  } else if (const Duration fall = mean_.get() - sample;
             fall > std::max(mean_.get() / 2, kMostJitter)) {
    // A slow spell is over. Relays give no slots while the round trip looks hopeless, so it may
    // not take seconds to sink. The patience stays as it was.
    mean_.set(sample);
    deviation_.set(deviation_.get() + fall / 4);
  } else {
    sample = std::min(sample, 2 * patience());
    deviation_.add(std::chrono::abs(sample - mean_.get()), 4);
    mean_.add(sample, 8);
  }
}

}  // namespace leash::wire
