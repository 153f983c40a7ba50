// What the faults of a site's relays and line cost robots that ride on two pods.
#include "sim/simulated.h"

namespace leash::sim {
namespace {

// Sixty robots, all on the move. The faults begin 0.5 s into the 4 s that count.
Simulated site_with(std::string_view faults) {
  std::string text = fmt::format(R"(
    warmup_s = 12
    duration_s = 4
    places = [{{name = "a", relays = 0}}, {{name = "b", relays = 0}}, {{name = "site", relays = 2}}]
    paths = [{{between = ["site", "a"], round_trip_ms = 8}},
             {{between = ["site", "b"], round_trip_ms = 14}}]
    faults = [{}]
    [[robots]]
    place = "site"
    count = 60
    trip_m = [99]
    frame_kb = 4
    camera_ms = 40
    sync_ms = 10
  )",
                                 faults);
  for (const char* zone : {"a", "b"}) {
    text += fmt::format(R"(
      [[servers]]
      name = "{0}-gpus"
      place = "{0}"
      count = 3
      pod = 3
      batch_curve = [42.3, 56.0, 66.1, 79.3, 87.2]
      median_ms = 42.3
      sigma = 0.06
      tail_share = 0
      cancel_step_ms = 0
    )",
                        zone);
  }
  return Simulated(text);
}

std::string strike(std::string_view kind, std::string_view target, std::string_view more = "") {
  return fmt::format("{{kind = '{}', target = '{}', at_s = 12.5{}{}}}", kind, target,
                     more.empty() ? "" : ", ", more);
}

constexpr std::string_view kSteering = "relays:steering:0";

// For each robot, beyond what it lacks with no fault.
double seconds_without_a_plan(const Simulated& run) {
  static const double kUsual = site_with("").report.fresh_share;
  return 4 * (kUsual - run.report.fresh_share);
}

TEST(RelayFaults, ABlinkOfTheLineCostsLittleMoreThanItsLength) {
  EXPECT_LT(seconds_without_a_plan(site_with(strike("line_down", "site", "for_s = 0.1"))), 0.25);
  EXPECT_LT(seconds_without_a_plan(site_with(strike("line_down", "site", "for_s = 1"))), 1.3);
}

TEST(RelayFaults, TheStandbyTakesOverWarm) {
  EXPECT_LT(seconds_without_a_plan(site_with(strike("kill", kSteering))), 0.08);
}

TEST(RelayFaults, ADrainBringsNoRobotToRest) {
  const Simulated run = site_with(strike("drain", kSteering));
  EXPECT_LT(seconds_without_a_plan(run), 0.06);
  EXPECT_EQ(run.report.stops_per_100m, 0);
}

TEST(RelayFaults, RobotsLeaveAtOnceARelayThatMissesAZoneWhichAnotherHears) {
  EXPECT_LT(seconds_without_a_plan(site_with(strike("cut", kSteering, "from = 'a-gpus'"))), 0.2);
}

TEST(RelayFaults, RobotsLeaveARelayThatStallsUnlessAllDo) {
  const auto moves_if_stalled = [](std::string_view relays) {
    return site_with(strike("pause", relays, "for_s = 0.025, every_s = 0.07")).report.relay_moves;
  };
  EXPECT_EQ(moves_if_stalled("site-relays:0"), 60);
  EXPECT_EQ(moves_if_stalled("site-relays"), 0);
}

}  // namespace
}  // namespace leash::sim
