#include "ros/stillness.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "ros/track.h"

namespace leash::ros {
namespace {

constexpr Duration kSpan = 500ms;
// Bounds the memory and the work if stamps stand still, or come faster than 2 kHz.
constexpr std::size_t kMaxReadings = 1024;

bool within(Speeds speeds, Speeds bound) {
  return std::abs(speeds.linear_m_s) <= bound.linear_m_s &&
         std::abs(speeds.angular_rad_s) <= bound.angular_rad_s;
}

double braked_in_a_tick(const guard::AxisLimits& axis) {
  return axis.brake_per_s2 / 1e6 / kTicksPerSecond;
}

}  // namespace

Stillness::Stillness(Speeds rest, const guard::Limits& limits)
    : rest_(rest), one_brake_{braked_in_a_tick(limits.linear), braked_in_a_tick(limits.angular)} {}

bool Stillness::add(Instant measured, Speeds speeds) {
  const bool finite = std::isfinite(speeds.linear_m_s) && std::isfinite(speeds.angular_rad_s);
  if (!finite || (!readings_.empty() && measured - readings_.back().measured > kOdometryReach)) {
    readings_.clear();
  }
  if (!finite) return false;
  readings_.push_back({measured, speeds});
  while (readings_.size() > kMaxReadings ||
         (readings_.size() > 1 && measured - readings_[1].measured >= kSpan)) {
    readings_.pop_front();
  }
  if (within(speeds, rest_)) return true;
  const auto [mean, peak] = mean_and_peak();
  return measured - readings_.front().measured >= kSpan && within(peak, one_brake_) &&
         within(mean, rest_);
}

std::string Stillness::describe() const {
  const auto [usual, most] = mean_and_peak();
  return fmt::format(
      "it never shows rest, but {:.3f} m/s and {:.3f} rad/s on average, and up to {:.3f} and "
      "{:.3f}; if the wheels stand still, mend the odometry or raise rest_speed ({:g}) or "
      "rest_turn_rate ({:g})",
      usual.linear_m_s, usual.angular_rad_s, most.linear_m_s, most.angular_rad_s, rest_.linear_m_s,
      rest_.angular_rad_s);
}

std::pair<Speeds, Speeds> Stillness::mean_and_peak() const {
  const auto count = static_cast<double>(readings_.size());
  Speeds mean, peak;
  for (const auto& [measured, speeds] : readings_) {
    mean.linear_m_s += speeds.linear_m_s / count;
    mean.angular_rad_s += speeds.angular_rad_s / count;
    peak.linear_m_s = std::max(peak.linear_m_s, std::abs(speeds.linear_m_s));
    peak.angular_rad_s = std::max(peak.angular_rad_s, std::abs(speeds.angular_rad_s));
  }
  return {mean, peak};
}

}  // namespace leash::ros
