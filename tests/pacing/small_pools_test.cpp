// Slots that stood idle, and robots that never got a turn, in fleets that the search drew.
#include "sim/simulated.h"

namespace leash::sim {
namespace {

TEST(IdleSlots, GoToARelayThatTheirServerWasNotLinkedTo) {
  const Simulated run(R"(
    duration_s = 40
    relays.count = 7
    robots = [{count = 6, frame_kb = 1}]
    servers = [{count = 3, median_ms = 250}])");
  EXPECT_GT(run.report.metres, 70);  // Two servers drive 56 m.
}

TEST(IdleSlots, TooFewForOneRobotAreNotLeftOnAnyRelay) {
  // Half of the robots begin at another relay, which so gets some of the three slots.
  const Simulated run(R"(
    warmup_s = 20
    duration_s = 40
    relays.count = 2
    robots = [{count = 2, frame_kb = 1}, {name = "strays", count = 2, frame_kb = 1}]
    servers = [{count = 3, median_ms = 300}]
    faults = [{at_s = 0, for_s = 5, kind = "cut", target = "pickers", from = "relays:0"},
              {at_s = 0, for_s = 5, kind = "cut", target = "strays", from = "relays:1"}])");
  EXPECT_EQ(run.report.relays.size(), 1);
  EXPECT_GT(run.report.metres, 30);
}

TEST(IdleSlots, AreNotKeptForRobotsThatWillNeverCome) {
  const Simulated run(R"(
    duration_s = 40
    relays.count = 2
    robots = [{count = 1, frame_kb = 1},
              {name = "pinned", count = 3, weight = 5, model_version = "new"}]
    servers = [{count = 1, slots = 2, model_version = "new"},
               {name = "old", count = 1, slots = 2, median_ms = 270}])");
  EXPECT_GT(run.report.metres, 30);
}

TEST(IdleSlots, AreProbedIfAPastSpellMakesThemLookSlow) {
  const Simulated run(R"(
    warmup_s = 15
    duration_s = 5
    relays.count = 2
    limits.accept_within_ms = 300
    servers = [{count = 187, median_ms = 135, tail_share = 0.05}]
    faults = [{at_s = 0, for_s = 1.551, kind = "kill", target = "relays:0"},
              {at_s = 0.5, for_s = 5.108, kind = "link", target = "pool", delay_ms = 285}]
    [[robots]]
    count = 40
    camera_ms = 35
    delay_ms = 10
    sync_ms = 5
    loss = 0.02
    trip_m = [50, 60])");
  EXPECT_GT(run.report.fresh_share, 0.95);
}

TEST(Waits, CountOnThroughARobotsRestarts) {
  const Simulated run(R"(
    duration_s = 50
    relays.count = 1
    robots = [{count = 19, frame_kb = 1}, {name = "flaky", count = 1}]
    servers = [{count = 10}]
    faults = [{at_s = 8, every_s = 8, for_s = 0.5, kind = "kill", target = "flaky"}])");
  EXPECT_LT(run.report.wait_max_s, 25);
}

TEST(Parks, BetweenShortTripsBringNoExtraShare) {
  const Simulated run(R"(
    relays.count = 1
    duration_s = 200
    robots = [{name = "brief", count = 6, frame_kb = 1, trip_m = [1.8], dwell_s = [2], bend_deg = 0},
              {count = 6, frame_kb = 1, trip_m = [400]}]
    servers = {count = 2, slots = 4, median_ms = 330, sigma = 0.03, tail_share = 0})");
  const auto share = [&](const char* name) {
    return run.report.groups.at(name).server_s / run.report.groups.at(name).wanting_s;
  };
  EXPECT_GT(share("pickers"), 0.85 * share("brief"));
}

// Each relay can spare the last of the four slots, but not all of them.
TEST(SmallPools, TwoRelaysShareOneWideServer) {
  const Simulated run(R"(
    duration_s = 10
    relays.count = 2
    limits.expire_after_ms = 850
    robots = [{name = "a", count = 5, frame_kb = 1}, {name = "b", count = 3, frame_kb = 1}]
    servers = [{count = 1, slots = 4, median_ms = 150, sigma = 0.04, tail_share = 0}]
    faults = [{at_s = 0, kind = "cut", target = "a", from = "relays:0"},
              {at_s = 0, kind = "cut", target = "b", from = "relays:1"}])");
  EXPECT_GT(run.report.fresh_share, 0.85);
}

TEST(SmallPools, ARelayWhoseRobotsStartLateGetsOneOfTwoSlots) {
  for (int seed = 1; seed <= 11; ++seed) {
    const Simulated run("seed = " + std::to_string(seed) + R"(
      duration_s = 40
      relays.count = 2
      robots = [{name = "a", count = 10, frame_kb = 1},
                {name = "b", count = 10, frame_kb = 1, start_at_s = 12}]
      servers = [{count = 1, slots = 2, median_ms = 72, batch = 16, sigma = 0.08, tail_share = 0}]
      faults = [{at_s = 0, kind = "cut", target = "a", from = "relays:0"},
                {at_s = 0, kind = "cut", target = "b", from = "relays:1"}])");
    EXPECT_LE(run.report.wait_max_s, 15) << seed;
  }
}

// Of the metres that single calls give those robots, the share that batches of up to 16 give.
double share_with_batches(std::string_view robots, int servers, int median_ms) {
  const auto metres = [&](int batch) {
    double sum = 0;
    for (int seed = 1; seed <= 6; ++seed) {
      sum += Simulated(fmt::format(R"(
        seed = {}
        warmup_s = 12
        duration_s = 30
        relays.count = 1
        robots = [{}]
        servers = [{{count = {}, median_ms = {}, batch = {}, batch_cost = 0.26}}])",
                                   seed, robots, servers, median_ms, batch))
                 .report.metres;
    }
    return sum;
  };
  return metres(16) / metres(1);
}

TEST(MixedFleets, GetNoBatchesThatSuitOnlyTheirLongLeases) {
  EXPECT_GT(share_with_batches(R"(
    {name = "short", count = 5, frame_kb = 4, limits.expire_after_ms = 500},
    {name = "long", count = 5, frame_kb = 4, limits.expire_after_ms = 1500})",
                               4, 170),
            0.96);
}

}  // namespace
}  // namespace leash::sim
