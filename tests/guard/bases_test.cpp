// What each kind of base changes in a lease.
#include <gtest/gtest.h>

#include "guard/fixtures.h"
#include "guard/guard.h"
#include "guard/limiter.h"

namespace leash::guard {
namespace {

// From top speed on tick 0, for a frame that is 500 ms old `left` into tick 5.
Schedule ending(const Limits& limits, Duration left, const Steps& steps = Steps(kFlatOut),
                SpeedLimit limit = {}, Velocity from = kFlatOut) {
  return make_schedule(limits, kGrid, steps.plan(1), kGrid.start_of(5) + left - 500ms, 0, from,
                       limit)
      .value();
}

TEST(TimeoutBase, ALeasesLastTickEndsAWholeTimeoutBeforeTheExpiry) {
  const Limits limits{.base = timing_out(40ms)};
  EXPECT_EQ(ending(limits, 20ms).brake_tick, 4);
  EXPECT_EQ(ending(limits, 20ms - 1us).brake_tick, 3);
  EXPECT_EQ(ending(limits, 39ms, Steps(kFlatOut, 4)).brake_tick, 1) << "its steps end in that tick";
}

TEST(StampedBase, ALeaseEndsEarlierByTheLagAndLeavesTimeForTheNextCommand) {
  const Limits limits = with_stamped_deadlines({.base = timing_out(50ms)}, 10ms);
  const Schedule schedule = ending(limits, 13ms);
  EXPECT_EQ(schedule.expires, kGrid.start_of(5) + 3ms);
  EXPECT_EQ(schedule.brake_tick, 5);
  EXPECT_EQ(limits.base.lapses_by({}, schedule.expires), schedule.captured + 500ms);
  const Schedule shorter = ending(limits, 13ms - 1us);
  EXPECT_EQ(shorter.brake_tick, 4);
  EXPECT_EQ(shorter.blend, kTickPeriod - 1us);
}

TEST(StampedBase, ALongerLeaseStartsInTimeForItsFirstCommandToBeRead) {
  const auto margin = [](Duration expiry, Duration lag) {
    return start_margin(with_stamped_deadlines({.expire_after = expiry}, lag));
  };
  EXPECT_EQ(margin(510ms, 10ms), 14ms);
  EXPECT_EQ(margin(510ms + 1us, 10ms), 34ms);
  EXPECT_EQ(margin(800ms, 20ms), 40ms);
  EXPECT_EQ(start_margin({.expire_after = 800ms}), 14ms);
}

TEST(StampedBase, AJoinAllowsForAWholeLagOfBraking) {
  const Limits limits = with_stamped_deadlines({}, 10ms);
  const auto lapse = [&](Duration left) {
    return lapse_before(limits, kGrid, ending(limits, left), 5);
  };
  EXPECT_EQ(lapse(13ms), 14ms);
  EXPECT_EQ(lapse(23ms), 11ms);
  EXPECT_EQ(lapse(24ms), 0ms);
}

TEST(StampedBase, TheLagCountsTowardTheStop) {
  EXPECT_EQ(with_stamped_deadlines({}, 10ms).top, Limits().top);
  EXPECT_EQ(with_stamped_deadlines({}, 20ms).top, (Velocity{960'000, 1'440'000}));
  const auto eased_ticks = [](Duration lag) {
    const Velocity slow{200'000, 0};
    const Schedule schedule = ending(with_stamped_deadlines({.stop_within_um = 150'000}, lag), 0ms,
                                     Steps(slow), {}, slow);
    return schedule.rest_tick - schedule.brake_tick;
  };
  EXPECT_EQ(eased_ticks(20ms), 12);
  EXPECT_EQ(eased_ticks(21ms), 11);
}

constexpr Limits kOnKeeper{.base = {BaseContract::Kind::kKeeper}};

TEST(Keeper, ATailStatesTheSpeedAsEachTickBegins) {
  const Schedule schedule = ending(kOnKeeper, 5ms);
  EXPECT_EQ(schedule.brake_tick, 5);
  EXPECT_EQ(schedule.blend, 5ms);
  for (Tick tick = 5; tick < 25; ++tick) {
    const Duration braking = std::max(kGrid.start_of(tick) - schedule.expires, 0us);
    EXPECT_EQ(schedule.at(tick), braked(kOnKeeper, kFlatOut, braking)) << tick;
  }
  EXPECT_EQ(schedule.rest_tick, 18);
  EXPECT_EQ(ending(kOnKeeper, 5ms, Steps({}), {}, {}).rest_tick, 5);
}

TEST(Keeper, ALapseThatTheFirstStepCannotTakeLowersTheTail) {
  const auto with = [](Duration lapse) {
    return make_schedule(kOnKeeper, kGrid, Steps(kFlatOut).plan(1), kGrid.start_of(5) - 495ms, 0,
                         kFlatOut, {}, {.lapse = lapse})
        .value();
  };
  EXPECT_EQ(with(34ms).at(0), with(14ms).at(0));
  EXPECT_EQ(with(14ms).at(5), kFlatOut);
  EXPECT_EQ(with(34ms).at(5), with(14ms).at(6));
}

TEST(Keeper, NoLeaseRunsOutOverASpeedLimitOrIntoAnEase) {
  EXPECT_TRUE(ending(kOnKeeper, 5ms, Steps(kFlatOut), {600'000}).runs_out);
  const Schedule too_fast = ending(kOnKeeper, 5ms, Steps(kFlatOut), {599'999});
  EXPECT_FALSE(too_fast.runs_out);
  EXPECT_EQ(too_fast.at(5).linear_um_s, 520'000);
  Limits eased = kOnKeeper;
  eased.stop_within_um = 150'000;
  EXPECT_FALSE(ending(eased, 15ms).runs_out);
}

TEST(Keeper, AStallAndTheLinkFitBeforeTheAgeLimit) { EXPECT_EQ(start_margin(kOnKeeper), 20ms); }

// A lease rises from rest on ticks 1 to 10, and expires 5 ms into the next.
class Gap : public testing::Test {
 protected:
  static constexpr Senses kRenews{.takes_renewals = true};
  static constexpr Velocity kTop{300'000, 450'000};

  explicit Gap(const Limits& limits = kOnKeeper) : limits_(limits), guard_(limits, kGrid) {
    tick({.base_at_rest = true});
    give(1, 1, kGrid.start_of(11) + 5ms + limits.base.lag);
    for (int i = 0; i < 9; ++i) tick();
  }

  void give(std::uint64_t frame, Tick first, Instant too_old) {
    Schedule schedule =
        make_schedule(limits_, kGrid, Steps(kFlatOut).plan(frame), too_old - 500ms, first, speed_)
            .value();
    schedule.id = ScheduleId{frame};
    schedule.renews = true;
    guard_.take({.epoch = Epoch{1}, .instruction = InstructionId{1}, .durable = schedule});
  }

  Command tick(Senses senses = kRenews, Duration late = 0ms) {
    const Instant now = guard_.next_tick_at() + late;
    const Command command = guard_.tick(now, senses, {}).command.value();
    guard_.sent(now);
    speed_ = command.velocity;
    return command;
  }

  Limits limits_;
  Guard guard_;
  Velocity speed_;
};

TEST_F(Gap, TheKeeperIsLeftToBrakeFromTheExpiry) {
  EXPECT_FALSE(guard_.may_renew(kGrid.start_of(9)));
  EXPECT_EQ(tick().valid_until, kGrid.start_of(11) + 5ms);
  EXPECT_TRUE(guard_.may_renew(kGrid.start_of(10)));
  for (const std::int32_t speed : {300'000, 240'000, 160'000}) {
    const Command command = tick();
    EXPECT_EQ(command.source, Source::kBrake);
    EXPECT_EQ(command.velocity.linear_um_s, speed);
    EXPECT_EQ(command.runs_out, speed > 200'000);
    EXPECT_FALSE(command.eases);
  }
}

TEST_F(Gap, TheReportSaysHowFarTheWheelsAreBehind) {
  EXPECT_EQ(guard_.tick(guard_.next_tick_at(), {.wheels_behind = 33ms}).wheels_behind, 33ms);
}

TEST_F(Gap, ALateCommandDoesNotKeepAKeeperGoingThroughAFreeze) {
  const Command late = guard_.tick(guard_.next_tick_at(), kRenews).command.value();
  guard_.sent(late.accept_by + 1us);
  EXPECT_FALSE(guard_.tick(guard_.next_tick_at() + 1us, kRenews).command);
}

TEST_F(Gap, ALocalStopDoesNotWaitForTheExpiry) {
  tick();
  const Command command = tick({.local_stop = true});
  EXPECT_FALSE(command.runs_out || command.eases);
  EXPECT_EQ(command.velocity, brake(limits_, kTop));
}

TEST_F(Gap, ADurablePlanEndsTheBrakeBeforeItsFirstTick) {
  for (int i = 0; i < 3; ++i) tick();
  give(2, 13, kGrid.start_of(20));
  const Instant now = kGrid.start_of(13) - 1us;
  EXPECT_FALSE(guard_.renewal(now + 1us, kRenews));
  EXPECT_FALSE(guard_.renewal(now, {.local_stop = true, .takes_renewals = true}));
  const Command early = guard_.renewal(now, kRenews).value();
  EXPECT_EQ(early.velocity, speed_);
  EXPECT_EQ(early.frame, FrameNumber{2});
  EXPECT_EQ(early.accept_by, kGrid.start_of(13) + kSpareTime);
  EXPECT_EQ(early.valid_until, kGrid.start_of(14));
}

TEST_F(Gap, APlanThatGoesOnBrakingSpeedsNoWheelUp) {
  // Whether it is renewed. Otherwise its first command forbids a rise too.
  const auto renews = [&](Velocity wanted, std::int32_t limit = kNoSpeedLimit) {
    const Instant due = guard_.next_tick_at();
    Schedule next = make_schedule(limits_, kGrid, Steps(wanted).plan(2), due - 100ms,
                                  kGrid.tick_at(due), speed_, {limit})
                        .value();
    next.renews = true;
    Guard guard = guard_;
    guard.take({.epoch = Epoch{1}, .instruction = InstructionId{1}, .durable = next});
    const Senses senses{.speed_limit_um_s = limit, .takes_renewals = true};
    const bool renewed = guard.renewal(due - 1us, senses).has_value();
    const Report report = guard.tick(due, senses, {});
    EXPECT_TRUE(report.started);
    EXPECT_NE(report.command.value().eases, renewed);
    return renewed;
  };
  tick();
  EXPECT_TRUE(renews({})) << "the wheels have yet to brake";
  tick();
  ASSERT_EQ(tick().velocity, (Velocity{240'000, 360'000}));
  EXPECT_TRUE(renews({160'001, 240'001}));
  EXPECT_FALSE(renews({160'000, 360'000}));
  EXPECT_FALSE(renews({240'000, 240'000}));
  EXPECT_FALSE(renews({}));
  EXPECT_TRUE(renews(kFlatOut, 240'000));
  EXPECT_FALSE(renews(kFlatOut, 239'999));
}

TEST_F(Gap, AnAxisThatStandsIsNotTakenToBrake) {
  const auto go_straight = [&](std::uint64_t frame) {
    const Instant due = guard_.next_tick_at();
    guard_.take({.epoch = Epoch{1},
                 .instruction = InstructionId{1},
                 .durable = make_schedule(limits_, kGrid, Steps({500'000, 0}).plan(frame), due,
                                          kGrid.tick_at(due), speed_)});
  };
  go_straight(2);
  for (int i = 0; i < 5; ++i) tick();
  ASSERT_EQ(tick({.local_stop = true}).source, Source::kBrake);
  go_straight(3);
  const Command first = tick();
  EXPECT_EQ(first.source, Source::kPlan);
  EXPECT_FALSE(first.eases);
}

TEST_F(Gap, ARenewalWhosePlanDoesNotStartGivesWayToTheFullBrake) {
  tick();
  guard_.renewed(false);
  const Command command = tick();
  EXPECT_FALSE(command.runs_out || command.eases);
  EXPECT_EQ(command.velocity, brake(limits_, kTop));
}

TEST(Deadlines, AStatedTimeoutTakesNoShortStepFromAStop) {
  const Limits limits{.expire_after = 1500ms, .base = {.timeout = 50ms}};
  Guard guard(limits, kGrid);
  guard.take(
      {.epoch = Epoch{1},
       .instruction = InstructionId{1},
       .durable = make_schedule(limits, kGrid, Steps(kFlatOut).plan(1), kGrid.start_of(0), 1, {})});
  for (Tick tick = 0; tick < 50; ++tick) {
    guard.tick(kGrid.start_of(tick), {.base_at_rest = true}, {});
    guard.sent(kGrid.start_of(tick));
  }
  const Instant now = kGrid.start_of(50);
  const Report report = guard.tick(now, {.local_stop = true}, {.steps_from = now - 8ms});
  EXPECT_EQ(report.command.value().velocity, brake(limits, kFlatOut, 1, 1));
  EXPECT_LE(report.not_before, now + kLongestWait);
}

TEST_F(Gap, NoPlanEndsTheBrakeThatFollowsAFreeze) {
  for (int i = 0; i < 2; ++i) tick();
  ASSERT_FALSE(guard_.tick(kGrid.start_of(13), kRenews, {}).command);
  EXPECT_FALSE(guard_.may_renew(kGrid.start_of(13)));
}

TEST_F(Gap, AJoinNeedsNeitherARenewalNorAGentlerStart) {
  tick();
  give(2, 11, kGrid.start_of(20));
  EXPECT_EQ(tick(kRenews, 12ms).velocity.linear_um_s, 330'000);
}

TEST_F(Gap, ATickThatWasPutOffLeavesTheLinkItsWholeTime) {
  // Tick 10 could step from `wait` into its period, and a stall holds it until `late`.
  const auto accepted_for = [&](Duration wait, Duration late) {
    const Report report =
        Guard(guard_).tick(kGrid.start_of(10) + late, {}, {.steps_from = kGrid.start_of(9) + wait});
    EXPECT_LE(report.send_by, kGrid.start_of(11));
    return report.command.value().accept_by - kGrid.start_of(10);
  };
  EXPECT_EQ(accepted_for(-1ms, 0ms), 20ms);
  EXPECT_EQ(accepted_for(3ms, 3ms), 23ms);
  EXPECT_EQ(accepted_for(7ms, 7ms), 25ms) << "the lease expires";
  EXPECT_EQ(accepted_for(7ms, 19ms), 27ms) << "it brakes";
  EXPECT_EQ(accepted_for(12ms, 19ms), 20ms + kLongestWait);
}

struct LongGap : Gap {
  LongGap() : Gap({.expire_after = 800ms, .base = kOnKeeper.base}) {}
};

TEST_F(LongGap, ATickThatWasPutOffStartsNoPlanPastItsAgeLimit) {
  give(2, 10, kGrid.start_of(11) + 4700us);
  EXPECT_FALSE(Guard(guard_)
                   .tick(kGrid.start_of(10), {}, {.steps_from = kGrid.start_of(9) + 5001us})
                   .started)
      << "a stall could cost the tick";
  const Report report =
      guard_.tick(kGrid.start_of(10) + 5ms, {}, {.steps_from = kGrid.start_of(9) + 5ms});
  ASSERT_TRUE(report.started);
  EXPECT_EQ(report.command.value().accept_by, kGrid.start_of(11) + 4700us);
}

struct EasedGap : Gap {
  EasedGap() : Gap({.expire_after = 510ms, .base = kOnKeeper.base, .stop_within_um = 150'000}) {}
};

TEST_F(EasedGap, AKeeperTakesTheFirstEasedStepEvenAfterTheExpiry) {
  EXPECT_EQ(tick().valid_until, kGrid.start_of(11) + 15ms);
  const Command first = tick();
  EXPECT_TRUE(first.eases);
  EXPECT_EQ(first.accept_by, kGrid.start_of(12));
}

struct StampedGap : Gap {
  StampedGap() : Gap(with_stamped_deadlines({}, 10ms)) {}
};

TEST_F(StampedGap, NoOtherBaseTakesACommandAfterItsTick) {
  const Report report =
      guard_.tick(kGrid.start_of(10) + 3ms, {}, {.steps_from = kGrid.start_of(9) + 3ms});
  EXPECT_EQ(report.command.value().accept_by, kGrid.start_of(11));
}

TEST_F(StampedGap, RestAfterARenewalIsAwaitedForTheLagToo) {
  tick();
  guard_.renewed(true);
  const Instant rests = kGrid.start_of(12) + 10ms + time_to_stop(limits_, kTop);
  EXPECT_TRUE(Guard(guard_).tick(rests - 1us, {.base_at_rest = true}).awaits_rest);
  EXPECT_FALSE(guard_.tick(rests, {.base_at_rest = true}).awaits_rest);
}

TEST_F(StampedGap, ABlendGivesWayToTheBrakeIfTheBaseMightReadItAfterItsTick) {
  const Instant last = kGrid.start_of(tick().tick + 2) - limits_.base.lag;
  EXPECT_EQ(Guard(guard_).tick(last, {}, {}).cut, Cut::kNone);
  EXPECT_EQ(guard_.tick(last + 1us, {}, {}).cut, Cut::kLate);
}

TEST_F(StampedGap, AShortStepStillDoesIfItsTickWakesALittleLate) {
  const Instant begins = kGrid.start_of(tick().tick + 1);
  const Timing timing{.steps_from = begins - 7ms};
  const Report first = Guard(guard_).tick(begins, {}, timing);
  EXPECT_TRUE(first.shortened);
  const Instant woke = first.not_before + Beat::kJitter;
  EXPECT_EQ(woke, begins + 5ms);
  const Report second = guard_.tick(woke, {}, timing);
  EXPECT_EQ(second.step, first.step);
  EXPECT_LE(second.not_before, woke);
}

TEST_F(StampedGap, NoPlanStartsIfItMightLapseBeforeTheBaseReadsIt) {
  const Instant last = kGrid.start_of(10) + 2ms;
  const Instant expires = last + kLongestStall + limits_.base.lag;
  give(2, 10, expires + limits_.base.lag);
  const Timing timing{.time_to_send = kLongestStall};
  EXPECT_FALSE(Guard(guard_).tick(last + 1us, {}, timing).started);
  const Report report = guard_.tick(last, {}, timing);
  EXPECT_TRUE(report.started);
  EXPECT_EQ(report.command.value().valid_until, expires);
  EXPECT_EQ(report.command.value().accept_by, expires - limits_.base.lag);
}

TEST(Deadlines, APlanStartsEvenInTheLastMomentsOfItsLease) {
  const Limits limits{.expire_after = 400ms};
  Guard guard(limits, kGrid);
  guard.tick(kGrid.start_of(0), {.base_at_rest = true}, {});
  guard.sent(kGrid.start_of(0));
  guard.take({.epoch = Epoch{1},
              .instruction = InstructionId{1},
              .durable = make_schedule(limits, kGrid, Steps(kFlatOut).plan(1),
                                       kGrid.start_of(2) - 400ms, 1, {})});
  EXPECT_TRUE(guard.tick(kGrid.start_of(2) - 1ms, {}, {.time_to_send = kLongestStall}).started);
}

struct SlowStampedGap : Gap {
  SlowStampedGap() : Gap(with_stamped_deadlines({}, 20ms)) {}
};

TEST_F(SlowStampedGap, ABlendThatLeavesByTheExpiryIsInTime) {
  const Instant expires = tick().valid_until;
  EXPECT_EQ(Guard(guard_).tick(expires, {}, {}).cut, Cut::kNone);
  EXPECT_EQ(guard_.tick(expires + 1us, {}, {}).cut, Cut::kLate);
}

struct LongStampedGap : Gap {
  LongStampedGap() : Gap(with_stamped_deadlines({.expire_after = 800ms}, 10ms)) {}
};

TEST_F(LongStampedGap, TheBaseCanTakeNoFirstCommandPastTheAgeLimit) {
  const Instant too_old = kGrid.start_of(10) + 34ms;
  give(2, 10, too_old);
  const Command first = tick();
  EXPECT_EQ(first.frame, FrameNumber{2});
  EXPECT_EQ(first.valid_until, too_old);
  const Command second = tick({}, 1ms);
  EXPECT_EQ(second.source, Source::kPlan);
  EXPECT_EQ(second.valid_until, kGrid.start_of(11) + kCommandLife);
}

TEST_F(LongGap, AFirstCommandThatCarriesBothDeadlinesLastsAsLongAsAny) {
  give(2, 10, kGrid.start_of(11));
  EXPECT_EQ(tick().valid_until, kGrid.start_of(10) + kCommandLife);
}

}  // namespace
}  // namespace leash::guard
