// Thins out images, so that they wear the card no faster than its operator allows.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace leash::log {

// The budget accrues evenly from the start, so restarts gain nothing. An hour's worth can be saved
// up, which lets a robot that drives in spells keep every image of a spell.
class ImageBudget {
 public:
  // No 24 hours get more than `bytes_a_day` and one image. It may be infinite.
  ImageBudget(Instant now, double bytes_a_day) : bytes_a_day_(bytes_a_day), paid_by_(now) {}

  // `bytes_sent` is what all images have cost so far.
  bool allows_another(Instant now, std::uint64_t bytes_sent) {
    const auto bytes = static_cast<double>(bytes_sent - std::exchange(counted_, bytes_sent));
    paid_by_ += from_seconds(to_seconds(24h + kMostSaved) * bytes / bytes_a_day_);
    paid_by_ = std::max(paid_by_, now - kMostSaved);
    return paid_by_ <= now;
  }

 private:
  static constexpr Duration kMostSaved = 1h;

  double bytes_a_day_;
  Instant paid_by_;
  std::uint64_t counted_ = 0;
};

}  // namespace leash::log
