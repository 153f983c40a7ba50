#include "log/inspect/moment.h"

#include "afternoon.h"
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
    EXPECT_THAT(answer(asked), HasSubstr("plan came: the model's answers are outside"));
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
