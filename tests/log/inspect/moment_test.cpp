#include "log/inspect/moment.h"

#include "afternoon.h"
#include "log/inspect/lease.h"
#include "log/inspect/wall_time.h"

namespace leash::log {
namespace {

class At : public Afternoon {
 protected:
  std::vector<Moment> moments(Duration after_start) {
    return find_moments(disk, index_boots(disk).value(), kAfternoon + after_start).value();
  }

  std::string answer(Duration after_start) {
    std::string text;
    for (const Moment& moment : moments(after_start)) text += explain(moment);
    return text.empty() ? explain_absence(index_boots(disk).value(), kAfternoon + after_start)
                        : text;
  }
};

TEST_F(At, CreditsACommandToTheInstructionOfItsOwnPlan) {
  drive.instruct("turn left");
  drive.run(4500ms);
  drive.pilot().chain_instruction(rig::DriveOptions().origin + 4500ms, "turn right");
  drive.run(5s);
  drive.shut_down();
  EXPECT_THAT(answer(4600ms),
              AllOf(HasSubstr("driving at"), HasSubstr("instruction  \"turn left\""),
                    testing::ContainsRegex("by then .*turn right")));
  EXPECT_THAT(answer(8s), HasSubstr("instruction  \"turn right\""));
}

TEST_F(At, AgreesWithTheMotorsAcrossSegments) {
  drive.run_wildly(21min);
  drive.shut_down();
  int driven = 0;
  for (std::size_t i = 0; i < drive.motors.size(); i += 997) {
    const guard::Command& motor = drive.motors[i];
    const std::vector<Moment> found = moments(motor.tick * kTickPeriod + 7ms);
    ASSERT_EQ(found.size(), 1);
    ASSERT_TRUE(found[0].confirmed);
    EXPECT_EQ(found[0].candidates.at(0).command, motor.velocity);
    if (motor.source == guard::Source::kStop) continue;
    EXPECT_EQ(FrameNumber{found[0].plan.value_or(Schedule()).frame()}, motor.frame);
    ++driven;
  }
  EXPECT_GT(driven, 20);
}

TEST_F(At, NamesFrameModelRelayAndTheNextStop) {
  drive.run(8s);
  drive.local_stop = true;
  drive.run(2s);
  drive.local_stop = false;
  drive.run(2s);
  EXPECT_THAT(answer(7s), HasSubstr(R"(
  instruction  "go to bay 4"
  frame        320, captured 0.600 s before
  model        policy-7 (reported) on pool:12
  relay        relay-a, epoch 1
)"));
  EXPECT_THAT(answer(7s), AllOf(HasSubstr("next stop    2026-03-09 14:03:08.000"),
                                HasSubstr("because      a local stop\n"),
                                HasSubstr("drove on     2026-03-09 14:03:10.760")));
}

TEST_F(At, ExplainsEachKindOfStop) {
  const auto stop_by = [&](const auto& cause) {
    drive.plan_every = 40;
    drive.plan_takes = 17;
    drive.camera_works = true;
    drive.disk_stalled = false;
    drive.pilot().set_relay_hindrance(Hindrance::NONE);
    drive.instruct("go");
    drive.run(4s);
    cause();
    drive.run(4s);
    const Duration asked = drive.tick() * kTickPeriod - 1s;
    drive.disk_stalled = false;
    disk.set_full(false);
    drive.run(61s);
    return answer(asked);
  };
  EXPECT_THAT(stop_by([&] { drive.instruct(""); }),
              AllOf(HasSubstr("the instruction changed"), HasSubstr("none: parked")));
  EXPECT_THAT(stop_by([&] { drive.plan_takes = 30; }),
              AllOf(HasSubstr("ran out before another plan came: the robot refused plans"),
                    HasSubstr(" too_old")));
  EXPECT_THAT(stop_by([&] { drive.camera_works = false; }),
              HasSubstr("hindrance    the camera gives no fresh frames"));
  EXPECT_THAT(stop_by([&] { disk.set_full(true); }), HasSubstr("came: the log's disk fails"));
  EXPECT_THAT(stop_by([&] { drive.disk_stalled = true; }), HasSubstr("disk has stalled"));
  EXPECT_THAT(stop_by([&] {
                drive.plan_every = 0;
                drive.pilot().set_relay_hindrance(Hindrance::NO_TURN);
              }),
              HasSubstr("came: it is not this robot's turn"));
  EXPECT_THAT(stop_by([&] { drive.freeze(10s), drive.plan_every = 0; }),
              HasSubstr("because      its computer froze"));
}

TEST_F(At, NamesACauseThatTheRelayLearnsAfterTheStop) {
  drive.run(4s);
  drive.plan_every = 0;
  drive.run(4s);
  drive.pilot().set_relay_hindrance(Hindrance::OVER_LIMITS);
  drive.run(65s);
  for (const Duration asked : {3s, 7s, 60s}) {
    EXPECT_THAT(answer(asked), HasSubstr("s later, began before: the model's answers are outside"));
  }
}

TEST_F(At, ACauseThatFlickersDoesNotFloodTheLog) {
  drive.run(4s);
  drive.plan_every = 0;
  for (int i = 0; i < 1000; ++i) {
    drive.pilot().set_relay_hindrance(i % 2 == 0 ? Hindrance::MODEL_FAILS : Hindrance::NONE);
    drive.run(60ms);
  }
  drive.shut_down();
  EXPECT_LE(std::ranges::count_if(drive.durable, &Record::has_hindrance), 15);
  for (Duration asked = 7s; asked < 60s; asked += 1700ms) {
    EXPECT_THAT(answer(asked), HasSubstr("hindrance    the model fails on"));
  }
}

TEST_F(At, FindsTheReasonInAnEarlierSegmentOrSaysThatItIsGone) {
  drive.run(11min);
  drive.local_stop = true;
  drive.plan_every = 0;
  drive.run(40min);
  EXPECT_THAT(answer(45min),
              AllOf(HasSubstr("standing still"), HasSubstr("because      a local stop"),
                    HasSubstr("stopped      2026-03-09 14:14:00.000")));
  for (std::uint64_t number : {1, 2})
    ASSERT_TRUE(disk.remove(segment_name(number, BootId{0xb001})));
  EXPECT_THAT(answer(45min), AllOf(HasSubstr("have been deleted"), HasSubstr("local stop is on")));
  EXPECT_THAT(answer(5min), AllOf(HasSubstr("no record"), HasSubstr("archive")));
}

TEST_F(At, NeverGuessesAfterAPowerCut) {
  drive.run(10s);
  rig::Drive next(disk, {.boot = 2, .starts = kAfternoon + 60s});
  next.run(2s);
  next.shut_down();
  EXPECT_THAT(answer(10'100ms), AllOf(HasSubstr("unconfirmed"), HasSubstr("driving at"),
                                      HasSubstr("braking at"), HasSubstr("lost power")));
  EXPECT_THAT(answer(30s), AllOf(HasSubstr("no record"), HasSubstr("with no clean exit"),
                                 HasSubstr("first after  2026-03-09 14:04:00.000")));
  EXPECT_THAT(answer(90s), HasSubstr(", a clean exit"));
}

TEST(AfterAPowerCut, ATimeoutBaseMayStillHaveBrakedLongAfterItsLease) {
  io::MemoryDisk disk;
  rig::Drive drive(disk, {.expire_after = 2000ms, .base_timeout = 140ms});
  drive.run(10s);
  const auto found = find_moments(disk, index_boots(disk).value(), kAfternoon + 12'400ms).value();
  ASSERT_EQ(found.size(), 1);
  EXPECT_THAT(explain(found[0]), HasSubstr("braking at"));
}

TEST_F(At, NeverGuessesInADamagedStretch) {
  drive.run(20s);
  drive.shut_down();
  damage(0, 0.4);
  EXPECT_THAT(answer(9s), AllOf(HasSubstr("its records are lost"), Not(HasSubstr("frame"))));
  EXPECT_THAT(answer(18s), HasSubstr("driving at"));
}

TEST_F(At, FollowsAClockThatIsSetEitherWay) {
  drive.run(11min);
  drive.wall_step = 1000h;
  drive.run(2min);
  drive.wall_step -= 30s;
  drive.run(20min);
  EXPECT_THAT(answer(12min), HasSubstr("no record"));
  EXPECT_THAT(answer(1000h + 12min), HasSubstr("tick 36000)"));
  EXPECT_THAT(answer(1000h + 12min + 45s),
              AllOf(HasSubstr("tick 38250)"), HasSubstr("tick 39750)")));
  EXPECT_THAT(answer(1000h + 31min), HasSubstr("tick 94500)"));
}

TEST_F(At, FindsTheTimesBetweenTwoStepsInOneSegment) {
  drive.run(1min);
  drive.wall_step = 5h;
  drive.run(1min);
  drive.wall_step = 0h;
  drive.run(1min);
  EXPECT_THAT(answer(5h + 90s), HasSubstr("tick 4500)"));
  drive.run(25min);
  EXPECT_THAT(answer(5h + 90s), HasSubstr("tick 4500)"));
}

TEST_F(At, DatesWhatAParkedRobotDoesByTheClockThatItThenHad) {
  drive.plan_every = 0;
  drive.run(7s);
  drive.wall_step = 24h;
  drive.run(10s);
  drive.local_stop = true;
  drive.run(2s);
  drive.shut_down();
  EXPECT_THAT(answer(24h + 18s), HasSubstr("2026-03-10 14:03:17.000 +0000  the local stop is on"));
}

TEST_F(At, FindsTheStopBehindAFreezeAtRest) {
  drive.run(5s);
  drive.local_stop = true;
  drive.plan_every = 0;
  drive.run(25min);
  drive.freeze(60ms);
  drive.run(25min);
  EXPECT_THAT(answer(45min),
              AllOf(HasSubstr("because      a local stop"), HasSubstr("last frame")));
}

TEST_F(At, BlamesNothingThatBeganAfterTheLeaseHadEnded) {
  drive.run(4s);
  drive.plan_every = 0;
  while (drive.motors.back().source == guard::Source::kPlan) drive.run(20ms);
  drive.run(20ms);
  drive.local_stop = true;
  drive.run(10s);
  EXPECT_THAT(answer(8s), HasSubstr("ran out before another plan came\n"));
}

TEST_F(At, NamesWhatTheRobotWaitedForAsALeaseRanOut) {
  io::MemoryDisk card;
  rig::Drive robot(card, {.expire_after = 500ms});
  robot.plan_every = 10;
  const auto lapse_by = [&](const std::function<void()>& fault) {
    robot.plan_takes = 5;
    robot.run(10s - robot.tick() % 10 * kTickPeriod + 160ms);
    EXPECT_EQ(robot.motors.back().source, guard::Source::kPlan);
    for (fault(); robot.motors.back().source == guard::Source::kPlan;) robot.run(20ms);
    const WallTime asked = kAfternoon + robot.motors.back().tick * kTickPeriod;
    robot.camera_works = true;
    robot.disk_stalled = false;
    robot.plan_takes = 5;
    robot.run(5s);
    return explain(find_moments(card, index_boots(card).value(), asked).value().at(0));
  };
  EXPECT_THAT(lapse_by([&] { robot.camera_works = false; }),
              AllOf(HasSubstr("came: the camera gave no fresh frame"), Not(HasSubstr("answer"))));
  EXPECT_THAT(lapse_by([&] { robot.disk_stalled = true; }),
              AllOf(HasSubstr("ms for the log's disk"), Not(HasSubstr("answer"))));
  EXPECT_THAT(lapse_by([&] { robot.plan_takes = 20; }),
              HasSubstr("came: a frame that was sent 300 ms before had no answer yet\n"));
}

TEST_F(At, NamesALateCameraOfWhoseFramesNoPlanComes) {
  drive.run(4s);
  ASSERT_EQ(drive.motors.back().source, guard::Source::kPlan);
  drive.camera_works = false;
  for (int frames = 0; frames < 100; ++frames) {
    const Instant now = rig::DriveOptions().origin + drive.tick() * kTickPeriod;
    drive.pilot().note_frame(now, static_cast<FrameNumber>(drive.tick()), now - 410ms);
    if (frames == 30) drive.pilot().set_relay_hindrance(Hindrance::NO_PLANS);
    drive.run(100ms);
  }
  drive.shut_down();
  EXPECT_THAT(answer(12s),
              AllOf(testing::ContainsRegex("came: [^\n]*frames reach the robot 410 ms old"),
                    Not(HasSubstr("no cause"))));
}

TEST(Lease, IsNotEndedByARelayOrCameraThatFailedOnlyAfterIt) {
  Schedule schedule;
  schedule.set_leased_ticks(50);
  const auto why = [&](Hindrance::Reason reason, Duration after, std::optional<Tick> since = {}) {
    Lease lease(schedule, "");
    Record record;
    record.mutable_hindrance()->set_reason(reason);
    if (since) record.mutable_hindrance()->set_awaited_since(*since);
    record.set_tick(50 + after / kTickPeriod);
    lease.add(record, {}, false);
    return lease.why_it_ended(true);
  };
  EXPECT_THAT(why(Hindrance::NO_RELAY, 360ms),
              testing::EndsWith("came; the log cannot tell whether this, seen 0.36 s later, began "
                                "before: no relay answers"));
  EXPECT_THAT(why(Hindrance::NO_RELAY, 860ms), testing::EndsWith("came"));
  EXPECT_THAT(why(Hindrance::CAMERA_SILENT, 500ms, 25), HasSubstr("came: the camera"));
  EXPECT_THAT(why(Hindrance::CAMERA_SILENT, 960ms, 48), HasSubstr("cannot tell"));
  EXPECT_THAT(why(Hindrance::CAMERA_SILENT, 1040ms, 52), testing::EndsWith("came"));
  EXPECT_THAT(why(Hindrance::LOG_STALLED, 480ms, 49), HasSubstr("came: the log's disk"));
  EXPECT_THAT(why(Hindrance::LOG_STALLED, 540ms, 52), testing::EndsWith("came"));
  EXPECT_THAT(why(Hindrance::CAMERA_SILENT, 2s), testing::EndsWith("came"));
}

TEST_F(At, DoesNotBlameADiskThatFilledJustAfterTheLease) {
  drive.run(4s);
  drive.plan_every = 0;
  while (drive.motors.back().source == guard::Source::kPlan) drive.run(20ms);
  drive.run(40ms);
  disk.set_full(true);
  drive.run(2s);
  disk.set_full(false);
  drive.run(10s);
  EXPECT_THAT(answer(8s), AllOf(HasSubstr("another plan came\n"), HasSubstr("disk fails")));
}

TEST_F(At, DoesNotBlameTheNextOrdersWait) {
  drive.run(4s);
  drive.plan_every = 0;
  while (drive.motors.back().source == guard::Source::kPlan) drive.run(20ms);
  drive.instruct("");
  drive.run(2s);
  drive.instruct("go on");
  drive.pilot().set_relay_hindrance(Hindrance::NO_TURN);
  drive.run(10s);
  EXPECT_THAT(answer(6s), HasSubstr("plan came, and then the instruction changed\n"));
}

TEST(Lease, ThatRunsOutJustBeforeTheLastTaskIsDoneEndsForThat) {
  Schedule schedule;
  schedule.set_leased_ticks(10);
  Record parked;
  parked.mutable_instruction();
  for (const Tick tick : {9, 10, 20}) {
    Lease lease(schedule, "it is not this robot's turn");
    parked.set_tick(tick);
    lease.add(parked, {}, true);
    EXPECT_THAT(lease.why_it_ended(true), testing::StartsWith("its last task was done"));
  }
}

TEST_F(At, NamesTheFaultThatBrakedAsALocalStopDoes) {
  drive.run(4s);
  drive.pilot().set_stop_reason(Hindrance::BASE_OVERRAN);
  drive.local_stop = true;
  drive.run(2s);
  EXPECT_THAT(answer(4100ms), HasSubstr("because      the base ran faster"));
}

TEST_F(At, NamesASlowDiskThatMakesAnswersTooLate) {
  for (int i = 0; i < 100; ++i) {
    drive.disk_stalled = i % 2 == 0;
    drive.run(drive.disk_stalled ? 400ms : 20ms);
    if (i == 90) drive.pilot().set_relay_hindrance(Hindrance::TOO_LATE);
  }
  drive.run(6s);
  EXPECT_THAT(answer(22s), HasSubstr("in time, given that its own disk takes"));
}

TEST_F(At, FindsWhatIsLeftOfASegmentThatHasLostItsAnchor) {
  drive.run(10s);
  disk.set_full(true);
  drive.run(1s);
  disk.set_full(false);
  drive.run(10s);
  damage(0, 0);
  EXPECT_THAT(answer(9s), HasSubstr("driving at"));
}

TEST_F(At, KeepsTheCauseOfALongOutageAndSaysWhatWasLeftOut) {
  drive.run(4s);
  disk.set_full(true);
  for (int i = 0; i < 500; ++i) {
    drive.pilot().set_priority(Instant(1000s) + drive.tick() * kTickPeriod, 1.0F + float(i % 2));
    drive.local_stop = i > 400 && i % 2 == 0;
    drive.run(40ms);
  }
  disk.set_full(false);
  drive.run(6s);
  EXPECT_THAT(answer(7s),
              AllOf(HasSubstr("came: the log's disk fails"), Not(HasSubstr("NOT KNOWN"))));
  EXPECT_THAT(answer(19s), AllOf(HasSubstr("changes of its priority were left out"),
                                 Not(HasSubstr("\n  priority"))));
}

// The test does one thing at a time, and the motors alone tell which of them ended each lease.
TEST_F(At, AgreesWithTheMotorsOnWhyEachLeaseEnded) {
  Random random(7);
  std::map<Tick, std::string> done_at;
  for (int i = 0; i < 400; ++i) {
    drive.plan_every = random.chance(0.3) ? 0 : static_cast<Tick>(3 + random() % 20);
    drive.run(from_seconds(random.uniform(0.02, 2)));
    const Duration length = from_seconds(random.chance(0.5) ? 0.02 : random.uniform(0.02, 0.5));
    if (const std::uint64_t what = random() % 3; what == 0) {
      done_at[drive.tick()] = "a local stop";
      drive.local_stop = true;
      drive.run(length);
      drive.local_stop = false;
    } else if (what == 1) {
      done_at[drive.tick()] = "the instruction changed";
      drive.instruct(fmt::format("go to bay {}", i));
    } else {
      done_at[drive.tick()] = "its computer froze";
      drive.freeze(length);
    }
    drive.run(40ms);
  }
  drive.shut_down();
  const std::vector<BootIndex> boots = index_boots(disk).value();
  std::map<std::string, int> seen;
  for (std::size_t i = 1; i < drive.motors.size() && !HasFailure(); ++i) {
    const guard::Command& last = drive.motors[i - 1];
    const Tick end = last.tick + 1;
    const bool renewed =
        drive.motors[i].tick == end && drive.motors[i].source == guard::Source::kPlan;
    if (last.source != guard::Source::kPlan || renewed) continue;
    // A frame's number is its tick. Near the expiry, either may have come first.
    const bool could_have_run_out = end + 3 >= static_cast<Tick>(last.frame) + 1500ms / kTickPeriod;
    if (done_at.contains(end) == could_have_run_out) continue;
    const std::string why = could_have_run_out ? "the lease of frame" : done_at.at(end);
    const Moment moment = find_moments(disk, boots, kAfternoon + end * kTickPeriod).value().at(0);
    const Stop stop = moment.stop.value_or(Stop());
    EXPECT_THAT(stop.why, testing::StartsWith(why)) << explain(moment);
    EXPECT_EQ(stop.began, kAfternoon + end * kTickPeriod) << explain(moment);
    ++seen[why];
    seen["brief"] += stop.brief ? 1 : 0;
  }
  EXPECT_THAT(seen,
              AllOf(testing::SizeIs(5), testing::Each(testing::Pair(testing::_, testing::Ge(3)))));
}

TEST(Times, AreReadAsPeopleWriteThem) {
  set_zone("CET-1CEST,M3.5.0,M10.5.0/3");
  const auto read = [](const std::string& text) {
    const Result<WallTime> time = parse_time(text, kAfternoon);
    return time ? utc_text(*time) : time.error().message;
  };
  EXPECT_EQ(read("15:03:07"), "2026-03-09T14:03:07.000Z");
  EXPECT_EQ(read(" 9:05 "), "2026-03-09T08:05:00.000Z");
  EXPECT_EQ(read("14:03:07.25Z"), "2026-03-09T14:03:07.250Z");
  EXPECT_EQ(read("2026-07-01 12:00"), "2026-07-01T10:00:00.000Z");
  EXPECT_EQ(read("2026-07-01T12:00:00-03:30"), "2026-07-01T15:30:00.000Z");
  EXPECT_EQ(read(local_text(kAfternoon + 120ms)), "2026-03-09T14:03:00.120Z");
  EXPECT_THAT(read("2026-10-25 02:30"), HasSubstr("02:30:00.000 +0200\" and "));
  for (const char* none : {"2026-03-29 02:30", "2026-02-30 10:00", "25:00", "10:61Z"}) {
    EXPECT_THAT(read(none), HasSubstr("no such time"));
  }
  for (const char* bad : {"", "noon", "14", "2:03 pm"})
    EXPECT_THAT(read(bad), HasSubstr("write 14:03"));
}

}  // namespace
}  // namespace leash::log
