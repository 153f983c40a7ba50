// The lab's pods: what their faults strike, and calls that spend time on their way.
#include "sim/simulated.h"

namespace leash::sim {
namespace {

// The proofs of batches are over before it measures.
std::string pods_with(int robots, std::string_view keys, std::string_view faults = "") {
  return fmt::format(R"(
    warmup_s = 15
    duration_s = 6
    relays = {{count = 1}}
    robots = [{{count = {}, frame_kb = 1, trip_m = [40, 80], camera_ms = 40, sync_ms = 10}}]
    faults = [{}]
    [servers]
    pod = 4
    sigma = 0.06
    tail_share = 0
    cancel_step_ms = 0
    {})",
                     robots, faults, keys);
}

TEST(SimulatedPod, EndsOnlyWithAllOfItsGpus) {
  const Simulated run(pods_with(10, "count = 8\nbatch = 5\nmedian_ms = 42",
                                "{at_s = 16, for_s = 2, kind = 'kill', target = 'pool:1-7'}"));
  std::vector<std::string> starts;
  const records::Reader records = run.records();
  for (const records::Life& life : records.hosts().front().lives) {
    if (life.event == records::Life::Event::kStarted && life.node.starts_with("pool"))
      starts.push_back(life.node);
  }
  EXPECT_THAT(starts, testing::UnorderedElementsAre("pool:0", "pool:4", "pool:4"));
  EXPECT_GT(run.fresh_share_in(17), 0.5) << "on the one GPU that is left";
  EXPECT_EQ(run.report.slots, 8);
}

// Both calls take a robot as long, but only one keeps its GPU at work for all of that time.
TEST(SimulatedPod, UsesTheTimeThatCallsSpendOnTheirWay) {
  const Simulated ahead(pods_with(50, R"(count = 4
    way_ms = 12
    median_ms = 42
    batch_curve = [42, 56, 66, 79, 87])"));
  const Simulated slower(pods_with(50, R"(count = 4
    median_ms = 54
    batch_curve = [54, 68, 78, 91, 99])"));
  EXPECT_GT(ahead.report.metres, 1.06 * slower.report.metres);
}

}  // namespace
}  // namespace leash::sim
