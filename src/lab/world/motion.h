// Positions on the floor, and the instruction that names one.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "units/units.h"

namespace leash::lab {

// A trip ends this near to its goal.
inline constexpr double kArrivalM = 0.5;

struct Point {
  double x_m = 0;
  double y_m = 0;
};

struct Pose {
  Point position;
  double yaw_rad = 0;

  // After driving `distance_m` while turning by `turn_rad`. Only for short arcs.
  [[nodiscard]] Pose moved(double distance_m, double turn_rad) const;
  [[nodiscard]] double distance_to(Point goal) const;
  // The turn that would face `goal`, from -pi to pi.
  [[nodiscard]] double turn_to(Point goal) const;
};

struct Motion {
  Pose pose;
  Velocity velocity;
};

// Such as "Trip 7: drive to x=12.345 y=-3.210".
std::string instruction_for(std::uint32_t trip, Point goal);
std::optional<Point> goal_in(std::string_view instruction);

}  // namespace leash::lab
