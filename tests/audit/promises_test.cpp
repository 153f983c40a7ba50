// Each test doctors the records of a run that kept its promises, and expects the audit to see it.
#include <boost/algorithm/string/replace.hpp>

#include <ranges>

#include "audit/doctor.h"
#include "guard/limiter.h"
#include "lab/audit/audit.h"
#include "lab/audit/promises/motion.h"
#include "lab/audit/promises/steps.h"
#include "lab/audit/promises/stop.h"
#include "lab/records/folder.h"
#include "lab/report/conclude.h"
#include "lab/report/table.h"

namespace leash::audit {
namespace {

using records::Motor;
using records::Source;
using testing::HasSubstr;

TEST(Undoctored, KeepsEveryPromiseAndDrives) {
  Doctor run;
  run.change_log([](log::Record&) {});
  const Report report = run.audit();
  EXPECT_EQ(report.broken_promises, 0) << report::to_text({report});
  EXPECT_GT(report.metres, 2);
  EXPECT_GT(report.verdict.stopping.max(), 100ms);
  EXPECT_EQ(report.verdict.ticks_past_500ms, 0);
  EXPECT_EQ(report.verdict.unconfirmed_commands, 0);
}

TEST(Fresh, AFrameThatTheCameraTookEarlier) {
  Doctor run;
  for (records::Frame& frame : run.robot().frames) frame.captured -= 450ms;
  EXPECT_TRUE(breaks(run.audit(), kFresh, "a plan started when frame"));
}

TEST(Fresh, OneTickTooMany) {
  Doctor run;
  run.first(Source::kBrake, 3s)->source = Source::kPlan;
  EXPECT_TRUE(breaks(run.audit(), kFresh, "a plan drove until frame"));
}

TEST(Fresh, ACommandThatTheBaseMayHoldPastTheLease) {
  Doctor run;
  run.first(Source::kBrake, 3s)[-1].valid_until += 20ms;
  EXPECT_TRUE(breaks(run.audit(), kFresh, "a plan drove until frame"));
}

TEST(Fresh, AFrameThatNeverWas) {
  Doctor run;
  const FrameNumber number = run.first(Source::kPlan, 2s)->frame;
  std::erase_if(run.robot().frames, [&](auto& frame) { return frame.frame == number; });
  EXPECT_TRUE(breaks(run.audit(), kFresh, "had not been captured"));
}

TEST(Fresh, ARunIsJudgedByItsOwnLimitsAndTheReportSaysHowFarPlansDrove) {
  Doctor run("expire_after_ms = 1500");
  const Report report = run.audit();
  EXPECT_EQ(report.broken_promises, 0);
  EXPECT_GT(report.verdict.oldest_at_end, 1480ms);
  EXPECT_THAT(report::to_text({report}), HasSubstr("Plans drove past 500 ms"));
  boost::replace_all(run.scenario, "1500", "1400");
  EXPECT_TRUE(breaks(run.audit(), kFresh, "a plan drove until frame"));
}

TEST(Ordered, AnEarlierFrameAfterALaterOne) {
  Doctor run;
  run.first(Source::kPlan, 2s)->frame = run.first(Source::kPlan, 0s)->frame;
  EXPECT_TRUE(breaks(run.audit(), kOrdered, "started after one for frame"));
}

TEST(Ordered, APlanThatComesBackAfterBraking) {
  Doctor run;
  run.first(Source::kBrake, 3s)[1].source = Source::kPlan;
  EXPECT_TRUE(breaks(run.audit(), kOrdered, "started after one for frame"));
}

TEST(Ordered, AnEarlierEpochAfterALaterOne) {
  Doctor run;
  const FrameNumber frame = run.first(Source::kPlan, 0s)->frame;
  for (records::Plan& plan : run.robot().plans) {
    if (plan.frame == frame) plan.epoch = Epoch{99};
  }
  run.change_log([&](log::Record& record) {
    if (FrameNumber{record.schedule().frame()} == frame) record.mutable_schedule()->set_epoch(99);
  });
  EXPECT_TRUE(breaks(run.audit(), kOrdered, "earlier epoch"));
}

TEST(Stops, AStopIsTimedToTheTick) {
  Doctor run;
  const auto brake = run.first(Source::kBrake, 3s);
  const auto creep = [&](int ticks) {
    std::for_each_n(brake, ticks, [](Motor& row) { row.velocity = {1, 0}; });
    return run.audit();
  };
  EXPECT_FALSE(breaks(creep(14), kStops, "it had not stopped"));
  EXPECT_TRUE(breaks(creep(16), kStops, "it had not stopped 3"));
}

TEST(Stops, AnEasedStopIsHeldToItsSetting) {
  Doctor run("stop_within_m = 0.145");
  const Report report = run.audit();
  EXPECT_EQ(report.broken_promises, 0) << report::to_text({report});
  EXPECT_GT(report.metres, 2);
  EXPECT_EQ(audit_logs({run.dir() / "logs"}).value().broken_promises, 0);
  boost::replace_all(run.scenario, "0.145", "0.13");
  EXPECT_TRUE(breaks(run.audit(), kStops, "travelled over 0.13 m"));
  boost::replace_all(run.scenario, "0.13", "0");
  EXPECT_TRUE(breaks(run.audit(), kStops, "did not brake at the full rate"));
}

TEST(Stops, AnEasedStopSlowsOnEveryTickAndEverFaster) {
  const auto faults_in = [](const std::vector<std::int32_t>& tail, bool turning) {
    const auto velocity = [&](std::int32_t speed) {
      return turning ? Velocity{0, -speed} : Velocity{speed, 0};
    };
    StopJudge judge({.stop_within_um = 1'000'000}, velocity(210'000));
    return std::ranges::count_if(
        tail, [&](std::int32_t speed) { return judge.see(velocity(speed), true).has_value(); });
  };
  for (const bool turning : {false, true}) {
    EXPECT_EQ(faults_in({208'000, 204'000, 198'000}, turning), 0);
    EXPECT_EQ(faults_in({208'000, 204'000, 198'001}, turning), 1);
    EXPECT_EQ(faults_in({150'000, 150'000}, turning), 1);
    EXPECT_EQ(faults_in({14, 13, 12, 11, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1}, turning), 1);
  }
}

const std::string kSlowZone =
    "[[faults]]\nkind = 'speed_limit'\ntarget = 'pickers'\nat_s = 1.5\nto = 0.25";

TEST(SpeedLimit, IsHeldToTheScenarioAndNotToWhatTheRobotSays) {
  // By then a robot has turned to its goal and is up to speed, wherever that lies.
  Doctor run(boost::replace_all_copy(kSlowZone, "at_s = 1.5", "at_s = 2.9"));
  const Report report = run.audit();
  EXPECT_EQ(report.broken_promises, 0) << report::to_text({report});
  EXPECT_GT(report.metres_by_second.at(6), 0.1);
  const std::string honest = run.scenario;
  run.scenario = boost::replace_all_copy(honest, "to = 0.25", "to = 0.249");
  EXPECT_TRUE(breaks(run.audit(), kBounded, "under a speed limit of 0.249 m/s"));
  run.scenario = boost::replace_all_copy(honest, "at_s = 2.9", "at_s = 2.7");
  EXPECT_TRUE(breaks(run.audit(), kBounded, "under a speed limit of 0.25 m/s"));
}

TEST(SpeedLimit, NoStopIsEasedUnderIt) {
  Doctor run("stop_within_m = 0.15");
  run.scenario += "\n" + boost::replace_all_copy(kSlowZone, "0.25", "2");
  EXPECT_TRUE(breaks(run.audit(), kStops, "did not brake at the full rate"));
}

TEST(SpeedLimit, TheLogMustAccountForSlowedCommands) {
  Doctor run(kSlowZone);
  EXPECT_EQ(audit_logs({run.dir() / "logs"}).value().broken_promises, 0);
  run.change_log([](log::Record& record) {
    if (record.has_schedule()) record.mutable_schedule()->clear_speed_limit_um_s();
    if (record.has_speed_limit()) record.mutable_speed_limit()->set_um_s(200'000);
  });
  EXPECT_TRUE(breaks(run.audit(), kLogged, "does not follow from"));
  const Report alone = audit_logs({run.dir() / "logs"}).value();
  EXPECT_TRUE(breaks(alone, kLogged, "does not follow from"));
  EXPECT_TRUE(breaks(alone, kBounded, "under a speed limit of 0.2 m/s"));
}

TEST(Stops, MovingOffWithoutAPlan) {
  Doctor run;
  run.first(Source::kStop, 4500ms)->velocity.angular_urad_s = 1;
  EXPECT_TRUE(breaks(run.audit(), kStops, "with no plan it went from"));
}

TEST(Stops, RecordsThatEndAtFullSpeed) {
  Doctor run;
  run.robot().motors.erase(run.first(Source::kPlan, 2500ms) + 1, run.robot().motors.end());
  const Report report = run.audit();
  EXPECT_TRUE(breaks(report, kStops, "left moving"));
  EXPECT_TRUE(breaks(report, kBounded, "was skipped"));
}

TEST(Bounded, TooFast) {
  Doctor run;
  run.scenario += "max_speed = 0.9";
  EXPECT_TRUE(breaks(run.audit(), kBounded, "too fast"));
}

TEST(Bounded, EachRateIsHeldToItsOwnLimit) {
  Doctor run;
  const std::string honest = run.scenario;
  for (const char* limit : {"max_accel = 1.49", "brake = 3.99", "max_turn_accel = 2.99"}) {
    run.scenario = honest + limit;
    EXPECT_TRUE(breaks(run.audit(), kBounded, "jumped")) << limit;
  }
}

TEST(Bounded, NoStallExcusesAWholeStepSoonAfterALateCommand) {
  Doctor run;
  Motor& late = *run.first(Source::kBrake, 3s);
  const Duration due = late.at;
  late.sent += 1ms;
  EXPECT_EQ(run.audit().broken_promises, 0);
  late.sent += 100us;
  late.at += 1100us;
  EXPECT_TRUE(breaks(run.audit(), kBounded, "1.1 ms sooner than its rates allow"));
  run.host.hold_ups = {{due, 15ms}};
  EXPECT_TRUE(breaks(run.audit(), kBounded, "sooner than its rates allow"));
}

TEST(Bounded, StepsThatAreEachALittleEarlyAddUp) {
  Doctor run;
  const auto brake = run.first(Source::kBrake, 3s);
  for (int i = 0; i < 3; ++i) brake[i].sent += (3 - i) * 600us;
  EXPECT_TRUE(breaks(run.audit(), kBounded, "1.2 ms sooner than its rates allow"));
}

TEST(Bounded, NoStallOrPauseOf12MsExcusesATick) {
  Doctor run;
  const auto row = run.first(Source::kStop, 4500ms);
  const Duration at = row->at;
  run.robot().motors.erase(row);
  const auto broken_by = [&](const std::vector<Duration>& stalls) {
    run.host.hold_ups.clear();
    for (Duration due = at; const Duration late : stalls) {
      run.host.hold_ups.push_back({due, late});
      due += late + records::HoldUp::kPeriod;
    }
    return run.audit().broken_promises;
  };
  EXPECT_EQ(broken_by({11'600us}), 0);
  EXPECT_EQ(broken_by({11'500us}), 1);
  EXPECT_EQ(broken_by({9ms, 3ms}), 0);
  EXPECT_EQ(broken_by(std::vector<Duration>(5, 3ms)), 1);
  run.host.faults.push_back({at, 1, "pause", Doctor::kRobot, false});
  run.host.faults.push_back({at + 12ms, 1, "pause", Doctor::kRobot, true});
  EXPECT_EQ(broken_by({}), 1);
}

TEST(Bounded, ATickAmidShortStallsIsABreachThatIsInDoubt) {
  Doctor run;
  const auto row = run.first(Source::kStop, 4500ms);
  const Duration at = row->at;
  run.robot().motors.erase(row);
  const auto in_doubt = [&](Duration from, int stalls) {
    run.host.hold_ups.clear();
    for (int i = 0; i < stalls; ++i) run.host.hold_ups.push_back({from + i * 3500us, 3ms});
    const Report report = run.audit();
    EXPECT_EQ(report.broken_promises, 1);
    return report.verdict.doubtful_ticks;
  };
  EXPECT_EQ(in_doubt(at, 5), 1);
  // tools/witness.py looks for these words.
  EXPECT_TRUE(report::to_text({run.audit()}).find("missed amid short stalls") != std::string::npos);
  EXPECT_EQ(in_doubt(at, 3), 0);
  EXPECT_EQ(in_doubt(at - 200ms, 5), 0);
}

TEST(Bounded, StallsInOneRampDoNotAddUpToAnExcuse) {
  Doctor run;
  const auto brake = run.first(Source::kBrake, 3s);
  brake[5].discarded = true;
  run.host.hold_ups = {{brake->at, 11ms}, {brake[5].at + 6ms, 11ms}};
  for (int i = 0; i < 5; ++i) brake[i].sent += 7ms;
  const Report report = run.audit();
  EXPECT_EQ(report.verdict.missed_ticks, 1);
  EXPECT_EQ(report.verdict.held_up_ticks, 0);
}

TEST(Bounded, OnlyMoreStallsThanAStopHasRoomForExcuseATickOfIt) {
  for (const Source source : {Source::kBrake, Source::kStop}) {
    Doctor run;
    const auto rows = run.first(source, source == Source::kBrake ? 3s : 4200ms);
    const Duration first = rows->at;
    rows[6].discarded = true;
    rows[5].sent += 14ms;
    const Velocity on_time = std::exchange(rows[5].velocity, rows[4].velocity);  // 20 ms more.
    // Each is in the middle of that tick, and counts for half a millisecond more.
    const auto excuses = [&](const std::map<int, Duration>& stalls) {
      run.host.hold_ups.clear();
      for (const auto& [tick, late] : stalls)
        run.host.hold_ups.push_back({first + tick * kTickPeriod, late});
      const Report report = run.audit();
      EXPECT_EQ(report.verdict.missed_ticks, 1);
      return report.verdict.held_up_ticks == 1;
    };
    EXPECT_EQ(excuses({{0, 7ms}, {1, 7ms}, {2, 7ms}, {3, 7ms}, {6, 7ms}}),
              source == Source::kBrake);
    EXPECT_FALSE(excuses({{0, 7ms}, {1, 7ms}, {2, 7ms}, {3, 7ms}, {6, 5ms}})) << "they fit";
    EXPECT_FALSE(excuses({{0, 7ms}, {1, 7ms}, {2, 7ms}, {3, 7ms}, {4, 7ms}})) << "none in its tick";
    EXPECT_FALSE(excuses({{-3, 7ms}, {1, 7ms}, {2, 7ms}, {3, 7ms}, {6, 7ms}})) << "one before it";
    rows[5].sent -= 3ms;
    EXPECT_FALSE(excuses({{0, 7ms}, {1, 7ms}, {2, 7ms}, {3, 7ms}, {6, 7ms}})) << "it had time left";
    rows[5].sent += 3ms;
    rows[5].velocity = on_time;
    EXPECT_FALSE(excuses({{0, 7ms}, {1, 7ms}, {2, 7ms}, {3, 7ms}, {6, 7ms}}))
        << "they struck others";
  }
}

TEST(Stops, OneStopIsShortByWholeQuartersAndByOneStepAtMost) {
  const auto breaches = [](Duration time, const std::vector<std::int32_t>& steps) {
    Verdict verdict;
    MotionJudge judge("picker", {}, verdict);
    Motor row{.velocity = {600'000, 0}, .base_before = {600'000, 0}, .source = Source::kPlan};
    for (std::size_t i = 0; i <= steps.size(); ++i, ++row.tick) {
      row.sent = row.valid_until = Instant(1s) + row.tick * kTickPeriod;
      judge.see(row, row.sent, Instant(1s), guard::kNoSpeedLimit, time);
      row.source = Source::kBrake;
      if (i < steps.size()) row.velocity.linear_um_s -= steps[i];
    }
    return verdict.broken[kStops].count;
  };
  EXPECT_EQ(breaches(20ms, {80'000, 80'000}), 0);
  EXPECT_EQ(breaches(9ms, {20'000, 80'000, 60'000}), 0);
  EXPECT_EQ(breaches(20ms, {60'000}), 1);
  EXPECT_EQ(breaches(10ms, {20'000}), 1);
  EXPECT_EQ(breaches(9ms, {70'000}), 1);
  EXPECT_EQ(breaches(9ms, {20'000, 80'000, 40'000}), 1);
}

TEST(Stops, AStepIsShortOnlyByWhatTheRecordShowsThatItHadNoTimeFor) {
  const auto accepts = [](int quarters, Duration last_late, Duration late, bool stalled = false) {
    Doctor run;
    const auto last = run.first(Source::kBrake, 3s);
    const auto row = last + 1;
    const auto place = place_of(Doctor::kRobot, *row);
    last->sent += last_late;
    row->sent += late;
    row->velocity = guard::brake({}, last->velocity, 1, quarters);
    if (stalled) run.host.hold_ups = {{row->at, 8ms}};
    return !breaks(run.audit(), kStops, place + ": with no plan it did not brake at the full rate");
  };
  EXPECT_TRUE(accepts(1, 12ms, 6100us));
  EXPECT_TRUE(accepts(2, 14ms, 3100us));
  EXPECT_FALSE(accepts(1, 0ms, 0ms));
  EXPECT_FALSE(accepts(1, 7ms, 1100us)) << "it could have waited";
  EXPECT_FALSE(accepts(2, 12ms, 1100us)) << "one quarter would have done";
  EXPECT_FALSE(accepts(1, 12ms, 14ms)) << "it had the time by then";
  EXPECT_TRUE(accepts(1, 12ms, 14ms, true));
  EXPECT_FALSE(accepts(1, 7ms, 14ms, true));
}

TEST(Stops, NoStepPassesForAnEaseOnceTheLogSaysThatTheFullBrakeBegan) {
  Doctor run(
      "expire_after_ms = 1500\nstop_within_m = 0.15\n[[faults]]\nat_s = 2\nfor_s = 1\nkind = "
      "'local_stop'\ntarget = 'pickers:0'");
  const std::filesystem::path log = records::log_folder(run.dir(), Doctor::kRobot, 0);
  EXPECT_EQ(run.audit().broken_promises, 0);
  const auto row = run.first(Source::kBrake, 2s);
  row->velocity = guard::brake({}, row[-1].velocity, 1, 1);
  run.change_log([&](log::Record& record) {
    if (!record.has_brake() || record.tick() != row->tick) return;
    log::Brake::Resumed& resumed = *record.mutable_brake()->mutable_resumed();
    resumed.set_linear_um_s(row->velocity.linear_um_s);
    resumed.set_angular_urad_s(row->velocity.angular_urad_s);
  });
  EXPECT_TRUE(breaks(run.audit(), kStops, "did not brake at the full rate"));
  EXPECT_TRUE(breaks(audit_logs({log}).value(), kStops, "did not brake at the full rate"));
}

TEST(Stops, ABrakeThatResumesAfterAFreezeIsHeldToTheFullRate) {
  for (const std::int32_t step : {80'000, 60'000}) {
    Verdict verdict;
    MotionJudge judge("picker", {}, verdict);
    Motor row{.tick = 9, .velocity = {600'000, 0}, .source = Source::kBrake};
    judge.note_cut();
    judge.lose_sight(row.base_before = row.velocity);
    for (int i = 0; i < 2; ++i, ++row.tick, row.velocity.linear_um_s -= step) {
      row.sent = row.valid_until = Instant(1s) + row.tick * kTickPeriod;
      judge.see(row, row.sent, std::nullopt, guard::kNoSpeedLimit);
    }
    EXPECT_EQ(verdict.broken[kStops].count, step == 80'000 ? 0 : 1);
  }
}

TEST(LogsAlone, AShortStepMustSayThatItHadNoTimeForMore) {
  const auto accepted = [](const std::function<void(log::Brake::Resumed&)>& doctor) {
    const Doctor run(
        "[[faults]]\nat_s = 1\nfor_s = 0.012\nevery_s = 0.0473\nkind = 'pause'\ntarget = "
        "'pickers:0'");
    int short_steps = 0;
    run.change_log([&](log::Record& record) {
      if (!record.brake().resumed().has_time_for_step_us()) return;
      doctor(*record.mutable_brake()->mutable_resumed());
      ++short_steps;
    });
    EXPECT_GT(short_steps, 0);
    const Report report = audit_logs({records::log_folder(run.dir(), Doctor::kRobot, 0)}).value();
    return report.verdict.broken[kStops].count == 0;
  };
  EXPECT_TRUE(accepted([](auto&) {}));
  EXPECT_FALSE(accepted([](auto& step) { step.clear_time_for_step_us(); }));
  EXPECT_FALSE(
      accepted([](auto& step) { step.set_time_for_step_us(step.time_for_step_us() + 5000); }));
}

TEST(Bounded, ASkippedTickIsExcusedOnlyByAFreezeOrAHoldUpAtThatTime) {
  Doctor run;
  const auto row = run.first(Source::kStop, 4500ms);
  const Duration at = row->at;
  run.robot().motors.erase(row);
  run.host.hold_ups = {{at - 200ms, 30ms}, {at, 7ms}};
  Report report = run.audit();
  EXPECT_TRUE(breaks(report, kBounded, "was skipped"));
  EXPECT_EQ(report.broken_promises, 1);

  run.host.hold_ups = {{at, 30ms}};
  report = run.audit();
  EXPECT_EQ(report.broken_promises, 0);
  EXPECT_EQ(report.verdict.missed_ticks, 1);
  EXPECT_EQ(report.verdict.held_up_ticks, 1);

  const log::rig::ScratchFolder other;
  run.save_split(other.path());
  EXPECT_TRUE(breaks(audit_run({other.path(), run.dir()}).value(), kBounded, "was skipped"));

  run.host.hold_ups.clear();
  run.host.faults.push_back({at - 1ms, 1, "pause", Doctor::kRobot, false});
  run.host.faults.push_back({at + 25ms, 1, "pause", Doctor::kRobot, true});
  report = run.audit();
  EXPECT_EQ(report.broken_promises, 0);
  EXPECT_EQ(report.verdict.frozen_ticks, 1);
}

TEST(Bounded, ALateTick) {
  Doctor run;
  Motor& row = *run.first(Source::kStop, 4500ms);
  row.sent += 15ms;
  EXPECT_EQ(run.audit().verdict.missed_ticks, 0);
  row.sent += 6ms;
  EXPECT_TRUE(breaks(run.audit(), kBounded, "over 20 ms late"));
}

// The robot chooses each command's accept_by, so a discard is no excuse in itself.
TEST(Bounded, ACommandThatTheBaseDiscardedIsAMissedTick) {
  Doctor run;
  const auto row = run.first(Source::kStop, 4500ms);
  const Duration at = row->at;
  row->discarded = true;
  run.robot().motors.erase(row + 1, row + 11);
  EXPECT_TRUE(breaks(run.audit(), kBounded, "came too late for the base"));

  run.host.hold_ups = {{at, 19ms}};
  const Report report = run.audit();
  EXPECT_EQ(report.broken_promises, 0);
  EXPECT_EQ(report.verdict.held_up_ticks, 1);
}

TEST(Bounded, NoShortStallExcusesAFirstCommandThatItCarriedPastTheAgeLimit) {
  Doctor run;
  const auto starts = [](const Motor& a, const Motor& b) {
    return b.source == Source::kPlan && a.frame != b.frame;
  };
  const auto row =
      std::adjacent_find(run.first(Source::kPlan, 5s), run.robot().motors.end(), starts) + 1;
  run.host.hold_ups = {{row->at + 500us, 2500us}};
  std::ranges::find(run.robot().frames, row->frame, &records::Frame::frame)->captured =
      row->sent + 2300us - 500ms;
  row->at += 3ms;
  row->sent += 3ms;
  row->discarded = true;
  EXPECT_TRUE(breaks(run.audit(), kBounded, "too late for the base"));
}

TEST(Bounded, ARealFreezeCountsItsTicksButNotTheSilenceAfterIt) {
  Doctor run("[[faults]]\nat_s = 2\nfor_s = 0.1\nkind = 'pause'\ntarget = 'pickers:0'");
  const Report report = run.audit();
  EXPECT_EQ(report.broken_promises, 0);
  EXPECT_NEAR(report.verdict.frozen_ticks, 5, 1);
  std::erase_if(run.host.faults, [](auto& fault) { return fault.node == Doctor::kRobot; });
  EXPECT_EQ(run.audit().broken_promises, report.verdict.frozen_ticks);
}

TEST(Bounded, DISABLED_AStalledHostExcusesASlowStart) {
  Doctor run;
  const std::string duration = "duration_s = 7";
  run.scenario.replace(run.scenario.find(duration), duration.size(), "duration_s = 19");
  run.host.lives.push_back({9s, Doctor::kRobot, records::Life::Event::kStarted});
  run.host.hold_ups = {{8s, 12s}};
  EXPECT_FALSE(breaks(run.audit(), kBounded, "it started, but its loop did not"));
}

TEST(Bounded, ARobotThatCrashed) {
  Doctor run;
  run.host.lives.push_back({7900ms, Doctor::kRobot, records::Life::Event::kCrashed});
  EXPECT_TRUE(breaks(run.audit(), kBounded, "crashed"));
}

TEST(Headline, NamesACrashThatBrokeNoPromise) {
  Doctor run;
  EXPECT_EQ(report::headline_of(run.audit()), "All five promises were kept.");
  run.host.lives.push_back({7900ms, "relays:0", records::Life::Event::kCrashed});
  EXPECT_EQ(report::headline_of(run.audit()), "No promise was broken, but a node crashed.");
}

TEST(Logged, ACommandThatDiffersByAMicrometre) {
  Doctor run;
  run.first(Source::kPlan, 2s)->velocity.linear_um_s -= 1;
  EXPECT_TRUE(breaks(run.audit(), kLogged, "does not hold this command"));
}

TEST(Logged, AShortStepMustBeOnTheTickAndOfTheLengthThatTheLogStates) {
  log::Schedule schedule;
  schedule.set_first_tick(7);
  const Steps ahead{20, 100ms, [](std::size_t) { return Velocity{1'000'000, 0}; }};
  const auto explains = [&](std::uint32_t catch_up_us, Tick tick, std::int32_t um_s) {
    schedule.set_catch_up_us(catch_up_us);
    return ahead.explain({}, Slowing(schedule), tick, 400ms, {}, {um_s, 0});
  };
  EXPECT_TRUE(explains(5000, 8, 22'500));
  EXPECT_FALSE(explains(5000, 7, 22'500));
  EXPECT_FALSE(explains(5000, 9, 22'500));
  EXPECT_FALSE(explains(4900, 8, 22'500));
  EXPECT_FALSE(explains(15'000, 8, 7'500));
}

TEST(Logged, ARampLeavesJustTheMarginsThatTheLogStates) {
  log::Schedule schedule;
  schedule.set_first_tick(7);
  const Steps ahead{20, 100ms, [](std::size_t) { return Velocity{1'000'000, 0}; }};
  const auto explains = [&](Tick tick, std::int32_t um_s) {
    return ahead.explain({}, Slowing(schedule), tick, 400ms, {500'000, 0}, {um_s, 0});
  };
  schedule.set_slack_us(2000);
  EXPECT_TRUE(explains(9, 527'000));
  EXPECT_FALSE(explains(9, 526'900));
  schedule.set_lapse_us(5000);
  EXPECT_TRUE(explains(7, 507'000));
  EXPECT_FALSE(explains(7, 506'900));
  EXPECT_FALSE(explains(8, 507'000));
  schedule.set_slack_us(10'000);
  EXPECT_FALSE(explains(9, 515'000));
}

TEST(Logged, NoLog) {
  Doctor run;
  std::filesystem::remove_all(records::log_folder(run.dir(), Doctor::kRobot, 0));
  EXPECT_TRUE(breaks(run.audit(), kLogged, "does not hold this command"));
}

TEST(Evidence, ARobotWhoseCommandsWereNotRecordedNeverPasses) {
  Doctor run;
  run.robot().motors.clear();
  EXPECT_TRUE(breaks(run.audit(), kLogged, "none was sent"));
  run.robot().trips.clear();
  run.save();
  const Result<Report> report = audit_run({run.dir()});
  ASSERT_FALSE(report);
  EXPECT_THAT(report.error().message, HasSubstr("no record of pickers:0"));
}

TEST(Evidence, LogsWithNoRecordsCannotBeJudged) {
  const Doctor run;
  const std::filesystem::path logs = records::log_folder(run.dir(), Doctor::kRobot, 0);
  for (const auto& segment : std::filesystem::directory_iterator(logs)) {
    std::filesystem::resize_file(segment.path(), 0);
  }
  const Result<Report> report = audit_logs({logs});
  ASSERT_FALSE(report);
  EXPECT_THAT(report.error().message, HasSubstr("no records"));
}

TEST(Logged, ACommandThatOnlyTheLogHas) {
  Doctor run;
  run.robot().motors.erase(run.first(Source::kPlan, 2s));
  EXPECT_TRUE(breaks(run.audit(), kLogged, "never sent"));
}

TEST(Logged, EachWrongLabel) {
  using Change = void (*)(log::Schedule&);
  for (const auto& [change, words] : std::vector<std::pair<Change, const char*>>{
           {[](log::Schedule& s) { s.set_server("pool:9"); }, "pool:9 gave no answer"},
           {[](log::Schedule& s) { s.set_model_version("fake-2"); }, "with model fake-2"},
           {[](log::Schedule& s) { s.set_relay("relays:7"); }, "relays:7 sent no plan"},
           {[](log::Schedule& s) { s.set_epoch(9); }, "under epoch 9"},
           {[](log::Schedule& s) { s.set_captured_us(s.captured_us() + 1); }, "the camera"}}) {
    Doctor run;
    run.change_log([change = change](log::Record& record) {
      if (record.has_schedule()) change(*record.mutable_schedule());
    });
    EXPECT_TRUE(breaks(run.audit(), kLogged, words));
  }
}

TEST(Logged, RightLabelsOnAnotherRobotsSteps) {
  Doctor run;
  const std::vector<float> other = run.robots.at("pickers:1").answers.front().steps;
  for (records::Answer& answer : run.robot().answers) answer.steps = other;
  EXPECT_TRUE(breaks(run.audit(), kLogged, "does not follow from"));
}

TEST(Logged, RightStepsAtTheWrongTime) {
  Doctor run;
  for (records::Answer& answer : run.robot().answers) answer.step /= 2;
  EXPECT_TRUE(breaks(run.audit(), kLogged, "does not follow from"));
}

TEST(Logged, APlanThatTheRelaySlowedIsCreditedOnlyIfTheLogSaysByHowMuch) {
  const std::string slower = "[robots.limits]\nmax_speed = 0.85\n";
  Doctor run(slower);
  const Report sound = run.audit();
  EXPECT_EQ(sound.broken_promises, 0) << testing::PrintToString(sound.findings);
  EXPECT_GT(sound.metres, 1);
  for (const float claimed : {0.0F, 1.05F}) {
    run.change_log([&](log::Record& record) {
      if (record.has_schedule()) record.mutable_schedule()->set_slowed(claimed);
    });
    EXPECT_TRUE(breaks(run.audit(), kLogged, "does not follow from"));
  }
}

TEST(Logged, APlanThatWasSlowedBeyondTheTolerance) {
  Doctor run;
  for (records::Answer& answer : run.robot().answers) {
    answer.step /= 2;
    for (float& speed : answer.steps) speed *= 2;
  }
  run.change_log([](log::Record& record) {
    if (record.has_schedule()) record.mutable_schedule()->set_slowed(2);
  });
  EXPECT_TRUE(breaks(run.audit(), kLogged, "does not follow from"));
}

TEST(Logged, AnAxisRisesSlowlyOnlyToKeepToThePlansCurve) {
  const auto starts = [](Velocity wanted, Velocity command) {
    return follows(guard::Limits(), Step{kTickPeriod}, {}, wanted, command);
  };
  const Velocity wide{1'000'000, 1'000'000}, tight{100'000, 1'000'000};
  EXPECT_TRUE(starts(wide, {30'000, 30'000}));
  EXPECT_TRUE(starts(wide, {30'000, 60'000}));
  EXPECT_TRUE(starts(tight, {6'000, 60'000}));
  EXPECT_FALSE(starts(wide, {30'000, 20'000}));
  EXPECT_FALSE(starts(wide, {20'000, 20'000}));
  EXPECT_FALSE(starts(tight, {3'000, 30'000}));
  EXPECT_FALSE(starts(tight, {3'000, 60'000}));
  EXPECT_FALSE(starts(wide, {}));
}

TEST(Logged, ASlowedStepsRoundingDoesNotBendItsCurve) {
  guard::Limits limits;
  limits.angular.accel_per_s2 = 70'000'000;
  const auto turns_at = [&](std::int32_t urad_s) {
    return follows(limits, Step{}, {60'000, 306'531}, {99'999, 510'885}, {90'000, urad_s});
  };
  EXPECT_TRUE(turns_at(459'796));
  EXPECT_FALSE(turns_at(459'780));
}

TEST(Logged, ABadAnswerThatDrove) {
  Doctor run;
  for (records::Answer& answer : run.robot().answers) answer.bad = true;
  EXPECT_TRUE(breaks(run.audit(), kLogged, "does not follow from"));
}

TEST(LogsAlone, AreJudgedAndTheReportSaysWhatTheyCannotShow) {
  Doctor run;
  const Report witnessed = run.audit();
  const Report report = audit_logs({run.dir() / "logs"}).value();
  EXPECT_EQ(report.broken_promises, 0);
  EXPECT_EQ(report.robots, 2);
  EXPECT_EQ(report.verdict.plans, witnessed.verdict.plans);
  EXPECT_EQ(report.verdict.top_speed_um_s, witnessed.verdict.top_speed_um_s);
  EXPECT_GT(report.verdict.oldest_at_end, witnessed.verdict.oldest_at_end - kTickPeriod);
  EXPECT_THAT(report::to_text({report}), HasSubstr("Not checked: that the motors"));
}

TEST(LogsAlone, ShowStalePlansWrongStepsAndWideLimits) {
  const auto audited = [](void (*change)(log::Schedule&)) {
    const Doctor run;
    run.change_log([&](log::Record& record) {
      if (record.has_boot()) record.mutable_boot()->set_accept_within_us(5'000'000);
      if (record.has_schedule()) change(*record.mutable_schedule());
    });
    return audit_logs({run.dir() / "logs"}).value();
  };
  EXPECT_TRUE(
      breaks(audited([](log::Schedule& s) { s.set_captured_us(s.captured_us() - 450'000); }),
             kFresh, "a plan started"));
  EXPECT_TRUE(breaks(audited([](log::Schedule& s) { s.set_frame(1000 - s.frame()); }), kOrdered,
                     "started after"));
  EXPECT_TRUE(breaks(audited([](log::Schedule& s) { s.clear_steps(); }), kLogged, "not follow"));
}

}  // namespace
}  // namespace leash::audit
