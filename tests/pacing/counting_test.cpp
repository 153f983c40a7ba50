// One small fleet for each rule by which turns are counted and ended. Each limit lies between the
// mean of its seeds with that rule and without it.
#include "sim/simulated.h"

namespace leash::sim {
namespace {

struct Means {
  double metres = 0;
  double wait_s = 0;
  double jolts_per_m = 0;
  double in_vain = 0;         // The share of what robots send that reaches no server.
  double against_weight = 0;  // Of the first group by name.
};

Means means_of(int duration_s, std::string_view fleet, int seeds = 3) {
  Means means;
  for (int seed = 1; seed <= seeds; ++seed) {
    const Simulated run(
        fmt::format("seed = {}\nduration_s = {}\nrelays.count = 1\n{}", seed, duration_s, fleet));
    means.metres += run.report.metres / seeds;
    means.wait_s += run.report.wait_max_s / seeds;
    means.jolts_per_m += run.report.jolts_per_m / seeds;
    const auto& costs = run.report.costs;
    means.in_vain += (1 - static_cast<double>(costs.at("servers").received_bytes) /
                              static_cast<double>(costs.at("robots").sent_bytes)) /
                     seeds;
    means.against_weight += run.report.groups.begin()->second.against_weight / seeds;
  }
  return means;
}

TEST(Bookings, EndTurnsWhenMostServersDie) {
  const Means means = means_of(20, R"(
    robots = [{count = 40, frame_kb = 1}]
    servers = [{count = 30}]
    faults = [{at_s = 15, kind = "kill", target = "pool:0-21"}])");
  EXPECT_GT(means.metres, 48);
}

TEST(Bookings, AreCorrectedByIdleSlotsAndWaitingFrames) {
  const Means means = means_of(40, R"(
    limits.max_accel = 0.5
    robots = [{count = 30, frame_kb = 1}]
    servers = [{count = 1, slots = 30}])",
                               12);
  EXPECT_GT(means.metres, 102);
}

TEST(Bookings, SpendSpareSlotsOnDenserStrides) {
  const Means means = means_of(20, R"(
    robots = [{count = 10, frame_kb = 1}]
    servers = [{count = 1, slots = 40}])");
  EXPECT_GT(means.metres, 166);
  EXPECT_LT(means.jolts_per_m, 3.7);
}

TEST(Bookings, LeaveAFastTierToTheSlowBoardsThatNeedIt) {
  const Means means = means_of(40, R"(
    robots = [{count = 20, frame_kb = 1}, {name = "old", count = 8, frame_kb = 1, camera_ms = 200}]
    servers = [{count = 16}, {name = "fast", count = 4, median_ms = 150}])");
  EXPECT_LT(means.wait_s, 25);
}

TEST(Bookings, LeaveAVersionToItsPinnedRobots) {
  const Means means = means_of(60, R"(
    robots = [{count = 30, frame_kb = 1},
              {name = "pinned", count = 5, frame_kb = 1, model_version = "v2"}]
    servers = [{count = 18}, {name = "next", count = 4, model_version = "v2"}])");
  EXPECT_LT(means.wait_s, 25);
}

TEST(Bookings, SizeAVersionsBatchesByItsOwnSlots) {
  const Means means = means_of(20, R"(
    robots = [{name = "pinned", count = 16, frame_kb = 1, model_version = "v2"},
              {count = 1, frame_kb = 1, model_version = "v1"}]
    servers = [{name = "next", count = 1, batch = 5, median_ms = 62, model_version = "v2"},
               {count = 1, slots = 24, model_version = "v1"}])");
  EXPECT_GT(means.metres, 161);
}

TEST(Turns, AreNotDrawnOutJustBecauseTheWaitAllowsIt) {
  const Means means = means_of(40, R"(
    limits.expire_after_ms = 1500
    robots = [{count = 60, frame_kb = 1}]
    servers = [{count = 1, slots = 10}])");
  EXPECT_LT(means.wait_s, 13);
}

TEST(Turns, EndEarlyOnceTheRobotHasLostItsSpeed) {
  const Means means = means_of(30, R"(
    robots = [{count = 40, frame_kb = 1}]
    servers = [{count = 20}, {name = "fast", count = 3, median_ms = 150}])");
  EXPECT_GT(means.metres, 193);
}

TEST(Turns, OfHeavyRobotsRunTheirCourse) {
  const Means means = means_of(90, R"(
    robots = [{name = "heavy", count = 15, weight = 3, frame_kb = 1}, {count = 45, frame_kb = 1}]
    servers = [{count = 30}])");
  EXPECT_GT(means.against_weight, 0.86);
}

TEST(Turns, ComeNoSoonerForRobotsThatParkBetweenShortTrips) {
  const Means means = means_of(120, R"(
    robots = [{name = "brief", count = 6, frame_kb = 1, trip_m = [1.2], dwell_s = [0.3], bend_deg = 0},
              {count = 6, frame_kb = 1, trip_m = [400]}]
    servers = [{count = 2, slots = 4, median_ms = 330, sigma = 0.03, tail_share = 0}])");
  EXPECT_LT(means.against_weight, 1.1);
  EXPECT_GT(means.against_weight, 0.9);
}

TEST(Frames, ForASlowTierAreAskedForOnlyAsOftenAsItHasRoom) {
  const Means means = means_of(20, R"(
    robots = [{count = 60}]
    servers = [{count = 30, median_ms = 250}, {name = "slow", count = 10}])");
  EXPECT_LT(means.in_vain, 0.25);
  EXPECT_GT(means.metres, 490);
}

TEST(Frames, AreNotAllKeptForOneFastServer) {
  const auto metres = [](std::string_view more) {
    return means_of(20, fmt::format(R"(
      robots = [{{count = 50, frame_kb = 1}}]
      servers = [{{count = 5, slots = 10, median_ms = 400}}{}])",
                                    more))
        .metres;
  };
  EXPECT_GT(metres(", {name = 'fast', count = 1, median_ms = 100, tail_from_ms = 130}"),
            metres(""));
}

TEST(Frames, AreSkippedWhileABatchingPoolIsFarBehind) {
  const Means means = means_of(30, R"(
    robots = [{count = 160}]
    servers = [{count = 6, median_ms = 72, tail_from_ms = 93, batch = 16, batch_cost = 0.13}])");
  EXPECT_LT(means.in_vain, 0.32);
  EXPECT_GT(means.metres, 2458);
}

TEST(Frames, ThatHaveWaitedLongGiveWayToTheNext) {
  const Means means = means_of(90, R"(
    robots = [{count = 12, frame_kb = 1}]
    servers = [{count = 6}])");
  EXPECT_GT(means.metres, 93);
}

}  // namespace
}  // namespace leash::sim
