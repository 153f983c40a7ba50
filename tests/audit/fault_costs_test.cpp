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

TEST(FaultCosts, RobotsThatRestBetweenTripsAreNeitherALossNorHideOne) {
  const Report well = run(22, kDwell);
  for (const std::string& one : {fault("kill", "relays:steering", "at_s = 20"),
                                 fault("kill", "relays", "at_s = 60, for_s = 10"),
                                 fault("disk_full", "pickers:25%", "at_s = 15, for_s = 15"),
                                 fault("disk_full", "pickers:10%", "at_s = 70")}) {
    expect_cost(run(22, kDwell, one), 0, well);
  }
}

// On a short pool, luck alone is worth up to 2% of one run. It cancels in a sum over seeds.
TEST(FaultCosts, OnAShortPoolOthersDriveWhatAHaltedRobotDoesNot) {
  std::vector<Report> well;
  for (const int seed : {1, 2, 3, 4}) well.push_back(run(5, "", "", seed));
  for (const std::string& one : {fault("disk_full", "pickers:25%", "at_s = 50, for_s = 40"),
                                 fault("kill", "pool:0-1", "at_s = 40")}) {
    double stated = 0, lost = 0, metres = 0;
    for (const Report& without : well) {
      const Report with = run(5, "", one, static_cast<int>(without.seed));
      expect_cost(with, 0, without, 2 * kLuck);
      stated += with.faults.at(0).metres_lost.value_or(0);
      lost += without.metres - with.metres;
      metres += with.metres;
    }
    EXPECT_NEAR(stated, lost, 0.25 * std::abs(lost) + kLuck * metres) << one;
  }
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
