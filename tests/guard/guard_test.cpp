#include "guard/guard.h"

#include <gtest/gtest.h>

#include "guard/fixtures.h"
#include "guard/limiter.h"

namespace leash::guard {
namespace {

constexpr Senses kAtRest{.base_at_rest = true};
constexpr Senses kMoving{};
constexpr Senses kStopPressed{.local_stop = true};
constexpr Velocity kFirstStep{30'000, 45'000};

// All that one tick is given.
struct Inputs {
  Inputs(Senses sensed, Timing timed = {})
      : senses(sensed), timing(timed) {}  // NOLINT(*-explicit-*)

  Senses senses;
  Timing timing;
};

Report tick_of(Guard& guard, Instant now, const Inputs& inputs) {
  return guard.tick(now, inputs.senses, inputs.timing);
}

Report tick_of(Guard&& copy, Instant now, const Inputs& inputs) {
  return tick_of(copy, now, inputs);
}

class GuardTest : public testing::Test {
 protected:
  explicit GuardTest(const Limits& limits = {.expire_after = 1500ms})
      : limits_(limits), guard_(limits, kGrid) {
    guard_.take(order_);
  }

  // For the next tick, from a frame that will be 400 ms old then, and from the last command.
  Schedule schedule(std::uint64_t frame, Tick ticks_ahead = 0, Duration age = 400ms) {
    const Tick first = next_tick() + ticks_ahead;
    Schedule made = make_schedule(limits_, kGrid, steps_.plan(frame), kGrid.start_of(first) - age,
                                  first, speed_, {speed_limit_um_s_}, margins_)
                        .value();
    made.id = ScheduleId{frame};
    return made;
  }

  void give(const Schedule& durable) {
    Order order = order_;
    order.durable = durable;
    guard_.take(order);
  }

  Report tick(Inputs inputs = kMoving, Duration late = 0ms, Duration sending = 0ms) {
    const Instant now = guard_.next_tick_at() + late;
    const Report report = tick_of(guard_, now, inputs);
    if (report.command) {
      speed_ = report.command->velocity;
      guard_.sent(now + sending);
    }
    return report;
  }

  Command command(Inputs inputs = kMoving) { return tick(inputs).command.value(); }

  // Leaves the robot at top speed on both axes, with 18 ticks of lease left.
  Schedule get_going() {
    tick(kAtRest);
    const Schedule running = schedule(10);
    give(running);
    run_until(running.brake_tick - 18);
    EXPECT_EQ(speed_, kFlatOut);
    return running;
  }

  void run_until(Tick end) {
    while (next_tick() < end) tick();
  }

  void expect_full_ramp_to_rest(Senses senses = kMoving) {
    for (std::int32_t left = 12; left > 0; --left) {
      const Command braking = command(senses);
      EXPECT_EQ(braking.source, Source::kBrake);
      EXPECT_EQ(braking.frame, FrameNumber{10});
      EXPECT_EQ(braking.velocity, (Velocity{80'000 * left - 40'000, 120'000 * left - 60'000}));
    }
    const Report rest = tick(senses);
    EXPECT_EQ(rest.command.value().velocity, Velocity{});
    EXPECT_EQ(rest.command.value().source, Source::kStop);
    EXPECT_EQ(rest.command.value().frame, FrameNumber{});
    EXPECT_EQ(rest.schedule, ScheduleId{});
    EXPECT_TRUE(rest.notable);
  }

  // What the next tick would report, without running it.
  Report peek(Inputs inputs = kMoving) {
    return tick_of(Guard(guard_), guard_.next_tick_at(), inputs);
  }

  [[nodiscard]] Tick next_tick() const { return kGrid.tick_at(guard_.next_tick_at()); }

  Limits limits_;
  Guard guard_;
  Order order_{.epoch = Epoch{1}, .instruction = InstructionId{1}};
  Steps steps_{kFlatOut};
  Velocity speed_;
  Margins margins_;
  std::int32_t speed_limit_um_s_ = kNoSpeedLimit;  // That schedules are made under.
};

TEST_F(GuardTest, CommandsNothingUntilTheBaseIsAtRest) {
  give(schedule(1, 1));
  const Report first = tick(kMoving);
  EXPECT_FALSE(first.command);
  EXPECT_TRUE(first.awaits_rest);
  EXPECT_FALSE(first.notable);
  const Report second = tick(kMoving);
  EXPECT_FALSE(second.command);
  EXPECT_EQ(second.refused, Refusal::kMissedTick);

  const Report resumed = tick(kAtRest);
  EXPECT_EQ(resumed.command.value().source, Source::kStop);
  EXPECT_TRUE(resumed.notable && !resumed.awaits_rest);
  EXPECT_FALSE(tick(kAtRest).notable);
  give(schedule(2));
  EXPECT_EQ(command().velocity, kFirstStep);
}

TEST_F(GuardTest, SaysHowLongEachStepNeeds) {
  tick(kAtRest);
  steps_ = Steps({45'000, 0});
  give(schedule(1));
  for (const Duration needs : {20ms, 10ms, 0ms}) EXPECT_EQ(tick().step, needs);
}

TEST_F(GuardTest, ALateFirstTickReportsThoseThatItSkipped) {
  const Report first = tick(kAtRest, 100ms);
  EXPECT_EQ(first.tick, 5);
  EXPECT_EQ(first.skipped, 5);
  EXPECT_TRUE(first.notable);
}

TEST_F(GuardTest, ReportsThatAStopIsOnlyAHold) {
  EXPECT_TRUE(peek(Senses{.local_stop = true, .only_held = true}).only_held);
  EXPECT_FALSE(peek(kStopPressed).only_held);
  EXPECT_TRUE(peek(kStopPressed).local_stop);
}

TEST_F(GuardTest, AScheduleStartsOnExactlyItsTick) {
  tick(kAtRest);
  give(schedule(1, 1));
  guard_.take(order_);
  EXPECT_EQ(command().source, Source::kStop);

  const Report first = tick();
  EXPECT_TRUE(first.started && first.notable);
  EXPECT_EQ(first.schedule, ScheduleId{1});
  EXPECT_EQ(first.command.value().velocity, kFirstStep);
  EXPECT_EQ(first.command.value().source, Source::kPlan);
  EXPECT_EQ(first.command.value().frame, FrameNumber{1});
  EXPECT_FALSE(tick().notable);
}

TEST_F(GuardTest, AScheduleThatComesAfterItsTickNeverStarts) {
  tick(kAtRest);
  const Schedule late = schedule(1);
  tick();
  give(late);
  const Report report = tick();
  EXPECT_EQ(report.refused, Refusal::kMissedTick);
  EXPECT_TRUE(report.notable);
  EXPECT_EQ(speed_, Velocity{});
}

TEST_F(GuardTest, ALeaseThatEndsAtTopSpeedWhileTurningRampsToRest) {
  const Schedule running = get_going();
  run_until(running.brake_tick);
  EXPECT_EQ(speed_, kFlatOut);
  expect_full_ramp_to_rest();
  EXPECT_EQ(next_tick() - 1, running.rest_tick);
  run_until(1000);
  EXPECT_EQ(speed_, Velocity{});
}

TEST_F(GuardTest, ACommandLapsesAfterTwoTicksAndAPlansNeverPastItsLease) {
  const Schedule running = get_going();
  run_until(running.brake_tick - 3);
  EXPECT_EQ(command().valid_until, running.expires - 20ms);
  EXPECT_EQ(command().valid_until, running.expires);
  EXPECT_EQ(command().valid_until, running.expires);
  EXPECT_EQ(command().valid_until, running.expires + 40ms);
}

TEST_F(GuardTest, TheNextLeaseJoinsWithNoBrakeTickIfItAllowsForTheLapse) {
  const Schedule running = get_going();
  run_until(running.brake_tick);
  margins_.lapse = 14ms;
  give(schedule(11));
  const Report joined = tick(kMoving, 2ms);
  EXPECT_TRUE(joined.started);
  EXPECT_EQ(joined.command.value().source, Source::kPlan);
  EXPECT_EQ(joined.command.value().accept_by, running.expires + 14ms);
}

TEST_F(GuardTest, ALeaseDoesNotJoinOneThatTheBaseMayGiveUpForLonger) {
  run_until(get_going().brake_tick);
  margins_.lapse = 14ms;
  give(schedule(11));
  EXPECT_EQ(peek({kMoving, {.time_to_send = 14ms + 1us}}).refused, Refusal::kMissedTick);
  const Report report = tick(kMoving, 2ms + 1us);
  EXPECT_EQ(report.refused, Refusal::kMissedTick);
  EXPECT_EQ(report.command.value().source, Source::kBrake);
}

TEST_F(GuardTest, UnderALeaseAnotherStartsHoweverLateInItsTick) {
  get_going();
  give(schedule(11));
  EXPECT_TRUE(tick(kMoving, 19ms).started);
}

TEST_F(GuardTest, ALeaseThatEndedAtRestCanBeJoinedLate) {
  steps_ = Steps({});
  tick(kAtRest);
  const Schedule standing = schedule(1);
  give(standing);
  run_until(standing.brake_tick);
  give(schedule(2));
  EXPECT_TRUE(tick(kAtRest, 10ms).started);
}

TEST_F(GuardTest, RefusesAScheduleComputedFromAnotherSpeed) {
  get_going();
  speed_ = {};
  give(schedule(11));
  EXPECT_EQ(tick().refused, Refusal::kOtherSpeed);
  EXPECT_EQ(speed_, kFlatOut);
}

TEST_F(GuardTest, ChecksTheOrderAgainOnTheTick) {
  get_going();
  for (const std::uint64_t frame : {9, 10}) {
    give(schedule(frame));
    EXPECT_EQ(tick().refused, Refusal::kNotNewer);
  }
}

TEST_F(GuardTest, ChecksTheAgeAgainOnTheTick) {
  get_going();
  give(schedule(11, 0, 486ms));
  EXPECT_TRUE(tick(kMoving, 2ms).started);
  give(schedule(12, 0, 486ms));
  EXPECT_EQ(tick(kMoving, 2ms + 1us).refused, Refusal::kTooOld);
}

TEST_F(GuardTest, APlansFirstCommandIsVoidOnceItsFrameIsTooOldToStart) {
  get_going();
  const Schedule next = schedule(11, 0, 485ms);
  give(next);
  EXPECT_EQ(tick(kMoving, 0ms, 15ms + 1us).command.value().accept_by, next.captured + 500ms);
  EXPECT_TRUE(tick().sent_late);
}

TEST_F(GuardTest, OnlyTheFullBrakeMayReachABaseThatHasLapsed) {
  const Schedule running = get_going();
  run_until(running.brake_tick);
  EXPECT_EQ(peek().command.value().accept_by, running.expires + kTickPeriod);
}

TEST_F(GuardTest, ACommandForABaseAtRestIsVoidOnceItsTickIsOver) {
  const Instant start = guard_.next_tick_at();
  EXPECT_EQ(command(kAtRest).accept_by, start + kTickPeriod);
}

TEST_F(GuardTest, ACommandForAMovingBaseIsVoidOnceItsTickIsOver) {
  get_going();
  const Command last = command();
  EXPECT_EQ(tick(kMoving, 0ms, kTickPeriod + 1us).command.value().accept_by, last.valid_until);
  EXPECT_TRUE(tick().sent_late);
}

TEST_F(GuardTest, OfTwoDueOnOneTickTheNewerStarts) {
  get_going();
  give(schedule(11));
  give(schedule(12));
  const Report report = tick();
  EXPECT_EQ(report.schedule, ScheduleId{12});
  EXPECT_EQ(report.refused, Refusal::kSuperseded);
}

TEST_F(GuardTest, OfTwoRefusalsTheNewerSchedulesIsReported) {
  get_going();
  give(schedule(9));
  speed_ = {};
  give(schedule(11));
  EXPECT_EQ(tick().refused, Refusal::kOtherSpeed);
}

TEST_F(GuardTest, WithTooManyWaitingTheOldestGivesWay) {
  get_going();
  for (Tick ahead = 0; ahead < 5; ++ahead) give(schedule(11 + ahead, ahead));
  guard_.take(order_);
  for (const std::uint64_t frame : {10, 12, 13, 14, 15})
    EXPECT_EQ(command().frame, FrameNumber{frame});
}

TEST_F(GuardTest, ANewEpochStopsSchedulesFromStartingAndLetsTheLeaseRun) {
  get_going();
  give(schedule(11));
  order_.epoch = Epoch{2};
  guard_.take(order_);
  const Report report = tick();
  EXPECT_EQ(report.refused, Refusal::kOtherEpoch);
  EXPECT_EQ(report.command.value().source, Source::kPlan);
  EXPECT_EQ(report.command.value().frame, FrameNumber{10});
}

TEST_F(GuardTest, ANewInstructionEndsTheLease) {
  get_going();
  order_.instruction = InstructionId{2};
  guard_.take(order_);
  EXPECT_EQ(peek().cut, Cut::kNewInstruction);
  EXPECT_TRUE(peek().notable);
  give(schedule(11));
  EXPECT_EQ(peek().refused, Refusal::kOtherInstruction);
  expect_full_ramp_to_rest();
}

TEST_F(GuardTest, AChainedInstructionLetsTheLeaseAndItsSchedulesRun) {
  get_going();
  order_.instruction = InstructionId{3};
  order_.chained = 2;
  guard_.take(order_);
  EXPECT_EQ(command().velocity, kFlatOut);
  give(schedule(11));
  EXPECT_TRUE(tick().started);

  order_.instruction = InstructionId{4};
  give(schedule(12));
  EXPECT_EQ(peek().refused, Refusal::kOtherInstruction);
  EXPECT_EQ(peek().cut, Cut::kNewInstruction);
}

TEST_F(GuardTest, AnInstructionEndsWhenItIsReplacedThoughNoOrderSaysSoYet) {
  order_.chained = UINT32_MAX;
  guard_.take(order_);
  get_going();
  give(schedule(11));
  EXPECT_EQ(peek(Senses{.replaced = true}).refused, Refusal::kOtherInstruction);
  EXPECT_EQ(peek(Senses{.replaced = true}).cut, Cut::kNewInstruction);
}

TEST_F(GuardTest, AScheduleMadeUnderAHigherLimitStartsIfItsWholeLeaseIsSlowEnough) {
  tick(kAtRest);
  Schedule slow = schedule(1);
  slow.brake_tick = slow.first_tick + 3;
  give(slow);
  EXPECT_TRUE(peek(Senses{.speed_limit_um_s = 90'000}).started);
  EXPECT_EQ(peek(Senses{.speed_limit_um_s = 89'999}).refused, Refusal::kSpeedLimit);

  tick(kStopPressed);
  steps_ = Steps({0, 1'000'000});
  give(schedule(2));
  EXPECT_TRUE(peek(Senses{.speed_limit_um_s = 1}).started);
  EXPECT_EQ(peek(Senses{.speed_limit_um_s = 0}).refused, Refusal::kSpeedLimit);
}

TEST_F(GuardTest, ARobotOverANewSpeedLimitBrakesOnTheNextTick) {
  get_going();
  EXPECT_EQ(peek(Senses{.speed_limit_um_s = 1'000'000}).cut, Cut::kNone);
  EXPECT_EQ(peek(Senses{.speed_limit_um_s = 999'999}).cut, Cut::kSpeedLimit);
  expect_full_ramp_to_rest({.speed_limit_um_s = 999'999});
}

TEST_F(GuardTest, ASpeedLimitCutsAPlanOnlyAsItWouldPassIt) {
  steps_ = Steps({-1'000'000, 0});
  tick(kAtRest);
  give(schedule(1));
  tick();
  constexpr Senses kSlow{.speed_limit_um_s = 90'000};
  EXPECT_TRUE(tick(kSlow).notable);
  EXPECT_FALSE(tick(kSlow).notable);
  EXPECT_EQ(speed_.linear_um_s, -90'000);
  const Report cut = tick(kSlow);
  EXPECT_EQ(cut.cut, Cut::kSpeedLimit);
  EXPECT_EQ(cut.speed_limit_um_s, 90'000);
}

TEST_F(GuardTest, ARimLimitRefusesAndCutsATurnThatWasNotSlowedToIt) {
  const auto rim = [](std::int32_t um_s) { return Senses{.rim = {um_s, 500'000}}; };
  steps_ = Steps({0, 1'000'000});
  tick(kAtRest);
  Schedule turn = schedule(1);
  turn.rim_um_s = 70'000;
  give(turn);
  EXPECT_EQ(peek(rim(29'999)).refused, Refusal::kSpeedLimit);
  EXPECT_TRUE(tick(rim(30'000)).started);
  EXPECT_EQ(peek(rim(59'999)).cut, Cut::kSpeedLimit);
  EXPECT_EQ(tick(rim(60'000)).rim.um_s, 60'000);
  EXPECT_EQ(peek(rim(69'999)).cut, Cut::kSpeedLimit);
  EXPECT_EQ(peek(rim(70'000)).cut, Cut::kNone);
}

TEST_F(GuardTest, ASpeedLimitOfZeroStopsATurnOnTheSpot) {
  steps_ = Steps({0, 1'000'000});
  tick(kAtRest);
  give(schedule(1));
  tick();
  EXPECT_EQ(peek(Senses{.speed_limit_um_s = 1}).cut, Cut::kNone);
  EXPECT_EQ(peek(Senses{.speed_limit_um_s = 0}).cut, Cut::kSpeedLimit);
}

TEST_F(GuardTest, OverASpeedLimitOnlyAScheduleMadeUnderItStartsAndItBringsTheSpeedDown) {
  get_going();
  speed_limit_um_s_ = 500'000;
  give(schedule(11));
  EXPECT_EQ(peek(Senses{.speed_limit_um_s = 499'999}).refused, Refusal::kSpeedLimit);
  for (const std::int32_t mm_s : {920, 840, 760, 680, 600, 520, 500, 500}) {
    const Command next = command(Senses{.speed_limit_um_s = 500'000});
    EXPECT_EQ(next.source, Source::kPlan);
    EXPECT_EQ(next.velocity.linear_um_s, 1000 * mm_s);
  }
}

TEST_F(GuardTest, ALocalStopBrakesOnTheNextTick) {
  get_going();
  give(schedule(11));
  EXPECT_EQ(peek(kStopPressed).cut, Cut::kLocalStop);
  EXPECT_EQ(peek(kStopPressed).refused, Refusal::kLocalStop);
  expect_full_ramp_to_rest(kStopPressed);
  EXPECT_FALSE(tick(kStopPressed).notable);
  EXPECT_TRUE(tick(kAtRest).notable);
}

TEST_F(GuardTest, TheLogCanDoWithoutOnlyTheTicksOnWhichItStoodStillAsBefore) {
  const Schedule running = get_going();
  while (next_tick() <= running.rest_tick) EXPECT_FALSE(tick().dispensable);
  EXPECT_TRUE(tick().dispensable);
  EXPECT_TRUE(tick(kStopPressed).dispensable);
  EXPECT_FALSE(tick(kMoving, kTickPeriod).dispensable);
  EXPECT_TRUE(tick().dispensable);
}

TEST_F(GuardTest, ReleasingALocalStopDoesNotBringTheLeaseBack) {
  get_going();
  tick(kStopPressed);
  EXPECT_EQ(command().source, Source::kBrake);
}

TEST_F(GuardTest, ALeaseThatIsOverCannotBeCut) {
  run_until(get_going().brake_tick);
  EXPECT_EQ(tick(kStopPressed).cut, Cut::kNone);
}

TEST_F(GuardTest, ShuttingDownBrakesToRestFirst) {
  get_going();
  order_.shut_down = true;
  give(schedule(11));
  const Report first = tick();
  EXPECT_EQ(first.cut, Cut::kShutdown);
  EXPECT_EQ(first.refused, Refusal::kShuttingDown);
  while (speed_ != Velocity{}) ASSERT_FALSE(tick().ended);
  const Report last = tick();
  EXPECT_TRUE(last.ended && last.notable && !last.command);
}

TEST_F(GuardTest, ShuttingDownWaitsForABaseThatBrakesByItselfAndEndsOnAZero) {
  get_going();
  order_.shut_down = true;
  guard_.take(order_);
  EXPECT_FALSE(tick(kMoving, 20ms).command);
  for (int i = 0; i < 20; ++i) ASSERT_FALSE(tick().ended);
  EXPECT_EQ(command(kAtRest).source, Source::kStop);
  EXPECT_TRUE(tick().ended);
}

TEST_F(GuardTest, ShuttingDownGivesUpOnABase600MsAfterItShouldHaveStopped) {
  get_going();
  const Instant rests = command().valid_until + 250ms;
  order_.shut_down = true;
  guard_.take(order_);
  tick(kMoving, 20ms);
  while (guard_.next_tick_at() + kTickPeriod < rests) ASSERT_FALSE(tick().ended);
  for (const Duration early : {0us, 1us}) {
    Guard waiting = guard_;
    ASSERT_FALSE(waiting.tick(rests - early, kMoving).ended);
    for (int i = 1; i < 30; ++i) ASSERT_FALSE(waiting.tick(rests + i * 20ms, kMoving).ended);
    EXPECT_EQ(waiting.tick(rests + 600ms, kMoving).ended, early == 0us);
  }
}

TEST_F(GuardTest, NoFreezeUsesUpAShutdownsWaitForTheBase) {
  get_going();
  order_.shut_down = true;
  guard_.take(order_);
  EXPECT_FALSE(tick(kMoving, 4s).ended);
  EXPECT_FALSE(tick(kMoving, 4s).ended);
  EXPECT_EQ(command(kAtRest).source, Source::kStop);
  EXPECT_TRUE(tick().ended);
}

TEST_F(GuardTest, ShuttingDownDoesNotWaitForABaseThatItNeverCommanded) {
  order_.shut_down = true;
  guard_.take(order_);
  EXPECT_TRUE(tick(kMoving).ended);
}

TEST_F(GuardTest, AfterASkippedTickItWaitsForRestAndRampsFromZero) {
  get_going();
  const Instant lapses = command().valid_until;
  const Report thawed = tick(kMoving, 20ms);
  EXPECT_EQ(thawed.skipped, 1);
  EXPECT_TRUE(thawed.notable);
  EXPECT_FALSE(thawed.command);

  // A reading of rest may be as old as the freeze, so the ramp's time must have passed too.
  while (guard_.next_tick_at() < lapses + 240ms) EXPECT_FALSE(tick(kAtRest).command);
  EXPECT_FALSE(Guard(guard_).tick(lapses + 250ms - 1us, kAtRest).command);
  EXPECT_FALSE(Guard(guard_).tick(lapses + 250ms, kMoving).command);
  EXPECT_TRUE(Guard(guard_).tick(lapses + 250ms, kAtRest).command);
  EXPECT_EQ(tick(kAtRest, 10ms).command.value().source, Source::kStop);
  give(schedule(11));
  EXPECT_EQ(command().velocity, kFirstStep);
}

TEST_F(GuardTest, ASendPastItsDeadlineCountsAsAFreeze) {
  run_until(get_going().brake_tick - 1);
  Guard in_time = guard_;
  in_time.sent(in_time.tick(in_time.next_tick_at(), kMoving).command.value().valid_until);
  EXPECT_TRUE(in_time.tick(in_time.next_tick_at(), kMoving).command);

  tick(kMoving, 0ms, 20ms + 1us);
  const Report report = tick(kMoving, 1us);
  EXPECT_EQ(report.skipped, 0);
  EXPECT_TRUE(report.sent_late);
  EXPECT_FALSE(report.command);
  EXPECT_FALSE(tick().sent_late);
}

TEST_F(GuardTest, NoScheduleStartsOnceThePinThatItPassedHasChanged) {
  get_going();
  Schedule next = schedule(11);
  give(next);
  EXPECT_EQ(peek(Senses{.pins = 1}).refused, Refusal::kOtherModelVersion);
  EXPECT_EQ(peek(Senses{.pins = 1}).command.value().source, Source::kPlan);
  next.pins = 1;
  give(next);
  EXPECT_TRUE(peek(Senses{.pins = 1}).started);
}

// The time for the next tick's step counts from so long before its start.
Inputs with_time(const Guard& guard, Duration time, bool stop = false) {
  return {{.local_stop = stop}, {.steps_from = guard.next_tick_at() - time}};
}

TEST_F(GuardTest, AStepOfTheBrakeLeavesOutAsFewQuartersAsLetItGoWithin7700Us) {
  get_going();
  tick(kStopPressed);
  for (const auto& [time, step] : {std::pair(12'300us, 20ms),
                                   {12'299us, 15ms},
                                   {7300us, 15ms},
                                   {7299us, 10ms},
                                   {2299us, 5ms},
                                   {-5000us, 5ms}}) {
    const Report report = peek(with_time(guard_, time));
    EXPECT_EQ(report.step, step);
    EXPECT_EQ(report.command.value().velocity, braked(limits_, speed_, step));
    EXPECT_EQ(report.not_before, guard_.next_tick_at() - time + step);
    EXPECT_EQ(report.shortened, step < 20ms);
    EXPECT_EQ(report.time_for_step, report.shortened ? time + 7700us : 0ms);
    EXPECT_EQ(report.notable, !report.shortened ? peek().notable : true);
  }
  tick();
  EXPECT_TRUE(peek(with_time(guard_, 10ms)).notable);
  EXPECT_FALSE(tick(with_time(guard_, 10ms), 10ms).shortened);
}

TEST_F(GuardTest, FromAShortenedStepOnEachCommandLapsesAMillisecondSooner) {
  get_going();
  const Command first = command(kStopPressed);
  EXPECT_EQ(first.valid_until, kGrid.start_of(first.tick) + 40ms);
  const Command shortened = command(with_time(guard_, 10ms));
  EXPECT_EQ(shortened.valid_until, kGrid.start_of(shortened.tick) + 39ms);
  const Command whole = command();
  EXPECT_EQ(whole.valid_until, kGrid.start_of(whole.tick) + 39ms);
}

TEST_F(GuardTest, OneStopLeavesOutAWholeStepAtMost) {
  get_going();
  EXPECT_EQ(tick(with_time(guard_, 0ms)).command.value().source, Source::kPlan);
  EXPECT_EQ(tick(with_time(guard_, 0ms, true)).step, 5ms);
  EXPECT_EQ(tick(with_time(guard_, 0ms)).step, 15ms);
  EXPECT_EQ(tick(with_time(guard_, 0ms)).step, 20ms);
  give(schedule(11));
  EXPECT_TRUE(tick(with_time(guard_, 0ms)).started);
  EXPECT_EQ(tick(with_time(guard_, 0ms, true)).step, 5ms);
}

TEST_F(GuardTest, APlansStepThatWouldWaitLongerEndsItsLeaseOrDoesNotStartIt) {
  tick(kAtRest);
  give(schedule(10));
  EXPECT_EQ(peek(with_time(guard_, 12'299us)).refused, Refusal::kMissedTick);
  EXPECT_TRUE(tick(with_time(guard_, 12'300us)).started);
  EXPECT_EQ(peek(with_time(guard_, 12'300us)).step, 20ms);
  EXPECT_EQ(peek(with_time(guard_, 12'300us)).cut, Cut::kNone);
  Inputs quicker = with_time(guard_, 12'300us);
  quicker.timing.rise_margin = 1us;
  EXPECT_EQ(peek(quicker).cut, Cut::kLate);
}

TEST_F(GuardTest, ZeroIsNoShortenedStep) {
  steps_ = Steps({10'000, 0});
  tick(kAtRest);
  give(schedule(10));
  tick();
  const Report rest = peek(with_time(guard_, -6ms, true));
  EXPECT_EQ(rest.command.value().source, Source::kStop);
  EXPECT_FALSE(rest.shortened);
}

class ExpiryTest : public GuardTest {
 protected:
  // To the last tick of a lease that expires so long after it.
  void run_out(Duration spare) {
    get_going();
    const Schedule running = schedule(11, 0, 400ms - spare);
    give(running);
    run_until(running.brake_tick - 1);
  }
};

TEST_F(ExpiryTest, AStepThatCouldNotWaitUntilThenIsShortenedAndMustComeBeforeTheBaseIsSlower) {
  run_out(1ms);
  tick();
  const Instant expiry = guard_.next_tick_at() + 1ms;
  EXPECT_EQ(peek(with_time(guard_, 19ms, true)).step, 20ms);
  EXPECT_EQ(peek(with_time(guard_, 20ms, true)).not_before, guard_.next_tick_at());
  const Report report = peek(with_time(guard_, 19ms - 1us, true));
  EXPECT_EQ(report.step, 15ms);
  EXPECT_EQ(report.not_before, expiry);
  EXPECT_EQ(report.command.value().accept_by, expiry + 15ms);
  EXPECT_EQ(tick_of(Guard(guard_), expiry + 5ms - 1us, with_time(guard_, 0ms, true)).step, 5ms);
  EXPECT_EQ(tick_of(Guard(guard_), expiry + 5ms, with_time(guard_, 0ms, true)).step, 10ms);
}

TEST_F(ExpiryTest, AStepThatIsShortenedForItsOwnSakeDoesNotWaitUntilThen) {
  run_out(7700us);
  tick();
  EXPECT_EQ(peek(with_time(guard_, 10ms, true)).not_before, guard_.next_tick_at() + 5ms);
}

TEST_F(ExpiryTest, ALastTickThatLeavesNoTimeForAStallAndAStepIsNotLeased) {
  run_out(1ms);
  EXPECT_EQ(Guard(guard_).tick(guard_.next_tick_at() + 4ms, kMoving).cut, Cut::kNone);
  EXPECT_EQ(tick(kMoving, 4001us).cut, Cut::kLate);
}

TEST_F(ExpiryTest, ABlendIsGivenHoweverLateInItsTickAndTheFullBrakeFollows) {
  run_out(5ms);
  tick();
  EXPECT_EQ(peek(kStopPressed).step, 20ms);
  EXPECT_EQ(peek(with_time(guard_, 10ms - 1us)).cut, Cut::kLate);
  const Command blend = tick(kMoving, 19ms).command.value();
  EXPECT_EQ(blend.source, Source::kBrake);
  EXPECT_EQ(blend.velocity, braked(limits_, kFlatOut, 15ms));
  EXPECT_EQ(blend.accept_by, guard_.next_tick_at());
  EXPECT_EQ(peek(kStopPressed).cut, Cut::kNone);
  EXPECT_EQ(peek().step, 20ms);
  EXPECT_EQ(peek(with_time(guard_, 0ms)).step, 5ms);
}

class RenewalTest : public ExpiryTest {
 protected:
  static constexpr Senses kTakes{.takes_renewals = true};

  // Runs the last tick of a lease, and gives a schedule for the next.
  void join(Duration spare, bool renews = true, Timing timing = {}) {
    run_out(spare);
    EXPECT_TRUE(tick({kTakes, timing}).takes_renewals);
    start_ = guard_.next_tick_at();
    Order order = order_;
    order.durable = schedule(12);
    order.durable->renews = renews;
    margins_.lapse = kSpareTime - spare;
    order.fallback = schedule(12);
    order.fallback->id = ScheduleId{99};
    guard_.take(order);
  }

  Instant start_;
};

TEST_F(RenewalTest, RepeatsTheVelocityUntilTheEndOfTheNextPlansFirstTick) {
  join(1ms);
  const Command renewal = guard_.renewal(start_ - 10ms, kTakes).value();
  EXPECT_TRUE(renewal.between_ticks);
  EXPECT_EQ(renewal.tick, next_tick());
  EXPECT_EQ(renewal.velocity, kFlatOut);
  EXPECT_EQ(renewal.frame, FrameNumber{12});
  EXPECT_EQ(renewal.accept_by, start_ + 1ms);
  EXPECT_EQ(renewal.valid_until, start_ + 20ms);
}

TEST_F(RenewalTest, OnlyOneThatSurelyArrivedLetsTheScheduleWithNoLapseStart) {
  join(1ms);
  guard_.renewed(false);
  EXPECT_FALSE(guard_.renewal(start_, kTakes));
  EXPECT_EQ(peek().schedule, ScheduleId{99});
  guard_.renewed(true);
  EXPECT_EQ(tick(kTakes, 19ms).schedule, ScheduleId{12});
  while (peek().command.value().source == Source::kPlan) tick(kTakes);
  EXPECT_TRUE(guard_.may_renew(guard_.next_tick_at() - 1ms));
}

TEST_F(RenewalTest, AFreezeAfterOneThatMayHaveArrivedIsWaitedOut) {
  join(1ms);
  guard_.renewed(false);
  EXPECT_FALSE(Guard(guard_).tick(start_ + 270ms - 1us, kAtRest).command);
  EXPECT_TRUE(Guard(guard_).tick(start_ + 270ms, kAtRest).command);
}

TEST_F(RenewalTest, IsNotSentWithNoTimeForTheLink) {
  join(3ms, true, {.time_on_link = 2ms});
  EXPECT_TRUE(guard_.renewal(start_ + 999us, kTakes));
  EXPECT_FALSE(guard_.renewal(start_ + 1ms, kTakes));
}

TEST_F(RenewalTest, IsNotSentForAScheduleThatWouldNotStart) {
  join(1ms);
  EXPECT_FALSE(guard_.renewal(start_, kStopPressed));
}

TEST_F(RenewalTest, IsNotSentUnlessTheLogAllowsForIt) {
  join(1ms, false);
  EXPECT_FALSE(guard_.renewal(start_, kTakes));
}

TEST_F(RenewalTest, IsNotSentWhereAStallWouldDoNoHarm) {
  join(kSpareTime);
  EXPECT_FALSE(guard_.may_renew(start_));
}

TEST_F(RenewalTest, IsNotSentToABaseThatStandsOrOnlyKnowsATimeout) {
  for (const bool stands : {false, true}) {
    limits_.base = stands ? BaseContract() : timing_out(40ms);
    steps_ = Steps(stands ? Velocity() : kFlatOut);
    guard_ = Guard(limits_, kGrid);
    tick(kAtRest);
    const Schedule running = schedule(10);
    give(running);
    while (next_tick() < running.brake_tick) ASSERT_EQ(command(kTakes).source, Source::kPlan);
    EXPECT_FALSE(guard_.may_renew(guard_.next_tick_at() - 1ms));
  }
}

TEST_F(RenewalTest, IsNotSentToABaseThatTakesNoneOrMayLackTheLastCommand) {
  run_out(5ms);
  const auto may_renew = [&](Senses senses, Duration took) {
    Guard guard = guard_;
    const Instant now = guard.next_tick_at();
    guard.tick(now, senses);
    guard.sent(now + took);
    return guard.may_renew(now + 21ms);
  };
  EXPECT_TRUE(may_renew(kTakes, 20ms));
  EXPECT_FALSE(may_renew(kTakes, 21ms));
  EXPECT_FALSE(may_renew(kMoving, 0ms));
}

class TimeoutBaseTest : public GuardTest {
 protected:
  TimeoutBaseTest() : GuardTest({.expire_after = 1500ms, .base = timing_out(50ms)}) {}
};

TEST_F(TimeoutBaseTest, WaitsOutTheTimeoutAndTheRampAfterAFreeze) {
  get_going();
  const Instant sent = guard_.next_tick_at();
  tick();
  EXPECT_FALSE(Guard(guard_).tick(sent + 300ms - 1us, kAtRest).command);
  EXPECT_TRUE(Guard(guard_).tick(sent + 300ms, kAtRest).command);
}

TEST_F(TimeoutBaseTest, NoPlanStartsThatWouldGrowTooOldInTheBasesQueue) {
  tick(kAtRest);
  give(schedule(10, 0, 485ms));
  const Instant now = guard_.next_tick_at();
  EXPECT_TRUE(Guard(guard_).tick(now, {.unseen_wait = 15ms}).started);
  EXPECT_EQ(guard_.tick(now, {.unseen_wait = 15ms + 1us}).refused, Refusal::kTooOld);
}

TEST_F(TimeoutBaseTest, IsBrakedAfterAFreezeUntilItLapses) {
  get_going();
  const Instant decided = guard_.next_tick_at();
  tick(kMoving, 0ms, 5ms);
  EXPECT_FALSE(Guard(guard_).tick(decided + 50ms, kMoving).command);
  give(schedule(11, 1));
  const Report thawed = tick(kStopPressed, 30ms - 1us);
  EXPECT_EQ(thawed.cut, Cut::kLocalStop);
  EXPECT_EQ(speed_, brake(limits_, kFlatOut));
  give(schedule(12));
  EXPECT_TRUE(tick().started);
}

TEST_F(TimeoutBaseTest, AFreezeEndsTheLeaseAndStartsNone) {
  get_going();
  tick(kMoving, 0ms, kTickPeriod + 1us);
  give(schedule(11));
  EXPECT_EQ(peek().cut, Cut::kLate);
  EXPECT_EQ(peek().refused, Refusal::kMissedTick);
  expect_full_ramp_to_rest();
}

TEST_F(TimeoutBaseTest, ABaseThatLostACommandIsBrakedUntilItLapsesUnlessItIsAtRest) {
  get_going();
  const Instant decided = guard_.next_tick_at();
  guard_.sent(guard_.tick(decided, kMoving).command.value().accept_by + 1us, true);
  EXPECT_FALSE(Guard(guard_).tick(decided + 21ms, kAtRest).command);
  EXPECT_FALSE(Guard(guard_).tick(decided + 30ms, kMoving).command);
  tick(kMoving, 1ms);
  EXPECT_EQ(speed_, brake(limits_, kFlatOut));
  EXPECT_TRUE(tick(kAtRest, kTickPeriod).command);
}

TEST_F(TimeoutBaseTest, ALateWriteThatCameBeforeTheBaseLapsedRenewsItsTimeout) {
  get_going();
  tick(kMoving, 0ms, 30ms - 1us);
  EXPECT_TRUE(tick(kMoving, 30ms - 1us).command);
}

TEST_F(TimeoutBaseTest, IsBrakedAfterAFreezeInItsFirstCommandsThoughItStillSaysThatItRests) {
  tick(kAtRest);
  run_until(next_tick() + 1);
  give(schedule(10));
  run_until(next_tick() + 4);
  EXPECT_EQ(tick(kAtRest, kTickPeriod).command.value().source, Source::kBrake);
}

TEST_F(TimeoutBaseTest, AStopLeavesOutOnlyWhatItsTimeoutAndRampHaveToSpare) {
  tick(kAtRest);
  run_until(next_tick() + 1);
  give(schedule(10));
  while (speed_.angular_urad_s < 1'440'000) tick();
  EXPECT_EQ(peek(with_time(guard_, 0ms, true)).step, 10ms);
  tick();
  EXPECT_EQ(peek(with_time(guard_, 0ms, true)).step, 20ms);
  EXPECT_EQ(peek(with_time(guard_, 0ms)).cut, Cut::kNone);
}

TEST_F(TimeoutBaseTest, ALeasesLastCommandIsGivenOnlyIfItsTimeoutEndsByTheExpiry) {
  const Schedule running = get_going();
  run_until(running.brake_tick - 1);
  const Instant latest = running.expires - kLongestStall;
  const Report in_time = Guard(guard_).tick(latest, kMoving);
  EXPECT_EQ(in_time.cut, Cut::kNone);
  EXPECT_EQ(Guard(guard_).tick(latest + 1us, kMoving).cut, Cut::kLate);
}

TEST_F(TimeoutBaseTest, APlansCommandIsSentOnlyWhileItWouldArriveFresh) {
  steps_ = Steps({300'000, 0});
  tick(kAtRest);
  const Schedule running = schedule(10, 0, 486ms);
  give(running);
  EXPECT_EQ(tick().send_by, running.captured + 500ms - kLongestStall);
  run_until(running.brake_tick - 1);
  EXPECT_EQ(tick().send_by, running.captured + 1500ms - 50ms - kLongestStall);
  EXPECT_EQ(peek().send_by, guard_.next_tick_at() + kTickPeriod);
}

TEST_F(TimeoutBaseTest, NoPlanStartsOnItsLastTickWithNoTimeForTheLink) {
  tick(kAtRest);
  steps_ = Steps(kFlatOut, 1);
  give(schedule(10, 0, 80ms));
  EXPECT_TRUE(Guard(guard_).tick(guard_.next_tick_at() + 8ms, kMoving).started);
  EXPECT_EQ(tick(kMoving, 8001us).refused, Refusal::kTooOld);
}

// The step that follows the next command, with no time for it, if that is late or lost.
Duration step_after_late(Guard guard, bool lost, Senses senses = kMoving) {
  guard.sent(guard.tick(guard.next_tick_at(), senses).command.value().accept_by + 1us, lost);
  return tick_of(guard, guard.next_tick_at() + 1us, with_time(guard, 0ms)).step;
}

TEST_F(TimeoutBaseTest, TheBrakeIsShortenedAfterAPlansLostCommandAndNotAfterALateOrVoidWrite) {
  steps_ = Steps({300'000, 0});
  tick(kAtRest);
  give(schedule(10));
  run_until(next_tick() + 12);
  EXPECT_EQ(step_after_late(guard_, true), 5ms);
  EXPECT_EQ(step_after_late(guard_, true, kStopPressed), 20ms);
  EXPECT_EQ(step_after_late(guard_, false), 20ms);
  Guard lost = guard_;
  lost.sent(lost.tick(lost.next_tick_at(), kMoving).command.value().accept_by + 1us, true);
  lost.sent(tick_of(lost, lost.next_tick_at() + 1us, with_time(lost, 0ms)).not_before);
  EXPECT_EQ(tick_of(lost, lost.next_tick_at(), with_time(lost, 0ms)).step, 20ms);
  guard_.tick(guard_.next_tick_at(), kMoving);
  guard_.unsent();
  EXPECT_EQ(peek(with_time(guard_, 0ms)).step, 20ms);
}

TEST_F(TimeoutBaseTest, AStepAfterALostCommandAtLeastUndoesIt) {
  steps_ = Steps({300'000, 600'000});
  tick(kAtRest);
  give(schedule(10));
  run_until(next_tick() + 12);
  for (const auto& [wanted, step] : {std::pair(Velocity{320'000, 630'000}, 5ms),
                                     {{320'001, 600'000}, 10ms},
                                     {{300'000, 630'001}, 10ms}}) {
    steps_ = Steps(wanted);
    give(schedule(11));
    EXPECT_EQ(step_after_late(guard_, true), step);
  }
  steps_ = Steps(kFlatOut);
  give(schedule(11));
  tick();
  EXPECT_EQ(step_after_late(guard_, true), 10ms);
}

TEST_F(TimeoutBaseTest, NoCommandIsSentFromWhichItCouldNotRestInTime) {
  const Schedule running = get_going();
  EXPECT_EQ(peek().send_by, guard_.next_tick_at() + 8ms);
  const Instant lease_end = guard_.next_tick_at();
  Guard stopped = guard_;
  for (Duration spare = 8ms; spare > 0ms; spare -= 1ms) {
    const Timing timing{.time_to_send = kTickPeriod - spare};
    const Report report = stopped.tick(stopped.next_tick_at(), kStopPressed, timing);
    stopped.sent(kGrid.start_of(report.tick));
    const Duration ramp = time_to_stop(limits_, report.command.value().velocity);
    EXPECT_EQ(report.send_by + timing.time_to_send + 50ms + ramp, lease_end + 300ms);
  }
  run_until(running.brake_tick + 3);
  EXPECT_EQ(peek().send_by, guard_.next_tick_at() + 8ms);
  run_until(running.rest_tick);
  EXPECT_EQ(peek({kMoving, {.time_to_send = 19ms}}).send_by, guard_.next_tick_at() + kTickPeriod);
}

TEST_F(TimeoutBaseTest, The300MsCountFromTheExpiryOnlyAfterABlend) {
  get_going();
  const Schedule running = schedule(11, 0, 397ms);
  give(running);
  run_until(running.brake_tick - 1);
  for (int ticks = 0; ticks < 4; ++ticks, tick()) {
    EXPECT_EQ(peek().send_by, guard_.next_tick_at() + 8ms);
    EXPECT_EQ(peek(kStopPressed).send_by, guard_.next_tick_at() + 8ms);
  }
  EXPECT_EQ(speed_.linear_um_s, 812'000);
}

TEST_F(TimeoutBaseTest, TheBrakeGoesOnOnceAFrozenWriteHasPutItsTimeoutPast300Ms) {
  get_going();
  const Instant began = guard_.next_tick_at();
  guard_.tick(began, kStopPressed);
  const auto is_held_to_p3 = [&](Duration left, bool lost) {
    Guard guard = guard_;
    guard.sent(began + left, lost);
    const Report next = guard.tick(began + left, kMoving);
    return next.send_by < next.command.value().accept_by;
  };
  EXPECT_TRUE(is_held_to_p3(20ms, false));
  EXPECT_FALSE(is_held_to_p3(20ms + 1us, false));
  EXPECT_TRUE(is_held_to_p3(20ms + 1us, true));
}

TEST_F(TimeoutBaseTest, NoCommandIsSentAfterItsDeadline) {
  tick(kAtRest);
  give(schedule(10));
  EXPECT_EQ(peek().send_by, guard_.next_tick_at() + kTickPeriod);
}

TEST_F(GuardTest, ABaseThatObeysDeadlinesIsSentEveryCommandUntilItsDeadline) {
  get_going();
  EXPECT_EQ(peek({kStopPressed, {.time_to_send = 100ms}}).send_by,
            guard_.next_tick_at() + kTickPeriod);
}

class QuickTimeoutBaseTest : public GuardTest {
 protected:
  QuickTimeoutBaseTest()
      : GuardTest({.linear = {1'000'000, 9'000'000, 4'000'000}, .base = timing_out(50ms)}) {}
};

TEST_F(QuickTimeoutBaseTest, AWholeStepFollowsALostCommandThatAddedMore) {
  steps_ = Steps({1'000'000, 0});
  tick(kAtRest);
  give(schedule(10, 0, 100ms));
  tick();
  EXPECT_EQ(step_after_late(guard_, true), 20ms);
}

TEST_F(TimeoutBaseTest, ShuttingDownRepeatsALastZeroThatWasLost) {
  get_going();
  order_.shut_down = true;
  guard_.take(order_);
  while (peek().command.value().source != Source::kStop) tick();
  const Instant now = guard_.next_tick_at();
  guard_.sent(guard_.tick(now, kMoving).command.value().accept_by + 1us, true);
  EXPECT_EQ(command().source, Source::kStop);
  EXPECT_TRUE(tick().ended);
}

TEST_F(TimeoutBaseTest, ShuttingDownGivesUpOnZerosThatAreAllLate) {
  tick(kAtRest);
  order_.shut_down = true;
  guard_.take(order_);
  int zeros = 0;
  for (Report report = tick(kAtRest, 20ms, 21ms); !report.ended;
       report = tick(kAtRest, 0ms, 21ms)) {
    zeros += report.command ? 1 : 0;
    ASSERT_LT(report.tick, 50);
  }
  EXPECT_EQ(zeros, 5);
}

TEST_F(TimeoutBaseTest, ShuttingDownEndsOnAZeroHoweverLongItWasFrozenInItsBrake) {
  get_going();
  order_.shut_down = true;
  guard_.take(order_);
  tick();
  for (const bool in_the_write : {false, true}) {
    Guard frozen = guard_;
    const Instant now = frozen.next_tick_at();
    frozen.tick(now, kMoving);
    frozen.sent(in_the_write ? now + 5s : now);
    EXPECT_EQ(frozen.tick(now + 5s, kAtRest).command.value().source, Source::kStop);
  }
}

TEST_F(TimeoutBaseTest, NoFreezeDrawsAStopOut) {
  const Schedule running = get_going();
  run_until(running.brake_tick);
  EXPECT_EQ(tick(kMoving, kTickPeriod).step, 2 * kTickPeriod);
  EXPECT_EQ(speed_, braked(limits_, kFlatOut, 40ms));
  tick(kMoving, kTickPeriod);
  EXPECT_EQ(speed_, braked(limits_, kFlatOut, 80ms));
}

class LongTimeoutTest : public GuardTest {
 protected:
  LongTimeoutTest() : GuardTest({.expire_after = 1700ms, .base = timing_out(200ms)}) {}

  // Its write ends two ticks late, and the next tick runs then.
  Report tick_after_a_late_write() {
    tick(kStopPressed, 0ms, 45ms);
    return tick(kMoving, 25ms);
  }
};

TEST_F(LongTimeoutTest, TheBrakeGoesOnFromTheEndOfEachLateWrite) {
  get_going();
  for (int writes = 0; writes < 6; ++writes) EXPECT_EQ(tick_after_a_late_write().step, kTickPeriod);
  give(schedule(11));
  EXPECT_TRUE(tick().started);
  run_until(next_tick() + 10);
  tick(kStopPressed, 0ms, 45ms);
  EXPECT_EQ(tick(kMoving, 65ms).step, 2 * kTickPeriod);
}

TEST_F(LongTimeoutTest, ShuttingDownGivesUpNoBrakeThoughFrozenWritesDrawItOut) {
  get_going();
  order_.shut_down = true;
  guard_.take(order_);
  const Instant began = guard_.next_tick_at();
  Instant now = began;
  for (Report report; !(report = guard_.tick(now, kMoving)).ended; guard_.sent(now += 80ms)) {
    speed_ = report.command.value().velocity;
  }
  EXPECT_EQ(speed_, Velocity{});
  EXPECT_GT(now - began, 760ms);
}

TEST_F(LongTimeoutTest, ACommandThatWasNeverSentDelaysNoStop) {
  get_going();
  tick(kStopPressed);
  guard_.tick(guard_.next_tick_at(), kMoving);
  guard_.unsent();
  const Report thawed = tick(kMoving, 25ms);
  EXPECT_TRUE(thawed.sent_late);
  EXPECT_EQ(thawed.step, 2 * kTickPeriod);
}

TEST_F(TimeoutBaseTest, ALateCommandDoesNotShowThatTheBaseStillHolds) {
  get_going();
  tick(kMoving, 0ms, 30ms);
  EXPECT_FALSE(tick(kMoving, 10ms).command);
}

TEST_F(TimeoutBaseTest, ZeroFollowsALateCommandOnceTheBaseShouldHaveStopped) {
  get_going();
  const Instant stopped = guard_.next_tick_at() + 300ms;
  tick(kMoving, 0ms, 290ms);
  EXPECT_FALSE(Guard(guard_).tick(stopped - 1us, kMoving).command);
  const Report zero = tick(kMoving, 280ms);
  EXPECT_EQ(zero.command.value().source, Source::kStop);
  EXPECT_EQ(zero.step, 0ms);

  give(schedule(11));
  EXPECT_EQ(tick(kAtRest).refused, Refusal::kMissedTick);
  while (guard_.next_tick_at() < stopped + 290ms) EXPECT_TRUE(tick(kAtRest).awaits_rest);
  EXPECT_FALSE(tick(kAtRest).awaits_rest);
}

TEST_F(GuardTest, NoZeroFollowsALostCommandThatTheBaseWouldDiscard) {
  get_going();
  guard_.sent(guard_.tick(guard_.next_tick_at(), kMoving).command.value().accept_by + 1us, true);
  EXPECT_FALSE(tick(kMoving, 1s).command);
}

TEST_F(TimeoutBaseTest, ABrakeThatALateOrVoidWriteDelayedCatchesUpFromItsSecondStep) {
  steps_ = Steps({300'000, 0});
  tick(kAtRest);
  give(schedule(10));
  run_until(next_tick() + 12);
  for (const bool sent : {false, true}) {
    Guard guard = guard_;
    const Instant thaw = guard.next_tick_at() + 21ms;
    guard.tick(guard.next_tick_at(), kMoving);
    sent ? guard.sent(thaw) : guard.unsent();
    EXPECT_EQ(guard.tick(thaw, kMoving).step, 20ms);
    guard.sent(thaw);
    EXPECT_EQ(tick_of(guard, guard.next_tick_at(), with_time(guard, 0ms)).step, 5ms) << sent;
  }
}

TEST_F(TimeoutBaseTest, APlanWhoseFirstCommandIsLostGivesAStopNoMoreTime) {
  get_going();
  const Instant due = guard_.next_tick_at() + 300ms;
  for (int ticks = 0; ticks < 3; ++ticks) tick(kStopPressed);
  give(schedule(11));
  for (const bool lost : {false, true}) {
    Guard guard = guard_;
    const Instant began = guard.next_tick_at();
    ASSERT_TRUE(guard.tick(began, kMoving).started);
    guard.sent(lost ? began + 20ms + 1us : began, lost);
    for (int ticks = 0; ticks < 2; ++ticks) {
      const Instant now = guard.next_tick_at() + 1us;
      const Report next = guard.tick(now, kStopPressed);
      guard.sent(now);
      const Duration ramp = time_to_stop(limits_, next.command.value().velocity);
      EXPECT_EQ(next.send_by, lost ? due - 12ms - 50ms - ramp : next.command.value().accept_by);
    }
  }
}

TEST_F(TimeoutBaseTest, NoZeroFollowsACommandThatWasNeverSent) {
  get_going();
  const auto follows = [&](bool sent) {
    Guard frozen = guard_;
    const Instant thaw = frozen.next_tick_at() + 1s;
    frozen.tick(frozen.next_tick_at(), kMoving);
    sent ? frozen.sent(thaw) : frozen.unsent();
    return frozen.tick(thaw, kMoving).command.has_value();
  };
  EXPECT_FALSE(follows(false));
  guard_.tick(guard_.next_tick_at(), kMoving);
  guard_.unsent();
  EXPECT_TRUE(follows(true));
}

TEST_F(TimeoutBaseTest, TheBrakeAfterACommandThatItMayLackMustComeBeforeItLapses) {
  get_going();
  const Instant lapses = guard_.next_tick_at() + 30ms;
  guard_.tick(guard_.next_tick_at(), kMoving);
  guard_.unsent();
  EXPECT_EQ(command().accept_by, lapses);
}

TEST_F(TimeoutBaseTest, NothingFollowsALongFreezeOrALateZero) {
  tick(kAtRest);
  tick(kAtRest, 0ms, 1s);
  EXPECT_FALSE(tick(kMoving, 1s).command);
  run_until(next_tick() + 10);
  get_going();
  EXPECT_FALSE(tick(kMoving, 1s).command);
}

TEST_F(GuardTest, NothingFollowsALateCommandThatTheBaseDiscards) {
  get_going();
  tick(kMoving, 0ms, 1s);
  EXPECT_FALSE(tick(kMoving, 1s).command);
}

// The tick thread tells the guard what it saw of each command, in a ramp from rest.
class SendingTest : public LongTimeoutTest {
 protected:
  void SetUp() override {
    tick(kAtRest);
    give(schedule(10));
    run_until(next_tick() + 8);
    began_ = guard_.next_tick_at();
    guard_.tick(began_, kMoving);
  }

  void sent(Duration returned, std::optional<Instant> told, Duration now = kTickPeriod) {
    guard_.sent({began_, began_ + returned, told}, began_ + now);
  }
  Report next(Duration now = kTickPeriod) { return Guard(guard_).tick(began_ + now, kMoving); }
  // From when the next step's time counts.
  Duration counts_from(Duration now = kTickPeriod) {
    return next(now).not_before - next(now).step + Beat::kJitter - began_;
  }

  Instant began_;
};

TEST_F(SendingTest, TheFirstCommandToBeTimedShowsHowSlowTheLinkIs) {
  sent(1ms, began_ + 3ms);
  EXPECT_EQ(next().slack, 3ms - Beat::kJitter);
  EXPECT_FALSE(next().sent_late || guard_.may_yet_leave());
}

TEST_F(SendingTest, ATimeFromBeforeTheSendSaysNothingOfTheLink) {
  sent(1ms, began_ - 1h);
  EXPECT_EQ(counts_from(), 0ms);
  guard_.tick(began_ += kTickPeriod, kMoving);
  sent(3ms, std::nullopt);
  EXPECT_EQ(next().slack, 3ms - Beat::kJitter);
}

TEST_F(SendingTest, ALateTickCallsForSlackUnlessItFollowsAFreeze) {
  sent(0ms, std::nullopt);
  for (const auto& [late, slack] : {std::pair(16'900us, 3ms), {36'900us, 0ms}}) {
    Guard guard = guard_;
    const Instant now = guard.next_tick_at() + late;
    guard.tick(now, kMoving);
    guard.sent({now, now}, now);
    EXPECT_EQ(guard.tick(guard.next_tick_at(), kMoving).slack, slack);
  }
}

TEST_F(SendingTest, ACommandThatLeftAtItsDeadlineIsNotLost) {
  sent(0ms, began_ + kTickPeriod);
  EXPECT_FALSE(next().sent_late);
}

TEST_F(SendingTest, TheStepAfterALateWriteCountsFromItsEnd) {
  sent(25ms, std::nullopt, 25ms);
  EXPECT_TRUE(next(25ms).sent_late);
  EXPECT_FALSE(guard_.may_yet_leave());
  EXPECT_EQ(counts_from(25ms), 25ms);
}

TEST_F(SendingTest, TheStepAfterALostCommandCountsFromWhenThatMayHaveLeft) {
  sent(0ms, kNever);
  EXPECT_TRUE(next().sent_late && guard_.may_yet_leave());
  EXPECT_EQ(counts_from(), kTickPeriod + 1us);
  guard_.left_after_all(began_ + 23ms);
  EXPECT_EQ(counts_from(), 23ms);
  const Duration step = guard_.tick(began_ + kTickPeriod, kMoving).step;
  guard_.unsent();
  EXPECT_FALSE(guard_.may_yet_leave());
  EXPECT_EQ(counts_from(40ms), 23ms + step);
}

TEST_F(SendingTest, AfterALossAStepThatWouldLeaveLateWaitsForTheNextTick) {
  sent(0ms, std::nullopt);
  guard_.tick(began_ += kTickPeriod, kStopPressed);
  const auto due = [&](Guard guard, Instant told, Duration now, Duration link) {
    guard.sent({began_, began_, told}, began_ + kTickPeriod);
    const Timing timing{.steps_from = began_ + 17ms, .time_on_link = link};
    return guard.tick(began_ + now, kMoving, timing).not_before - began_;
  };
  EXPECT_EQ(due(guard_, kNever, 20ms, 3ms), 37ms);
  EXPECT_EQ(due(guard_, kNever, 20ms, 3001us), 40ms);
  EXPECT_EQ(due(guard_, kNever, 37ms, 3001us), 37ms);
  EXPECT_EQ(due(guard_, began_, 20ms, 14ms), 27ms);
}

class EasedTest : public GuardTest {
 protected:
  EasedTest() : GuardTest({.expire_after = 1500ms, .stop_within_um = 150'000}) {}

  // Runs one tick into the tail.
  Schedule begin_to_ease() {
    const Schedule running = get_going();
    run_until(running.brake_tick + 1);
    EXPECT_EQ(speed_.linear_um_s, 973'333);
    return running;
  }

  void expect_full_brake(Cut why, Inputs inputs = kMoving) {
    EXPECT_EQ(peek(inputs).cut, why);
    Velocity from = speed_;
    EXPECT_EQ(command(inputs).velocity, brake(limits_, from));
    from = speed_;
    EXPECT_EQ(command().velocity, brake(limits_, from));
  }
};

TEST_F(EasedTest, ALeaseThatRunsOutFollowsItsTail) {
  const Schedule running = begin_to_ease();
  while (next_tick() < running.rest_tick) {
    const Command easing = command();
    EXPECT_EQ(easing.source, Source::kBrake);
    EXPECT_EQ(easing.velocity, running.at(easing.tick));
    EXPECT_EQ(easing.eases, easing.velocity != brake(limits_, running.at(easing.tick - 1)));
    EXPECT_EQ(easing.valid_until, kGrid.start_of(easing.tick) + 39ms);
  }
  const Report rest = tick(kStopPressed);
  EXPECT_EQ(rest.command.value().source, Source::kStop);
  EXPECT_EQ(rest.cut, Cut::kNone);
}

TEST_F(EasedTest, TheNextLeaseStartsFromTheTail) {
  begin_to_ease();
  const Velocity eased = command().velocity;
  give(schedule(11));
  EXPECT_EQ(command().velocity, (Velocity{eased.linear_um_s + 30'000, 1'424'998}));
}

TEST_F(EasedTest, ATickThatMayNotReachTheBaseBeforeItLapsesCutsTheTail) {
  const Schedule running = get_going();
  run_until(running.brake_tick + 1);
  EXPECT_EQ(peek().command.value().accept_by, guard_.next_tick_at() + 19ms);
  EXPECT_EQ(peek({kMoving, {.time_to_send = 19ms}}).cut, Cut::kNone);
  expect_full_brake(Cut::kLate, {kMoving, {.time_to_send = 19ms + 1us}});
}

TEST_F(EasedTest, OnceTheEaseHasBegunNoShortenedStepFallsBehindTheLoosest) {
  const Schedule running = get_going();
  run_until(running.brake_tick);
  EXPECT_EQ(peek(with_time(guard_, -5ms, true)).step, 5ms);
  int shortened = 0;
  for (; next_tick() < running.rest_tick - 1; tick()) {
    const Report report = peek(with_time(guard_, -5ms, true));
    const Velocity tail = loosest_ease_at(limits_, running, report.tick);
    const Report easing = peek(with_time(guard_, 10ms));
    EXPECT_FALSE(easing.cut == Cut::kNone && easing.shortened);
    if (report.tick == running.brake_tick) continue;
    EXPECT_LE(report.command.value().velocity.linear_um_s, tail.linear_um_s);
    EXPECT_LE(report.command.value().velocity.angular_urad_s, tail.angular_urad_s);
    const Duration to_tail =
        tail.linear_um_s < speed_.linear_um_s ? time_between(limits_, speed_, tail) : 0ms;
    EXPECT_LE(report.step, to_tail + kQuarter);
    EXPECT_FALSE(report.command.value().eases);
    shortened += report.shortened ? 1 : 0;
  }
  EXPECT_GT(shortened, 0);
}

class NoRoomToEaseTest : public GuardTest {
 protected:
  NoRoomToEaseTest() : GuardTest({.expire_after = 1500ms, .stop_within_um = 50'000}) {}
};

TEST_F(NoRoomToEaseTest, ATailThatIsTheFullBrakeIsShortenedLikeAnyOther) {
  tick(kAtRest);
  const Schedule running = schedule(10, 0, 0ms);
  give(running);
  run_until(running.brake_tick + 2);
  EXPECT_EQ(peek(with_time(guard_, 10ms)).step, 15ms);
}

TEST_F(NoRoomToEaseTest, AStepLeavesOutAsMuchAsTheLoosestEaseAllowsAndNoMore) {
  int held_back = 0;
  for (std::int32_t speed = 300'000; speed <= 1'000'000; speed += 5000) {
    limits_.stop_within_um = 50'000 + speed / 5000 % 8 * 15'000;
    guard_ = Guard(limits_, kGrid);
    guard_.take(order_);
    steps_ = Steps({speed, 0});
    tick(kAtRest);
    const Schedule running = schedule(10);
    give(running);
    run_until(running.brake_tick);
    EXPECT_EQ(peek(with_time(guard_, 0ms, true)).step, 5ms) << "before the ease, from " << speed;
    tick();
    const bool eases = speed_.linear_um_s > speed - 80'000;
    for (; eases && speed_.linear_um_s > 80'000; tick()) {
      const std::int32_t loosest = loosest_ease_at(limits_, running, next_tick()).linear_um_s;
      std::int32_t wanted = speed_.linear_um_s - 20'000;
      held_back += wanted > loosest ? 1 : 0;
      while (wanted > loosest) wanted -= 20'000;
      EXPECT_EQ(peek(with_time(guard_, -5ms, true)).command.value().velocity.linear_um_s, wanted)
          << speed;
    }
  }
  EXPECT_GT(held_back, 0);
}

TEST_F(NoRoomToEaseTest, AnEaseThatNeverBeganDoesNotLimitAShortenedStep) {
  steps_ = Steps({550'000, 0});
  tick(kAtRest);
  const Schedule running = schedule(10);
  give(running);
  run_until(running.brake_tick);
  ASSERT_GT(peek().step, 5ms);
  ASSERT_LT(peek().step, 20ms);
  EXPECT_EQ(peek(with_time(guard_, 0ms, true)).step, 5ms);
}

TEST_F(EasedTest, TheEaseBeginsWith14MsToSpare) {
  get_going();
  const Schedule running = schedule(11, 0, 386ms);
  give(running);
  run_until(running.brake_tick);
  ASSERT_EQ(running.expires, guard_.next_tick_at() + 14ms);
  EXPECT_EQ(tick().cut, Cut::kNone);
}

TEST_F(EasedTest, ALocalStopCutsTheTail) {
  begin_to_ease();
  expect_full_brake(Cut::kLocalStop, kStopPressed);
}

TEST_F(EasedTest, ANewInstructionCutsTheTail) {
  begin_to_ease();
  order_.instruction = InstructionId{2};
  guard_.take(order_);
  expect_full_brake(Cut::kNewInstruction);
}

TEST_F(EasedTest, AShutdownCutsTheTail) {
  begin_to_ease();
  order_.shut_down = true;
  guard_.take(order_);
  expect_full_brake(Cut::kShutdown);
}

TEST_F(EasedTest, AnySpeedLimitCutsTheTailFromItsFirstTick) {
  run_until(get_going().brake_tick);
  expect_full_brake(Cut::kSpeedLimit, Senses{.speed_limit_um_s = 2'000'000});
}

TEST_F(EasedTest, ALeaseThatIsCutHasNoTail) {
  get_going();
  tick(kStopPressed);
  EXPECT_EQ(speed_, brake(limits_, kFlatOut));
  expect_full_brake(Cut::kNone);
}

}  // namespace
}  // namespace leash::guard
