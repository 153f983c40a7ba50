// Fleets that want more of a radio or a line than it has.
#include "sim/simulated.h"

namespace leash::sim {
namespace {

std::string with_cameras(std::string_view more) {
  return fmt::format(R"(duration_s = 20
    limits.expire_after_ms = 1500
    robots = {{count = 40, views = 2, frame_kb = 33}}
    servers = {{count = 20}}
    {})",
                     more);
}

TEST(Airtime, FullCellsDriveHalfAsFarAsTwiceAsMany) {
  const Simulated full(with_cameras("radios = {cells = 2}"));
  EXPECT_GT(full.report.metres,
            0.5 * Simulated(with_cameras("radios = {cells = 4}")).report.metres);
}

TEST(Airtime, ACellThatIsAskedForThriceItsAirDoesNotJam) {
  const Simulated run(with_cameras("relays.count = 1\nradios = {cells = 1, mbit_s = [26]}"));
  EXPECT_GT(run.report.fresh_share, 0.12);
  EXPECT_LT(run.report.unused_frame_share, 0.4);
}

TEST(Airtime, RobotsThatStartTogetherInASwampedCellDriveWithFourRelaysToo) {
  const auto metres_with = [](int relays) {
    double metres = 0;
    for (const int seed : {1, 2, 3}) {
      metres += Simulated(fmt::format(R"(seed = {}
        duration_s = 20
        limits.expire_after_ms = 1500
        relays.count = {}
        robots = {{count = 60, views = 2, frame_kb = 33}}
        servers = {{count = 20}}
        radios = {{cells = 1, mbit_s = [26]}})",
                                      seed, relays))
                    .report.metres;
    }
    return metres;
  };
  // The share is 0.82 in the mean, give or take 0.05. With no marked handshakes it is under 0.05.
  EXPECT_GT(metres_with(4), 0.67 * metres_with(1));
}

TEST(Airtime, SlowRoamsMoveNobody) {
  const Simulated run(with_cameras("radios = {cells = 8, roam_every_m = 5, roam_ms = [2000]}"));
  EXPECT_LT(run.report.relay_moves, 10);
  EXPECT_GT(run.report.metres, 300);
}

TEST(Airtime, AFullCellLeavesItsSlotsToTheOthers) {
  const Simulated run(R"(duration_s = 20
    limits.expire_after_ms = 1500
    relays.count = 1
    radios = [{name = "dock", cells = 1, mbit_s = [26]}, {name = "hall", cells = 8}]
    robots = [{name = "docked", count = 60, views = 2, frame_kb = 33, radios = ["dock"]}, {count = 80, radios = ["hall"]}]
    servers = {count = 24})");
  EXPECT_GT(run.report.pool_busy, 0.75);
  EXPECT_GT(run.report.groups.at("docked").metres, 40);
  EXPECT_GT(run.report.metres, 800);
}

TEST(Airtime, ASiteDrivesWhatItsThinLineCarries) {
  const Simulated run(R"(warmup_s = 18
    duration_s = 10
    places = [{name = "zone", relays = 0}, {name = "site", line_mbit_s = 300, shares_servers = false}]
    paths = [{between = ["site", "zone"], round_trip_ms = 12, jitter_ms = 2}]
    robots = [{place = "site", count = 60, trip_m = [200], views = 2, frame_kb = 16}]
    servers = [{place = "zone", count = 16, median_ms = 42, sigma = 0.06, tail_share = 0}]
    faults = [{kind = "line_rate", target = "site", at_s = 14, to = 40}])");
  // The line carries 94 frames a second, and each drives for 0.4 s at most.
  EXPECT_GT(run.report.metres, 0.3 * 94 * 0.4 * 10);
}

TEST(Airtime, BurstsAndProbesDoNotOverflowAThinLinesQueue) {
  const Simulated run(R"(warmup_s = 6
    duration_s = 8
    limits.expire_after_ms = 1500
    places = [{name = "zone", relays = 0}, {name = "site", line_mbit_s = 12}]
    paths = [{between = ["site", "zone"], round_trip_ms = 10, jitter_ms = 2}]
    robots = [{place = "site", count = 30, trip_m = [200], in_step = true}]
    servers = [{place = "zone", count = 30, median_ms = 40}])");
  EXPECT_GT(run.report.fresh_share, 0.93);  // Unpaced, it is 0.71 to 0.82.
}

TEST(Airtime, ALongerRouteOnAnAmpleLineEndsNoTurns) {
  for (const int seed : {2, 3}) {
    const Simulated run("seed = " + std::to_string(seed) + R"(
      warmup_s = 10
      duration_s = 3
      places = [{name = "zone", relays = 0}, {name = "site", line_mbit_s = 300}]
      paths = [{between = ["site", "zone"], round_trip_ms = 12, jitter_ms = 2}]
      robots = [{place = "site", count = 40, trip_m = [200]}]
      servers = [{place = "zone", count = 16, median_ms = 42, sigma = 0.06, tail_share = 0}]
      faults = [{kind = "link", target = "pool", at_s = 10, delay_ms = 20}])");
    EXPECT_GT(run.report.fresh_share, 0.975) << seed;  // Taken for a jam, it leaves 0.95.
  }
}

TEST(Airtime, RobotsSendEveryFrameOnlyWhileTheirCellHasRoom) {
  const Simulated run(R"(duration_s = 10
    relays = {count = 1, uplink = "all"}
    radios = {cells = 1, crowded_cells = 0, mbit_s = [35]}
    robots = {count = 20, trip_m = [200]}
    servers = {count = 30, median_ms = 150})");
  EXPECT_GT(run.report.fresh_share, 0.8);  // With every frame it is 0.28.
}

TEST(Airtime, ARouteThatKeepsChangingCostsLittleMoreThanTheLongerOne) {
  const auto metres = [](std::string_view when) {
    double sum = 0;
    for (const int seed : {1, 2, 3, 4}) {
      sum += Simulated(fmt::format(R"(seed = {}
        warmup_s = 12
        duration_s = 20
        places = [{{name = "zone", relays = 0}}, {{name = "site", line_mbit_s = 200}}]
        paths = [{{between = ["site", "zone"], round_trip_ms = 10, jitter_ms = 2}}]
        robots = [{{place = "site", count = 10, trip_m = [99], frame_kb = 32, sync_ms = 10, camera_ms = 45}}]
        servers = [{{place = "zone", count = 1, batch_curve = [42.3, 56.0, 66.1, 79.3, 87.2], median_ms = 42.3, sigma = 0.06, tail_share = 0}}]
        faults = [{{kind = "link", target = "pool", delay_ms = 15, {}}}])",
                                   seed, when))
                 .report.metres;
    }
    return sum;
  };
  // It is 0.99, and 0.91 if each change passes for a jam.
  EXPECT_GT(metres("at_s = 12, for_s = 1, every_s = 2"), 0.94 * metres("at_s = 0"));
}

TEST(Airtime, HeartbeatsDoNotSwampASlowCell) {
  double fresh_share = 0;
  for (const int seed : {1, 2, 3}) {
    fresh_share += Simulated("seed = " + std::to_string(seed) + R"(
      duration_s = 10
      relays.count = 2
      radios = {cells = 1, crowded_cells = 0, mbit_s = [6]}
      robots = {count = 20, frame_kb = 1, trip_m = [200]}
      servers = {count = 30, median_ms = 120})")
                       .report.fresh_share;
  }
  EXPECT_GT(fresh_share / 3, 0.75);  // At their usual rate, it is 0.6.
}

TEST(Airtime, JitterOnALineDoesNotStopRobotsThatHardlyUseIt) {
  for (const int seed : {1, 2, 3}) {
    const Simulated run("seed = " + std::to_string(seed) + R"(
      warmup_s = 30
      duration_s = 20
      places = [{name = "zone", relays = 0}, {name = "site"}]
      paths = [{between = ["site", "zone"], round_trip_ms = 20, jitter_ms = 30}]
      robots = [{place = "site", count = 8, trip_m = [200], frame_kb = 4}]
      servers = [{name = "near", place = "site", count = 4, median_ms = 90, tail_share = 0},
                 {name = "far", place = "zone", count = 2, median_ms = 180, tail_share = 0}])");
    EXPECT_GT(run.report.fresh_share, 0.85) << seed;
  }
}

TEST(Freshness, IdleSlotsBuyMoreCallsButFillNoRadio) {
  const auto calls_each_s = [](std::string_view radios) {
    const Simulated run(fmt::format(R"(warmup_s = 15
      duration_s = 10
      limits.expire_after_ms = 1500
      robots = {{count = 12, trip_m = [200]}}
      servers = {{count = 60}}
      {})",
                                    radios));
    EXPECT_GT(run.report.fresh_share, 0.9);
    return run.report.pool_busy * 60 / 0.35 / 12;
  };
  EXPECT_GT(calls_each_s(""), 4);
  EXPECT_LT(calls_each_s("radios = {cells = 1, mbit_s = [26]}"), 2.5);
}

TEST(Airtime, ALongerPathIsNotTakenForAQueueForLong) {
  const Simulated run(R"(warmup_s = 20
    duration_s = 10
    limits.expire_after_ms = 1500
    robots = {count = 40, trip_m = [200], frame_kb = 2}
    servers = {count = 24, median_ms = 200}
    faults = [{kind = "link", target = "pickers", at_s = 12, delay_ms = 70}])");
  EXPECT_GT(run.report.fresh_share, 0.93);
}

TEST(Airtime, AFleetDrivesAgainSoonAfterASpellOfHeavyLoss) {
  for (int seed = 1; seed <= 3; ++seed) {
    const Simulated run("seed = " + std::to_string(seed) + R"(
      warmup_s = 15
      duration_s = 3
      limits.expire_after_ms = 1500
      relays = {count = 2}
      robots = {count = 40, trip_m = [200, 300]}
      servers = {count = 32}
      faults = [{kind = "link", target = "pickers", at_s = 6, for_s = 7, loss = 0.6}])");
    EXPECT_GT(run.report.fresh_share, 0.5) << seed;
  }
}

}  // namespace
}  // namespace leash::sim
