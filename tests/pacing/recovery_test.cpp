// A bad spell leaves wrong beliefs about servers. None may keep robots standing once it has passed.
#include <string>

#include "sim/simulated.h"

namespace leash::sim {
namespace {

void expect_fresh_on_every_seed(const std::string& scenario, double share) {
  for (int seed = 1; seed <= 8; ++seed) {
    const Simulated run("seed = " + std::to_string(seed) + scenario);
    EXPECT_GT(run.report.fresh_share, share) << "seed " << seed;
  }
}

TEST(Recovery, PinnedRobotsReturnToAServerWhoseLastCallsSpannedAPause) {
  expect_fresh_on_every_seed(R"(
    warmup_s = 14
    duration_s = 5
    relays.count = 2
    limits.expire_after_ms = 1500
    robots = [{count = 4, frame_kb = 1, trip_m = [50, 60]},
              {name = "pinned", count = 4, model_version = "new", trip_m = [50, 60]}]
    servers = [{count = 4}, {name = "new", count = 1, slots = 8, model_version = "new"}]
    faults = [{at_s = 5, for_s = 4, kind = "pause", target = "new"}])",
                             0.95);
}

TEST(Recovery, RobotsThatSeemToCrawlSendProbes) {
  expect_fresh_on_every_seed(R"(
    warmup_s = 12
    duration_s = 5
    relays.count = 1
    limits.max_accel = 0.2
    robots = [{count = 4, frame_kb = 1, trip_m = [50, 60]}]
    servers = [{count = 4, median_ms = 100, sigma = 0.01, tail_share = 0}]
    faults = [{at_s = 0, for_s = 6, kind = "slow", target = "pool", factor = 4.5}])",
                             0.95);
}

// Each call was given up, so all servers seem only just too slow, and one robot has all of them.
TEST(Recovery, APoolThatWasFarTooSlowIsSoonAllInUse) {
  const std::string scenario = R"(
    warmup_s = 13
    duration_s = 1
    relays.count = 1
    limits = {expire_after_ms = 2000}
    robots = [{count = 7, frame_kb = 1, trip_m = [50, 60], delay_ms = 0, sync_ms = 19},
              {name = "slow", count = 9, frame_kb = 1, trip_m = [50, 60], camera_ms = 50}]
    servers = [{count = 16, median_ms = 338, sigma = 0.04, tail_share = 0}]
    faults = [{at_s = 6, for_s = 4, kind = "slow", target = "pool", factor = 4}])";
  double fresh_share = 0;
  for (int seed = 1; seed <= 12; ++seed) {
    fresh_share += Simulated("seed = " + std::to_string(seed) + scenario).report.fresh_share / 12;
  }
  EXPECT_GT(fresh_share, 0.75);
}

TEST(Recovery, ManyServersOfOneSlotReturnAfterALongSlowSpell) {
  for (const int seed : {1, 2, 3, 4}) {
    const Simulated run("seed = " + std::to_string(seed) + R"(
      warmup_s = 30
      duration_s = 6
      relays.count = 2
      limits = {expire_after_ms = 1500}
      robots = [{count = 40, trip_m = [200, 300], frame_kb = 1}]
      servers = [{count = 32, slots = 1}]
      faults = [{at_s = 10, for_s = 20, kind = "slow", target = "pool", factor = 3}])");
    EXPECT_GT(run.report.fresh_share, 0.5) << seed;
  }
}

TEST(Recovery, RobotsReturnToTheirOwnRelayAfterALongOutageOfTheRadio) {
  const Simulated run(R"(warmup_s = 12
    duration_s = 4
    relays.count = 7
    radios = {cells = 1, crowded_cells = 0, rejoin_s = 0.2}
    robots = {count = 20, trip_m = [200], frame_kb = 4}
    servers = {count = 20, median_ms = 120}
    faults = [{kind = "radio_down", target = "wifi", at_s = 4, for_s = 8}])");
  EXPECT_LT(run.report.relay_moves, 20);  // If each takes the first that answers, 43 to 83.
  EXPECT_GT(run.report.fresh_share, 0.6);
}

TEST(Recovery, AWrongServerThatIsMostOfThePoolIsProbedOften) {
  expect_fresh_on_every_seed(R"(
    warmup_s = 20
    duration_s = 1
    relays.count = 1
    robots = [{count = 5, frame_kb = 1, trip_m = [50, 60]}]
    servers = [{count = 1, slots = 4, median_ms = 150, sigma = 0.04, tail_share = 0},
               {name = "spare", count = 1, median_ms = 300, sigma = 0.04, tail_share = 0}]
    faults = [{at_s = 3, for_s = 15, kind = "wrong_plans", target = "pool"}])",
                             0.6);
}

// The first to mend is in a call that began in a far worse spell, and cannot be cancelled.
TEST(Recovery, OtherServersAreProbedWhileTheOnlyQuickOneIsStuck) {
  expect_fresh_on_every_seed(R"(
    warmup_s = 17
    duration_s = 4
    relays.count = 1
    limits.expire_after_ms = 1500
    robots = [{count = 4, frame_kb = 1, trip_m = [50, 60]}]
    servers = [{count = 4, median_ms = 70, tail_share = 0, cancel_step_ms = 0},
               {name = "stuck", count = 1, median_ms = 70, tail_share = 0, cancel_step_ms = 0}]
    faults = [{at_s = 3, for_s = 10, kind = "slow", target = "pool", factor = 9},
              {at_s = 11, for_s = 1.5, kind = "slow", target = "stuck", factor = 400}])",
                             0.95);
}

TEST(Recovery, ALongSlowSpellLeavesNoDebtOfProbes) {
  expect_fresh_on_every_seed(R"(
    warmup_s = 30
    duration_s = 8
    relays.count = 2
    limits.expire_after_ms = 1500
    robots = [{count = 40, trip_m = [200, 300], frame_kb = 2}]
    servers = [{count = 32}]
    faults = [{at_s = 10, for_s = 20, kind = "slow", target = "pool", factor = 3}])",
                             0.65);
}

TEST(Recovery, FramesThatSeemTooLateForEverySlotAreStillProbes) {
  expect_fresh_on_every_seed(R"(
    warmup_s = 20
    duration_s = 4
    relays.count = 1
    limits = {accept_within_ms = 430, expire_after_ms = 2000}
    faults = [{at_s = 3, for_s = 12, kind = "slow", target = "pool", factor = 3.2}]
    servers = [{count = 38, median_ms = 300, sigma = 0.04, tail_share = 0, cancel_step_ms = 35}]
    [[robots]]
    count = 14
    frame_kb = 1
    trip_m = [50, 60]
    camera_fps = 10
    camera_ms = 10
    sync_ms = 19)",
                             0.95);
}

TEST(Recovery, AWideServerKeepsItsSlotsAfterASlowSpell) {
  for (const double at_s : {0.6, 1.0, 2.0, 4.0}) {
    const auto metres = [&](double factor) {
      return Simulated(fmt::format(R"(
        warmup_s = 22
        duration_s = 8
        relays.count = 1
        robots = [{{count = 12, frame_kb = 1, trip_m = [90]}}]
        servers = [{{count = 1, slots = 8, median_ms = 300, tail_share = 0, cancel_step_ms = 0}}]
        faults = [{{at_s = {}, for_s = 4, kind = "slow", target = "pool", factor = {}}}])",
                                   at_s, factor))
          .report.metres;
    };
    EXPECT_GT(metres(2.7), 0.8 * metres(1)) << at_s;
  }
}

TEST(Recovery, CallsThatWereCutShortStartNoSurvey) {
  expect_fresh_on_every_seed(R"(
    warmup_s = 6
    duration_s = 5
    relays.count = 1
    robots = [{count = 12, frame_kb = 1, trip_m = [50, 60]}]
    servers = [{count = 1, slots = 60}]
    faults = [{at_s = 0, for_s = 4, kind = "link", target = "pickers", delay_ms = 140}])",
                             0.8);
}

TEST(Recovery, AnswersOverSomeRobotsLimitsStillShowTheServersPace) {
  for (int seed = 1; seed <= 8; ++seed) {
    const Simulated run("seed = " + std::to_string(seed) + R"(
      duration_s = 40
      relays.count = 1
      robots = [{count = 20, frame_kb = 1},
                {name = "slow", count = 20, frame_kb = 1, limits = {max_speed = 0.3}}]
      servers = [{count = 1, slots = 15}])");
    EXPECT_GT(run.report.metres, 90) << "seed " << seed;
  }
}

TEST(Recovery, RobotsTimeTheirDisksAgainAfterASlowSpell) {
  std::string scenario = R"(
    warmup_s = 0
    duration_s = 60
    relays.count = 1
    robots = [{count = 20, frame_kb = 1}, {name = "slowed", count = 30, frame_kb = 1}]
    servers = [{count = 1, slots = 30}])";
  for (int stall = 0; stall < 90; ++stall) {
    scenario += "\n[[faults]]\nkind = 'disk_stall'\ntarget = 'slowed'\nfor_s = 0.129\nat_s = " +
                std::to_string(stall * 0.13);
  }
  for (int seed = 1; seed <= 4; ++seed) {
    const Simulated run("seed = " + std::to_string(seed) + scenario);
    EXPECT_LT(run.report.wait_max_s, 40) << "seed " << seed;
  }
}

// Their last frames before they join the line are held up, so their metres seem dear.
TEST(Recovery, RobotsInLineShowThatTheirFramesAreQuickAgain) {
  const std::string scenario = R"(
    warmup_s = 0
    duration_s = 40
    relays.count = 1
    robots = [{count = 100, frame_kb = 1}]
    servers = [{count = 1, slots = 50}]
    faults = [{kind = "link", target = "pickers:50%", jitter_ms = 200, at_s = 0, for_s = 2.5}])";
  for (int seed = 1; seed <= 5; ++seed) {
    const Simulated run("seed = " + std::to_string(seed) + scenario);
    EXPECT_LT(run.report.wait_max_s, 25) << "seed " << seed;
  }
}

}  // namespace
}  // namespace leash::sim
