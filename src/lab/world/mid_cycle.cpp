#include "lab/world/mid_cycle.h"

#include <algorithm>
#include <cmath>

#include "base/time.h"

namespace leash::lab {
namespace {

constexpr double kShortestTripM = 0.6;

// A random moment is likelier to fall into a long stretch, in proportion to its length.
double draw_what_is_left(config::Range lengths, Random& random) {
  const double whole =
      std::sqrt(random.uniform(lengths.low * lengths.low, lengths.high * lengths.high));
  return whole * random.uniform();
}

}  // namespace

FirstTrip draw_first_trip(const Scenario& scenario, NodeIndex robot) {
  const RobotGroup& group = scenario.robot_group(robot);
  if (!group.mid_cycle) return {};
  Random random(stable_hash("mid-cycle", scenario.nodes[robot].seed));
  const double dwell_s = (group.dwell_s.low + group.dwell_s.high) / 2;
  const double trip_s =
      (group.trip_m.low + group.trip_m.high) / 2 / (group.limits.linear.max_per_s / 1e6);
  if (random.chance(dwell_s / (dwell_s + trip_s))) {
    return {.after = from_seconds(draw_what_is_left(group.dwell_s, random))};
  }
  return {.length_m = std::max(kShortestTripM, draw_what_is_left(group.trip_m, random))};
}

}  // namespace leash::lab
