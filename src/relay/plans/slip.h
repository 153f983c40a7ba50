// Whether a steered robot is losing its path. Noise, or the tolerance, can let each plan of a curve
// pass though the curve is too tight. The path then lies further out of reach with every plan.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

namespace leash::relay {

// How far a run of angles has grown.
class SlipCount {
 public:
  void add(double beyond_rad, bool may_be_new = true) {
    const double last_rad = std::exchange(last_rad_, beyond_rad);
    const double slip_rad = std::abs(beyond_rad) - least_rad_;
    // No curve takes a path so far at once, so the model has chosen another.
    const bool is_new = may_be_new && slip_rad > kMostRad &&
                        std::abs(last_rad) - least_rad_ < kMostRad / 3 && !is_lost_;
    if (beyond_rad * last_rad <= 0 || slip_rad < 0 || is_new) {
      least_rad_ = std::abs(beyond_rad);
      is_lost_ = false;
    } else {
      is_lost_ = settles_for_ == 0 && slip_rad > (is_lost_ ? kMostRad / 2 : kMostRad);
    }
    on_beginning(least_rad_);
    if (beyond_rad == 0 && settles_for_ > 0) --settles_for_;
  }
  void on_beginning(double beyond_rad) {
    if (std::abs(beyond_rad) > kBesideRad) settles_for_ = kPathsToSettle;
  }

  [[nodiscard]] bool is_lost() const { return is_lost_; }

 private:
  static constexpr double kMostRad = 0.5;
  static constexpr double kBesideRad = 0.6;  // The robot drives round to a path that begins there.
  // It may then swing across that path, until so many have been within its reach.
  static constexpr int kPathsToSettle = 16;

  int settles_for_ = 0;
  double last_rad_ = 0;
  double least_rad_ = 0;  // Since the path went out of reach on that side.
  bool is_lost_ = false;
};

// One odd or noisy path starts a count anew, and the next may then pass for a path to drive round
// to. So a second count goes by the median of the last few, and a path must pass both.
class Slip {
 public:
  // Takes beyond_lock() of the robot's next path, and its noise_hides_pace().
  void add(double beyond_rad, bool is_noisy) {
    each_.add(beyond_rad);
    std::shift_right(recent_rad_.begin(), recent_rad_.end(), 1);
    recent_rad_.front() = beyond_rad;
    std::array sorted_rad = recent_rad_;
    std::ranges::sort(sorted_rad);
    // So much noise can make even the median jump.
    noisy_for_ = is_noisy ? kRecent : std::max(noisy_for_ - 1, 0);
    // The median comes late to a path that the robot has been turning toward.
    const double median_rad = sorted_rad[kRecent / 2];
    const bool changes_side = std::exchange(median_rad_, median_rad) * median_rad <= 0;
    if (changes_side && noisy_for_ == 0 && has_closed_in())
      medians_.on_beginning(recent_rad_[kRecent / 2]);
    medians_.add(median_rad, noisy_for_ == 0);
  }

  // Whether the last path must be dropped.
  [[nodiscard]] bool is_lost() const {
    SlipCount with_last = medians_;
    with_last.add(recent_rad_.front());
    return each_.is_lost() || with_last.is_lost();
  }

 private:
  static constexpr int kRecent = 9;

  // Most of the recent paths were on one side, and each less far beyond reach than the one before.
  [[nodiscard]] bool has_closed_in() const {
    for (int i = 0; i < kRecent / 2; ++i) {
      if (recent_rad_[i] * (recent_rad_[i + 1] - recent_rad_[i]) <= 0) return false;
    }
    return true;
  }

  std::array<double, kRecent> recent_rad_{};  // The newest first.
  double median_rad_ = 0;
  int noisy_for_ = 0;
  SlipCount each_;
  SlipCount medians_;
};

}  // namespace leash::relay
