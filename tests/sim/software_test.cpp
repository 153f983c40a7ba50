// Speed limits and chained tasks, in whole fleets.
#include "sim/simulated.h"

namespace leash::sim {
namespace {

std::string fleet_on(std::string_view trips, std::string_view faults = "") {
  return fmt::format(R"(
    warmup_s = 4
    duration_s = 16
    limits = {{expire_after_ms = 1500}}
    relays = {{count = 1}}
    robots = [{{count = 3, frame_kb = 1, {}}}]
    servers = [{{count = 8, tail_share = 0}}]
    faults = [{}])",
                     trips, faults);
}

TEST(Software, ASpeedLimitSlowsTheFleetUntilItIsLifted) {
  const Simulated run(
      fleet_on("trip_m = [99]",
               "{at_s = 6, for_s = 6, kind = 'speed_limit', target = 'pickers', to = 0.3}"));
  EXPECT_NEAR(run.report.metres_by_second.at(5), 3, 0.1);
  EXPECT_NEAR(run.report.metres_by_second.at(10), 0.9, 0.03);
  EXPECT_NEAR(run.report.metres_by_second.at(18), 3, 0.1);
}

TEST(Software, EachOwnersRestraintOutlastsAnothersLiftAndAKill) {
  const Simulated run(fleet_on("trip_m = [99]", R"(
      {at_s = 5, for_s = 12, kind = 'speed_limit', target = 'pickers', to = 0.3},
      {at_s = 6, for_s = 1, kind = 'speed_limit', target = 'pickers', to = 0.6},
      {at_s = 8, for_s = 5, kind = 'local_stop', as_hold = true, target = 'pickers'},
      {at_s = 9, for_s = 1, kind = 'kill', target = 'pickers'})"));
  EXPECT_NEAR(run.report.metres_by_second.at(7), 0.9, 0.03);
  EXPECT_EQ(run.report.metres_by_second.at(12), 0);
  EXPECT_NEAR(run.report.metres_by_second.at(15), 0.9, 0.03);
  EXPECT_NEAR(run.report.metres_by_second.at(19), 3, 0.1);
}

TEST(Software, ARobotThatIsLimitedToZeroCostsNoServer) {
  const Simulated run(fleet_on(
      "trip_m = [99]", "{at_s = 6, for_s = 6, kind = 'speed_limit', target = 'pickers', to = 0}"));
  EXPECT_EQ(run.report.metres_by_second.at(10), 0);
  EXPECT_EQ(run.report.pool_busy_by_second.at(10), 0);
  EXPECT_GT(run.fresh_share_in(18), 0.8);
}

TEST(Software, ChainedTripsAreDrivenWithoutTheStopsOfSingleOnes) {
  const Simulated single(fleet_on("trip_m = [3], bend_deg = 20"));
  const Simulated chained(fleet_on("trip_m = [3], bend_deg = 20, chain = true"));
  EXPECT_GT(single.report.jolts_per_m, 0.3);
  EXPECT_LT(chained.report.jolts_per_m, 0.1);
  EXPECT_GT(chained.report.metres, 1.05 * single.report.metres);
}

}  // namespace
}  // namespace leash::sim
