#include "host/robot/images/frame_encoder.h"

#include <algorithm>
#include <utility>

namespace leash::host {
namespace {

constexpr int kQualityStep = 5;
// A relay needs about a second to book by a new size. The rise is slow, since one step too many
// makes robots take turns again.
constexpr Duration kQualityFallsAfter = 1s;
constexpr Duration kQualityRisesAfter = 5s;

}  // namespace

void FrameEncoder::follow_radio(Instant now, bool is_short) {
  if (std::exchange(was_short_, is_short) != is_short) since_ = now;
  if (now - since_ < (is_short ? kQualityFallsAfter : kQualityRisesAfter)) return;
  since_ = now;
  const int quality = std::clamp(encoding_.quality + (is_short ? -kQualityStep : kQualityStep),
                                 options_.least_quality, options_.best.quality);
  if (std::exchange(encoding_.quality, quality) != quality) last_bytes_ = 0;
}

void FrameEncoder::encode(Cameras::Frame& frame) {
  jpegs_.resize(frame.raws.size());
  last_bytes_ = 0;
  for (std::size_t i = 0; i < frame.raws.size(); ++i) {
    if (!frame.raws[i]) continue;
    jpegs_[i] = encoder_.encode(*frame.raws[i], encoding_);
    (i == 0 ? frame.image : frame.views[i - 1].image) = jpegs_[i];
    last_bytes_ += jpegs_[i].size();
  }
  frame.raws.clear();
}

}  // namespace leash::host
