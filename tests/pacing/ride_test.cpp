// A pool that cannot give every robot a smooth ride.
#include "sim/simulated.h"

namespace leash::sim {
namespace {

// Four of these servers carry about 45 robots smoothly.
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
  const audit::Report usual = ride_of(50, "auto");
  const audit::Report furthest = ride_of(50, "furthest");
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

TEST(Ride, MakesNobodyTakeTurnsToSmoothCallsThatSeldomJolt) {
  const auto report_of = [](std::string_view ride) {
    return Simulated(fmt::format(R"(
      duration_s = 30
      limits.expire_after_ms = 1500
      relays = {{count = 1, ride = "{}"}}
      robots = {{count = 50, camera_ms = 35, sync_ms = 10, delay_ms = 5, jitter_ms = 10}}
      servers = {{count = 28, tail_from_ms = 452, cancel_step_ms = 0}})",
                                 ride))
        .report;
  };
  const audit::Report usual = report_of("auto");
  EXPECT_GT(usual.metres, 0.97 * report_of("furthest").metres);
  EXPECT_GT(usual.fresh_share, 0.92);
}

}  // namespace
}  // namespace leash::sim
