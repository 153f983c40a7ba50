// What a robot keeps of its speed as one lease ends and the next begins, and what it logs of that.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "rig/piloted.h"

namespace leash::robot {
namespace {

using guard::Source;

// Each test ends in a power cut, after which the log must list every command.
class JoinTest : public testing::Test, protected rig::Piloted {
 protected:
  void TearDown() override {
    EXPECT_THAT(robot.broken_promises(), testing::IsEmpty());
    EXPECT_GE(robot.motors.ticks_from(Source::kPlan), 10);
  }

  // Drives ticks 1 to 10, up to 0.3 m/s, on a lease that expires so long into tick 11.
  void drive(Duration spare) {
    origin_ = robot.grid.tick_at(board.now()) + 50;
    run_to(0);
    offer(plan(280ms - spare, {1'000'000, 0}));
  }
  // The next plan is durable 11 ms into tick 10.
  void offer_next() {
    run_to(10, 10ms);
    offer(plan(400ms, {1'000'000, 0}));
    run_to(10, 15ms);
  }
  void run_to(Tick tick, Duration into = 0ms) {
    board.run_for(start_of(tick) + into - board.now());
  }
  [[nodiscard]] Instant start_of(Tick tick) const { return robot.grid.start_of(origin_ + tick); }
  std::int32_t speed_at(Tick tick, Duration into) {
    run_to(tick, into);
    return speed().linear_um_s;
  }

  Tick origin_ = 0;
};

TEST_F(JoinTest, AStopIsNeverFasterThanAFullBrakeFromTheExpiryAndMeetsItAtEachTicksEnd) {
  for (Duration spare = 1ms; spare < kTickPeriod; spare += 1ms) {
    drive(spare);
    for (Duration into = 999us; into < 100ms; into += 1ms) {
      const auto braked = std::max<Duration>(into + 1us - spare, 0ms);
      const auto most = std::max<std::int64_t>(300'000 - 4 * braked.count(), 0);
      ASSERT_LE(speed_at(11, into), most);
      ASSERT_TRUE((into + 1us) % kTickPeriod > 0ms || speed().linear_um_s == most);
    }
  }
}

TEST_F(JoinTest, ARenewalLeavesOnceTheScheduleIsDurableAndTheJoinLosesNoSpeed) {
  drive(300us);
  offer_next();
  EXPECT_THAT(robot.renewed_at, testing::ElementsAre(std::pair(origin_ + 11, start_of(10) + 11ms)));
  EXPECT_EQ(speed_at(11, 1ms), 330'000);
}

TEST_F(JoinTest, WithNoRenewalOrALostOneTheJoinSuitsABaseThatHasBraked) {
  for (const bool lost : {false, true}) {
    robot.takes_renewals = robot.loses_renewals = lost;
    drive(300us);
    offer_next();
    robot.freeze_before_sending(12ms);
    EXPECT_EQ(speed_at(11, 13ms), 275'200);
    EXPECT_EQ(robot.renewed_at.size(), lost ? 1 : 0);
  }
  EXPECT_EQ(pilot.tally().missed_ticks, 0);
  EXPECT_THAT(pilot.refusals(), testing::Each(0));
}

TEST_F(JoinTest, ATimeFromBeforeARenewalDoesNotShowThatItArrived) {
  robot.loses_renewals = robot.tells_of_last_taken = true;
  drive(300us);
  offer_next();
  robot.freeze_before_sending(12ms);
  EXPECT_EQ(speed_at(11, 13ms), 275'200);
  EXPECT_EQ(robot.renewed_at.size(), 1);
}

TEST_F(JoinTest, ABaseMayBeATenthOfAMillisecondWrongAboutARenewalAtTheExpiry) {
  robot.renewals_lag = 100us;
  drive(20us);
  run_to(10, 18'950us);
  offer(plan(400ms, {1'000'000, 0}));
  robot.freeze_before_sending(12ms);
  EXPECT_LT(speed_at(11, 13ms), 280'000);
  EXPECT_EQ(robot.renewed_at.size(), 1);
  EXPECT_EQ(robot.motors.frames().size(), 2);
}

TEST_F(JoinTest, AfterARenewalNoStallOf12MsCostsThePlanOrATick) {
  for (const bool decided : {false, true}) {
    drive(300us);
    offer_next();
    decided ? robot.freeze_before_sending(12ms) : robot.freeze_for(17ms);
    EXPECT_EQ(speed_at(11, 11ms), 300'000);
    EXPECT_EQ(speed_at(11, 13ms), 330'000);
  }
  run_to(30);
  EXPECT_EQ(pilot.tally().missed_ticks, 0);
}

TEST_F(JoinTest, IfTheBoardFreezesAfterARenewalTheBaseBrakesFromTheEndOfOneTick) {
  drive(300us);
  offer_next();
  robot.freeze_for(1s);
  EXPECT_EQ(speed_at(12, 10ms), 260'000);
  run_to(100);
}

TEST_F(JoinTest, AStopPreventsARenewalOrBrakesOnTheNextTickAfterOne) {
  for (const bool before : {true, false}) {
    robot.local_stop = false;
    drive(7ms);
    run_to(10, 5ms);
    robot.local_stop = before;
    offer_next();
    robot.local_stop = !before;
    EXPECT_EQ(robot.renewed_at.empty(), before);
    EXPECT_EQ(speed_at(11, 1ms), 220'000);
  }
}

TEST_F(JoinTest, EachPlanCostsOneSyncAndTheStopIsConfirmedWithinHalfASecond) {
  const std::size_t before = robot.synced.size();
  drive_for(2s);
  EXPECT_EQ(robot.synced.size() - before, 20);
  while (speed() != Velocity{}) board.run_for(1ms);
  board.run_for(510ms);
  for (const rig::LoggedTick& tick : robot.read_log()) ASSERT_TRUE(tick.row.confirmed);
}

}  // namespace
}  // namespace leash::robot
