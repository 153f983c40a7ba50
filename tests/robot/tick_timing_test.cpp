// Ticks that wait for a sync, and ticks that follow a camera.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "rig/piloted.h"

namespace leash::robot {
namespace {

using guard::Source;
using rig::kFlatOut;

// It starts at the start of a tick, with a disk that is known to take 12 ms.
class TickTimingTest : public testing::Test, protected rig::Piloted {
 protected:
  using Piloted::Piloted;

  void SetUp() override {
    robot.sync_time = [] { return 12ms; };
    drive_for(2s);
    board.run_for(2s);
    first_ = robot.grid.tick_at(board.now());
    ASSERT_EQ(board.now(), start_of(0));
  }
  void TearDown() override {
    EXPECT_THAT(robot.broken_promises(), testing::IsEmpty());
    EXPECT_EQ(robot.motors.discarded(), 0);
    EXPECT_EQ(pilot.tally().missed_ticks, 0);
  }

  [[nodiscard]] Instant start_of(Tick tick) const { return robot.grid.start_of(first_ + tick); }
  void run_to(Tick tick, Duration into = 0s) { board.run_for(start_of(tick) + into - board.now()); }
  // A plan whose lease has that much to spare after that tick.
  wire::Plan plan_through(Tick tick, Duration spare = 0ms) {
    return plan(board.now() + 500ms - start_of(tick + 1) - spare);
  }

  [[nodiscard]] const guard::Command& command_of(Tick tick) const {
    return *std::ranges::find(robot.motors.commands(), first_ + tick, &guard::Command::tick);
  }
  [[nodiscard]] Source source_of(Tick tick) const { return command_of(tick).source; }
  [[nodiscard]] Duration lateness_of(Tick tick) const {
    return robot.sent_at.at(first_ + tick) - start_of(tick);
  }

 private:
  Tick first_ = 0;
};

TEST_F(TickTimingTest, ATickWaitsForAPlanThatIsBeingSynced) {
  run_to(0, 15ms);
  offer(plan_through(6));
  run_to(10);
  EXPECT_EQ(source_of(1), Source::kPlan);
  EXPECT_LE(lateness_of(1), 7500us);
  EXPECT_EQ(lateness_of(2), 0ms);
}

TEST_F(TickTimingTest, TheTickAfterAWaitIsOnTimeAndTakesAShorterStep) {
  run_to(0, 12ms);
  offer(plan_through(6));
  run_to(10);
  EXPECT_THAT(lateness_of(1), testing::AllOf(testing::Ge(4ms), testing::Le(4800us)));
  EXPECT_EQ(lateness_of(2), 0ms);
  EXPECT_EQ(command_of(1).velocity, (Velocity{30'000, 60'000}));
  EXPECT_EQ(command_of(2).velocity, (Velocity{52'800, 105'600}));  // In 15.2 ms.
  EXPECT_EQ(command_of(3).velocity, (Velocity{82'800, 165'600}));
}

TEST_F(TickTimingTest, ASlowerSyncThanUsualStillCatchesItsTick) {
  robot.sync_time = [] { return 15ms; };
  run_to(0, 12ms);
  offer(plan_through(6));
  run_to(10);
  EXPECT_EQ(source_of(1), Source::kPlan);
  EXPECT_GE(lateness_of(1), 7ms);
  EXPECT_EQ(lateness_of(2), 0ms);
}

TEST_F(TickTimingTest, APlanThatMissesTheTickThatWaitedForItStillCatchesUp) {
  robot.sync_time = [calls = 0]() mutable { return calls++ == 0 ? 15'700us : 12ms; };
  run_to(0, 12ms);
  offer(plan_through(9));
  run_to(12);
  EXPECT_EQ(source_of(1), Source::kStop);
  EXPECT_EQ(source_of(2), Source::kPlan);
  for (Tick tick = 3; tick < 12; ++tick) EXPECT_EQ(lateness_of(tick), 0ms) << tick;
}

TEST_F(TickTimingTest, ASyncThatFailsEndsTheWait) {
  run_to(0, 10ms);
  robot.disk.set_full(true);
  offer(plan_through(6));
  run_to(5);
  EXPECT_EQ(source_of(1), Source::kStop);
  EXPECT_LE(lateness_of(1), 2500us);
  robot.disk.set_full(false);
  board.run_for(2s);
}

TEST_F(TickTimingTest, ALocalStopAfterAWaitBrakesFullyOnTheNextTick) {
  offer(plan_through(15));
  run_to(16, 15ms);
  offer(plan_through(25));
  run_to(17, 10ms);
  robot.local_stop = true;
  run_to(18, 1ms);
  robot.local_stop = false;
  run_to(30);
  EXPECT_EQ(source_of(17), Source::kPlan);
  EXPECT_EQ(source_of(18), Source::kBrake);
  EXPECT_EQ(command_of(18).velocity.linear_um_s, command_of(17).velocity.linear_um_s - 80'000);
  EXPECT_EQ(lateness_of(18), lateness_of(17));
}

// The lease's last command leaves 1.07 ms late, and a whole step of the brake follows it.
TEST_F(TickTimingTest, ABrakeMakesUpForTheJitterOfTheCommandBeforeIt) {
  offer(plan_through(15, 170us));
  run_to(15, -1ms);
  robot.freeze_for(2070us);
  run_to(30);
  ASSERT_EQ(lateness_of(15), 1070us);
  EXPECT_EQ(source_of(15), Source::kPlan);
  EXPECT_EQ(source_of(16), Source::kBrake);
  EXPECT_EQ(lateness_of(16), 170us);
  EXPECT_EQ(lateness_of(20), 170us);
  EXPECT_EQ(lateness_of(25), 0ms);
}

TEST_F(TickTimingTest, JitterBetweenADecisionAndItsCommandIsMadeUpForToo) {
  offer(plan_through(15, 300us));
  run_to(17, -1ms);
  robot.freeze_before_sending(1080us);
  run_to(30);
  ASSERT_EQ(lateness_of(17), 1080us);
  EXPECT_EQ(source_of(17), Source::kBrake);
  EXPECT_EQ(lateness_of(18), 180us);
  EXPECT_EQ(lateness_of(25), 0ms);
}

TEST_F(TickTimingTest, SuchJitterNeverPutsTheBrakePastTheExpiry) {
  offer(plan_through(15, 300us));
  run_to(15, -1ms);
  robot.freeze_before_sending(2ms);
  run_to(30);
  ASSERT_EQ(lateness_of(15), 2ms);
  EXPECT_EQ(source_of(16), Source::kBrake);
  EXPECT_EQ(lateness_of(16), 300us);
}

// On each tick of a short lease, and on the one at rest before it.
TEST_F(TickTimingTest, JitterNeitherCrowdsTwoCommandsNorPutsTheBrakePastTheExpiry) {
  Tick first = 1;
  for (const Tick length : {1, 2, 4}) {
    for (Tick struck = -1; struck < length; ++struck) {
      for (Duration late = 900us; late <= 2400us; late += 100us, first += 12) {
        SCOPED_TRACE(testing::Message() << length << " " << struck << " " << late.count());
        run_to(first + 1, -10ms);
        offer(plan_through(first + 1 + length, 300us));
        run_to(first + 2 + struck, -1us);
        robot.freeze_for(late + 1us);
        run_to(first + 11);
        Duration lead{};
        for (Tick tick = first + 1; tick < first + 10; ++tick) {
          const guard::Command& last = command_of(tick - 1);
          const Instant sent = start_of(tick) + lateness_of(tick);
          lead = std::max<Duration>(lead, 0ms) - (sent - robot.sent_at.at(last.tick)) +
                 guard::time_between({}, last.velocity, command_of(tick).velocity);
          EXPECT_LE(lead, 1ms);
          const bool woke_late = tick == first + 2 + struck;
          EXPECT_TRUE(woke_late || sent <= last.valid_until);
        }
        EXPECT_TRUE(late > 1200us || source_of(first + 1 + length) == Source::kPlan);
      }
    }
  }
  EXPECT_GT(robot.motors.ticks_from(Source::kPlan), 300);
}

TEST_F(TickTimingTest, ARampMakesUpForSoLittleJitterThatAStallOf18MsCostsNoTick) {
  offer(plan_through(20));
  for (const auto& [tick, late] :
       {std::pair(3, 1900us), {5, 12'000us}, {7, 2400us}, {9, 3000us}, {11, 3400us}}) {
    run_to(tick, -1ms);
    robot.freeze_for(1ms + late);
  }
  run_to(13, 1499us);
  robot.freeze_for(18ms);
  run_to(20);
  EXPECT_EQ(lateness_of(4), 1000us);
  EXPECT_EQ(lateness_of(6), 1000us);
  EXPECT_EQ(lateness_of(8), 1500us);
  EXPECT_EQ(lateness_of(12), 1500us);
  EXPECT_EQ(source_of(19), Source::kPlan);
}

TEST_F(TickTimingTest, JitterAfterTheLongestWaitIsMadeUpForOnlyWhereThatLeaves12Ms) {
  offer(plan_through(15));
  run_to(16, 15ms);
  robot.sync_time = [] { return 1s; };
  offer(plan_through(25));
  run_to(17, 7600us);
  robot.freeze_for(1600us);
  run_to(30);
  EXPECT_EQ(lateness_of(17), 9200us);
  EXPECT_EQ(lateness_of(18), 7700us);
  board.run_for(2s);
}

// Whenever it begins, and however long the tick has already been put off.
TEST_F(TickTimingTest, NoStallOf12MsCostsATick) {
  Tick tick = 0;
  for (Duration into = 0ms; into < kTickPeriod; into += 100us, tick += 8) {
    run_to(tick, 15'600us);
    offer(plan_through(tick + 6));
    run_to(tick + 1, into);
    robot.freeze_for(12ms);
  }
  run_to(tick);
  EXPECT_GT(robot.motors.ticks_from(Source::kPlan), 1000);
}

TEST_F(TickTimingTest, NoBurstOfShortStallsCostsATickThatGetsAMomentBetweenThem) {
  Tick tick = 0;
  for (Duration into = 0ms; into < kTickPeriod; into += 100us, tick += 8) {
    run_to(tick, 15'600us);
    offer(plan_through(tick + 6));
    run_to(tick + 1, into);
    for (const Duration stall : {6125us, 3039us, 7147us}) {
      robot.freeze_for(stall);
      board.run_for(stall + 10us);
    }
  }
  run_to(tick);
  EXPECT_GT(robot.motors.ticks_from(Source::kPlan), 1000);
}

TEST_F(TickTimingTest, ItDoesNotWaitForASyncThatWouldLeaveItUnder12Ms) {
  run_to(0, 16ms);
  offer(plan_through(6));
  run_to(10);
  EXPECT_EQ(source_of(1), Source::kStop);
  EXPECT_EQ(lateness_of(1), 0ms);
  EXPECT_EQ(source_of(2), Source::kPlan);
}

TEST_F(TickTimingTest, AStalledDiskPutsOffABrakeOnceAndItsStepsStayAPeriodApart) {
  offer(plan_through(15));
  run_to(16, 15ms);
  robot.sync_time = [] { return 1s; };
  offer(plan_through(25));
  run_to(30);
  EXPECT_EQ(source_of(17), Source::kBrake);
  EXPECT_EQ(lateness_of(17), 7700us);
  EXPECT_EQ(lateness_of(18), 7700us);
  EXPECT_EQ(lateness_of(25), 0ms);
  EXPECT_EQ(speed(), Velocity{});
  board.run_for(2s);
}

TEST_F(TickTimingTest, NoTickWaitsUnderALeaseOrPastItsExpiry) {
  offer(plan_through(5));
  run_to(2, 15ms);
  offer(plan_through(8));
  run_to(8, 15ms);
  offer(plan_through(15));
  run_to(20);
  for (Tick tick = 1; tick < 20; ++tick) EXPECT_EQ(lateness_of(tick), 0ms) << tick;
  EXPECT_EQ(source_of(9), Source::kBrake);
  EXPECT_EQ(source_of(10), Source::kPlan);
}

TEST_F(TickTimingTest, APlanThatWouldGoStaleWithinAPeriodIsNotWaitedFor) {
  run_to(0, 15ms);
  offer(plan_through(1));
  run_to(5);
  EXPECT_EQ(source_of(1), Source::kStop);
  EXPECT_EQ(lateness_of(1), 0ms);
}

TEST_F(TickTimingTest, ALocalStopOrANewInstructionIsNotKeptWaiting) {
  run_to(0, 15ms);
  offer(plan_through(6));
  robot.local_stop = true;
  run_to(5);
  EXPECT_EQ(lateness_of(1), 0ms);
  robot.local_stop = false;

  run_to(10, 15ms);
  offer(plan_through(16));
  run_to(11, 2ms);
  pilot.set_instruction(board.now(), "elsewhere");
  run_to(15);
  EXPECT_LE(lateness_of(11), 3ms);
  EXPECT_EQ(source_of(11), Source::kStop);
}

TEST_F(TickTimingTest, AStopOrALimitThatComesDuringTheWaitHoldsForThatTick) {
  run_to(0, 15ms);
  offer(plan_through(6));
  run_to(1, 3ms);
  robot.local_stop = true;
  run_to(5);
  EXPECT_EQ(source_of(1), Source::kStop);
  EXPECT_LE(lateness_of(1), 3500us);
  robot.local_stop = false;

  run_to(10, 15ms);
  offer(plan_through(16));
  run_to(11, 3ms);
  robot.speed_limit_um_s = 10'000;
  run_to(11, 15ms);
  EXPECT_LE(speed().linear_um_s, 10'000);
}

class EasedTimingTest : public TickTimingTest {
 protected:
  EasedTimingTest() : TickTimingTest({.stop_within_um = 50'000}) {}
};

TEST_F(EasedTimingTest, NoCommandOfAnEasedStopIsKeptForOverAPeriod) {
  offer(plan_through(15));
  run_to(17, 15ms);
  offer(plan_through(25));
  run_to(45);
  EXPECT_EQ(source_of(18), Source::kBrake);
  EXPECT_EQ(source_of(19), Source::kPlan);
  for (Tick tick = 16; tick < 45; ++tick) EXPECT_EQ(lateness_of(tick), 0ms) << tick;
}

constexpr Duration kFramePeriod = 66'700us;

TEST_F(TickTimingTest, TicksDoNotFollowACameraIfTheDiskIsSlow) {
  for (int frame = 0; frame < 300; ++frame, board.run_for(kFramePeriod)) {
    offer(plan(300ms));
    const auto& [tick, sent] = *robot.sent_at.rbegin();
    EXPECT_TRUE(frame < 3 || sent == robot.grid.start_of(tick)) << frame;
  }
  EXPECT_EQ(speed(), kFlatOut);
}

// At 15 frames a second, some frame's lease can always end with under 7 ms to spare.
TEST_F(TickTimingTest, TicksFollowADriftingCameraSoThatOneLeaseInThreeIsUsedToItsEnd) {
  robot.sync_time = [] { return 1ms; };
  drive_for(2s);
  Duration most_delay{};
  for (int round = 0; round < 100; ++round) {
    Duration least_spare = 1s;
    for (int frame = 0; frame < 3; ++frame) {
      offer(plan(300ms));
      const Instant captured = board.now() - 300ms;
      least_spare = std::min(least_spare, captured + 500ms - pilot.lease_end(captured));
      board.run_for(kFramePeriod);
    }
    EXPECT_GE(least_spare, 0ms);
    EXPECT_LT(least_spare, 1ms) << round;
    const auto& [tick, sent] = *robot.sent_at.rbegin();
    most_delay = std::max(most_delay, sent - robot.grid.start_of(tick));
  }
  EXPECT_EQ(speed(), kFlatOut);
  EXPECT_GT(most_delay, 5ms);
  EXPECT_LT(most_delay, 7ms);
}

TEST(Boot, TicksThatAreSkippedBeforeTheFirstAreLogged) {
  rig::Switchboard board;
  rig::TestRobot robot(board, "picker", {});
  robot.freeze_for(65ms);
  board.run_for(1s);
  EXPECT_EQ(robot.pilot().tally().missed_ticks, 3);
  EXPECT_TRUE(std::ranges::any_of(robot.synced, [](const log::Batch& batch) {
    return std::ranges::any_of(batch.records(), [](const log::Record& record) {
      return record.tick() == 0 && record.missed().ticks() == 3;
    });
  }));
  EXPECT_THAT(robot.broken_promises(), testing::IsEmpty());
}

struct IdleBoard : host::MotorBase {
  guard::Senses sense() override { return {.base_at_rest = true}; }
  void send(const guard::Command& /*command*/) override {}
  [[nodiscard]] Instant now() const { return time; }

  Instant time;
};

TEST(MotorLoop, ADelayThatIsOrderedAsAnEasedStopBeginsWaitsForItsEnd) {
  IdleBoard board;
  host::MotorLoop loop(board.time, {.stop_within_um = 50'000}, std::nullopt, board);
  const guard::Schedule schedule{.frame = FrameNumber{1},
                                 .expires = Instant(40ms),
                                 .first_tick = 1,
                                 .brake_tick = 2,
                                 .rest_tick = 4,
                                 .eased = true,
                                 .commands = {{{30'000, 0}, {20'000, 0}, {10'000, 0}}}};
  loop.take({.durable = schedule});
  for (Tick tick = 0; tick < 5; ++tick) {
    board.time = loop.wake_at();
    EXPECT_EQ(board.time, loop.grid().start_of(tick));
    if (tick == 2) loop.take({.timing = {.delay = 6ms}});
    ASSERT_TRUE(loop.decide(board));
    loop.send(board);
    EXPECT_EQ(loop.report().started, tick == 1);
  }
  EXPECT_EQ(loop.wake_at(), Instant(106ms));
}

// The first command after it is zero, which is a long step from the last.
TEST(MotorLoop, AFreezeAfterATickThatWasPutOffCostsOnlyItsOwnTicks) {
  for (Duration freeze = 45ms; freeze < 700ms; freeze += 13ms) {
    IdleBoard board;
    host::MotorLoop loop(board.time, {}, std::nullopt, board);
    guard::Schedule ramp{.frame = FrameNumber{1},
                         .expires = Instant(500ms),
                         .first_tick = 1,
                         .brake_tick = 25,
                         .rest_tick = 25};
    for (int i = 0; i < 24; ++i) ramp.commands[i] = {30'000 * (i + 1), 0};
    const auto tick = [&] {
      do {
        board.time = std::max(board.time, loop.wake_at());
      } while (!loop.decide(board));
      loop.send(board);
      return loop.report();
    };
    loop.take({.durable = ramp, .timing = {.delay = 5ms}});
    while (tick().tick < 10) continue;
    loop.take({});
    while (tick().tick < 20) continue;
    ASSERT_EQ(loop.report().put_off, 5ms);
    ASSERT_EQ(loop.report().command.value_or(guard::Command{}).velocity.linear_um_s, 600'000);

    board.time += freeze;
    EXPECT_GT(tick().skipped, 0);
    for (int i = 0; i < 50; ++i) ASSERT_EQ(tick().skipped, 0) << freeze.count();
    EXPECT_TRUE(loop.report().command);
  }
}

TEST(MotorLoop, ACommandThatItsBaseKeptPutsOffTheNextOrCostsItsTick) {
  struct : IdleBoard {
    void send(const guard::Command& /*command*/) override { left = time + keeps; }
    std::optional<Instant> left_at() override { return left; }
    Duration keeps{};
    Instant left;
  } board;
  host::MotorLoop loop(board.time, {}, std::nullopt, board);
  guard::Schedule ramp{.frame = FrameNumber{1},
                       .expires = Instant(500ms),
                       .first_tick = 1,
                       .brake_tick = 25,
                       .rest_tick = 25};
  for (int i = 0; i < 24; ++i) ramp.commands[i] = {30'000 * (i + 1), 0};
  loop.take({.durable = ramp});
  const auto left_after = [&](Duration keeps) {
    board.keeps = keeps;
    for (board.time = loop.wake_at(); !loop.decide(board);) board.time = loop.wake_at();
    loop.send(board);
    return board.left.time_since_epoch();
  };
  EXPECT_EQ(left_after(2ms), 2ms);
  EXPECT_EQ(left_after(2ms), 22ms);
  EXPECT_EQ(left_after(12ms), 52ms);
  EXPECT_EQ(left_after(2ms), 71'500us);
  EXPECT_EQ(left_after(11ms), 100'500us);
  left_after(2ms);
  EXPECT_TRUE(loop.report().sent_late);
  EXPECT_FALSE(loop.report().command);
}

TEST(MotorLoop, WhateverItIsToldATickLeaves12MsOfItsPeriod) {
  IdleBoard board;
  host::MotorLoop loop(board.time, {}, std::nullopt, board);
  loop.take({.timing = {.delay = 1s}});
  ASSERT_TRUE(loop.decide(board));
  EXPECT_EQ(loop.wake_at(), Instant(27'700us));

  host::MotorLoop waiting(board.time, {}, std::nullopt, board);
  waiting.take({.timing = {.await_until = Instant(19ms)}});
  while (!waiting.decide(board)) board.time = waiting.wake_at();
  EXPECT_EQ(board.time, Instant(7700us));
  EXPECT_TRUE(waiting.report().command);
}

}  // namespace
}  // namespace leash::robot
