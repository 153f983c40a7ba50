// A pool that cannot give every robot a smooth ride.
#include "sim/simulated.h"

namespace leash::sim {
namespace {

// Four of these servers carry about 36 robots smoothly.
audit::Report ride_of(int robots, std::string_view ride) {
  return Simulated(fmt::format(R"(
    warmup_s = 20
    duration_s = 20
    relays = {{count = 1, ride = "{}"}}
    robots = {{count = {}, frame_kb = 4, camera_ms = 70, trip_m = [60, 80]}}
    servers = {{count = 4, median_ms = 42, sigma = 0.06, tail_share = 0, batch = 5}}
    faults = {{kind = "link", target = "pool", at_s = 0, delay_ms = 35}})",
                               ride, robots))
      .report;
}

TEST(Ride, IsSmoothOnAPoolThatIsALittleShortUnlessTheOperatorWantsMetres) {
  const audit::Report usual = ride_of(40, "auto");
  const audit::Report furthest = ride_of(40, "furthest");
  EXPECT_LT(usual.jolts_per_m, 0.7 * furthest.jolts_per_m);
  EXPECT_GT(usual.metres, 0.8 * furthest.metres);
  EXPECT_LT(usual.wait_max_s, 15);
}

TEST(Ride, GoesForMetresOnAPoolThatIsFarShortUnlessTheOperatorWantsItSmooth) {
  const audit::Report usual = ride_of(90, "auto");
  const audit::Report smooth = ride_of(90, "smooth");
  EXPECT_LT(smooth.jolts_per_m, 0.7 * usual.jolts_per_m);
  EXPECT_GT(usual.metres, smooth.metres);
  EXPECT_GT(smooth.metres, 0.6 * usual.metres);
}

TEST(Ride, LoneServersRoutineTrialsJoltFewRobots) {
  double jolts_per_m = 0;
  for (const int seed : {1, 2, 3, 4}) {
    jolts_per_m += Simulated("seed = " + std::to_string(seed) + R"(
      warmup_s = 12
      duration_s = 12
      places = [{name = "zone", relays = 0}, {name = "site"}]
      paths = [{between = ["site", "zone"], round_trip_ms = 10}]
      robots = [{place = "site", count = 62, trip_m = [99], camera_ms = 40, sync_ms = 10, frame_kb = 4}]
      servers = [{place = "zone", count = 6, batch_curve = [42.3, 56.0, 66.1, 79.3, 87.2], median_ms = 42.3, sigma = 0.06, tail_share = 0}])")
                       .report.jolts_per_m;
  }
  EXPECT_LT(jolts_per_m / 4, 0.07);  // It is 0.045, and 0.09 if all come at once and unannounced.
}

}  // namespace
}  // namespace leash::sim
