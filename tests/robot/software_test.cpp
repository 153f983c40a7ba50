// What the robot's own software can ask of the Pilot in mid-drive.
#include <gmock/gmock.h>

#include <algorithm>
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

}  // namespace
}  // namespace leash::robot
