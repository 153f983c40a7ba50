#include "orders/area.h"

#include <algorithm>
#include <cmath>
#include <complex>

namespace leash::orders {
namespace {

using Point = std::complex<double>;

constexpr int kMostCorners = 100;

bool is_on_map(float metres) { return std::abs(metres) <= kMapReachM; }

Point corner(const wire::Selection& robots, int index) {
  index %= robots.area_size() / 2;
  return {robots.area(2 * index), robots.area(2 * index + 1)};
}

// Above zero if `point` is to the left of the line from `a` to `b`.
double side(Point a, Point b, Point point) { return (std::conj(b - a) * (point - a)).imag(); }

double distance_to_edge(Point a, Point b, Point point) {
  const double along = a == b ? 0 : std::clamp(((point - a) / (b - a)).real(), 0.0, 1.0);
  return std::abs(a + along * (b - a) - point);
}

bool crosses_itself(const wire::Selection& robots) {
  const auto parts = [&](int edge, int other) {
    const Point a = corner(robots, edge);
    const Point b = corner(robots, edge + 1);
    return side(a, b, corner(robots, other)) * side(a, b, corner(robots, other + 1)) < 0;
  };
  for (int i = 0; i < robots.area_size() / 2; ++i) {
    for (int k = 0; k + 1 < i; ++k) {
      const bool are_neighbours = k == 0 && i + 1 == robots.area_size() / 2;
      if (!are_neighbours && parts(i, k) && parts(k, i)) return true;
    }
  }
  return false;
}

}  // namespace

std::optional<Position> position_in(std::span<const float> state) {
  if (state.size() < 2 || !is_on_map(state[0]) || !is_on_map(state[1])) return {};
  Position position{state[0], state[1]};
  if (state.size() > 2 && std::isfinite(state[2])) position.yaw_rad = state[2];
  return position;
}

Result<> check_area(const wire::Selection& robots) {
  const int corners = robots.area_size() / 2;
  if (robots.area_size() % 2 != 0 || corners < 3 || corners > kMostCorners) {
    return fail("an area is the x and y of a rectangle's 2 opposite corners, or of 3 to {} corners",
                kMostCorners);
  }
  if (!std::ranges::all_of(robots.area(), is_on_map)) {
    return fail(
        "an area's corners must be within {:g} km of the map's origin; subtract a point near the "
        "site from them, and from the robots' positions",
        kMapReachM / 1000);
  }
  if (crosses_itself(robots)) {
    return fail("the area's edges cross; give its corners in their order around it");
  }
  for (int i = 1; i < corners; ++i) {
    if (side(corner(robots, 0), corner(robots, i), corner(robots, i + 1)) != 0) return {};
  }
  return fail("the area's corners lie on one line, so no robot could be inside it");
}

// By the winding number, so that an old polygon which crosses itself has all that it encloses.
double metres_outside(const wire::Selection& robots, const Position& position) {
  const int corners = robots.area_size() / 2;
  const Point robot(position.x_m, position.y_m);
  int windings = 0;
  double nearest = HUGE_VAL;
  for (int i = 0; i < corners; ++i) {
    const Point a = corner(robots, i);
    const Point b = corner(robots, i + 1);
    nearest = std::min(nearest, distance_to_edge(a, b, robot));
    if (a.imag() <= robot.imag() && robot.imag() < b.imag() && side(a, b, robot) > 0) ++windings;
    if (b.imag() <= robot.imag() && robot.imag() < a.imag() && side(a, b, robot) < 0) --windings;
  }
  return corners == 0 || windings != 0 ? 0 : nearest;
}

}  // namespace leash::orders
