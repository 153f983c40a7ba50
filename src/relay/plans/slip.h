// Whether a steered robot is losing its path. Noise, or the tolerance, can let each plan of a curve
// pass though the curve is too tight. The path then lies further out of reach with every plan.
#pragma once

#include <cmath>
#include <utility>

namespace leash::relay {

class Slip {
 public:
  // Takes beyond_lock() of the robot's next path.
  void add(double beyond_rad) {
    const double last_rad = std::exchange(last_rad_, beyond_rad);
    const double slip_rad = std::abs(beyond_rad) - least_rad_;
    // No curve takes a path so far at once, so the model has chosen another.
    const bool is_new =
        slip_rad > kMostRad && std::abs(last_rad) - least_rad_ < kMostRad / 3 && !is_lost_;
    if (beyond_rad * last_rad <= 0 || slip_rad < 0 || is_new) {
      least_rad_ = std::abs(beyond_rad);
      is_lost_ = false;
    } else {
      is_lost_ = settles_for_ == 0 && slip_rad > (is_lost_ ? kMostRad / 2 : kMostRad);
    }
    if (least_rad_ > kBesideRad) settles_for_ = kPathsToSettle;
    if (beyond_rad == 0 && settles_for_ > 0) --settles_for_;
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

}  // namespace leash::relay
