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

// The relay has seen no frame, so it can only guess when the next one comes.
TEST(Leases, BeginAtOnceWhateverTheSlowCamerasPhase) {
  for (int seed = 1; seed <= 4; ++seed) {
    const Simulated run(fmt::format(R"(
      seed = {}
      warmup_s = 0
      duration_s = 4.5
      relays.count = 1
      limits.expire_after_ms = 1500
      robots = [{{count = 60, frame_kb = 1, camera_fps = 5, trip_m = [90], start_at_s = 3}},
                {{name = "first", count = 1, trip_m = [90]}}]
      servers = [{{count = 2, slots = 32, median_ms = 100, tail_share = 0}}])",
                                    seed));
    const records::Reader reader = run.records();
    for (int robot = 0; robot < 60; ++robot) {
      const auto motors = reader.read(fmt::format("pickers:{}", robot)).value().motors;
      EXPECT_GT(std::ranges::count(motors, records::Source::kPlan, &records::Motor::source), 0)
          << "seed " << seed << ", robot " << robot;
    }
  }
}

}  // namespace
}  // namespace leash::sim
