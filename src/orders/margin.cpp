#include "orders/margin.h"

#include <algorithm>
#include <complex>

namespace leash::orders {

bool keeps(const wire::Order& order, const std::optional<Position>& position) {
  constexpr double kMarginM = 0.2;
  if (!position || reaches(order, position)) return true;
  using Point = std::complex<double>;
  const Point robot(position->x_m, position->y_m);
  const auto& area = order.robots().area();
  const int count = area.size() / 2 * 2;
  for (int i = 0; i < count; i += 2) {
    const Point from(area[i], area[i + 1]);
    const Point edge = Point(area[(i + 2) % count], area[(i + 3) % count]) - from;
    const double along = edge == 0.0 ? 0 : std::clamp(((robot - from) / edge).real(), 0.0, 1.0);
    if (std::abs(from + along * edge - robot) <= kMarginM) return true;
  }
  return false;
}

}  // namespace leash::orders
