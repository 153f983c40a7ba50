#include "lab/world/motion.h"

#include <fmt/core.h>

#include <charconv>
#include <cmath>
#include <numbers>

namespace leash::lab {
namespace {

double wrapped(double angle_rad) {
  if (std::abs(angle_rad) <= std::numbers::pi) return angle_rad;
  return std::remainder(angle_rad, 2 * std::numbers::pi);
}

std::optional<double> number_after(std::string_view text, std::string_view label) {
  const std::size_t at = text.find(label);
  if (at == text.npos) return std::nullopt;
  text.remove_prefix(at + label.size());
  double value = 0;
  const auto parsed = std::from_chars(text.data(), text.data() + text.size(), value);
  if (parsed.ec != std::errc() || !std::isfinite(value)) return std::nullopt;
  return value;
}

}  // namespace

Pose Pose::moved(double distance_m, double turn_rad) const {
  if (distance_m == 0) return {position, wrapped(yaw_rad + turn_rad)};
  const double heading = yaw_rad + turn_rad / 2;
  return {{position.x_m + distance_m * std::cos(heading),
           position.y_m + distance_m * std::sin(heading)},
          wrapped(yaw_rad + turn_rad)};
}

double Pose::distance_to(Point goal) const {
  const double dx = goal.x_m - position.x_m;
  const double dy = goal.y_m - position.y_m;
  return std::sqrt(dx * dx + dy * dy);
}

double Pose::turn_to(Point goal) const {
  return wrapped(std::atan2(goal.y_m - position.y_m, goal.x_m - position.x_m) - yaw_rad);
}

std::string instruction_for(std::uint32_t trip, Point goal) {
  return fmt::format("Trip {}: drive to x={:.3f} y={:.3f}", trip, goal.x_m, goal.y_m);
}

std::optional<Point> goal_in(std::string_view instruction) {
  const std::optional<double> x = number_after(instruction, "x=");
  const std::optional<double> y = number_after(instruction, "y=");
  if (!x || !y) return std::nullopt;
  return Point{*x, *y};
}

}  // namespace leash::lab
