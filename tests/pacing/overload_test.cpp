// Relays that are short of processor time.
#include "sim/simulated.h"

namespace leash::sim {
namespace {

TEST(Overload, ARelayThatIsFarTooSlowStillDrivesItsShare) {
  const auto metres_with = [](int cpu_factor, int seeds) {
    double sum = 0;
    for (int seed = 1; seed <= seeds; ++seed) {
      sum += Simulated(fmt::format(R"(
        seed = {}
        duration_s = 20
        relays = {{count = 1, cpu_factor = {}}}
        robots = {{count = 100, frame_kb = 4}}
        servers = {{count = 50}})",
                                   seed, cpu_factor))
                 .report.metres;
    }
    return sum / seeds;
  };
  // The slower relay's metres vary by a tenth from seed to seed.
  EXPECT_GT(metres_with(100, 12), 0.2 * metres_with(30, 4));
}

// A relay that gives every robot a turn at once drives none of them for those six seconds.
TEST(Overload, AFleetDrivesAgainWhenItsHoldIsLifted) {
  double metres = 0;
  for (const int seed : {1, 2, 3}) {
    metres += Simulated(fmt::format(R"(
      seed = {}
      warmup_s = 30
      duration_s = 6
      limits.expire_after_ms = 1500
      relays = {{count = 1, cpu_factor = 100}}
      robots = {{count = 100, frame_kb = 4}}
      servers = {{count = 50}}
      orders = [{{at_s = 20, for_s = 10, verb = "hold"}}])",
                                    seed))
                  .report.metres;
  }
  EXPECT_GT(metres, 150);
}

// One that puts all delay down to itself leaves the cell jammed, and drives about 2 m, not 35.
TEST(Overload, ARelayThatShedsStillNoticesAJammedRadio) {
  double metres = 0;
  for (int seed = 1; seed <= 4; ++seed) {
    metres += Simulated(fmt::format(R"(
      seed = {}
      duration_s = 20
      limits.expire_after_ms = 1500
      relays = {{count = 1, cpu_factor = 80}}
      robots = {{count = 40, frame_kb = 100}}
      servers = {{count = 40}}
      radios = [{{cells = 1, mbit_s = [26], busy = 0.6}}])",
                                    seed))
                  .report.metres;
  }
  EXPECT_GT(metres, 12);
}

// From second 4 until second 12. The share is the mean of three seeds.
double fresh_share_with_slow_relay(int factor, int second) {
  double sum = 0;
  for (const int seed : {1, 2, 3}) {
    sum += Simulated(fmt::format(R"(
      seed = {}
      warmup_s = 0
      duration_s = 14
      limits.expire_after_ms = 1500
      relays = {{count = 1}}
      robots = {{count = 20, frame_kb = 4}}
      servers = {{count = 40}}
      faults = [{{at_s = 4, for_s = 8, kind = "slow_cpu", target = "relays", factor = {}}}])",
                                 seed, factor))
               .fresh_share_in(second);
  }
  return sum / 3;
}

// One that reads all that has come is seconds behind, and drives nobody.
TEST(Overload, ARelayThatSuddenlySlowsStillDrivesSome) {
  EXPECT_GT(fresh_share_with_slow_relay(220, 10), 0.05);
}

TEST(Overload, AllRobotsDriveASecondAfterItEnds) {
  for (const int factor : {220, 600}) EXPECT_GT(fresh_share_with_slow_relay(factor, 13), 0.7);
}

}  // namespace
}  // namespace leash::sim
