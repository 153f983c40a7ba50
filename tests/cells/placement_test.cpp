// Robots and slots meet: no robot stands while slots that it could use lie idle elsewhere.
#include "sim/simulated.h"

namespace leash::sim {
namespace {

using testing::ElementsAre;
using testing::Key;

// The metres from 15 to 25 s, over those of the same site without the faults.
double kept(std::string_view groups, std::string_view faults, int relays = 2) {
  const auto metres = [&](std::string_view with) {
    return Simulated(
               fmt::format("warmup_s = 15\nduration_s = 10\nrelays.count = {}\n{}\nfaults = [{}]",
                           relays, groups, with))
        .report.metres;
  };
  return metres(faults) / metres("");
}

constexpr std::string_view kSixRobots = R"(
    robots = [{count = 6, frame_kb = 1, trip_m = [150, 200]}]
    servers = [{count = 6, slots = 4}, {name = "near", count = 1}])";

TEST(Placement, RobotsFindTheThirdRelayIfOnlyThatHearsThePool) {
  EXPECT_GT(kept(kSixRobots, "{at_s = 6, kind = 'cut', target = 'relays:0-1', from = 'pool'}", 3),
            0.9);
}

TEST(Placement, RobotsLeaveARelayWhosePathToTheServersIsSlowOrLossy) {
  for (const char* flaw : {"delay_ms = 40", "delay_ms = 60", "loss = 0.3"}) {
    // The robots' own links are spared.
    const std::string faults = fmt::format(
        "{{at_s = 6, kind = 'link', target = 'relays:0', {}}},"
        "{{at_s = 6, kind = 'link', target = 'pickers', delay_ms = 0, loss = 0}}",
        flaw);
    EXPECT_GT(kept(kSixRobots, faults), 0.9) << flaw;
  }
}

TEST(Placement, EvenIfNoRelayIsSpare) {
  const Simulated run(R"(
    warmup_s = 17
    duration_s = 1
    limits.expire_after_ms = 1500
    relays.count = 2
    robots = [{count = 620, frame_kb = 1, trip_m = [150, 200]}]
    servers = [{count = 3, slots = 8}]
    faults = [{at_s = 11, kind = 'link', target = 'relays:0', delay_ms = 60},
              {at_s = 11, kind = 'link', target = 'pickers', delay_ms = 0}])");
  EXPECT_THAT(run.report.relays, ElementsAre(Key("relays:1")));
}

TEST(Placement, ButNotForOneThatTheyReachBadly) {
  for (const char* flaw : {"delay_ms = 150", "loss = 0.4"}) {
    // The second relay hears three times the slots, and only its path to the robots is bad.
    const std::string faults = fmt::format(
        "{{at_s = 6, kind = 'link', target = 'relays:1', {}}},"
        "{{at_s = 6, kind = 'link', target = 'pool', delay_ms = 0, loss = 0}},"
        "{{at_s = 8, kind = 'cut', target = 'relays:0', from = 'pool:0-3'}}",
        flaw);
    constexpr std::string_view kGroups = R"(
      robots = [{count = 3, frame_kb = 1, trip_m = [150, 200]}]
      servers = [{count = 6, slots = 16}])";
    EXPECT_GT(kept(kGroups, faults), 0.9) << flaw;
  }
}

TEST(Placement, AStandbyThatReturnsIsNotTakenForNearerToDistantServers) {
  const Simulated run(R"(
    warmup_s = 12
    duration_s = 25
    relays.count = 2
    robots = [{count = 4, frame_kb = 1, trip_m = [150, 200]}]
    servers = [{count = 2, slots = 8, median_ms = 150}]
    faults = [{at_s = 0, kind = 'link', target = 'pool', delay_ms = 40},
              {at_s = 12, every_s = 8, for_s = 1, kind = 'kill', target = 'relays:1'}])");
  EXPECT_THAT(run.report.relays, ElementsAre(Key("relays:0")));
}

TEST(Placement, ARelayThatWasLeftAfterAPauseIsBetterThanOneWithFewServers) {
  for (const char* pause : {"0.3", "0.5", "0.8"}) {
    const std::string faults = fmt::format(
        "{{at_s = 6, kind = 'pause', target = 'relays:0', for_s = {}}},"
        "{{at_s = 10, kind = 'cut', target = 'relays:1', from = 'pool'}}",
        pause);
    EXPECT_GT(kept(kSixRobots, faults), 0.9) << pause;
  }
}

TEST(Placement, ARobotThatReachesOnlyAFifthRelayDrives) {
  constexpr std::string_view kGroups = R"(
    limits.expire_after_ms = 1500
    robots = [{count = 60, frame_kb = 1, trip_m = [150, 200]},
              {name = "stray", count = 1, frame_kb = 1, trip_m = [150, 200]}]
    servers = [{count = 8, slots = 8}])";
  EXPECT_GT(kept(kGroups, "{at_s = 6, kind = 'cut', target = 'stray', from = 'relays:0-3'}", 5),
            60.7 / 61);
}

TEST(Placement, SoDoesAWholeFleet) {
  EXPECT_GT(
      kept(kSixRobots, "{at_s = 4, kind = 'cut', target = 'pickers', from = 'relays:0-3'}", 5),
      0.9);
}

constexpr std::string_view kSplit =
    "{at_s = 3, kind = 'cut', target = 'relays', from = 'relays'},"
    "{at_s = 3, kind = 'cut', target = 'few', from = 'relays:1'},"
    "{at_s = 3, kind = 'cut', target = 'many', from = 'relays:0'}";

TEST(Placement, HeavyRobotsHoldNoMoreSlotsThanTheyCanUse) {
  constexpr std::string_view kGroups = R"(
    robots = [{name = "few", count = 3, weight = 8, frame_kb = 1, trip_m = [150, 200]},
              {name = "many", count = 5, frame_kb = 1, trip_m = [150, 200]}]
    servers = [{count = 7, slots = 4}])";
  EXPECT_GT(kept(kGroups, kSplit), 0.9);
}

TEST(Placement, OneRobotDoesNotKeepTheOnlySlotFromAFleet) {
  constexpr std::string_view kGroups = R"(
    limits.expire_after_ms = 1500
    robots = [{name = "few", count = 1, frame_kb = 1, trip_m = [150, 200]},
              {name = "many", count = 11, frame_kb = 1, trip_m = [150, 200]}]
    servers = [{count = 1, median_ms = 50}])";
  EXPECT_GT(kept(kGroups, kSplit), 0.9);
}

TEST(Placement, OnePinDoesNotTakeThePoolFromTheOtherCell) {
  const Simulated run(R"(
    warmup_s = 4
    duration_s = 4
    limits.expire_after_ms = 1500
    relays.count = 2
    robots = [{count = 620, frame_kb = 1, trip_m = [150, 200]},
              {name = "pinned", count = 1, frame_kb = 1, model_version = "only"}]
    servers = [{count = 3, slots = 8, model_version = "only"}])");
  ASSERT_THAT(run.report.relays, ElementsAre(Key("relays:0"), Key("relays:1")));
  for (const auto& [name, share] : run.report.relays) {
    EXPECT_NEAR(share.against_weight, 1, 0.3) << name;
  }
}

}  // namespace
}  // namespace leash::sim
