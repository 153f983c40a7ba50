// Simulated fleets on radios and at places, and what their reports say.
#include "sim/simulated.h"

namespace leash::sim {
namespace {

constexpr std::string_view kHead = "warmup_s = 3\nduration_s = 12\nlimits.expire_after_ms = 1500\n";

std::string two_sites(std::string_view faults) {
  return fmt::format(R"({}
    faults = [{}]
    places = [{{name = "a"}}, {{name = "b"}}, {{name = "zone", relays = 0}}]
    paths = [{{between = ["a", "zone"], round_trip_ms = 40}}]
    radios = [{{place = "b", cells = 1, fade_ms = 0, roam_every_m = 0}}]
    robots = [{{name = "as", place = "a", count = 3, trip_m = [99]}}, {{name = "bs", place = "b", count = 2, trip_m = [99]}}]
    servers = [{{name = "far", place = "zone", count = 6, tail_share = 0}}, {{name = "own", place = "b", count = 4, tail_share = 0}}])",
                     kHead, faults);
}

TEST(Places, EachHasItsOwnFiguresAndACutLineStopsOnlyThoseBehindIt) {
  const Simulated well(two_sites(""));
  const Simulated cut(two_sites("{kind = 'line_down', target = 'a', at_s = 5, for_s = 5}"));
  const auto& places = cut.report.places;
  ASSERT_EQ(places.size(), 2);
  EXPECT_NEAR(places.at("a").metres + places.at("b").metres, cut.report.metres, 1e-6);
  EXPECT_GT(well.report.places.at("a").fresh_share, 0.95);
  EXPECT_NEAR(places.at("a").fresh_share, 0.55, 0.15);
  EXPECT_GT(places.at("a").wait_max_s, 4);
  EXPECT_GT(places.at("a").stops_per_100m, 0);
  EXPECT_EQ(places.at("b").metres, well.report.places.at("b").metres);
  EXPECT_GT(cut.report.media.lines.at("a").inward.dropped_share, 0);
  EXPECT_EQ(cut.report.media.lines.at("b").outward.mbit_s, 0);
  EXPECT_EQ(cut.report.faults.at(0).robots, 5);
  EXPECT_EQ(cut.records().hosts().front().faults.size(), 2);
}

TEST(Places, RobotsWithNoRelayInReachStand) {
  const Simulated run(fmt::format(R"({}
    places = [{{name = "a"}}, {{name = "isle", relays = 0}}]
    robots = [{{place = "a", count = 1}}, {{name = "lost", place = "isle", count = 1}}]
    servers = [{{place = "a", count = 2}}, {{name = "idle", place = "isle", count = 1}}])",
                                  kHead));
  EXPECT_EQ(run.report.places.at("isle").metres, 0);
}

TEST(Places, AFaultOfTheSteeringRelaysStrikesASmallPlaceToo) {
  const Simulated run(fmt::format(R"({}
    faults = [{{kind = "kill", target = "relays:steering", at_s = 8}}]
    places = [{{name = "large"}}, {{name = "small"}}]
    robots = [{{name = "many", place = "large", count = 10, trip_m = [99]}}, {{place = "small", count = 1, trip_m = [99]}}]
    servers = [{{name = "some", place = "large", count = 20}}, {{place = "small", count = 2}}])",
                                  kHead));
  EXPECT_EQ(run.report.relay_moves, 11);
}

TEST(Radios, AFailedAccessPointStopsItsRobotsUntilItIsBack) {
  const Simulated run(two_sites("{kind = 'radio_down', target = 'wifi:0', at_s = 5, for_s = 4}"));
  EXPECT_GT(run.report.places.at("b").wait_max_s, 3);
  EXPECT_GT(run.fresh_share_in(13), 0.9);
}

// Each of 22 heartbeats a second takes 0.41 ms with its echo.
TEST(Radios, ADrivingRobotsHeartbeatsTakeAboutAHundredthOfACell) {
  const Simulated run(two_sites(""));
  const audit::CellFigures cell = run.report.media.radios.at("wifi").at(0);
  EXPECT_EQ(cell.robots, 2);
  EXPECT_NEAR(cell.marked_share / 2, 0.009, 0.003);
}

std::string ten_robots(std::string_view keys, std::string_view rest = "") {
  return fmt::format(
      "{}robots = {{count = 10, trip_m = [99] {}}}\nservers = {{count = 20, tail_share = 0}}\n{}",
      kHead, keys, rest);
}

TEST(Radios, DrivingMakesRobotsRoam) {
  const std::string radio = "[[radios]]\ncells = 1\nfade_ms = 0\nroam_ms = 200\nroam_every_m = ";
  const auto lost = [&](const char* metres) {
    return Simulated(ten_robots("", radio + metres))
        .report.media.radios.at("wifi")
        .at(0)
        .lost_share;
  };
  EXPECT_EQ(lost("0"), 0);
  EXPECT_NEAR(lost("2"), 0.1, 0.05);
}

TEST(Figures, FramesThatReachNoServerAreUnused) {
  const Simulated paced(ten_robots(""));
  EXPECT_LT(paced.report.unused_frame_share, 0.1);
  const Simulated all(ten_robots("", "relays.uplink = 'all'"));
  const double calls = all.report.pool_busy * 20 / 0.352;
  EXPECT_NEAR(all.report.unused_frame_share, 1 - calls / 150, 0.03);
}

TEST(Figures, PastFramesGoWithEachFrame) {
  const Simulated plain(ten_robots(", frame_kb = 50"));
  const Simulated past(ten_robots(", frame_kb = 50, past_frames = 2, past_frames_apart_ms = 100"));
  EXPECT_NEAR(static_cast<double>(past.report.costs.at("robots").sent_bytes) /
                  static_cast<double>(plain.report.costs.at("robots").sent_bytes),
              3, 0.4);
  EXPECT_LT(past.report.unused_frame_share, 0.1);
}

TEST(Figures, AGoalImageIsNoUnusedFrame) {
  const auto unused = [](std::string_view keys) {
    return Simulated(fmt::format("{}robots = {{count = 10, trip_m = [2], frame_kb = 8 {}}}\n"
                                 "servers = {{count = 20, tail_share = 0}}",
                                 kHead, keys))
        .report.unused_frame_share;
  };
  EXPECT_NEAR(unused(", goal_kb = 50"), unused(""), 0.08);
}

TEST(Figures, EachChangeOfRelayCounts) {
  EXPECT_EQ(Simulated(ten_robots("", "relays.count = 1")).report.relay_moves, 0);
  EXPECT_EQ(
      Simulated(
          ten_robots(
              "",
              "relays.count = 2\nfaults = [{kind = 'kill', target = 'relays:steering', at_s = 8}]"))
          .report.relay_moves,
      10);
}

}  // namespace
}  // namespace leash::sim
