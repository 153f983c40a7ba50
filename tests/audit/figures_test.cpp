#include <boost/algorithm/string.hpp>
#include <fstream>
#include <nlohmann/json.hpp>

#include "audit/doctor.h"
#include "base/csv.h"
#include "lab/audit/audit.h"
#include "lab/report/conclude.h"

namespace leash::audit {
namespace {

namespace fs = std::filesystem;
using records::Source;
using testing::HasSubstr;

std::vector<std::string> lines_of(const fs::path& file) {
  std::ifstream in(file);
  std::vector<std::string> lines;
  for (std::string line; std::getline(in, line);) lines.push_back(line);
  return lines;
}

// One robot, measured from 1 s to 8 s. It drives at 1 m/s until 2 s, stands until 5 s, drives until
// it arrives at 7 s, and then dwells.
records::RobotRecords known_journey() {
  records::RobotRecords robot{.trips = {{0s, 1, false, 4'500'000}, {7s, 1, true, 500'000}}};
  std::int64_t to_goal_um = 4'500'000;
  for (Tick tick = 1; tick < 400; ++tick) {
    const Duration at = tick * kTickPeriod;
    const bool driving = at <= 2s || (at > 5s && at <= 7s);
    if (driving) to_goal_um -= 20'000;
    robot.motors.push_back({.at = at,
                            .tick = tick,
                            .sent = Instant(at),
                            .velocity = {driving ? 1'000'000 : 0, 0},
                            .source = driving ? Source::kPlan : Source::kStop,
                            .frame = FrameNumber(tick),
                            .trip = at <= 7s ? 1U : 0U,
                            .to_goal_um = to_goal_um});
  }
  robot.work = {{500ms, "pool:0", {}, FrameNumber{1}, false},
                {2s, "pool:0", {}, FrameNumber{1}, true},
                {6s, "pool:1", {}, FrameNumber{2}, false}};
  return robot;
}

TEST(Figures, OfAKnownJourney) {
  Doctor run;
  run.robot() = known_journey();
  run.robots["pickers:1"] = {.trips = {{6s, 1, false, 9'000'000}}};
  run.host.lives.push_back({6500ms, "pool:1", records::Life::Event::kKilled});
  const Report report = run.audit();
  EXPECT_DOUBLE_EQ(report.metres, 3.02);
  EXPECT_DOUBLE_EQ(report.metres_per_server_s, 3.02 / (16 * 7));
  EXPECT_DOUBLE_EQ(report.trips_per_hour, 3600.0 / 7);
  EXPECT_DOUBLE_EQ(report.stops_per_100m, 100 / 3.02);
  EXPECT_DOUBLE_EQ(report.fresh_share, 151.0 / 301);
  EXPECT_DOUBLE_EQ(report.wait_max_s, 4);
  EXPECT_DOUBLE_EQ(report.pool_busy, 1.5 / (16 * 7));
  EXPECT_DOUBLE_EQ(report.groups.at("pickers").wanting_s, 6 + 2);
  EXPECT_DOUBLE_EQ(report.groups.at("pickers").server_s, 1.5);
  EXPECT_THAT(report.metres_by_second, testing::ElementsAre(0.98, 1, 0.02, 0, 0, 0.98, 1, 0.02));

  run.robots["pickers:1"].trips.front().at = 0s;
  EXPECT_DOUBLE_EQ(run.audit().wait_max_s, 7) << "an unfinished wait counts";
}

TEST(Figures, AJoltIsTheStartOfHardBrakingWithNoLease) {
  Doctor run;
  run.robot() = known_journey();
  run.robots["pickers:1"] = {.trips = {{6s, 1, false, 9'000'000}}};
  const auto brake = [&](Duration from, Source source, const std::vector<std::int32_t>& mm_s) {
    for (auto row = run.first(Source::kPlan, from); const std::int32_t speed : mm_s) {
      row->source = source;
      (row++)->velocity = {speed * 1000, 0};
    }
  };
  brake(500ms, Source::kBrake, {920});                  // In the warm-up.
  brake(1100ms, Source::kBrake, {920, 840, 760});       // One jolt.
  brake(1300ms, Source::kBrake, {940, 880});            // Exactly 3 m/s^2.
  brake(1500ms, Source::kBrake, {990, 920, 900, 820});  // Two.
  brake(1700ms, Source::kPlan, {920});
  brake(1900ms, Source::kWatchdog, {920});  // One, and another when it stops at 2 s.
  const Report report = run.audit();
  EXPECT_DOUBLE_EQ(report.jolts_per_m, 5 / 3.02);
  EXPECT_DOUBLE_EQ(report.unleased_share, 8890.0 / (8890 + 920 + 140'000));
}

TEST(Figures, ABrakeThatSpansTwoTripsIsOneJolt) {
  Doctor run;
  run.robot() = known_journey();
  run.robots["pickers:1"] = {.trips = {{6s, 1, false, 9'000'000}}};
  run.robot().trips.push_back({7s, 2, false, 500'000});
  std::int32_t speed_um_s = 1'000'000;
  for (records::Motor& row : run.robot().motors) {
    if (row.at < 6960ms) continue;
    speed_um_s = std::max(0, speed_um_s - 80'000);
    row.velocity = {speed_um_s, 0};
    row.source = Source::kBrake;
    if (row.at > 7s) row.trip = 2;
  }
  const Report report = run.audit();
  EXPECT_DOUBLE_EQ(report.jolts_per_m * report.metres, 2);  // The other is at 2 s.
}

TEST(Figures, WorkWhoseAnswerDroveNoTickIsWaste) {
  Doctor run;
  const Report before = run.audit();
  ASSERT_LT(before.wasted_share, 0.9);
  const records::Motor used = *run.first(Source::kPlan, 2s);
  run.robot().work.push_back({2s, "pool:9", used.boot, used.frame, false});
  run.robot().work.push_back({3s, "pool:9", used.boot, used.frame, true});
  const auto wasted_s = [](const Report& report) {
    return report.wasted_share * report.groups.at("pickers").server_s;
  };
  EXPECT_NEAR(wasted_s(run.audit()) - wasted_s(before), 1, 1e-9);
}

TEST(Figures, ARelayFaultIsMeasuredOnItsOwnRobots) {
  Doctor run("[[faults]]\nat_s = 2\nkind = 'kill'\ntarget = 'relays'");
  const Report report = run.audit();
  ASSERT_EQ(report.failovers.size(), 1);
  EXPECT_EQ(report.failovers[0].without_lease.count(), 2);
  EXPECT_EQ(report.failovers[0].robots_stopped, 2);
  EXPECT_GT(report.failovers[0].without_lease.quantile(0.5), 5500ms);
  EXPECT_LT(report.failovers[0].before.max(), 500ms);
}

TEST(Figures, ARobotThatStandsThroughAFailoverHasStoppedWhenEverItsTripBegan) {
  Doctor run("[[faults]]\nat_s = 2\nkind = 'kill'\ntarget = 'relays'");
  run.robot() = known_journey();
  run.robot().trips = {{1900ms, 1, false, 4'500'000}};
  for (records::Motor& row : run.robot().motors) {
    row.trip = row.at < 1900ms ? 0 : 1;
    row.source = Source::kStop;
    row.velocity = {};
  }
  const Report report = run.audit();
  EXPECT_EQ(report.failovers.at(0).robots_stopped, 2);
  EXPECT_GT(report.failovers.at(0).without_lease.quantile(0.01), 5s);
}

TEST(Figures, RecordsAloneGiveAFaultItsPaceAndItsStandButNoCost) {
  const std::string keys = "kind = 'link'\nloss = 0\nfor_s = 3\ntarget = 'pickers:0'\n";
  Doctor run("[[faults]]\nat_s = 0\n" + keys + "[[faults]]\nat_s = 2\n" + keys);
  run.robot() = known_journey();
  const Report report = run.audit();
  const auto costly = std::ranges::find(report.faults, 2s, &FaultMark::at);
  ASSERT_NE(costly, report.faults.end());
  EXPECT_EQ(costly->robots, 1);
  EXPECT_FALSE(costly->metres_lost);
  EXPECT_FALSE(report.spells.at(0).pace_before) << "nothing came before it";
  EXPECT_EQ(costly->longest_lapse, 3s);
  EXPECT_TRUE(costly->overlaps);
  const std::string text = report::to_text({report});
  EXPECT_THAT(text, HasSubstr("At 0 s, link of pickers:0 and 2 more faults: the fleet drove"));
  EXPECT_THAT(text, HasSubstr("are not known"));
}

TEST(Figures, OneMissedTickIsSingular) {
  Report report;
  report.verdict.frozen_ticks = 1;
  EXPECT_THAT(report::to_text({report}), HasSubstr("1 tick was missed"));
}

TEST(Distribution, QuantilesAreNeverLowAndBarelyHigh) {
  Distribution low;
  Distribution high;
  for (int i = 1; i <= 100'000; ++i) (i <= 300 ? low : high).add(i * 1us);
  EXPECT_EQ(low.quantile(0.5), 150us);
  low += high;
  for (const int percent : {1, 50, 99}) {
    EXPECT_GE(low.quantile(percent / 100.0), percent * 1000us);
    EXPECT_LE(low.quantile(percent / 100.0), percent * 1004us);
  }
  EXPECT_EQ(low.quantile(1), 100ms);
  EXPECT_EQ(Distribution().quantile(0.5), 0us);
}

TEST(Folders, OfSeveralMachinesGiveTheSameReportAsOne) {
  Doctor run;
  const std::string whole = report::to_json(run.audit());
  const log::rig::ScratchFolder other;
  run.save_split(other.path());
  EXPECT_EQ(report::to_json(audit_run({run.dir(), other.path()}).value()), whole);
  EXPECT_THAT(audit_run({run.dir()}).error().message, HasSubstr("every machine"));
  EXPECT_THAT(audit_run({other.path()}).error().message, HasSubstr("every machine"));
  EXPECT_THAT(audit_run({run.dir(), run.dir()}).error().message, HasSubstr("twice"));
  EXPECT_THAT(audit_run({run.dir(), Doctor().dir()}).error().message, HasSubstr("ran in both"));
  EXPECT_THAT(audit_run({run.dir(), Doctor("brake = 5").dir()}).error().message,
              HasSubstr("different scenarios"));
}

TEST(Folders, ManyRobotsOnSeveralThreadsAlwaysGiveOneReport) {
  const Doctor run("[[robots]]\nname = 'tugs'\ncount = 46");
  const Report report = audit_run({run.dir()}).value();
  EXPECT_GT(report.groups.at("tugs").metres, 1);
  EXPECT_EQ(report::to_json(audit_run({run.dir()}).value()), report::to_json(report));
  EXPECT_EQ(audit_logs({run.dir()}).value().verdict.plans, report.verdict.plans);
}

TEST(Folders, DamageIsAnErrorAndNeverAVerdict) {
  Doctor run;
  run.save();
  const fs::path file = run.dir() / "records/all.0.rec";
  const auto flip = [&](std::streamoff at) {
    std::fstream bytes(file, std::ios::binary | std::ios::in | std::ios::out);
    const auto byte = static_cast<char>(bytes.seekg(at).get());
    bytes.seekp(at).put(static_cast<char>(byte ^ 1));
  };
  for (std::streamoff at = 0; std::cmp_less(at, fs::file_size(file)); at += at < 40 ? 1 : 997) {
    flip(at);
    ASSERT_FALSE(audit_run({run.dir()})) << at;
    flip(at);
  }
  ASSERT_TRUE(audit_run({run.dir()}));
  fs::resize_file(file, 100);
  EXPECT_THAT(audit_run({run.dir()}).error().message, HasSubstr("when the run ended"));
  fs::remove(run.dir() / "records/seal");
  EXPECT_THAT(audit_run({run.dir()}).error().message, HasSubstr("did not finish"));
  EXPECT_THAT(audit_logs({run.dir() / "records"}).error().message, HasSubstr("neither"));
}

TEST(Folders, ALogOrScenarioThatChangedAfterTheRunIsNoBrokenPromise) {
  Doctor run;
  ASSERT_TRUE(audit_run({run.dir()}));
  std::ofstream(run.dir() / "records/scenario.toml", std::ios::app) << "\n";
  const auto trouble = [&] {
    const Result<Report> report = audit_run({run.dir()});
    return report ? "" : report.error().message;
  };
  EXPECT_THAT(trouble(), HasSubstr("scenario.toml has changed"));
  run.save();
  fs::remove_all(run.dir() / "logs");
  EXPECT_THAT(trouble(), HasSubstr(".leashlog is missing"));
}

TEST(Files, ReportJsonHasTheAgreedKeys) {
  const Doctor run;
  ASSERT_TRUE(report::conclude({run.dir()}));
  const auto json = nlohmann::json::parse(std::ifstream(run.dir() / "report.json")).flatten();
  for (const std::string key :
       {"metres", "metres_per_server_s", "trips_per_hour", "stops_per_100m", "fresh_share",
        "jolts_per_m", "unleased_share", "wait_p99_s", "wait_max_s", "pool_busy", "wasted_share",
        "groups/pickers/metres", "groups/pickers/wanting_s", "groups/pickers/server_s",
        "missed_ticks", "broken_promises"}) {
    EXPECT_TRUE(json.at("/" + key).is_number()) << key;
  }
}

TEST(Files, TheTablesGiveTheReportsFigures) {
  Doctor run("[[faults]]\nat_s = 2.5\nfor_s = 1\nkind = 'power_loss'\ntarget = 'pickers:0'");
  const Report report = run.audit();
  const fs::path out = run.dir() / "tables";
  ASSERT_TRUE(export_csv({run.dir()}, out));
  EXPECT_EQ(lines_of(out / "frames.csv").at(0), "robot,boot,frame,t_us");
  EXPECT_EQ(lines_of(out / "plans.csv").at(0), "relay,robot,boot,epoch,frame");
  EXPECT_EQ(lines_of(out / "answers.csv").at(0), "server,robot,boot,frame,model_version,bad,steps");
  const std::vector<std::string> log = lines_of(out / "log.csv");
  const std::vector<std::string> motors = lines_of(out / "motors.csv");
  EXPECT_EQ(log.at(0),
            "robot,boot,tick,v,w,source,frame,model_version,server,relay,epoch,confirmed");
  EXPECT_EQ(motors.at(0), "robot,boot,tick,t_us,run_us,v,w,source,frame,trip,to_goal_m");
  EXPECT_THAT(log, testing::Contains(testing::EndsWith(",0")));

  std::map<std::string, double> by_source;
  std::map<std::string, double> to_goal;
  std::map<std::string, int> renewals;
  double metres = 0;
  for (const std::string& line : std::span(motors).subspan(1)) {
    std::vector<std::string> cell;
    boost::split(cell, line, boost::is_any_of(","));
    ASSERT_EQ(cell.size(), 11) << line;
    if (cell[2].empty() && cell[7] == "plan") {
      ++renewals[cell[0]];
      continue;
    }
    EXPECT_EQ(cell[2].empty(), cell[7] == "watchdog");
    if (cell[7] == "plan" || cell[7] == "brake") {
      const std::string logged = fmt::format("{},{},{},{},{},{},{},fake-1,", cell[0], cell[1],
                                             cell[2], cell[5], cell[6], cell[7], cell[8]);
      EXPECT_TRUE(std::ranges::any_of(log, [&](auto& row) { return row.starts_with(logged); }));
    }
    const double before = std::exchange(to_goal[cell[0]], std::stod(cell[10]));
    if (const Duration at(std::stoll(cell[4])); at < 1s || at >= 8s) continue;
    metres += before - to_goal[cell[0]];
    ++by_source[cell[7]];
    ++by_source["all"];
  }
  EXPECT_GT(by_source["watchdog"], 0);
  for (const auto& [name, robot] : run.robots) {
    EXPECT_EQ(renewals[name],
              std::ranges::count(robot.renewals, false, &records::Motor::discarded));
  }
  EXPECT_NEAR(metres, report.metres, 1e-6);
  EXPECT_DOUBLE_EQ(by_source["plan"] / by_source["all"], report.fresh_share);
}

TEST(Files, TextInACellStaysText) {
  EXPECT_EQ(csv_text("pool:1"), "pool:1");
  EXPECT_EQ(csv_text("a,\"b\"\n"), "\"a,\"\"b\"\"\n\"");
  EXPECT_EQ(csv_text("=1+1"), "'=1+1");
  EXPECT_EQ(csv_text("'=a"), "''=a");
  EXPECT_EQ(csv_text("'a-b"), "'a-b");
  EXPECT_EQ(csv_text("'"), "'");
  EXPECT_EQ(csv_text("=A(1,2)"), "\"'=A(1,2)\"");
}

}  // namespace
}  // namespace leash::audit
