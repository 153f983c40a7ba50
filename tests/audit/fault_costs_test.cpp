// What a report says that a fault cost, against the same seed without that fault.
#include "audit/doctor.h"
#include "lab/audit/audit.h"
#include "lab/sim/simulate.h"

namespace leash::audit {
namespace {

constexpr const char* kDwell = "dwell_s = [10, 60]";

// 40 robots at expiry 1,500, for 130 s. 22 servers are enough for them all.
Report run(int servers, std::string_view robot_keys, std::string_view faults = "", int seed = 1) {
  const log::rig::ScratchFolder folder;
  const std::string text = fmt::format(
      "seed = {}\nfaults = [{}]\n[limits]\nexpire_after_ms = 1500\n[relays]\ncount = 2\n"
      "[[robots]]\ncount = 40\n{}\n[[servers]]\ncount = {}\n",
      seed, faults, robot_keys, servers);
  or_throw(sim::simulate(or_throw(lab::parse_scenario(text)), folder.path()));
  Report report = or_throw(audit_run({folder.path()}));
  EXPECT_GT(report.metres, 500);
  return report;
}

std::string fault(std::string_view kind, std::string_view target, std::string_view times) {
  return fmt::format("{{kind = '{}', target = '{}', {}}},", kind, target, times);
}

// Two runs also differ by luck, which is worth up to this share of their metres.
constexpr double kLuck = 0.015;

void expect_cost(const Report& with, std::size_t place, const Report& without,
                 double luck = kLuck) {
  const double lost = without.metres - with.metres;
  const FaultMark& mark = with.faults.at(place);
  EXPECT_NEAR(mark.metres_lost.value_or(-1e9), lost, 0.25 * std::abs(lost) + luck * with.metres)
      << mark.kind << " " << mark.target;
}

// A resting fleet makes up some of a delay, and nothing in one run shows how much.
TEST(FaultCosts, RobotsThatRestBetweenTripsAreNoLossAndHideItsSize) {
  expect_cost(run(22, kDwell, fault("kill", "relays:steering", "at_s = 20")), 0, run(22, kDwell));
  for (const std::string& one : {fault("kill", "relays", "at_s = 60, for_s = 10"),
                                 fault("disk_full", "pickers:25%", "at_s = 15, for_s = 15"),
                                 fault("disk_full", "pickers:10%", "at_s = 70")}) {
    EXPECT_EQ(run(22, kDwell, one).faults.at(0).metres_lost, std::nullopt) << one;
  }
}

// On a short pool, luck alone is worth up to 2% of one run. It cancels in a sum over seeds.
TEST(FaultCosts, OnAShortPoolLostServersHaveACostAndHaltedRobotsNoneThatShows) {
  const std::string servers = fault("kill", "pool:0-1", "at_s = 40");
  double stated = 0, lost = 0, metres = 0;
  for (const int seed : {1, 2, 3, 4}) {
    const Report without = run(5, "", "", seed);
    const Report with = run(5, "", servers, seed);
    expect_cost(with, 0, without, 2 * kLuck);
    stated += with.faults.at(0).metres_lost.value_or(0);
    lost += without.metres - with.metres;
    metres += with.metres;
  }
  EXPECT_NEAR(stated, lost, 0.25 * std::abs(lost) + kLuck * metres);
  const Report halted = run(5, "", fault("disk_full", "pickers:25%", "at_s = 50, for_s = 40"));
  EXPECT_EQ(halted.faults.at(0).metres_lost, std::nullopt);
}

// Two robots on one long trip each, for 24 s.
Report run_small(std::string_view faults) {
  const log::rig::ScratchFolder folder;
  const std::string text = fmt::format(
      "warmup_s = 4\nduration_s = 20\nfaults = [{}]\nlimits.expire_after_ms = 1500\n"
      "relays.count = 1\nrobots = {{count = 2, frame_kb = 1, trip_m = [40, 40]}}\nservers.count = "
      "4",
      faults);
  or_throw(sim::simulate(or_throw(lab::parse_scenario(text)), folder.path()));
  return or_throw(audit_run({folder.path()}));
}

TEST(SmallFaultCosts, RobotsThatAreDownCostWhatTheyDidNotDrive) {
  const Report well = run_small("");
  ASSERT_GT(well.metres, 30);
  for (const char* kind : {"kill", "pause", "drain"}) {
    expect_cost(run_small(fault(kind, "pickers:0", "at_s = 10, for_s = 8")), 0, well);
  }
  expect_cost(run_small(fault("kill", "pickers", "at_s = 10")), 0, well);
  EXPECT_EQ(run_small(fault("kill", "pickers:0", "at_s = 10, for_s = 3, at_step = 'synced'"))
                .faults.size(),
            1);
}

TEST(SmallFaultCosts, NoneIsGivenWithTooLittleBeforeItOrForTwoThatCoincide) {
  EXPECT_EQ(run_small(fault("kill", "pool", "at_s = 5")).faults.at(0).metres_lost, std::nullopt);
  const Report both = run_small(fault("kill", "pool", "at_s = 10, for_s = 8") +
                                fault("kill", "relays", "at_s = 11, for_s = 8"));
  for (const int place : {0, 1}) EXPECT_EQ(both.faults.at(place).metres_lost, std::nullopt);
}

TEST(FaultCosts, AHarmlessFaultIsChargedNeitherTheStandNorTheMetresOfAnother) {
  const std::string disk = fault("disk_full", "pickers:25%", "at_s = 50, for_s = 30");
  for (const char* when : {"at_s = 20", "at_s = 48", "at_s = 60"}) {
    SCOPED_TRACE(when);
    const std::string kill = fault("kill", "relays:steering", when);
    const Report both = run(22, "", kill + disk);
    const std::size_t killed = both.faults.at(0).kind == "kill" ? 0 : 1;
    EXPECT_LT(both.faults[killed].longest_lapse, 3s);
    EXPECT_LT(both.failovers.at(0).without_lease.max(), 3s);
    EXPECT_GT(both.faults[1 - killed].longest_lapse, 28s);
    EXPECT_LT(both.faults[killed].metres_lost, kLuck * both.metres);
    expect_cost(both, 1 - killed, run(22, "", kill));
  }
}

TEST(FaultCosts, AnOutageIsNotChargedToAHarmlessFaultOfSomeRobots) {
  const Report both = run(22, "",
                          fault("clock_step", "pickers:50%", "at_s = 30, by_ms = 10") +
                              fault("kill", "relays", "at_s = 60, for_s = 20"));
  EXPECT_LT(both.faults.at(0).longest_lapse, 3s);
  EXPECT_LT(both.faults.at(0).metres_lost, kLuck * both.metres);
  EXPECT_GT(both.faults.at(1).longest_lapse, 18s);
  expect_cost(both, 1, run(22, ""));
}

}  // namespace
}  // namespace leash::audit
