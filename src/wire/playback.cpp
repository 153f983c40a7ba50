#include "wire/playback.h"

#include <algorithm>

namespace leash::wire {

std::array<double, 2> Playback::advance(Duration time) {
  constexpr double kMostSlowing = 1e6;
  Duration covered{};
  double metres = 0;
  const double heading = heading_;
  while (covered < time && !over()) {
    const auto nth = static_cast<int>(passed_ / step_);
    const double v = running_.linear_um_s(nth) / 1e6;
    const double w = running_.angular_urad_s(nth) / 1e6;
    const double slowing = std::min(kMostSlowing, std::max({1.0, std::abs(v) / running_.limits(0),
                                                            std::abs(w) / running_.limits(1)}));
    const Duration left = step_ - passed_ % step_;
    const Duration part = std::min(time - covered, std::chrono::round<Duration>(left * slowing));
    const double own_s = to_seconds(part) / slowing;
    place_ += v * own_s * std::polar(1.0, heading_ + w * own_s / 2);
    heading_ += w * own_s;
    metres += v * own_s;
    passed_ += std::chrono::round<Duration>(part / slowing);
    covered += part;
  }
  if (covered == 0s) return {};
  return {metres / to_seconds(covered), (heading_ - heading) / to_seconds(covered)};
}

}  // namespace leash::wire
