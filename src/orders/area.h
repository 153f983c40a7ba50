// Positions on the map that a site's robots share, and the areas of orders on that map.
#pragma once

#include <optional>
#include <span>

#include "base/result.h"
#include "wire/orders.pb.h"

namespace leash::orders {

// From the origin, along each axis. Up to here a float keeps a position to a centimetre.
inline constexpr float kMapReachM = 100'000;

struct Position {
  float x_m = 0;
  float y_m = 0;
  std::optional<float> yaw_rad;

  bool operator==(const Position&) const = default;
};
// From a state, which begins with x, y and yaw. Absent unless x and y are within the map's reach.
std::optional<Position> position_in(std::span<const float> state);

Result<> check_area(const wire::Selection& robots);
// How far outside the area that is. 0 inside it, on its edge, and if there is no area.
double metres_outside(const wire::Selection& robots, const Position& position);

}  // namespace leash::orders
