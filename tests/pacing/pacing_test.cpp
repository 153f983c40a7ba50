// What pacing achieves for whole fleets, in virtual time. Each run is audited too.
#include "sim/simulated.h"

namespace leash::sim {
namespace {

// A quarter of the everyday fleet. `robots` adds keys to its group.
Simulated fleet(std::string_view robots = "", std::string_view servers = "{count = 50}",
                std::string_view more = "") {
  return Simulated(fmt::format(R"(
    duration_s = 40
    warmup_s = 15
    relays = {{count = 2}}
    robots = [{{count = 100, frame_kb = 3 {}}}]
    servers = [{}]
    {})",
                               robots, servers, more));
}

TEST(Pacing, TurnsDriveFarAndKeepWaitsNearTheAim) {
  const audit::Report report = fleet().report;
  EXPECT_GT(report.metres_per_server_s, 0.18);
  EXPECT_LT(report.wait_p99_s, 18);
  EXPECT_LT(report.wasted_share, 0.08);
}

TEST(Pacing, ALongerExpiryKeepsEveryoneDriving) {
  const audit::Report report = fleet("", "{count = 50}", "limits.expire_after_ms = 1500").report;
  EXPECT_GT(report.fresh_share, 0.97);
  EXPECT_LT(report.stops_per_100m, 1);
}

TEST(Pacing, OnlyFramesThatGetASlotCrossTheRadio) {
  const audit::Report report = fleet().report;
  const double every_frame = 100 * 15 * 3000.0 * 55;
  EXPECT_LT(static_cast<double>(report.costs.at("robots").sent_bytes), every_frame / 4);
}

TEST(Pacing, FasterServersGetFewerFramesForEachRobot) {
  const double mixed =
      fleet("", "{count = 25}, {name = 'new', count = 25, median_ms = 300}").report.metres;
  EXPECT_GT(mixed, 1.3 * fleet().report.metres);
}

TEST(Pacing, SlowAndWrongServersCostAlmostNothing) {
  const double without = fleet().report.metres;
  for (const char* bad : {"median_ms = 1050", "median_ms = 20, bad_share = 1.0"}) {
    const std::string servers = fmt::format("{{count = 50}}, {{name = 'bad', count = 6, {}}}", bad);
    EXPECT_GT(fleet("", servers).report.metres, 0.95 * without) << bad;
  }
}

// At a cold start they answer first, and so found a tier of their own.
TEST(Pacing, ManyQuickWrongServersDoNotExcuseEachOther) {
  const Simulated run(R"(
    seed = 3
    duration_s = 15
    relays.count = 1
    robots = [{count = 400, frame_kb = 1}]
    servers = [{count = 180}, {name = "wrong", count = 20, median_ms = 20, bad_share = 1.0}])");
  EXPECT_GT(run.report.metres, 420);
}

// Each race that is lost sends a whole frame to a server for nothing: 48 MB in all, if they race.
TEST(Pacing, CellsDoNotRaceForEachOthersSlots) {
  const Simulated run(R"(
    warmup_s = 4
    duration_s = 4
    relays.count = 4
    network = {median_ms = 1.5, sigma = 1.0}
    robots = [{count = 1250, frame_kb = 10}]
    servers = [{count = 150}])");
  EXPECT_GT(run.report.metres, 60);
  EXPECT_LT(run.report.costs.at("servers").received_bytes, 43'000'000);
}

TEST(Pacing, AShortPoolIsSharedByWeightOnEveryRelay) {
  const Simulated run(R"(
    duration_s = 100
    robots = [{name = "light", count = 45, frame_kb = 2},
              {name = "heavy", count = 15, weight = 3, frame_kb = 2}]
    servers = [{count = 45}]
    relays = {count = 2})");
  EXPECT_EQ(run.report.groups.size(), 2);
  EXPECT_EQ(run.report.relays.size(), 1) << "the other stands by";
  for (const auto* shares : {&run.report.groups, &run.report.relays}) {
    for (const auto& [name, share] : *shares) EXPECT_NEAR(share.against_weight, 1, 0.15) << name;
  }
}

TEST(Pacing, AFewSlotsGatherWhereTheyCanJoinLeases) {
  const Simulated run("duration_s = 60\nrobots = [{count = 6}]\nservers = [{count = 3}]");
  EXPECT_GT(run.report.metres_per_server_s, 0.14);
}

TEST(Pacing, AModelFasterThanTheFirstGuessGetsToShowIt) {
  const Simulated run(R"(
    duration_s = 10
    robots = [{count = 2, camera_ms = 300}]
    servers = [{count = 8, median_ms = 60}])");
  EXPECT_GT(run.report.fresh_share, 0.9);
}

TEST(Pacing, ASlowNetworkIsNotHeldAgainstServersOnceItHasPassed) {
  const Simulated run(R"(
    warmup_s = 12
    duration_s = 10
    relays = {count = 1}
    robots = [{count = 10, frame_kb = 2, trip_m = [50, 60]}]
    servers = [{count = 30}]
    faults = [{at_s = 2, for_s = 6, kind = "link", target = "pool", delay_ms = 450}])");
  EXPECT_GT(run.report.fresh_share, 0.78);
}

TEST(Pacing, ServersThatWereSlowForAWhileGetWorkAgain) {
  const Simulated run(R"(
    seed = 2
    relays.count = 1
    warmup_s = 0
    duration_s = 25
    limits.expire_after_ms = 410
    robots = [{count = 12, in_step = true, camera_ms = 35, sync_ms = 30, frame_kb = 2}]
    servers = [{count = 5, slots = 4, median_ms = 222, sigma = 0.04, tail_share = 0}]
    faults = [{at_s = 0.7, for_s = 3.5, kind = "slow", target = "pool:1-4", factor = 3.7}])");
  EXPECT_GT(run.fresh_share_in(23) + run.fresh_share_in(24), 2 * 0.35);
}

TEST(Pacing, ARobotThatNeedsMoreThanThePoolHasStillGetsItsTurn) {
  const Simulated run(R"(
    duration_s = 30
    relays.count = 1
    robots = [{count = 3, camera_fps = 30, frame_kb = 2},
              {name = "needy", count = 3, weight = 5, camera_ms = 100, sync_ms = 30, frame_kb = 2}]
    servers = [{count = 1, slots = 2, median_ms = 298, sigma = 0.04, tail_share = 0}])");
  EXPECT_GT(run.report.pool_busy, 0.5);
  EXPECT_GT(run.report.groups.at("needy").metres, 0);
}

TEST(Pacing, PlansThatComeFasterThanTheDiskSyncsStillDrive) {
  const Simulated run(R"(
    warmup_s = 0
    duration_s = 30
    relays = {count = 1}
    robots = [{count = 4, trip_m = [2, 9], camera_fps = 60, sync_ms = 45, frame_kb = 2}]
    servers = [{count = 20, slots = 8, median_ms = 5}])");
  EXPECT_LT(run.report.wait_max_s, 5);
}

TEST(Pacing, PinnedRobotsGetTheirServersBackAfterARestart) {
  const Simulated run(R"(
    seed = 2
    duration_s = 30
    limits = {expire_after_ms = 1500}
    robots = [{count = 60, frame_kb = 2}, {name = "canary", count = 6, model_version = "v2"}]
    servers = [{count = 50}, {name = "next", count = 8, model_version = "v2"}]
    faults = [{at_s = 15, for_s = 2, kind = "kill", target = "next"}])");
  EXPECT_LT(run.report.groups.at("canary").wait_max_s, 8);
}

TEST(Pacing, PinnedAndOtherRobotsShareAnOnlyServer) {
  const Simulated run(R"(
    duration_s = 10
    limits = {expire_after_ms = 1500}
    robots = [{count = 3}, {name = "canary", count = 1, model_version = "fake-1"}]
    servers = [{count = 1, slots = 4}])");
  EXPECT_GT(run.report.fresh_share, 0.9);
}

class Failover : public testing::TestWithParam<const char*> {};

TEST_P(Failover, WorkInFlightOutlivesItsRelay) {
  const Simulated run(fmt::format(R"(
    duration_s = 12
    robots = [{{count = 40, trip_m = [150, 200], frame_kb = 2}}]
    servers = [{{count = 64, slots = 2}}]
    faults = [{{at_s = 14, for_s = 6, target = "relays:steering", {}}}])",
                                  GetParam()));
  const audit::Distribution& lapses = run.report.failovers.at(0).without_lease;
  EXPECT_GT(lapses.count(), 3);
  EXPECT_LT(lapses.max(), 450ms);
}

INSTANTIATE_TEST_SUITE_P(Pacing, Failover,
                         testing::Values("kind = 'kill'", "kind = 'pause'", "kind = 'drain'",
                                         "kind = 'cut', from = 'pickers'",
                                         "kind = 'cut', from = 'pool'"));

}  // namespace
}  // namespace leash::sim
