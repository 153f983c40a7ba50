// What the robot's own software can ask of the Pilot in mid-drive.
#include <gmock/gmock.h>

#include <algorithm>
#include <functional>
#include <vector>

#include "guard/fixtures.h"
#include "rig/piloted.h"

namespace leash::robot {
namespace {

class SoftwareTest : public testing::Test, protected rig::Piloted {
 protected:
  SoftwareTest() : Piloted({.expire_after = 1500ms, .stop_within_um = 150'000}) {}

  void SetUp() override {
    drive_for(1s);
    ASSERT_EQ(speed(), rig::kFlatOut);
  }
  void TearDown() override { EXPECT_THAT(robot.broken_promises(), testing::IsEmpty()); }

  [[nodiscard]] std::vector<log::Record> logged(log::Record::BodyCase kind) const {
    std::vector<log::Record> records;
    for (const log::Batch& batch : robot.synced) {
      std::ranges::copy_if(batch.records(), std::back_inserter(records),
                           [&](const log::Record& record) { return record.body_case() == kind; });
    }
    return records;
  }
};

TEST_F(SoftwareTest, ASpeedLimitWaitsForNeitherTheDiskNorTheControlThread) {
  robot.sync_time = [] { return 10s; };
  robot.orders_blocked = true;
  robot.speed_limit_um_s = 300'000;
  board.run_for(kTickPeriod);
  EXPECT_EQ(speed().linear_um_s, 920'000);
  board.run_for(8 * kTickPeriod);
  EXPECT_EQ(speed().linear_um_s, 280'000);
}

TEST_F(SoftwareTest, UnderASpeedLimitItDrivesTheSameArcAndTheLogSaysWhy) {
  robot.speed_limit_um_s = 300'000;
  drive_for(1s);
  EXPECT_EQ(speed(), (Velocity{300'000, 450'000}));
  EXPECT_EQ(logged(log::Record::kSchedule).back().schedule().speed_limit_um_s(), 300'000);
  const log::Record brake = logged(log::Record::kBrake).at(0);
  EXPECT_EQ(brake.brake().reason(), log::Brake::SPEED_LIMIT);

  robot.speed_limit_um_s = guard::kNoSpeedLimit;
  drive_for(1s);
  EXPECT_EQ(speed(), rig::kFlatOut);
  const std::vector<log::Record> limits = logged(log::Record::kSpeedLimit);
  ASSERT_EQ(limits.size(), 2);
  EXPECT_EQ(limits[0].tick(), brake.tick());
  EXPECT_EQ(limits[0].speed_limit().um_s(), 300'000);
  EXPECT_FALSE(limits[1].speed_limit().has_um_s());
}

TEST_F(SoftwareTest, APlanThatWasBeingSyncedIsScheduledAgainUnderTheLimit) {
  offer(plan(300ms));
  robot.speed_limit_um_s = 300'000;
  board.run_for(600ms);
  EXPECT_EQ(speed(), (Velocity{300'000, 450'000}));
}

TEST_F(SoftwareTest, ASpeedLimitSavesNoPlanThatIsOutsideTheEnvelope) {
  robot.speed_limit_um_s = 300'000;
  board.run_for(1s);
  offer(plan(0s, {1'000'001, 0}));
  EXPECT_EQ(robot.refused(guard::Refusal::kOutsideEnvelope), 1);
}

TEST_F(SoftwareTest, UnderARimLimitNoPointIsTooFastEvenBetweenADriveAndATurn) {
  robot.rim = {500'000, 3'000'000};
  drive_for(1s);
  EXPECT_NEAR(speed().angular_urad_s, 1.5 * speed().linear_um_s, 5);
  for (const Velocity wanted : {rig::kFlatOut, {1'000'000, 0}, {0, -1'500'000}, {-1'000'000, 0}}) {
    for (int tick = 0; tick < 50; ++tick, board.run_for(kTickPeriod)) {
      if (tick % 5 == 0) offer(plan(300ms, wanted));
      ASSERT_LE(robot.rim.speed_um_s(speed()), 500'000);
    }
    EXPECT_GT(robot.rim.speed_um_s(speed()), 499'000);
  }
  EXPECT_EQ(logged(log::Record::kSchedule).back().schedule().slowed_for_edge(), 2);
}

TEST_F(SoftwareTest, ASpeedLimitOfZeroHaltsTheRobot) {
  robot.speed_limit_um_s = 0;
  drive_for(1s, {0, 1'000'000});
  EXPECT_EQ(speed(), Velocity{});
  EXPECT_EQ(pilot.motion(board.now()), wire::HALTED);
  EXPECT_EQ(pilot.own_hindrance(board.now()), log::Hindrance::ZERO_SPEED_LIMIT);
}

TEST_F(SoftwareTest, ALimitThatKeepsChangingWhileTheDiskIsOutDoesNotPileUp) {
  robot.disk.set_full(true);
  for (int tick = 0; tick < 3000; ++tick, board.run_for(kTickPeriod)) {
    robot.speed_limit_um_s = 1 + tick;
  }
  robot.disk.set_full(false);
  drive_for(1s);
  const std::vector<log::Record> limits = logged(log::Record::kSpeedLimit);
  EXPECT_LT(limits.size(), 600);
  EXPECT_EQ(limits.back().speed_limit().um_s(), 3000);
  EXPECT_EQ(speed().linear_um_s, 3000);
}

TEST_F(SoftwareTest, ChainedInstructionsKeepTheLeaseAndThePlansOnTheirWay) {
  const wire::Plan under_way = plan();
  pilot.chain_instruction(board.now(), "on");
  pilot.chain_instruction(board.now(), "and on");
  EXPECT_TRUE(pilot.leased_capture());
  board.run_for(300ms);
  offer(under_way);
  board.run_for(1s);
  EXPECT_EQ(robot.motors.ticks_from(guard::Source::kBrake), 0);
  EXPECT_EQ(robot.motors.frames().back(), under_way.frame().number());
  EXPECT_EQ(logged(log::Record::kInstruction).back().instruction().chained(), 2);
}

TEST_F(SoftwareTest, AReplacedInstructionDoesNotComeBackThroughAChain) {
  const wire::Plan under_way = plan();
  pilot.set_instruction(board.now(), "back");
  pilot.chain_instruction(board.now(), "and on");
  offer(under_way);
  board.run_for(kTickPeriod);
  EXPECT_EQ(speed().linear_um_s, 920'000);
  EXPECT_EQ(robot.refused(guard::Refusal::kOtherInstruction), 1);
}

TEST_F(SoftwareTest, TheEndOfAChainParksAtOnce) {
  pilot.chain_instruction(board.now(), "");
  board.run_for(kTickPeriod);
  EXPECT_EQ(speed().linear_um_s, 920'000);
  EXPECT_EQ(pilot.motion(board.now()), wire::PARKED);
}

// Plans come every 100 ms, and the limit changes on every tick.
class MovingLimitTest : public testing::TestWithParam<Duration>, protected rig::Piloted {
 protected:
  MovingLimitTest() : Piloted({.expire_after = GetParam()}) {}

  // The share that it drove of the most that the plans and the limit allowed, over the last 8 s.
  double share_driven(std::int32_t planned_um_s, const std::function<double(int)>& limit_m_s) {
    double driven = 0;
    double allowed = 0;
    for (int tick = 0; tick < 500; ++tick) {
      robot.speed_limit_um_s = static_cast<std::int32_t>(limit_m_s(tick) * 1e6);
      if (tick % (GetParam() > 500ms ? 40 : 5) == 0) offer(plan(350ms, {planned_um_s, 0}));
      board.run_for(kTickPeriod);
      if (tick < 100) continue;
      driven += speed().linear_um_s;
      allowed += std::min(planned_um_s, robot.speed_limit_um_s);
    }
    EXPECT_THAT(robot.broken_promises(), testing::IsEmpty());
    return driven / allowed;
  }
};

TEST_P(MovingLimitTest, OneThatFallsButStaysAboveThePlansCostsNothing) {
  EXPECT_EQ(share_driven(400'000, [](int tick) { return 1 - tick * 0.001; }), 1);
  EXPECT_EQ(robot.refused(guard::Refusal::kSpeedLimit), 0);
}

TEST_P(MovingLimitTest, OneThatBindsAndFallsIsFollowedClosely) {
  EXPECT_GT(share_driven(1'000'000, [](int tick) { return 1 - tick * 0.001; }), 0.9);
}

TEST_P(MovingLimitTest, OneThatBindsAndJittersCostsLittleMoreThanItsJitter) {
  Random random(1);
  EXPECT_GT(share_driven(1'000'000, [&](int) { return 0.5 * random.uniform(0.99, 1.01); }), 0.96);
}

TEST_P(MovingLimitTest, OneThatJittersOnlyAFewTimesASecondCostsLittleToo) {
  Random random(1);
  double limit = 0;
  const auto jitter = [&](int tick) {
    if (tick % 12 == 0) limit = 0.5 * random.uniform(0.995, 1.005);
    return limit;
  };
  share_driven(1'000'000, jitter);
  EXPECT_GT(share_driven(1'000'000, jitter), 0.97);
}

TEST_P(MovingLimitTest, OneThatHasStoppedFallingIsSoonFollowedClosely) {
  const auto limit = [](int tick) { return 0.5 - 0.005 * std::min(tick, 3); };
  EXPECT_GT(share_driven(1'000'000, limit), 0.98);
}

TEST_P(MovingLimitTest, OneThatJittersIsLiftedAtOnce) {
  const auto limit = [](int tick) { return tick < 20 ? 0.3 + 0.001 * (tick % 2) : 2; };
  EXPECT_GT(share_driven(500'000, limit), 0.999);
}

TEST_P(MovingLimitTest, PlansKeepToOneThatDipsAndPartlyRecovers) {
  const auto limit = [](int tick) {
    if (tick < 96) return 1 - tick * 1e-5;
    return tick < 98 ? 0.2 : 0.3;
  };
  EXPECT_GT(share_driven(1'000'000, limit), 0.9);
  EXPECT_EQ(robot.refused(guard::Refusal::kSpeedLimit), 0);
}

INSTANTIATE_TEST_SUITE_P(Expiries, MovingLimitTest, testing::Values(500ms, 1500ms));

}  // namespace
}  // namespace leash::robot
