// Whole sites: the fleet stays together, on a relay that is fit to steer it.
#include "sim/simulated.h"

namespace leash::sim {
namespace {

using testing::ElementsAre;
using testing::Key;

// Figures cover the seconds from 20 to 40.
Simulated site_with(std::string_view faults, int servers = 30) {
  return Simulated(fmt::format(R"(
    warmup_s = 20
    duration_s = 20
    relays.count = 6
    robots = [{{count = 60, frame_kb = 1, trip_m = [150, 200]}}]
    servers = [{{count = {}}}]
    faults = [{}])",
                               servers, faults));
}

class PoorRelay : public testing::TestWithParam<const char*> {};

TEST_P(PoorRelay, IsLeftByTheWholeFleetWithinEightSeconds) {
  const Simulated run =
      site_with(fmt::format("{{at_s = 12, target = 'relays:steering', {}}}", GetParam()));
  EXPECT_GE(run.report.failovers.at(0).without_lease.count(), 6);
  EXPECT_THAT(run.report.relays, ElementsAre(Key("relays:1")));
  EXPECT_GT(run.report.metres, 0.9 * site_with("").report.metres);
}

INSTANTIATE_TEST_SUITE_P(
    Cells, PoorRelay,
    testing::Values("kind = 'link', loss = 0.15", "kind = 'link', delay_ms = 60, jitter_ms = 40",
                    "kind = 'cut', from = 'pool:90%'", "kind = 'cut', from = 'pool:20%'",
                    "kind = 'cut', from = 'pickers:10%'", "kind = 'kill', for_s = 2"));

TEST(Cells, RelaysThatCannotHearEachOtherMoveNobody) {
  const Simulated run = site_with("{at_s = 12, kind = 'cut', target = 'relays', from = 'relays'}");
  EXPECT_THAT(run.report.relays, ElementsAre(Key("relays:0")));
  EXPECT_GT(run.report.metres, 0.9 * site_with("").report.metres);
}

TEST(Cells, EachTakeoverLeavesAnotherStandbyReady) {
  const Simulated run =
      site_with("{at_s = 20, every_s = 4, kind = 'kill', target = 'relays:steering'}");
  ASSERT_EQ(run.report.failovers.size(), 5);
  for (const auto& failover : run.report.failovers) EXPECT_EQ(failover.without_lease.count(), 60);
  for (int second = 20; second < 40; ++second) EXPECT_GT(run.fresh_share_in(second), 0.03);
}

// One robot needs most of them to join its leases.
// A robot waits for two echoes that are each as late as the jitter could make them.
TEST(Cells, DISABLED_ATakeoverOnAJitteryRadioLeavesNoRobotWithoutALeaseForLong) {
  const Simulated run(R"(
    duration_s = 15
    relays.count = 2
    robots = [{count = 60, jitter_ms = 80, trip_m = [150, 200]}]
    servers = [{count = 45, slots = 8, median_ms = 250}]
    faults = [{at_s = 18, kind = "kill", target = "relays:steering"}])");
  EXPECT_LT(run.report.failovers.at(0).without_lease.max(), 600ms);
}

TEST(Cells, ARobotThatKeepsRestartingWaitsNoLongerThanTheRest) {
  for (int seed = 1; seed <= 8; ++seed) {
    const Simulated run(fmt::format(R"(
      seed = {}
      duration_s = 150
      robots = [{{count = 60}}, {{name = "r", count = 1}}]
      servers = [{{count = 30}}]
      faults = [{{at_s = 11, every_s = 11, for_s = 1, kind = "kill", target = "r"}}])",
                                    seed));
    const auto& groups = run.report.groups;
    EXPECT_LT(groups.at("r").wait_max_s, groups.at("pickers").wait_max_s + 5) << seed;
  }
}

TEST(Cells, ThreeSlotsAreNeverSplit) {
  const Simulated run = site_with("", 3);
  EXPECT_THAT(run.report.relays, ElementsAre(Key("relays:0")));
  EXPECT_GT(run.report.pool_busy, 0.7);
}

// One such relay can pace about a third of the fleet, and all of it wants to drive at once.
Simulated starved(std::string_view times, std::string_view faults) {
  return Simulated(fmt::format(R"(
    {}
    limits.expire_after_ms = 1500
    robots = [{{count = 160, frame_kb = 1, trip_m = [150, 200]}}]
    servers = [{{count = 80}}]
    faults = [{{at_s = 4, kind = "slow_cpu", target = "relays", factor = 20, {}}}])",
                               times, faults));
}

TEST(Cells, RelaysThatAreShortOfProcessorTimeShareTheFleetAndSurviveALoss) {
  const Simulated run = starved("warmup_s = 12\nduration_s = 8",
                                "for_s = 99}, {at_s = 14, kind = 'kill', target = 'relays:0'");
  EXPECT_EQ(run.report.relays.size(), 4);
  EXPECT_GT(run.report.fresh_share, 0.9);
}

TEST(Cells, ARobotThatReachesOnlyAReserveBesideFourCellsDrives) {
  const Simulated run(R"(
    warmup_s = 16
    duration_s = 4
    limits.expire_after_ms = 1500
    relays.count = 5
    robots = [{count = 160, frame_kb = 1, trip_m = [150, 200]},
              {name = "stray", count = 1, frame_kb = 1, trip_m = [150, 200]}]
    servers = [{count = 80}]
    faults = [{at_s = 3, kind = "slow_cpu", target = "relays", factor = 20},
              {at_s = 10, kind = "cut", target = "stray", from = "relays:0-3"}])");
  EXPECT_EQ(run.report.relays.size(), 5);
  EXPECT_GT(run.report.groups.at("stray").metres, 3.5);
  EXPECT_GT(run.report.fresh_share, 0.9);
}

TEST(Cells, TheyMergeAgainOnceThatHasPassed) {
  const Simulated run = starved("warmup_s = 40\nduration_s = 2", "for_s = 2");
  EXPECT_EQ(run.report.relays.size(), 1);
  EXPECT_GT(run.report.fresh_share, 0.9);
}

TEST(Cells, TwoShareThePoolByWeightAndAPinnedGroupMeetsItsServersInOne) {
  const Simulated run(R"(
    duration_s = 20
    limits.expire_after_ms = 1500
    relays.count = 3
    robots = [{count = 640, frame_kb = 1, trip_m = [150, 200]},
              {name = "canary", count = 6, frame_kb = 1, model_version = "new"}]
    servers = [{count = 8, slots = 8}, {name = "new", count = 4, model_version = "new"}])");
  ASSERT_THAT(run.report.relays, ElementsAre(Key("relays:0"), Key("relays:1")));
  for (const auto& [name, share] : run.report.relays) {
    EXPECT_NEAR(share.against_weight, 1, 0.15) << name;
  }
  EXPECT_GT(run.report.groups.at("canary").against_weight, 0.7);
}

}  // namespace
}  // namespace leash::sim
