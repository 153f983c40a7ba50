// Simulated hubs whose machines are slow or stall, and which still answer.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "sim/simulated.h"

namespace leash::sim {
namespace {

// Thirty customers, and a zone of three hubs. It is measured
// from 3 s after the fault begins.
audit::Report zone_with(const std::string& fault) {
  std::string text = fmt::format(R"(
    warmup_s = 9
    duration_s = 8
    faults = [{{at_s = 6, {}}}]
    [[places]]
    name = "zone"
    relays = 3
    [[servers]]
    place = "zone"
    count = 6
    pod = 6
    median_ms = 42
    batch_curve = [42, 56, 66, 79, 87]
    tail_share = 0
  )",
                                 fault);
  for (int place = 0; place < 30; ++place) {
    text += fmt::format(R"(
      [[places]]
      name = "c{0}"
      relays = 0
      line_mbit_s = 10
      [[paths]]
      between = ["c{0}", "zone"]
      round_trip_ms = 30
      [[robots]]
      name = "r{0}"
      place = "c{0}"
      count = 2
      camera_ms = 90
      frame_kb = 24
      trip_m = [99]
    )",
                        place);
  }
  return Simulated(text).report;
}

double robot_seconds_at(const audit::Report& report, int hub) {
  const auto found = report.relays.find(fmt::format("zone-relays:{}", hub));
  return found == report.relays.end() ? 0 : found->second.wanting_s;
}

TEST(SickHubs, RobotsLeaveAHubThatIsShortOfProcessorTime) {
  const audit::Report report =
      zone_with("kind = 'slow_cpu', factor = 40, target = 'zone-relays:1'");
  EXPECT_EQ(report.broken_promises, 0);
  EXPECT_LT(robot_seconds_at(report, 1), 8);
  EXPECT_GT(report.fresh_share, 0.8);
}

TEST(SickHubs, RobotsLeaveAHubThatStalls) {
  const audit::Report report =
      zone_with("kind = 'pause', for_s = 0.025, every_s = 0.07, target = 'zone-relays:1'");
  EXPECT_EQ(report.broken_promises, 0);
  EXPECT_LT(robot_seconds_at(report, 1), 8);
  EXPECT_GT(report.fresh_share, 0.8);
}

TEST(SickHubs, OneWellHubIsNotGivenAllOfTheRobots) {
  const audit::Report report =
      zone_with("kind = 'pause', for_s = 0.025, every_s = 0.07, target = 'zone-relays:0-1'");
  EXPECT_GT(robot_seconds_at(report, 0) + robot_seconds_at(report, 1), 24);
  EXPECT_GT(report.fresh_share, 0.7);
}

TEST(SickHubs, AnIdleHubThatReturnsDoesNotMakeTheOverloadedOnesStandAside) {
  const audit::Report report = zone_with(
      "kind = 'slow_cpu', factor = 16, target = 'zone-relays'},"
      "{at_s = 6, for_s = 3, kind = 'kill', target = 'zone-relays:0'");
  EXPECT_GT(robot_seconds_at(report, 1), 80);
  EXPECT_GT(robot_seconds_at(report, 2), 80);
  EXPECT_GT(report.fresh_share, 0.6);
}

}  // namespace
}  // namespace leash::sim
