// What a report says that a fault cost, against the same seed without that fault.
#include "audit/doctor.h"
#include "lab/audit/audit.h"
#include "lab/sim/simulate.h"

namespace leash::audit {
namespace {

constexpr const char* kDwell = "dwell_s = [10, 60]";

Report run_text(const std::string& scenario) {
  const log::rig::ScratchFolder folder;
  or_throw(sim::simulate(or_throw(lab::parse_scenario(scenario)), folder.path()));
  return or_throw(audit_run({folder.path()}));
}

// 40 robots at expiry 1,500, for 130 s. 22 servers are enough for them all.
Report run(int servers, std::string_view robot_keys, std::string_view faults = "", int seed = 1,
           double least_m = 500) {
  const std::string text = fmt::format(
      "seed = {}\nfaults = [{}]\n[limits]\nexpire_after_ms = 1500\n[relays]\ncount = 2\n"
      "[[robots]]\ncount = 40\n{}\n[[servers]]\ncount = {}\n",
      seed, faults, robot_keys, servers);
  Report report = run_text(text);
  EXPECT_GT(report.metres, least_m);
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

TEST(FaultCosts, RobotsThatAnOutageKeepsFromTheirRestWouldHaveTakenIt) {
  const Report well = run(22, kDwell);
  for (const char* times : {"at_s = 70", "at_s = 100, for_s = 15"}) {
    expect_cost(run(22, kDwell, fault("kill", "relays", times)), 0, well);
  }
}

// Twin runs show that these can be out by half: see journal/fault-costs.md.
TEST(FaultCosts, OnAShortPoolNoneIsGivenNearLuckOrBeforeARoundOfTurns) {
  for (const std::string& one :
       {fault("cut", "pickers:75%", "at_s = 50, for_s = 10"),
        fault("speed_limit", "pickers:50%", "at_s = 15, for_s = 15, to = 0.3")}) {
    EXPECT_EQ(run(5, "", one).faults.at(0).metres_lost, std::nullopt) << one;
  }
}

// They all rest at about the same time, so the pool is short and idle by turns.
TEST(FaultCosts, NoneIsGivenWhereRobotsComeToAShortPoolInWaves) {
  const std::string waves = "dwell_s = [30]\ntrip_m = [10]";
  for (const std::string& one :
       {fault("kill", "relays", "at_s = 30"), fault("kill", "pool:60%", "at_s = 60, for_s = 15")}) {
    EXPECT_EQ(run(5, waves, one, 1, 100).faults.at(0).metres_lost, std::nullopt) << one;
  }
}

// Six robots with a server each, for a minute.
Report run_six(std::string_view faults) {
  return run_text(
      fmt::format("warmup_s = 5\nduration_s = 55\nfaults = [{}]\nlimits.expire_after_ms = 1500\n"
                  "relays.count = 1\nrobots = {{count = 6, frame_kb = 1, trip_m = [90, "
                  "90]}}\nservers.count = 6",
                  faults));
}

TEST(FaultCosts, EachKindCostsWhatItsTwinDroveFurther) {
  const std::map<std::string_view, std::pair<const char*, const char*>> unlike_the_rest = {
      {"link", {"pickers:50%", ", delay_ms = 300"}},
      {"clock_step", {"pickers", ", by_ms = 5000"}},
      {"speed_limit", {"pickers:50%", ", to = 0.3"}},
      {"priority", {"pickers:50%", ", to = 0.1"}},
      {"pin", {"pickers:50%", ", model_version = 'none'"}},
      {"slow", {"pool", ", factor = 2.5"}},
      {"slow_cpu", {"relays", ", factor = 1000"}},
      {"misbehave", {"relays", ""}},
      {"rejects", {"pool", ""}},
      {"wrong_plans", {"pool", ""}},
      {"short_plans", {"pool", ""}},
      {"loses_requests", {"pool", ""}}};
  const Report well = run_six("");
  int costly = 0;
  for (std::size_t index = 0; const std::string_view kind : lab::kFaultNames) {
    if (strikes_medium(static_cast<lab::FaultKind>(index++))) continue;
    const auto [target, keys] =
        unlike_the_rest.contains(kind) ? unlike_the_rest.at(kind) : std::pair("pickers:50%", "");
    const Report with = run_six(fault(kind, target, fmt::format("at_s = 30, for_s = 15{}", keys)));
    expect_cost(with, 0, well);
    costly += with.metres < 0.95 * well.metres ? 1 : 0;
  }
  EXPECT_GE(costly, 18);
}

TEST(FaultCosts, AFaultOfARadioOrALineCostsWhatItsTwinDroveFurther) {
  const auto run_far = [](std::string_view faults) {
    return run_text(fmt::format(R"(
      warmup_s = 5
      duration_s = 55
      faults = [{}]
      limits.expire_after_ms = 1500
      places = [{{name = "site", relays = 1}}, {{name = "zone", relays = 0}}]
      paths = [{{between = ["site", "zone"], round_trip_ms = 10}}]
      radios = [{{place = "site", cells = 1, fade_ms = 0, roam_every_m = 0}}]
      robots = {{place = "site", count = 6, frame_kb = 4, trip_m = [90, 90]}}
      servers = {{place = "zone", count = 6}})",
                                faults));
  };
  const Report well = run_far("");
  for (const std::string& one : {fault("radio_down", "wifi:0", "at_s = 30, for_s = 15"),
                                 fault("line_down", "zone", "at_s = 30, for_s = 15"),
                                 fault("line_rate", "site", "at_s = 30, for_s = 15, to = 0.05")}) {
    const Report with = run_far(one);
    expect_cost(with, 0, well);
    EXPECT_LT(with.metres, 0.95 * well.metres) << one;
  }
}

// Two robots on one long trip each, for 24 s.
Report run_small(std::string_view faults) {
  const std::string text = fmt::format(
      "warmup_s = 4\nduration_s = 20\nfaults = [{}]\nlimits.expire_after_ms = 1500\n"
      "relays.count = 1\nrobots = {{count = 2, frame_kb = 1, trip_m = [40, 40]}}\nservers.count = "
      "4",
      faults);
  return run_text(text);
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
