// The [network] table: what machines and wires add to every link.
#include "sim/simulated.h"

namespace leash::sim {
namespace {

std::string fleet_over(std::string_view network) {
  return fmt::format(R"(
    warmup_s = 2
    duration_s = 20
    network = {{{}}}
    relays = {{count = 1}}
    robots = [{{count = 1, trip_m = [99]}}]
    servers = [{{count = 8, tail_share = 0}}])",
                     network);
}

// From each answer until its relay passes it on, in order of length.
std::vector<Duration> answers_ways(const Simulated& run) {
  const records::RobotRecords robot = run.records().read("pickers:0").value();
  std::vector<Duration> ways;
  ways.reserve(robot.plans.size());
  for (const records::Plan& plan : robot.plans) {
    ways.push_back(plan.at -
                   std::ranges::find(robot.answers, plan.frame, &records::Answer::frame)->at);
  }
  std::ranges::sort(ways);
  return ways;
}

Duration quickest_way_to_a_model(const Simulated& run) {
  const records::RobotRecords robot = run.records().read("pickers:0").value();
  Duration quickest = Duration::max();
  for (const records::Work& work : robot.work) {
    const auto frame = std::ranges::find(robot.frames, work.frame, &records::Frame::frame);
    quickest = std::min(quickest, work.at - frame->at);
  }
  return quickest;
}

TEST(Network, EachMessageTakesALognormalTime) {
  const std::vector<Duration> ways =
      answers_ways(Simulated(fleet_over("median_ms = 2, sigma = 1")));
  ASSERT_GT(ways.size(), 100);
  EXPECT_NEAR(ways[ways.size() / 2] / 1us, 2300, 600);
  EXPECT_GT(ways.back(), 10ms);
  EXPECT_LT(ways.front(), 1ms);
}

TEST(Network, AFrameTakesLongerThanAnAnswerOnEachOfItsTwoLinks) {
  const Simulated bare(fleet_over(""));
  const Simulated slow(fleet_over("mbit_s = 100"));
  EXPECT_NEAR((quickest_way_to_a_model(slow) - quickest_way_to_a_model(bare)) / 1us, 4000, 200);
  EXPECT_LT(answers_ways(slow).front(), 300us);
}

}  // namespace
}  // namespace leash::sim
