// What a small fleet gets from each kind of model, once its servers have found out which it is.
#include <fmt/core.h>

#include "sim/simulated.h"

namespace leash::server {
namespace {

audit::Report fleet_on(const std::string& servers, int robots) {
  return sim::Simulated(fmt::format("duration_s = 15\nwarmup_s = 8\nrelays.count = 1\n"
                                    "robots = {{count = {}, camera_ms = 35, trip_m = [40, 50]}}\n"
                                    "servers = {{count = 2, cancel_step_ms = 0, {}}}",
                                    robots, servers))
      .report;
}

TEST(ServedFleet, LosesLittleToSlotsThatASerialModelDoesNotHave) {
  const std::string serial = "median_ms = 150, tail_from_ms = 200, runs_at_once = 1, slots = ";
  EXPECT_GT(fleet_on(serial + "8", 12).fresh_share, 0.85 * fleet_on(serial + "1", 12).fresh_share);
}

TEST(ServedFleet, IsNotHeldUpBySurveysOfALightlyUsedModelWithAHeavyTail) {
  for (int seed = 1; seed <= 3; ++seed) {
    const sim::Simulated run(fmt::format(
        "seed = {}\nduration_s = 30\nrelays.count = 1\nrobots.count = 7\nservers = {{count = 1, "
        "slots = 16, median_ms = 5, sigma = 0.6, tail_share = 0.2, cancel_step_ms = 1}}",
        seed));
    EXPECT_GT(run.report.fresh_share, 0.8) << seed;
  }
}

TEST(ServedFleet, GainsFromBatchesWhoeverFormsThem) {
  const auto on = [](const std::string& keys) {
    return fleet_on("median_ms = 72, tail_from_ms = 93, batch_cost = 0.13, " + keys, 60);
  };
  const audit::Report single = on("batch = 1");
  const audit::Report batched = on("batch = 16");
  EXPECT_GT(batched.metres, 2 * single.metres);
  EXPECT_GT(batched.pool_busy, 0.5);
  EXPECT_LE(batched.pool_busy, 1.001) << "the rows of a call share its time";
  EXPECT_GT(on("slots = 16, dynamic_batch = 16, queue_delay_ms = 1").metres, 2 * single.metres);
  EXPECT_GT(on("slots = 16, dynamic_batch = 16").metres, 1.7 * single.metres);
}

}  // namespace
}  // namespace leash::server
