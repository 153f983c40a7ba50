// On an ample pool, one lease joins the next, whatever ends them.
#include "sim/simulated.h"

namespace leash::sim {
namespace {

TEST(Leases, JoinThoughPlansAreShorterThanTheExpiry) {
  const Simulated run(R"(
    duration_s = 15
    relays.count = 1
    limits.expire_after_ms = 1500
    robots = [{count = 4, frame_kb = 1, trip_m = [90]}]
    servers = [{count = 1, slots = 32, tail_share = 0}]
    faults = [{at_s = 0, kind = "short_plans", target = "pool", steps = 8}])");
  EXPECT_GT(run.report.fresh_share, 0.99);
}

TEST(Leases, JoinFromOneChainedTaskToTheNext) {
  const Simulated run(R"(
    duration_s = 30
    relays.count = 1
    robots = [{count = 8, frame_kb = 1, trip_m = [1.5, 3], chain = true, bend_deg = 5}]
    servers = [{count = 1, slots = 64, median_ms = 200, sigma = 0.02, tail_share = 0}])");
  EXPECT_GT(run.report.fresh_share, 0.995);
}

}  // namespace
}  // namespace leash::sim
