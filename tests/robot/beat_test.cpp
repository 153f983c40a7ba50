// Ticks in real time: stalls, slow disks, and bases whose commands leave late.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>

#include "guard/limiter.h"
#include "log/read/replay.h"
#include "rig/piloted.h"

namespace leash::robot {
namespace {

using guard::Source;
using rig::kFlatOut;

// It starts at the start of a tick, with a disk that is known to take 12 ms. The rig's motors judge
// every pair of commands by the time between them, and each command by the wheels' own speed.
class BeatTest : public testing::Test, protected rig::Piloted {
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
    EXPECT_EQ(pilot.tally().missed_ticks, missed_ticks_);
  }

  [[nodiscard]] Instant start_of(Tick tick) const { return robot.grid.start_of(first_ + tick); }
  void run_to(Tick tick, Duration into = 0s) { board.run_for(start_of(tick) + into - board.now()); }
  // A plan whose lease has that much to spare after that tick.
  wire::Plan plan_through(Tick tick, Duration spare = 0ms) {
    return plan(board.now() + 500ms - start_of(tick + 1) - spare);
  }
  // Before the tick's decision, or between that and its command.
  void stall(Tick tick, Duration time, bool decided) {
    run_to(tick, -1us);
    decided ? robot.freeze_before_sending(time) : robot.freeze_for(time + 1us);
  }

  [[nodiscard]] bool commanded(Tick tick) const { return robot.sent_at.contains(first_ + tick); }
  [[nodiscard]] const guard::Command& command_of(Tick tick) const {
    return *std::ranges::find(robot.motors.commands(), first_ + tick, &guard::Command::tick);
  }
  [[nodiscard]] Source source_of(Tick tick) const { return command_of(tick).source; }
  [[nodiscard]] std::int32_t speed_of(Tick tick) const {
    return command_of(tick).velocity.linear_um_s;
  }
  [[nodiscard]] Duration lateness_of(Tick tick) const {
    return robot.sent_at.at(first_ + tick) - start_of(tick);
  }

  std::uint64_t missed_ticks_ = 0;

 private:
  Tick first_ = 0;
};

TEST_F(BeatTest, NoTickWaitsForASync) {
  offer(plan_through(15));
  run_to(16, 15ms);
  robot.sync_time = [] { return 1s; };
  offer(plan_through(25));
  run_to(30);
  EXPECT_EQ(source_of(17), Source::kBrake);
  for (Tick tick = 1; tick < 30; ++tick) EXPECT_EQ(lateness_of(tick), 0ms) << tick;
  board.run_for(2s);
}

TEST_F(BeatTest, NoTickFollowsADriftingCameraSoAStallOf19MsCostsNone) {
  robot.sync_time = [] { return 1ms; };
  for (int frame = 0; frame < 300; ++frame, board.run_for(66'700us)) {
    offer(plan(300ms));
    if (frame > 20 && frame % 3 == 0) robot.freeze_for(19ms);
  }
  EXPECT_EQ(speed(), kFlatOut);
}

TEST_F(BeatTest, AfterALateCommandTheRestOfARampRunsAsLateUntilAShorterStepWinsThatBack) {
  offer(plan_through(15));
  stall(5, 2ms, true);
  stall(7, 2ms, true);
  stall(9, 8ms, true);
  run_to(30);
  EXPECT_EQ(lateness_of(6), 1100us);
  EXPECT_EQ(lateness_of(8), 2200us);
  EXPECT_EQ(source_of(10), Source::kBrake);
  EXPECT_EQ(speed_of(9) - speed_of(10), 60'000);
  EXPECT_EQ(lateness_of(10), 4300us);
  EXPECT_EQ(speed_of(10) - speed_of(11), 80'000);
  EXPECT_EQ(lateness_of(25), 0ms);
}

TEST_F(BeatTest, TheNextScheduleWinsThatTimeBackAndALaterOneIsAtTheFullRateAgain) {
  offer(plan_through(10));
  stall(3, 8ms, false);
  run_to(5, 1ms);
  offer(plan_through(20));
  run_to(20);
  EXPECT_EQ(lateness_of(5), 7100us);
  EXPECT_THAT(speed_of(10) - speed_of(9), testing::AllOf(testing::Ge(22'500), testing::Lt(30'000)));
  EXPECT_EQ(lateness_of(13), 0ms);
  run_to(100);
  offer(plan_through(110));
  run_to(110);
  EXPECT_EQ(speed_of(105) - speed_of(104), 30'000);
}

TEST_F(BeatTest, NoStallOf12MsCostsATick) {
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

TEST_F(BeatTest, NoBurstOfShortStallsCostsATickThatGetsAMomentBetweenThem) {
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

TEST_F(BeatTest, AfterJitterOf2400UsInARampAStallOf18MsCostsNoTick) {
  offer(plan_through(20));
  stall(3, 1900us, false);
  stall(7, 2400us, false);
  run_to(13, 1499us);
  robot.freeze_for(18ms);
  run_to(15);
  offer(plan_through(35));
  run_to(20);
  EXPECT_EQ(lateness_of(12), 1500us);
  EXPECT_EQ(source_of(13), Source::kPlan);
  EXPECT_EQ(source_of(19), Source::kPlan);
}

TEST_F(BeatTest, TwoStallsOf11MsInOneStopCostNoTick) {
  offer(plan_through(20));
  stall(23, 11ms, true);
  stall(25, 11ms, true);
  run_to(40);
  for (Tick tick = 21; tick < 40; ++tick) EXPECT_TRUE(commanded(tick)) << tick;
  EXPECT_EQ(source_of(20), Source::kPlan);
}

// The next step of the plan would come 10 ms too soon on tick 6, and no shorter one is durable.
TEST_F(BeatTest, StallsOfUpTo18MsAllThroughARampCostNoTickAndPutNoneOffForLong) {
  offer(plan_through(20));
  for (const auto& [tick, late] :
       {std::pair(3, 1900us), {5, 12'000us}, {7, 2400us}, {9, 3000us}, {11, 3400us}}) {
    run_to(tick, -1ms);
    if (tick > 5) offer(plan_through(tick + 15));
    robot.freeze_for(1ms + late);
  }
  run_to(13, 1499us);
  robot.freeze_for(18ms);
  run_to(15);
  offer(plan_through(35));
  run_to(20);
  EXPECT_EQ(lateness_of(4), 1000us);
  EXPECT_EQ(speed_of(5) - speed_of(6), 60'000);
  EXPECT_EQ(lateness_of(6), 6100us);
  EXPECT_EQ(lateness_of(8), 4100us);
  EXPECT_EQ(lateness_of(10), 300us);
  EXPECT_EQ(lateness_of(12), 1000us);
  EXPECT_EQ(lateness_of(14), 0ms);
  EXPECT_EQ(source_of(12), Source::kPlan);
  EXPECT_EQ(source_of(19), Source::kPlan);
}

TEST_F(BeatTest, ThoseStallsInOneLeaseEndItAndCostNoTick) {
  offer(plan_through(20));
  for (const auto& [tick, late] :
       {std::pair(3, 1900us), {5, 12'000us}, {7, 2400us}, {9, 3000us}, {11, 3400us}}) {
    run_to(tick, -1ms);
    robot.freeze_for(1ms + late);
  }
  run_to(13, 1499us);
  robot.freeze_for(18ms);
  run_to(20);
  EXPECT_EQ(source_of(5), Source::kPlan);
  EXPECT_EQ(lateness_of(4), 1000us);
  EXPECT_EQ(lateness_of(6), 6100us);
  EXPECT_LE(lateness_of(8), 1500us);
  EXPECT_LE(lateness_of(12), 1500us);
}

// With no new plan to win time back, the longest stall strikes while its tick waits.
TEST_F(BeatTest, JitterThatAddsUpInOneRampLeavesRoomForAStallOf18Ms) {
  offer(plan_through(20));
  for (const auto& [tick, late] : {std::pair(3, 1900us), {7, 2400us}, {9, 3000us}, {11, 3400us}}) {
    stall(tick, late, false);
  }
  run_to(13, 1499us);
  robot.freeze_for(18ms);
  run_to(30);
  EXPECT_EQ(lateness_of(4), 1000us);
  EXPECT_EQ(lateness_of(8), 1500us);
  EXPECT_EQ(lateness_of(12), 2500us);
  EXPECT_EQ(source_of(13), Source::kPlan);
  EXPECT_EQ(lateness_of(13), 19'499us);
  EXPECT_LE(lateness_of(14), 7700us);
}

// From the top of a rise, through a stop. Each strikes as late as it can, or in the tick's wait.
TEST_F(BeatTest, NoThreeStallsOf12MsCostATickAndThePowerMayFailAfterThem) {
  Tick first = 0;
  for (const bool decided : {false, true}) {
    for (Tick struck = 14; struck < 28; ++struck) {
      for (const Tick apart : {1, 2, 3}) {
        run_to(first += 50);
        offer(plan_through(first + 20, 12ms));
        for (Tick tick = first + struck; tick < first + struck + 3 * apart; tick += apart) {
          if (decided) {
            run_to(tick, -1us);
            robot.freeze_before_sending(12ms);
          } else {
            run_to(tick, tick == first + struck ? -1us : 5ms);
            robot.freeze_for(12ms);
          }
        }
      }
    }
  }
  run_to(first += 50);
  EXPECT_GT(robot.motors.ticks_from(Source::kPlan), 1000);
  offer(plan_through(first + 20));
  run_to(first + 10);
  robot.disk.set_full(true);
  for (const Tick tick : {15, 16, 17}) stall(first + tick, 12ms, true);
  run_to(first + 40);
  EXPECT_EQ(speed_of(first + 15) - speed_of(first + 17), 100'000);
}

TEST_F(BeatTest, ThePowerMayFailAfterAStepThatWasShortenedInPlaceOfZero) {
  offer(plan(board.now() + 500ms - start_of(6), {75'000, 0}));
  run_to(3);
  robot.disk.set_full(true);
  stall(5, 12ms, true);
  run_to(20);
  EXPECT_EQ(speed_of(5), 75'000);
  EXPECT_EQ(speed_of(6), 55'000);
}

TEST_F(BeatTest, JitterNeitherCrowdsTwoCommandsNorPutsTheBrakePastTheExpiry) {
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

TEST_F(BeatTest, SuchJitterNeverPutsTheBrakePastTheExpiry) {
  offer(plan_through(15, 300us));
  run_to(15, -1ms);
  robot.freeze_before_sending(2ms);
  run_to(30);
  ASSERT_EQ(lateness_of(15), 2ms);
  EXPECT_EQ(source_of(16), Source::kBrake);
  EXPECT_EQ(lateness_of(16), 300us);
}

TEST_F(BeatTest, ABrakeMakesUpForTheJitterOfTheCommandBeforeIt) {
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

TEST_F(BeatTest, JitterBetweenADecisionAndItsCommandIsMadeUpForToo) {
  offer(plan_through(15, 300us));
  run_to(17, -1ms);
  robot.freeze_before_sending(1080us);
  run_to(30);
  ASSERT_EQ(lateness_of(17), 1080us);
  EXPECT_EQ(source_of(17), Source::kBrake);
  EXPECT_EQ(lateness_of(18), 180us);
  EXPECT_EQ(lateness_of(25), 0ms);
}

TEST_F(BeatTest, AStopOrALimitThatComesDuringASyncHolds) {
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

TEST_F(BeatTest, ALocalStopOrANewInstructionIsNotKeptWaiting) {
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

TEST_F(BeatTest, ASyncThatFailsPutsNoTickOff) {
  run_to(0, 10ms);
  robot.disk.set_full(true);
  offer(plan_through(6));
  run_to(5);
  EXPECT_EQ(source_of(1), Source::kStop);
  EXPECT_LE(lateness_of(1), 2500us);
  robot.disk.set_full(false);
  board.run_for(2s);
}

TEST_F(BeatTest, AStopThatIsReleasedWhileATickWaitsHoldsForThatTick) {
  offer(plan_through(15));
  stall(5, 8ms, true);
  run_to(5, 15ms);
  robot.local_stop = true;
  run_to(6, 3ms);
  robot.local_stop = false;
  run_to(15);
  EXPECT_EQ(source_of(6), Source::kBrake);
}

TEST_F(BeatTest, NoPlanStartsOnceItsVersionIsWithdrawnThoughOneThatIsStillAllowedDoes) {
  Tick first = 0;
  // It is being synced, or the Guard has it. The Pilot hears of the pin at once, or much later.
  for (const auto& [after, heard] : {std::pair(5ms, 0ms), {15ms, 0ms}, {5ms, 50ms}, {15ms, 50ms}}) {
    for (const bool allowed : {false, true}) {
      run_to(first += 50);
      pilot.set_pin(board.now(), {}, ++robot.pins);
      const wire::Plan canary = plan();
      offer(canary);
      board.run_for(after);
      ++robot.pins;
      board.run_for(heard);
      pilot.set_pin(board.now(), {"good", allowed ? canary.model_version().name() : ""},
                    robot.pins);
      run_to(first + 10);
      EXPECT_EQ(speed() != Velocity{}, allowed) << after.count() << " " << heard.count();
    }
  }
  EXPECT_EQ(robot.refused(guard::Refusal::kOtherModelVersion), 4);
}

// On each tick of two short leases that just join, and on those before and after.
class EveryTickTest : public BeatTest {
 protected:
  using BeatTest::BeatTest;

  void stall_each_tick_of_two_leases(Duration spare) {
    Tick first = 0;
    for (const bool decided : {false, true}) {
      for (Tick struck = 1; struck < 12; ++struck) {
        for (Duration time = 1ms; time <= 12ms; time += 1ms, first += 100) {
          run_to(first, 1ms);
          robot.sync_time = [] { return 1ms; };
          offer(plan_through(first + 6, spare));
          for (Tick tick = first + 1; tick < first + 12; ++tick) {
            if (tick == first + struck) stall(tick, time, decided);
            run_to(tick, 14ms);
            if (tick == first + 6) offer(plan_through(first + 9, spare));
          }
        }
      }
    }
    run_to(first);
    EXPECT_GT(robot.motors.ticks_from(Source::kPlan), 2000);
  }
};

TEST_F(EveryTickTest, NoStallOf12MsCostsATickOrCrowdsTwoCommandsOrJerksTheWheels) {
  stall_each_tick_of_two_leases(300us);
}

class EveryTimedTickTest : public EveryTickTest {
 protected:
  EveryTimedTickTest() : EveryTickTest(guard::without_deadlines({.base = {.timeout = 40ms}})) {}
};

TEST_F(EveryTimedTickTest, NoStallOf12MsCostsATickOrCrowdsTwoCommandsOrJerksTheWheels) {
  stall_each_tick_of_two_leases(40'300us);
}

class EasedBeatTest : public EveryTickTest {
 protected:
  EasedBeatTest() : EveryTickTest({.stop_within_um = 150'000}) {}
};

TEST_F(EasedBeatTest, NoStallOf12MsCostsATickOrCrowdsTwoCommandsOrJerksTheWheels) {
  stall_each_tick_of_two_leases(14'300us);
}

TEST_F(EasedBeatTest, NoTwoStallsOf12MsInAnEaseFromHalfSpeedCostATick) {
  Tick first = 0;
  for (const bool decided : {false, true}) {
    for (Tick struck = 21; struck < 34; ++struck) {
      run_to(first += 50);
      offer(plan(board.now() + 485'700us - start_of(first + 21), {500'000, 0}));
      stall(first + struck, 12ms, decided);
      run_to(first + struck + 1, -1us);
      robot.freeze_before_sending(12ms);
    }
  }
  run_to(first + 50);
  EXPECT_GT(robot.motors.ticks_from(Source::kPlan), 500);
}

TEST_F(EasedBeatTest, TwoStallsOf11MsLateInAnEaseFromTopSpeedCostNoTick) {
  offer(plan());
  run_to(20);
  offer(plan_through(40, 14'300us));
  stall(48, 11ms, true);
  stall(49, 11ms, true);
  run_to(60);
  EXPECT_TRUE(commanded(49));
}

TEST_F(EasedBeatTest, AStallThatLetsTheBaseBeginToBrakeEndsTheEase) {
  offer(plan_through(15, 14'300us));
  stall(16, 17ms, false);
  run_to(30);
  EXPECT_EQ(speed_of(16), speed_of(15) - 80'000);
}

class AnyEaseBeatTest : public BeatTest, public testing::WithParamInterface<guard::Limits> {
 protected:
  AnyEaseBeatTest() : BeatTest(its_limits()) {}

  static guard::Limits its_limits() {
    return GetParam().base.timeout > 0ms ? guard::without_deadlines(GetParam()) : GetParam();
  }
};

TEST_P(AnyEaseBeatTest, NoTwoStallsOf12MsCostATickFromAnySpeed) {
  const Duration lease = guard::lease_length(its_limits());
  Tick first = 0;
  for (std::int32_t speed = 100'000; speed <= 1'000'000; speed += 50'000) {
    for (Tick struck = 41; struck < 55; ++struck) {
      for (const Tick apart : {1, 2}) {
        run_to(first += 80);
        offer(plan(0ms, {speed, 0}));
        run_to(first + 20);
        offer(plan(board.now() + lease - 300us - start_of(first + 41), {speed, 0}));
        stall(first + struck, 12ms, true);
        stall(first + struck + apart, 12ms, true);
        run_to(first + 79);
        ASSERT_EQ(pilot.tally().missed_ticks, 0) << speed << " " << struck << " " << apart;
      }
    }
  }
  EXPECT_GT(robot.motors.ticks_from(Source::kPlan), 15'000);
}

INSTANTIATE_TEST_SUITE_P(
    Eases, AnyEaseBeatTest,
    testing::Values(guard::Limits{.stop_within_um = 150'000},
                    guard::Limits{.stop_within_um = 50'000},
                    guard::Limits{.base = {.timeout = 40ms}, .stop_within_um = 150'000},
                    guard::Limits{.base = {.timeout = 50ms}, .stop_within_um = 150'000},
                    guard::Limits{.base = {.timeout = 50ms}, .stop_within_um = 50'000}));

class ShortEaseBeatTest : public BeatTest {
 protected:
  ShortEaseBeatTest() : BeatTest({.stop_within_um = 50'000}) {}
};

TEST_F(ShortEaseBeatTest, NoCommandOfAnEasedStopIsKeptForOverAPeriod) {
  offer(plan_through(15));
  run_to(17, 15ms);
  offer(plan_through(25));
  run_to(45);
  EXPECT_EQ(source_of(18), Source::kBrake);
  EXPECT_EQ(source_of(19), Source::kPlan);
  for (Tick tick = 16; tick < 45; ++tick) EXPECT_EQ(lateness_of(tick), 0ms) << tick;
}

class LongExpiryBeatTest : public BeatTest {
 protected:
  LongExpiryBeatTest() : BeatTest({.expire_after = 1500ms}) {}
};

TEST_F(LongExpiryBeatTest, NoStallOf12MsCarriesAFirstCommandPastItsAgeLimit) {
  Tick first = 0;
  for (Duration spare = 2ms; spare < 20ms; spare += 1ms, first += 100) {
    run_to(first, 1ms);
    offer(plan_through(first, spare));
    stall(first + 1, 12ms, true);
    run_to(first + 2);
    EXPECT_EQ(source_of(first + 1) == Source::kPlan, spare >= 14ms) << spare.count();
  }
}

constexpr guard::Limits kLongTimeout{.expire_after = 1500ms,
                                     .linear = {1'000'000, 1'500'000, 10'000'000},
                                     .angular = {1'500'000, 3'000'000, 15'000'000},
                                     .base = guard::timing_out(200ms)};

class TimeoutBeatTest : public BeatTest {
 protected:
  TimeoutBeatTest() : BeatTest(kLongTimeout) {}

  void cruise() {
    offer(plan());
    run_to(40);
    ASSERT_EQ(speed(), kFlatOut);
  }
};

TEST_F(TimeoutBeatTest, ABaseThatSatOutAFreezeIsBrakedAtOnceAndTheLogSaysSo) {
  cruise();
  robot.disk.set_full(true);
  stall(42, 62ms, false);
  run_to(55);
  missed_ticks_ = 3;
  EXPECT_EQ(speed_of(45), 800'000);
  EXPECT_EQ(speed_of(49), 0);
  EXPECT_THAT(robot.broken_promises(), testing::IsEmpty()) << "after a power cut";

  robot.disk.set_full(false);
  board.run_for(1s);
  const auto confirmed = [&](const rig::LoggedTick& logged) {
    return logged.row.confirmed && logged.row.tick == command_of(45).tick &&
           logged.row.command.linear_um_s == 800'000;
  };
  EXPECT_TRUE(std::ranges::any_of(robot.read_log(), confirmed));
}

TEST_F(TimeoutBeatTest, AfterAPowerCutTheLogListsABrakeThatRanLate) {
  cruise();
  robot.disk.set_full(true);
  const Tick ramp = command_of(39).tick + 2;
  run_to(41);
  Tick listed_until = 0;
  for (const rig::LoggedTick& logged : robot.read_log()) {
    if (logged.row.command.linear_um_s == 200'000) listed_until = logged.row.tick;
  }
  // The lease ends by tick 65, and each of the ramp's four commands can be held for ten.
  EXPECT_GE(listed_until - ramp, 24 + 4 * 10);
}

TEST_F(TimeoutBeatTest, OnlyABootThatResumesBrakesHasDelayedOnesAsCandidates) {
  cruise();
  const auto rows_if = [&](bool resumes_brakes) {
    io::MemoryDisk disk;
    log::Writer writer(disk);
    for (log::Batch batch : robot.synced) {
      for (log::Record& record : *batch.mutable_records()) {
        if (record.has_boot()) record.mutable_boot()->set_resumes_brakes(resumes_brakes);
      }
      EXPECT_TRUE(writer.append(batch));
    }
    struct : log::RowVisitor {
      void on_row(const log::Row& /*row*/) override { ++rows; }
      int rows = 0;
    } counter;
    EXPECT_TRUE(log::replay(disk, counter));
    return counter.rows;
  };
  EXPECT_LT(rows_if(false), rows_if(true));
}

TEST_F(TimeoutBeatTest, ACommandThatIsVoidByTheTimeOfItsWriteIsNotSent) {
  cruise();
  stall(42, 700ms, true);
  run_to(100);
  missed_ticks_ = 35;
  EXPECT_FALSE(commanded(42));
  EXPECT_EQ(speed(), Velocity{});
}

// The config's timeout and ramp fill the 300 ms.
class SlowedBeatTest : public BeatTest {
 protected:
  SlowedBeatTest() : BeatTest(guard::without_deadlines(kLongTimeout)) {}

  void cruise() {
    offer(plan());
    run_to(40);
    ASSERT_EQ(speed(), (Velocity{800'000, 1'200'000}));
  }
};

TEST_F(SlowedBeatTest, TwoStallsOf11MsInAStopWithNoTimeToSpareCostNoTick) {
  cruise();
  robot.local_stop = true;
  stall(42, 11ms, true);
  stall(43, 11ms, true);
  run_to(60);
  EXPECT_TRUE(commanded(43));
}

TEST_F(SlowedBeatTest, AStallInAStopWithNoTimeToSparePutsNoTickOffByOver7700Us) {
  cruise();
  robot.local_stop = true;
  stall(42, 11ms, true);
  run_to(60);
  EXPECT_LE(lateness_of(43), 7700us);
}

// Together they put the ramp 33 ms behind, and it has room for 28.
TEST_F(SlowedBeatTest, AThirdStallOf12MsInAStopFromTopSpeedCostsTicksAndNotP3) {
  cruise();
  robot.local_stop = true;
  for (const Tick tick : {41, 42, 43}) stall(tick, 12ms, true);
  run_to(41, 300ms);
  EXPECT_TRUE(commanded(42));
  EXPECT_FALSE(commanded(43));
  EXPECT_EQ(speed(), Velocity{});
  missed_ticks_ = 1;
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

// A motor loop by itself, on a base that is its clock too.
class MotorLoopTest : public testing::Test, public host::MotorBase {
 public:
  [[nodiscard]] Instant now() const { return time_; }

 protected:
  guard::Senses sense() override { return {.base_at_rest = at_rest_, .local_stop = stop_}; }
  void send(const guard::Command& command) override {
    time_ += send_takes_;
    left_ = time_ + link_();
    sent_.emplace_back(left_, command.velocity);
  }
  std::optional<Instant> left_at() override {
    return says_when_ ? std::optional(left_) : std::nullopt;
  }

  void start(const guard::Limits& limits) {
    limits_ = limits;
    loop_.emplace(time_, limits, std::nullopt, *this);
  }
  const guard::Report& tick(Duration stall_before_send = 0ms) {
    do {
      time_ = std::max(time_, loop_->wake_at());
    } while (!loop_->decide(*this));
    time_ += stall_before_send;
    if (loop_->send(*this)) contact_.on_report(loop_->report());
    return loop_->report();
  }
  // To top speed from the next tick, with the slack that the loop asks for.
  void order_a_ramp(std::int32_t top_um_s = 1'000'000) {
    const std::vector<std::int32_t> linear(20, top_um_s);
    const std::vector<std::int32_t> angular(20, 0);
    const guard::Plan plan{.frame = FrameNumber{++frames_},
                           .step = 100ms,
                           .linear_um_s = linear,
                           .angular_urad_s = angular};
    const guard::Report& last = loop_->report();
    loop_->take({.durable = guard::make_schedule(limits_, loop_->grid(), plan, time_, last.tick + 1,
                                                 {}, {}, {.slack = last.slack})});
  }
  // By how much any command left sooner after any other than the limits allow.
  [[nodiscard]] Duration most_too_soon() const {
    Duration lead{};
    Duration most{};
    for (std::size_t i = 1; i < sent_.size(); ++i) {
      lead = std::max<Duration>(lead, 0ms) - (sent_[i].first - sent_[i - 1].first) +
             guard::time_between(limits_, sent_[i - 1].second, sent_[i].second);
      most = std::max(most, lead);
    }
    return most;
  }

  Instant time_;
  Duration send_takes_{};
  std::function<Duration()> link_ = [] { return 0ms; };
  Instant left_;
  bool says_when_ = true;
  bool at_rest_ = true;
  bool stop_ = false;
  std::vector<std::pair<Instant, Velocity>> sent_;
  BaseContact contact_;
  std::optional<host::MotorLoop> loop_;

 private:
  guard::Limits limits_;
  std::uint64_t frames_ = 0;
};

TEST_F(MotorLoopTest, ALinkThatTakes0To3MsCostsNoTickAndCrowdsNoCommands) {
  start({.expire_after = 1500ms});
  Random random(1);
  link_ = [&] { return Duration(100 + random() % 2900); };
  for (int ramp = 0; ramp < 100; ++ramp) {
    for (int i = 0; i < 50; ++i) ASSERT_FALSE(tick().froze());
    if (ramp == 0) continue;
    order_a_ramp();
    for (int i = 0; i < 70; ++i) {
      ASSERT_FALSE(tick().froze());
      ASSERT_LE(time_ - loop_->grid().start_of(loop_->report().tick), 7700us);
    }
    ASSERT_EQ(sent_.back().second.linear_um_s, 1'000'000);
  }
  EXPECT_LE(most_too_soon(), 1ms);
}

TEST_F(MotorLoopTest, ASteadyLinkPutsNoTickOffThoughItWasOnceQuicker) {
  start({.expire_after = 1500ms});
  link_ = [] { return 100us; };
  tick();
  link_ = [] { return 2600us; };
  for (int i = 0; i < 3100; ++i) tick();
  order_a_ramp();
  for (int i = 0; i < 100; ++i) {
    const Tick ran = tick().tick;
    ASSERT_EQ(time_, loop_->grid().start_of(ran));
  }
  EXPECT_EQ(sent_[3101 + 36].second.linear_um_s, 1'000'000);
}

TEST_F(MotorLoopTest, ALinkThatWasOnceQuickCostsNoTickInAStopFromTopSpeed) {
  start({.expire_after = 1500ms});
  link_ = [] { return 100us; };
  tick();
  link_ = [] { return 2700us; };
  for (int i = 0; i < 50; ++i) tick();
  order_a_ramp();
  for (int i = 0; i < 100; ++i) {
    ASSERT_FALSE(tick().froze());
    ASSERT_LE(time_ - loop_->grid().start_of(loop_->report().tick), 7700us);
    ASSERT_TRUE(i != 60 || sent_.back().second.linear_um_s == 1'000'000);
  }
  EXPECT_LE(most_too_soon(), 1ms);
}

TEST_F(MotorLoopTest, ALinkThatIsQuickerThanEverCrowdsNoCommandsOfARise) {
  start({.expire_after = 1500ms});
  link_ = [] { return 2700us; };
  for (int i = 0; i < 50; ++i) tick();
  order_a_ramp();
  for (int i = 0; i < 10; ++i) tick();
  link_ = [] { return 100us; };
  for (int i = 0; i < 40; ++i) tick();
  EXPECT_EQ(sent_.back().second.linear_um_s, 1'000'000);
  EXPECT_LE(most_too_soon(), 1ms);
}

TEST_F(MotorLoopTest, ACommandThatIsStillOnItsWayIsNotTakenForAQuickLink) {
  start({.expire_after = 1500ms});
  link_ = [] { return 4ms; };
  for (int i = 0; i < 10; ++i) tick();
  time_ = loop_->wake_at() + 19ms;
  left_ = tick().command.value().accept_by + 1us;
  for (int i = 0; i < 50; ++i) tick();
  order_a_ramp();
  for (int i = 0; i < 100; ++i) {
    const Tick ran = tick().tick;
    ASSERT_EQ(time_, loop_->grid().start_of(ran));
  }
  EXPECT_EQ(sent_[sent_.size() - 40].second.linear_um_s, 1'000'000);
}

TEST_F(MotorLoopTest, ACommandThatItsBaseKeptPutsOffTheNextAndCostsNoTick) {
  start({});
  const auto left_after = [&](Duration keeps) {
    link_ = [=] { return keeps; };
    EXPECT_FALSE(tick().froze());
    return left_ - loop_->grid().origin;
  };
  EXPECT_EQ(left_after(2ms), 2ms);
  order_a_ramp();
  for (const auto& [keeps, left] : {std::pair(2ms, 23'100us),
                                    {12ms, 54'200us},
                                    {2ms, 68'300us},
                                    {11ms, 91'000us},
                                    {2ms, 102'000us}}) {
    EXPECT_EQ(left_after(keeps).count(), left.count());
  }
  EXPECT_LE(most_too_soon(), 1ms);
}

TEST_F(MotorLoopTest, OneSlowCommandIsNotTakenForASlowLink) {
  start({});
  tick();
  order_a_ramp();
  for (int i = 0; i < 10; ++i) {
    send_takes_ = i == 5 ? 5ms : 0ms;
    ASSERT_EQ(tick().command.value().source, Source::kPlan);
  }
  EXPECT_LE(most_too_soon(), 1ms);
}

TEST_F(MotorLoopTest, ATimeOfLeavingFromBeforeTheSendIsNotTakenForAQuickLink) {
  start({.expire_after = 1500ms});
  link_ = [] { return -1h; };
  tick();
  link_ = [] { return 2600us; };
  tick();
  tick();
  order_a_ramp();
  for (int i = 0; i < 40; ++i) {
    const Tick ran = tick().tick;
    ASSERT_EQ(time_, loop_->grid().start_of(ran));
  }
  EXPECT_EQ(sent_.back().second.linear_um_s, 1'000'000);
}

TEST_F(MotorLoopTest, ACommandThatNeverLeftCostsOneStopWhateverTimeTheBaseGives) {
  start({.base = guard::timing_out(50ms)});
  for (const Instant never : {Instant(1h), kNever}) {
    tick();
    order_a_ramp();
    for (int i = 0; i < 10; ++i) tick();
    ASSERT_EQ(sent_.back().second.linear_um_s, 300'000);
    left_ = never;
    EXPECT_TRUE(tick().sent_late);
    EXPECT_FALSE(loop_->report().command);
    for (int i = 0; i < 15; ++i) tick();
    EXPECT_EQ(tick().command.value().source, Source::kStop);
    for (int i = 0; i < 100; ++i) tick();
  }
}

TEST_F(MotorLoopTest, AStopReachesATimeoutBaseThatSaidACommandWasLate) {
  start({.expire_after = 1500ms, .base = guard::timing_out(200ms)});
  tick();
  order_a_ramp();
  for (int i = 0; i < 10; ++i) tick();
  at_rest_ = false;
  // The freeze caught it in the driver's thread, which writes it as the next tick begins.
  left_ = loop_->report().command.value().accept_by + 1us;
  sent_.back().first = time_ = left_ + 5ms;
  const auto [thaw, late] = sent_.back();
  stop_ = true;
  EXPECT_LT(tick().command.value().velocity.linear_um_s, late.linear_um_s);
  EXPECT_LE(time_ - thaw, 10ms);
  for (int i = 0; i < 5; ++i) tick();
  EXPECT_EQ(sent_.back().second, Velocity{});
  EXPECT_LE(most_too_soon(), 1ms);
}

TEST_F(MotorLoopTest, TheBrakeAfterALostRiseIsNoFasterThanWhatATimeoutBaseHolds) {
  start(guard::without_deadlines(
      {.linear = {1'000'000, 15'000'000, 10'000'000}, .base = guard::timing_out(200ms)}));
  tick();
  order_a_ramp();
  at_rest_ = false;
  tick();
  const std::int32_t held = sent_.back().second.linear_um_s;
  ASSERT_GT(tick().command.value().velocity.linear_um_s, held);
  left_ = kNever;
  EXPECT_LE(tick().command.value().velocity.linear_um_s, held);
}

TEST_F(MotorLoopTest, OneLostCommandOfABrakeMakesNoOtherLateOnAnyLink) {
  for (const Duration link : {300us, 1500us, 3000us, 7000us}) {
    at_rest_ = true;
    stop_ = false;
    link_ = [&] { return link; };
    start({.expire_after = 1500ms, .base = guard::timing_out(100ms)});
    for (int i = 0; i < 5; ++i) tick();
    order_a_ramp();
    while (tick().command.value().velocity.linear_um_s < 690'000) continue;
    at_rest_ = false;
    stop_ = true;
    const Instant lease_end = loop_->next_tick_at();
    tick();
    tick();
    left_ = kNever;
    EXPECT_TRUE(tick().sent_late);
    while (sent_.back().second != Velocity{}) ASSERT_FALSE(tick().froze()) << link.count();
    EXPECT_LE(sent_.back().first - lease_end, 180ms + link);
  }
}

TEST_F(MotorLoopTest, OneHeldUpWriteOfABrakeMakesNoOtherLateOrTooSoon) {
  link_ = [] { return 3ms; };
  start({.expire_after = 1500ms, .base = guard::timing_out(100ms)});
  for (int i = 0; i < 5; ++i) tick();
  order_a_ramp(720'000);
  for (int i = 0; i < 45; ++i) tick();
  ASSERT_EQ(sent_.back().second.linear_um_s, 720'000);
  at_rest_ = false;
  stop_ = true;
  tick();
  send_takes_ = 20ms;
  tick();
  send_takes_ = 0ms;
  EXPECT_TRUE(tick().sent_late);
  while (sent_.back().second != Velocity{}) ASSERT_FALSE(tick().froze());
  EXPECT_LE(most_too_soon(), 1ms);
}

TEST_F(MotorLoopTest, AStopEndsInTimeWhicheverOfItsCommandsAreLost) {
  const guard::Limits limits{.expire_after = 1500ms, .base = guard::timing_out(100ms)};
  for (const Duration link : {0us, 300us, 3000us, 7000us}) {
    for (unsigned losses = 0; losses < 1024; ++losses) {
      at_rest_ = true;
      stop_ = false;
      link_ = [&] { return link; };
      start(limits);
      for (int i = 0; i < 5; ++i) tick();
      order_a_ramp(800'000);
      for (int i = 0; i < 45; ++i) tick();
      auto [told_at, told] = sent_.back();
      ASSERT_EQ(told.linear_um_s, 800'000);
      at_rest_ = false;
      stop_ = true;
      const Instant lease_end = loop_->next_tick_at();
      for (unsigned rest = losses; told != Velocity{} && tick().command; rest /= 2) {
        ASSERT_EQ(loop_->report().skipped, 0) << link.count() << " " << losses;
        if (rest % 2 == 1) {
          left_ = kNever;
          continue;
        }
        std::tie(told_at, told) = sent_.back();
        // As if no other came.
        const Duration alone = told == Velocity{} ? 0ms : 100ms + guard::time_to_stop(limits, told);
        ASSERT_LE(told_at + alone - lease_end, guard::kStopWithin) << link.count() << " " << losses;
      }
    }
  }
}

// Each stop has its own share of losses and stalls, on a link that takes up to 12 ms.
TEST_F(MotorLoopTest, NoLossesStallsOrUnevenLinkLeaveATimeoutBaseMovingAfter300Ms) {
  Random random(1);
  int commands = 0;
  for (int stop = 0; stop < 20'000; ++stop) {
    const Duration timeout = 40ms + stop % 4 * 30ms;
    const guard::Limits limits =
        guard::without_deadlines({.expire_after = 1500ms, .base = {.timeout = timeout}});
    at_rest_ = true;
    stop_ = false;
    link_ = [] { return 500us; };
    start(limits);
    for (int i = 0; i < 5; ++i) tick();
    order_a_ramp();
    for (int i = 0; i < 40; ++i) tick();
    ASSERT_EQ(sent_.back().second.linear_um_s, limits.top.linear_um_s);
    at_rest_ = false;
    stop_ = true;
    const auto spread = random() % 11'500 + 1;
    link_ = [&] { return 500us + Duration(random() % spread); };
    const double bad = random.uniform(0, 0.5);
    const Instant lease_end = loop_->next_tick_at();
    for (bool first = true; time_ < lease_end + 400ms; first = false) {
      sent_.clear();
      if (!first && random.chance(bad)) time_ += Duration(random() % 45'000);
      tick(Duration(random.chance(bad) ? random() % 25'000 : 0));
      if (sent_.empty() || sent_.back().second == Velocity{}) continue;
      ++commands;
      const auto [arrived, told] = sent_.back();
      ASSERT_LE(arrived + timeout + guard::time_to_stop(limits, told) - lease_end, 300ms) << stop;
      if (random.chance(bad)) left_ = kNever;
    }
  }
  EXPECT_GT(commands, 50'000);
}

// The stall comes before the decision or after it, on a lease's first tick or on its last. The link
// then takes all of its 12 ms, and that command may be the last that the base gets.
TEST_F(MotorLoopTest, NoStallAndSlowLinkCarryAPlanPastItsAgeOnATimeoutBaseOrCostATick) {
  const guard::Limits limits =
      guard::without_deadlines({.expire_after = 1000ms, .base = {.timeout = 50ms}});
  const std::vector<std::int32_t> speeds(20, 300'000);
  const guard::Plan plan{
      .frame = FrameNumber{1}, .step = 100ms, .linear_um_s = speeds, .angular_urad_s = speeds};
  int planned = 0;
  for (Duration age = 466ms; age <= 486ms; age += 1ms) {
    for (int trial = 0; trial < 4 * 13; ++trial) {
      const Duration stall = trial / 4 * 1ms;
      const bool decided = trial % 2 == 0;
      start(limits);
      for (int i = 0; i < 5; ++i) tick();
      const Instant captured = loop_->next_tick_at() - age;
      const auto schedule = guard::make_schedule(limits, loop_->grid(), plan, captured, 5, {});
      loop_->take({.durable = schedule});
      const Tick struck = trial % 4 < 2 ? 5 : schedule.value().brake_tick - 1;
      while (loop_->report().tick + 1 < struck) tick();
      if (!decided) time_ = loop_->next_tick_at() + stall;
      const guard::Report report = tick(decided ? stall : 0ms);
      ASSERT_EQ(sent_.back().first, time_) << "it was not sent, in trial " << trial;
      ASSERT_TRUE(stall > 2ms || report.command.value().source == Source::kPlan);
      if (report.command.value().source != Source::kPlan) continue;
      ++planned;
      const Duration age_at_base = time_ + guard::kLongestStall - captured;
      ASSERT_LE(age_at_base + limits.base.timeout, limits.expire_after) << trial;
      ASSERT_TRUE(!report.started || age_at_base <= limits.accept_within) << trial;
    }
  }
  EXPECT_GT(planned, 800);
}

TEST_F(MotorLoopTest, AfterALostBrakeAnUnevenLinkCrowdsNoStep) {
  Random random(1);
  link_ = [&] { return 500us + Duration(random() % 4500); };
  for (int stop = 0; stop < 200; ++stop) {
    at_rest_ = true;
    stop_ = false;
    start({.expire_after = 1500ms, .base = guard::timing_out(100ms)});
    for (int i = 0; i < 300; ++i) tick();
    order_a_ramp(720'000);
    for (int i = 0; i < 45; ++i) tick();
    ASSERT_EQ(sent_.back().second.linear_um_s, 720'000);
    at_rest_ = false;
    stop_ = true;
    sent_.clear();
    for (int i = 0; i < 3; ++i) tick();
    sent_.pop_back();
    left_ = kNever;
    for (int i = 0; i < 12; ++i) tick();
    ASSERT_LE(most_too_soon(), 1ms) << stop;
  }
}

TEST_F(MotorLoopTest, AStopEndsInTimeThoughEverySecondCommandIsLost) {
  for (const int first_lost : {0, 1}) {
    at_rest_ = true;
    stop_ = false;
    start({.expire_after = 1500ms, .base = guard::timing_out(50ms)});
    tick();
    order_a_ramp();
    for (int i = 0; i < 40; ++i) tick();
    at_rest_ = false;
    stop_ = true;
    const Instant lease_end = loop_->next_tick_at();
    auto [told_at, told] = sent_.back();
    for (int i = 0; told != Velocity{} && tick().command; ++i) {
      if (i % 2 == first_lost) {
        left_ = kNever;
      } else {
        std::tie(told_at, told) = sent_.back();
      }
    }
    const Duration alone = told == Velocity{} ? 0ms : 50ms + guard::time_to_stop({}, told);
    EXPECT_LE(told_at + alone - lease_end, guard::kStopWithin) << first_lost;
  }
}

TEST_F(MotorLoopTest, AStopEndsInTimeThoughEachOfItsWritesIsFrozen) {
  start({.expire_after = 1500ms, .base = guard::timing_out(200ms)});
  says_when_ = false;
  tick();
  order_a_ramp();
  for (int i = 0; i < 13; ++i) tick();
  ASSERT_EQ(sent_.back().second.linear_um_s, 390'000);
  stop_ = true;
  send_takes_ = 25ms;
  const Instant stopped = time_;
  while (tick().command.value().source != Source::kStop) continue;
  EXPECT_LE(time_ - stopped, guard::kStopWithin);
  EXPECT_LE(most_too_soon(), 1ms);
}

TEST_F(MotorLoopTest, ZeroFollowsAtOnceIfALateWriteSetsOffABaseThatHadStopped) {
  start({.base = guard::timing_out(50ms)});
  tick();
  order_a_ramp();
  for (int i = 0; i < 10; ++i) tick();
  send_takes_ = 700ms;
  tick();
  const auto [late, stale] = sent_.back();
  EXPECT_EQ(stale.linear_um_s, 330'000);
  send_takes_ = 0ms;
  EXPECT_TRUE(tick().awaits_rest);
  EXPECT_EQ(sent_.back(), std::pair(late, Velocity{}));
}

TEST_F(MotorLoopTest, APlanWhoseFirstCommandIsVoidPutsNoStopOff) {
  const guard::Limits limits{.expire_after = 1500ms, .base = guard::timing_out(100ms)};
  start(limits);
  tick();
  order_a_ramp(600'000);
  while (tick().command.value().source != Source::kBrake) continue;
  const guard::Command braking = tick().command.value();
  const std::vector<std::int32_t> speeds(20, 600'000);
  const guard::Plan plan{
      .frame = FrameNumber{9}, .step = 100ms, .linear_um_s = speeds, .angular_urad_s = speeds};
  loop_->take({.durable = guard::make_schedule(limits, loop_->grid(), plan, time_, braking.tick + 1,
                                               braking.velocity)});
  ASSERT_TRUE(tick(45ms).started);
  const guard::Report thawed = tick();
  EXPECT_EQ(thawed.refused, guard::Refusal::kMissedTick);
  EXPECT_EQ(thawed.command.value().velocity, guard::brake(limits, braking.velocity, 3, 0));
}

TEST_F(MotorLoopTest, AfterAFreezeInAWriteOfTheBrakeItsNextStepComesWithinAPeriod) {
  start({.expire_after = 1500ms, .base = guard::timing_out(200ms)});
  says_when_ = false;
  for (const Duration freeze : {25ms, 60ms, 135ms}) {
    tick();
    order_a_ramp(320'000);
    while (tick().command.value().source != Source::kBrake) continue;
    send_takes_ = freeze;
    tick();
    const auto [thaw, late] = sent_.back();
    send_takes_ = 0ms;
    EXPECT_EQ(tick().command.value().velocity.linear_um_s, late.linear_um_s - 80'000);
    EXPECT_LE(time_ - thaw, kTickPeriod);
    for (int i = 0; i < 100; ++i) ASSERT_FALSE(tick().froze());
  }
  EXPECT_LE(most_too_soon(), 1ms);
}

TEST_F(MotorLoopTest, ASendThatAlwaysTakes25MsHaltsTheRobot) {
  start({});
  send_takes_ = 25ms;
  for (int i = 0; i < 50; ++i) tick();
  EXPECT_EQ(contact_.hindrance(), log::Hindrance::COMMANDS_LATE);
  send_takes_ = 0ms;
  for (int i = 0; i < 10; ++i) tick();
  EXPECT_EQ(contact_.hindrance(), log::Hindrance::NONE);
}

TEST_F(MotorLoopTest, AFreezeInARampThatRunsLateCostsOnlyItsOwnTicks) {
  start({});
  for (Duration freeze = 45ms; freeze < 700ms; freeze += 13ms) {
    tick();
    order_a_ramp();
    for (int i = 0; i < 15; ++i) {
      send_takes_ = i == 14 ? 6ms : 0ms;
      ASSERT_EQ(tick().command.value().source, Source::kPlan);
    }
    send_takes_ = 0ms;
    time_ += freeze;
    EXPECT_GT(tick().skipped, 0);
    for (int i = 0; i < 50; ++i) ASSERT_EQ(tick().skipped, 0) << freeze.count();
    EXPECT_TRUE(loop_->report().command);
  }
}

}  // namespace
}  // namespace leash::robot
