// What a report says that a fault cost, against the same seed without that fault.
#include <gmock/gmock.h>

#include <fstream>

#include "audit/doctor.h"
#include "lab/records/folder.h"
#include "lab/report/conclude.h"
#include "lab/report/table.h"
#include "lab/report/twins.h"
#include "lab/sim/simulate.h"

namespace leash::audit {
namespace {

using report::Twins;

Report run_text(const std::string& text, Twins twins) {
  const log::rig::ScratchFolder folder;
  const lab::Scenario scenario = or_throw(lab::parse_scenario(text));
  or_throw(sim::simulate(scenario, folder.path()));
  or_throw(report::simulate_twins(scenario, folder.path(), twins, 2));
  return or_throw(report::conclude({folder.path()}));
}

std::string fault(std::string_view kind, std::string_view target, std::string_view times) {
  return fmt::format("{{kind = '{}', target = '{}', {}}},", kind, target, times);
}

// Two robots on one long trip each.
std::string small(std::string_view faults, int seconds = 20) {
  return fmt::format(
      "warmup_s = 4\nduration_s = {}\nfaults = [{}]\nlimits.expire_after_ms = 1500\n"
      "relays.count = 2\nrobots = {{count = 2, frame_kb = 1, trip_m = [200, 200]}}\n"
      "servers.count = 4",
      seconds, faults);
}

Report run_small(std::string_view faults, int seconds = 20) {
  return run_text(small(faults, seconds), Twins::kAuto);
}

double metres_of(const std::string& text) { return run_text(text, Twins::kNone).metres; }

TEST(SmallFaultCosts, EachIsWhatTheSameSeedDrivesFurtherWithoutIt) {
  const double well = metres_of(small(""));
  ASSERT_GT(well, 30);
  for (const std::string& one :
       {fault("kill", "pickers:0", "at_s = 10, for_s = 8"), fault("kill", "pool", "at_s = 5"),
        fault("pause", "relays:steering", "at_s = 10, for_s = 3"),
        fault("speed_limit", "pickers", "at_s = 10, to = 0.3"),
        fault("kill", "pickers:0", "at_s = 10, for_s = 3, at_step = 'synced'")}) {
    const Report with = run_small(one);
    ASSERT_EQ(with.faults.size(), 1);
    EXPECT_EQ(with.faults[0].metres_lost, well - with.metres) << one;
    EXPECT_EQ(with.spells.at(0).metres_lost, well - with.metres) << one;
  }
}

TEST(SmallFaultCosts, OneRepeatIsLeftOutAtATime) {
  const auto metres_lost = [](const std::string& for_s) {
    const auto outage = [&](const std::string& when) {
      return fault("kill", "pool", when + ", for_s = " + for_s);
    };
    const Report with = run_small(outage("at_s = 5.1, every_s = 7.3"));
    EXPECT_EQ(with.faults.size(), 3);
    const double without = metres_of(small(outage("at_s = 5.1") + outage("at_s = 19.7")));
    EXPECT_EQ(with.faults.at(1).metres_lost, without - with.metres);
    return with.faults.at(1).metres_lost;
  };
  EXPECT_NE(metres_lost("1"), 0) << "leases nearly outlast this one";
  EXPECT_GT(metres_lost("2"), 1);
}

TEST(SmallFaultCosts, FaultsThatHideEachOtherAreOneSpellThatComesFirst) {
  const Report report = run_small(fault("pause", "pickers:0", "at_s = 6, for_s = 2") +
                                      fault("kill", "pool", "at_s = 20, for_s = 15") +
                                      fault("kill", "relays", "at_s = 20, for_s = 15"),
                                  40);
  ASSERT_EQ(report.spells.size(), 2);
  const SpellMark& outage = report.spells[1];
  EXPECT_NEAR(outage.metres_lost.value_or(0), 32, 4);
  EXPECT_NEAR(outage.pace_before.value_or(0), 1.8, 0.25);
  EXPECT_NEAR(outage.pace_during.value_or(9), 0.1, 0.1);
  for (const int place : {1, 2}) EXPECT_LT(report.faults[place].metres_lost.value_or(9), 4);
  const std::string text = report::to_text({report});
  EXPECT_LT(text.find("At 20 s, kill of pool and kill of relays cost "), text.find("At 6 s"));
}

TEST(SmallFaultCosts, AnEarlierFaultsPaceIsNotALaterOnesBaseline) {
  const Report report = run_small(fault("slow", "pool", "at_s = 8, for_s = 6, factor = 4") +
                                      fault("kill", "pool", "at_s = 13, for_s = 20"),
                                  36);
  EXPECT_NEAR(report.faults.at(0).metres_lost.value_or(0), 10, 4);
  EXPECT_NEAR(report.faults.at(1).metres_lost.value_or(0), 38, 6);
}

TEST(SmallFaultCosts, ThePaceBeforeLeavesOutTheWarmUpAndOrdersThatHaveEnded) {
  const auto pace_before = [](const std::string& times, const std::string& order) {
    const std::string orders = order.empty() ? "" : "\norders = {" + order + "}";
    return run_text(small(fault("kill", "pool", times)) + orders, Twins::kNone)
        .spells.at(0)
        .pace_before;
  };
  const std::string late = "at_s = 20, for_s = 3";
  EXPECT_NEAR(pace_before(late, "at_s = 8, for_s = 10, verb = 'hold'").value_or(0), 1.9, 0.2);
  EXPECT_NEAR(pace_before(late, "at_s = 8, for_s = 10, verb = 'limit', to = 0.2").value_or(0), 1.9,
              0.2);
  EXPECT_NEAR(pace_before(late, "at_s = 14, verb = 'limit', to = 0.2").value_or(0), 0.4, 0.05);
  EXPECT_NEAR(pace_before("at_s = 6, for_s = 3", "").value_or(0), 1.9, 0.2);
  EXPECT_FALSE(pace_before("at_s = 4, for_s = 3", ""));
}

TEST(SmallFaultCosts, ALastingFaultIsNotChargedForALaterOne) {
  const Report report = run_small(fault("clock_step", "pickers", "at_s = 6, by_ms = 10") +
                                  fault("kill", "pool", "at_s = 14"));
  ASSERT_EQ(report.spells.size(), 2);
  const SpellMark& harmless = report.spells[0];
  EXPECT_EQ(harmless.until, 14s);
  EXPECT_NEAR(harmless.metres_lost.value_or(9), 0, 0.01);
  EXPECT_GT(harmless.pace_during, 1.8);
  EXPECT_LT(harmless.longest_lapse, 1s);
  EXPECT_GT(report.spells[1].metres_lost, 15);
  EXPECT_GT(report.spells[1].longest_lapse, 8s);
}

TEST(SmallFaultCosts, ManyFaultsGetATwinForEachSpellOrNoneUnlessAskedFor) {
  const auto repeats = [](int every_s) {
    return fault("pause", "pool:0", fmt::format("at_s = 1, for_s = 0.1, every_s = {}", every_s));
  };
  const Report one_spell = run_small(repeats(1));
  EXPECT_TRUE(one_spell.spells.at(0).metres_lost);
  EXPECT_FALSE(one_spell.faults.at(0).metres_lost);
  EXPECT_FALSE(run_small(repeats(6), 100).spells.at(0).metres_lost);
  EXPECT_TRUE(run_text(small(repeats(1), 14), Twins::kAll).faults.at(16).metres_lost);
}

TEST(SmallFaultCosts, ADamagedRecordOfTwinsIsRefused) {
  const log::rig::ScratchFolder folder;
  or_throw(sim::simulate(or_throw(lab::parse_scenario(small("", 1))), folder.path()));
  for (const char* text : {"", "[1]", R"({"0-0": "far"})"}) {
    std::ofstream(records::records_folder(folder.path()) / "twins.json") << text;
    EXPECT_FALSE(report::conclude({folder.path()})) << text;
  }
}

TEST(FaultCosts, HalfOfAShortPoolsRobotsAreCutOff) {
  for (const int seed : {1, 6}) {
    const auto text = [&](std::string_view faults) {
      return fmt::format(
          "seed = {}\nduration_s = 80\nfaults = [{}]\nrobots.count = 40\n"
          "limits.expire_after_ms = 1500\nservers.count = 8\n",
          seed, faults);
    };
    const Report struck =
        run_text(text(fault("cut", "pickers:50%", "at_s = 50, for_s = 10")), Twins::kAuto);
    EXPECT_GT(struck.metres, 500);
    EXPECT_EQ(struck.faults.at(0).metres_lost, metres_of(text("")) - struck.metres);
  }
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
                                faults),
                    Twins::kAuto);
  };
  const Report well = run_far("");
  for (const std::string& one : {fault("radio_down", "wifi:0", "at_s = 30, for_s = 15"),
                                 fault("line_down", "zone", "at_s = 30, for_s = 15"),
                                 fault("line_rate", "site", "at_s = 30, for_s = 15, to = 0.05")}) {
    const Report with = run_far(one);
    EXPECT_EQ(with.faults.at(0).metres_lost, well.metres - with.metres) << one;
    EXPECT_EQ(with.faults.at(0).robots, 6);
    EXPECT_LT(with.metres, 0.95 * well.metres) << one;
  }
}

// 40 robots at expiry 1,500, for 130 s, on servers that are enough for them all.
Report run(std::string_view faults) {
  Report report =
      run_text(fmt::format("faults = [{}]\nlimits.expire_after_ms = 1500\nrelays.count = 2\n"
                           "robots.count = 40\nservers.count = 22\n",
                           faults),
               Twins::kNone);
  EXPECT_GT(report.metres, 500);
  return report;
}

TEST(FaultCosts, AHarmlessFaultIsNotChargedTheStandOfAnother) {
  const std::string disk = fault("disk_full", "pickers:25%", "at_s = 50, for_s = 30");
  for (const char* when : {"at_s = 20", "at_s = 48", "at_s = 60"}) {
    SCOPED_TRACE(when);
    const Report both = run(fault("kill", "relays:steering", when) + disk);
    const std::size_t killed = both.faults.at(0).kind == "kill" ? 0 : 1;
    EXPECT_LT(both.faults[killed].longest_lapse, 3s);
    EXPECT_LT(both.failovers.at(0).without_lease.max(), 3s);
    EXPECT_GT(both.faults[1 - killed].longest_lapse, 28s);
  }
}

TEST(FaultCosts, NeitherAHoldNorADeadRobotIsChargedToALaterSpell) {
  const std::string relay = fault("kill", "relays:steering", "at_s = 12, for_s = 3");
  for (const std::string& text :
       {small(relay) + "\norders = {at_s = 10, for_s = 10, verb = 'hold'}",
        small(relay) + "\norders = [{at_s = 6, for_s = 8, verb = 'hold'}, {at_s = 13, for_s = 4, "
                       "verb = 'hold'}]",
        small(fault("kill", "pickers:0", "at_s = 5") + relay)}) {
    const Report report = run_text(text, Twins::kNone);
    EXPECT_GT(report.metres, 10);
    EXPECT_LT(report.spells.back().longest_lapse, 2s) << text;
    EXPECT_LT(report.faults.back().longest_lapse, 2s) << text;
    EXPECT_EQ(report.failovers.at(0).robots_stopped, 0) << text;
  }
}

TEST(FaultCosts, AFaultThatDelaysALiftIsChargedWithTheLongerStand) {
  const Report report = run_text(small(fault("pause", "relays", "at_s = 9, for_s = 8")) +
                                     "\norders = {at_s = 6, for_s = 5, verb = 'hold'}",
                                 Twins::kNone);
  EXPECT_GT(report.metres, 5);
  EXPECT_GT(report.faults.at(0).longest_lapse, 5s);
  EXPECT_LT(report.faults.at(0).longest_lapse, 8s);
}

TEST(FaultCosts, AnOrderThatNeverArrivedExcusesNoStand) {
  const Report report = run_text(
      small(fault("kill", "relays", "at_s = 8")) + "\norders = {at_s = 9.3, verb = 'hold'}",
      Twins::kNone);
  EXPECT_GT(report.spells.at(0).longest_lapse, 14s);
  EXPECT_EQ(report.failovers.at(0).robots_stopped, 2);
}

TEST(Reports, TellOfOrdersAndOfWhatTheRunLeftUndone) {
  const std::string text =
      small(fault("kill", "relays:0", "at_s = 30"), 4) +
      "\nservers.model_url = 'ws://127.0.0.1:1'\n"
      "orders = [{at_s = 5, for_s = 1, verb = 'hold'}, {at_s = 8, verb = 'limit', to = 0.3}]";
  const Report report = run_text(text, Twins::kNone);
  EXPECT_GT(report.metres, 1);
  for (const char* words :
       {"From 5 to 6 s, an operator's hold of all robots", "the model_url of pool",
        "the kill of relays:0 at 30 s", "the limit of all robots at 8 s"}) {
    EXPECT_THAT(report::remarks_on(report), testing::Contains(testing::HasSubstr(words)));
  }
}

TEST(Reports, RefuseTheTwinsOfAnotherRunAndSayWhenTheSumsAreGone) {
  const log::rig::ScratchFolder folder;
  for (const int seconds : {3, 4}) {
    const auto scenario =
        or_throw(lab::parse_scenario(small(fault("kill", "pool", "at_s = 5"), seconds)));
    const auto dir = folder.path() / std::to_string(seconds);
    or_throw(sim::simulate(scenario, dir));
    or_throw(report::simulate_twins(scenario, dir, Twins::kAll, 1));
  }
  std::filesystem::rename(folder.path() / "3/records/twins.json",
                          folder.path() / "4/records/twins.json");
  EXPECT_FALSE(report::conclude({folder.path() / "4"}));
  std::filesystem::remove(folder.path() / "3/records/sums");
  EXPECT_THAT(or_throw(report::conclude({folder.path() / "3"})).unchecked,
              testing::ElementsAre(testing::HasSubstr("records/sums is missing")));
}

TEST(FaultCosts, AnOutageIsNotChargedToAHarmlessFaultOfSomeRobots) {
  const Report both = run(fault("clock_step", "pickers:50%", "at_s = 30, by_ms = 10") +
                          fault("kill", "relays", "at_s = 60, for_s = 20"));
  EXPECT_LT(both.faults.at(0).longest_lapse, 3s);
  EXPECT_GT(both.faults.at(1).longest_lapse, 18s);
}

}  // namespace
}  // namespace leash::audit
