// The lab's pods: what their faults strike, and calls that spend time on their way.
#include "sim/simulated.h"

namespace leash::sim {
namespace {

std::string pods_with(int robots, std::string_view keys, std::string_view faults = "") {
  return fmt::format(R"(
    warmup_s = 8
    duration_s = 6
    relays = {{count = 1}}
    robots = [{{count = {}, frame_kb = 1, trip_m = [40, 80], camera_ms = 40, sync_ms = 10}}]
    faults = [{}]
    [servers]
    pod = 4
    batch_curve = [42.3, 56.0, 66.1, 79.3, 87.2]
    median_ms = 42.3
    sigma = 0.06
    tail_share = 0
    cancel_step_ms = 0
    {})",
                     robots, faults, keys);
}

TEST(SimulatedPod, EndsOnlyWithAllOfItsGpus) {
  const Simulated run(
      pods_with(10, "count = 8", "{at_s = 9, for_s = 2, kind = 'kill', target = 'pool:1-7'}"));
  std::vector<std::string> starts;
  const records::Reader records = run.records();
  for (const records::Life& life : records.hosts().front().lives) {
    if (life.event == records::Life::Event::kStarted && life.node.starts_with("pool"))
      starts.push_back(life.node);
  }
  EXPECT_THAT(starts, testing::UnorderedElementsAre("pool:0", "pool:4", "pool:4"));
  EXPECT_GT(run.fresh_share_in(10), 0.5) << "on the one GPU that is left";
  EXPECT_EQ(run.report.slots, 8);
}

// Both calls take a robot as long, but only one keeps its GPU at work for all of that time.
TEST(SimulatedPod, UsesTheTimeThatCallsSpendOnTheirWay) {
  const Simulated ahead(pods_with(55, "count = 4\nway_ms = 12"));
  std::string slower = pods_with(55, "count = 4");
  slower.replace(slower.find("[42.3"), slower.find("sigma") - slower.find("[42.3"),
                 "[54.3, 68.0, 78.1, 91.3, 99.2]\nmedian_ms = 54.3\n");
  EXPECT_GT(ahead.report.metres, 1.08 * Simulated(slower).report.metres);
}

}  // namespace
}  // namespace leash::sim
