#include "sim/simulated.h"

namespace leash::sim {
namespace {

TEST(Shards, TheNumberOfThreadsChangesNothing) {
  // The robots that never start make the fleet large enough to be sharded.
  const std::string scenario = R"(
    warmup_s = 0
    duration_s = 3
    robots = [{count = 20, frame_kb = 2, loss = 0.01, delay_ms = 0},
              {name = "absent", count = 2000, start_at_s = 100}]
    servers = [{count = 40}]
    faults = [{at_s = 1, for_s = 0.5, kind = "kill", target = "relays:steering"}])";
  const auto alone = Simulated(scenario, 1).files();
  EXPECT_TRUE(alone.contains("records/sim.1.rec"));
  EXPECT_TRUE(alone == Simulated(scenario, 3).files());
}

}  // namespace
}  // namespace leash::sim
