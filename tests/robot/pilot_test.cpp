#include "robot/pilot/pilot.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <vector>

#include "guard/fixtures.h"
#include "rig/piloted.h"

namespace leash::robot {
namespace {

using guard::Refusal;
using guard::Source;
using rig::kFlatOut;
using rig::Piloted;
using testing::ElementsAre;
using testing::IsEmpty;

class PilotTest : public testing::Test, protected Piloted {
 protected:
  using Piloted::Piloted;

  // A robot that never moves keeps every promise.
  void TearDown() override {
    EXPECT_THAT(robot.broken_promises(), IsEmpty());
    EXPECT_TRUE(std::ranges::any_of(robot.motors.commands(),
                                    [](const auto& c) { return c.velocity != Velocity{}; }));
  }

  void reach_top_speed() {
    drive_for(1s);
    ASSERT_EQ(speed(), kFlatOut);
  }

  Duration time_until_rest() {
    const Instant from = board.now();
    EXPECT_TRUE(board.run_until([&] { return speed() == Velocity{}; }));
    return board.now() - from;
  }

  [[nodiscard]] std::uint64_t refusals() const {
    return std::reduce(pilot.refusals().begin(), pilot.refusals().end());
  }

  [[nodiscard]] std::vector<log::Record> logged(log::Record::BodyCase kind) const {
    std::vector<log::Record> records;
    for (const log::Batch& batch : robot.synced) {
      for (const log::Record& record : batch.records()) {
        if (record.body_case() == kind) records.push_back(record);
      }
    }
    return records;
  }

  [[nodiscard]] int driven() const { return robot.motors.ticks_from(Source::kPlan); }
  [[nodiscard]] int braked() const { return robot.motors.ticks_from(Source::kBrake); }

  void syncs_take(Duration time) {
    robot.sync_time = [time] { return time; };
  }
};

TEST_F(PilotTest, APlanDrivesFromTheNextTickToTheEndOfItsLease) {
  offer(plan(340ms));
  board.run_for(1s);
  EXPECT_EQ(driven(), 7);
  EXPECT_EQ(speed(), Velocity{});
  EXPECT_EQ(pilot.tally().fresh_ticks, 7);
}

TEST_F(PilotTest, PlansHeldForTwoSecondsAreAllRefused) {
  reach_top_speed();
  std::vector<wire::Plan> held;
  for (; held.size() < 5; board.run_for(66ms)) held.push_back(plan());
  board.run_for(2s);
  for (const wire::Plan& late : held) offer(late);
  board.run_for(100ms);
  EXPECT_EQ(robot.refused(Refusal::kTooOld), 5);
  EXPECT_EQ(speed(), Velocity{});
}

TEST_F(PilotTest, ResendingAPlanDoesNotMoveItsExpiry) {
  const wire::Plan resent = plan(300ms);
  for (int i = 0; i < 50; ++i, board.run_for(20ms)) offer(resent);
  EXPECT_EQ(driven(), 9);
  EXPECT_EQ(robot.refused(Refusal::kNotNewer), 49);
}

TEST_F(PilotTest, RefusesAPlanThatTheLogCouldNotAttribute) {
  wire::Plan nameless = plan();
  nameless.clear_server();
  offer(nameless);
  nameless.set_server("server");
  nameless.clear_model_version();
  offer(nameless);
  EXPECT_EQ(robot.refused(Refusal::kMalformed), 2);
  board.run_for(400ms);
  reach_top_speed();
}

TEST_F(PilotTest, FullReverseBrakesToZeroAndThenAccelerates) {
  reach_top_speed();
  drive_for(300ms, {-1'000'000, 0});
  // 250 ms at 4 m/s^2, then 50 ms at 1.5.
  EXPECT_EQ(speed().linear_um_s, -75'000);
}

TEST_F(PilotTest, AWallClockJumpChangesOnlyTheAnchors) {
  reach_top_speed();
  for (const Duration jump : {5s, -5s}) {
    robot.wall_offset = jump;
    drive_for(500ms);
    EXPECT_EQ(speed(), kFlatOut);
  }
  EXPECT_EQ(braked(), 0);
  EXPECT_EQ(pilot.tally().missed_ticks, 0);
  EXPECT_EQ(logged(log::Record::kAnchor).size(), 3);
  EXPECT_EQ(time_until_rest(), 100ms + 240ms);
}

TEST_F(PilotTest, AfterAFreezeItRampsFromItsTrueSpeed) {
  reach_top_speed();
  robot.freeze_for(2s);
  board.run_for(2s);
  offer(plan(300ms));
  board.run_for(20ms);
  EXPECT_EQ(speed().linear_um_s, 30'000);
  ASSERT_EQ(logged(log::Record::kMissed).size(), 1);
  EXPECT_EQ(logged(log::Record::kMissed)[0].missed().ticks(), 99);
}

TEST_F(PilotTest, APlanThatComesWhileTheBaseBrakesByItselfWaitsForRest) {
  reach_top_speed();
  robot.freeze_for(60ms);
  board.run_for(60ms);
  offer(plan());
  EXPECT_LE(time_until_rest(), 240ms);
  board.run_for(100ms);
  EXPECT_GT(speed().linear_um_s, 0);
}

TEST_F(PilotTest, NoCommandFromBeforeAFreezeIsSent) {
  reach_top_speed();
  robot.freeze_before_sending(200ms);
  board.run_for(1s);
  const log::Record missed = logged(log::Record::kMissed).at(0);
  EXPECT_TRUE(missed.missed().sent_late());
  EXPECT_FALSE(robot.sent_at.contains(missed.tick() - 1));
  EXPECT_EQ(pilot.tally().missed_ticks, missed.missed().ticks() + 1);
}

TEST_F(PilotTest, ABaseThatNeverReportsRestHaltsTheRobotAndIsLogged) {
  reach_top_speed();
  robot.reports_rest = false;
  robot.freeze_for(100ms);
  board.run_for(100ms);
  const std::size_t commands = robot.motors.commands().size();
  drive_for(900ms);
  EXPECT_EQ(pilot.motion(board.now()), wire::BRAKING);
  drive_for(200ms);
  EXPECT_EQ(pilot.motion(board.now()), wire::HALTED);
  drive_for(6s);  // Notes wait for a sync that is needed anyway.
  EXPECT_EQ(logged(log::Record::kHindrance).back().hindrance().reason(),
            log::Hindrance::BASE_NOT_AT_REST);
  EXPECT_EQ(robot.motors.commands().size(), commands);

  robot.reports_rest = true;
  drive_for(200ms);
  reach_top_speed();
  EXPECT_EQ(pilot.motion(board.now()), wire::DRIVING);
}

TEST_F(PilotTest, OneLongFreezeIsNotBlamedOnTheBase) {
  reach_top_speed();
  robot.freeze_for(5s);
  board.run_for(5s);
  drive_for(2s);
  ASSERT_FALSE(logged(log::Record::kHindrance).empty());
  for (const log::Record& record : logged(log::Record::kHindrance)) {
    EXPECT_LT(record.hindrance().reason(), log::Hindrance::BASE_NOT_AT_REST);
  }
  EXPECT_EQ(speed(), kFlatOut);
}

TEST(Pilot, RestartedAtTopSpeedItLetsTheBaseStopFirst) {
  rig::Switchboard board;
  rig::TestRobot robot(board, "picker", {});
  robot.motors.coast(board.now() - 60ms, kFlatOut);
  board.run_for(180ms);
  EXPECT_THAT(robot.motors.commands(), IsEmpty());
  board.run_for(20ms);
  EXPECT_EQ(robot.motors.ticks_from(Source::kStop), 1);
  EXPECT_THAT(robot.broken_promises(), IsEmpty());
}

TEST_F(PilotTest, AFrozenOrDelayedCameraYieldsNoFreshFrames) {
  reach_top_speed();
  const Instant last_capture = board.now();
  offer(plan());
  for (int i = 0; i < 10; ++i) {
    board.run_for(60ms);
    offer(plan(board.now() - last_capture));
  }
  for (int i = 0; i < 10; ++i, board.run_for(60ms)) offer(plan(501ms));
  EXPECT_EQ(robot.refused(Refusal::kUnknownFrame), 20);
  EXPECT_EQ(speed(), Velocity{});
  EXPECT_EQ(pilot.motion(board.now()), wire::HALTED);
}

TEST_F(PilotTest, ANewInstructionEndsTheLeaseAndRefusesTheOldOnesPlans) {
  reach_top_speed();
  const wire::Plan inferred = plan();
  pilot.set_instruction(board.now(), "go elsewhere");
  offer(inferred);
  EXPECT_EQ(time_until_rest(), 260ms);
  EXPECT_EQ(robot.refused(Refusal::kOtherInstruction), 1);
  EXPECT_EQ(logged(log::Record::kBrake).at(0).brake().reason(), log::Brake::NEW_INSTRUCTION);
}

TEST_F(PilotTest, AnOrderThatFindsNoRoomIsGivenAgain) {
  reach_top_speed();
  offer(plan());
  board.run_for(20ms);
  robot.orders_blocked = true;
  pilot.set_instruction(board.now(), "");
  robot.orders_blocked = false;
  EXPECT_EQ(time_until_rest(), 280ms);
  EXPECT_EQ(pilot.motion(board.now()), wire::PARKED);
}

TEST_F(PilotTest, APlanWaitsForRoomForItsOrderWithoutFloodingTheLog) {
  robot.orders_blocked = true;
  offer(plan(300ms));
  board.run_for(100ms);
  EXPECT_EQ(logged(log::Record::kSchedule).size(), 1);
  robot.orders_blocked = false;
  board.run_for(1s);
  EXPECT_EQ(driven(), 3);
}

TEST_F(PilotTest, AScheduleFromTheOldEpochDoesNotStart) {
  offer(plan(300ms));
  board.run_for(5ms);
  attach();
  board.run_for(40ms);
  EXPECT_EQ(driven(), 0);
  EXPECT_EQ(robot.refused(Refusal::kOtherEpoch), 1);
  reach_top_speed();
}

TEST_F(PilotTest, TheLogNamesTheFrameModelServerRelayAndEpoch) {
  attach();
  offer(plan(440ms));
  board.run_for(1s);
  const std::vector<rig::LoggedTick> log = robot.read_log();
  const auto first = std::ranges::find_if(log, [](auto& t) { return t.schedule.id() != 0; });
  ASSERT_NE(first, log.end());
  EXPECT_TRUE(first->row.confirmed);
  EXPECT_EQ(first->schedule.frame(), 1);
  EXPECT_EQ(first->schedule.model_version(), "model-1");
  EXPECT_EQ(first->schedule.server(), "server-1");
  EXPECT_EQ(first->schedule.relay(), "relay-2");
  EXPECT_EQ(first->schedule.epoch(), 2);
}

TEST_F(PilotTest, AStalledDiskStopsPlansAndMissesNoTick) {
  reach_top_speed();
  const std::size_t ticks = robot.motors.commands().size();
  syncs_take(5s);
  drive_for(5s - 100ms);
  EXPECT_EQ(robot.motors.commands().size() - ticks, 245);
  EXPECT_EQ(speed(), Velocity{});
  EXPECT_EQ(pilot.motion(board.now()), wire::HALTED);
  syncs_take(1ms);
  drive_for(200ms);
  reach_top_speed();
}

TEST_F(PilotTest, ASyncThatFailsLetsNothingDrive) {
  reach_top_speed();
  const auto frames = robot.motors.frames();
  robot.disk.set_full(true);
  drive_for(2s);
  EXPECT_EQ(robot.motors.frames(), frames);
  EXPECT_GE(robot.refused(Refusal::kLogFailed), 19);
  robot.disk.set_full(false);
  board.run_for(300ms);
  reach_top_speed();
}

TEST_F(PilotTest, APlanWhoseSyncMissedItsTickIsScheduledAfresh) {
  syncs_take(30ms);
  offer(plan(300ms));
  syncs_take(1ms);
  board.run_for(1s);
  EXPECT_EQ(driven(), 8);
}

TEST_F(PilotTest, ALocalStopDoesNotWaitForTheLog) {
  reach_top_speed();
  syncs_take(5s);
  offer(plan());
  robot.local_stop = true;
  EXPECT_EQ(time_until_rest(), 260ms);
  EXPECT_EQ(pilot.motion(board.now()), wire::HALTED);
}

TEST_F(PilotTest, LeasesThatOverlapJoinWithNoBrakeTickOnAnyDisk) {
  for (const Duration sync : {1ms, 10ms, 19ms, 30ms, 45ms}) {
    syncs_take(sync);
    for (int i = 0; i < 8; ++i, board.run_for(200ms)) offer(plan(200ms));
  }
  EXPECT_EQ(braked(), 0);
  EXPECT_EQ(speed(), kFlatOut);
}

TEST_F(PilotTest, AfterACleanExitEveryTickIsConfirmed) {
  reach_top_speed();
  pilot.shut_down(board.now());
  ASSERT_TRUE(board.run_until([&] { return pilot.done(); }, 300ms));
  const std::vector<rig::LoggedTick> log = robot.read_log();
  EXPECT_EQ(log.size(), robot.motors.commands().size());
  EXPECT_TRUE(std::ranges::all_of(log, [](const auto& tick) { return tick.row.confirmed; }));
}

TEST_F(PilotTest, ALongFreezeInAnExitLosesNoneOfTheLog) {
  reach_top_speed();
  pilot.shut_down(board.now());
  board.run_for(50ms);
  robot.freeze_for(5s);
  board.run_for(5s);
  ASSERT_TRUE(board.run_until([&] { return pilot.done(); }, 300ms));
  EXPECT_TRUE(pilot.ended_at_rest());
  const std::vector<rig::LoggedTick> log = robot.read_log();
  EXPECT_EQ(log.size(), robot.motors.commands().size());
  EXPECT_TRUE(std::ranges::all_of(log, [](const auto& tick) { return tick.row.confirmed; }));
}

TEST_F(PilotTest, ADeadDiskCannotHoldUpAnExit) {
  reach_top_speed();
  syncs_take(1h);
  pilot.shut_down(board.now());
  EXPECT_TRUE(board.run_until([&] { return pilot.done(); }, 2s));
  EXPECT_EQ(speed(), Velocity{});
}

TEST_F(PilotTest, ALongOutageOfTheDiskQueuesABoundedNumberOfRecords) {
  reach_top_speed();
  robot.disk.set_full(true);
  for (int i = 0; i < 1000; ++i, board.run_for(100ms)) {
    attach();
    pilot.set_instruction(board.now(), "again");
    robot.freeze_for(50ms);
  }
  robot.disk.set_full(false);
  board.run_for(300ms);
  for (const log::Batch& batch : robot.synced) EXPECT_LT(batch.records_size(), 300);
  reach_top_speed();
}

class LongLeaseTest : public PilotTest {
 protected:
  LongLeaseTest() : PilotTest({.expire_after = 1500ms}) {}
};

TEST_F(LongLeaseTest, APlanMustStillStartWithin500Ms) {
  offer(plan(467ms));
  board.run_for(100ms);
  EXPECT_EQ(robot.refused(Refusal::kTooOld), 1);
  offer(plan(466ms));
  board.run_for(2s);
  EXPECT_THAT(robot.motors.frames(), ElementsAre(2));
  EXPECT_EQ(driven(), 50);
  EXPECT_EQ(logged(log::Record::kBoot).at(0).boot().expire_after_us(), 1'500'000);
}

TEST_F(PilotTest, APlanEitherDrivesOrIsCountedAsRefusedWheneverAStopStrikes) {
  robot.sync_time = [] { return 25ms; };
  std::uint64_t offered = 0;
  for (Duration after = 0ms; after < 80ms; after += 2ms) {
    for (Duration into = 0ms; into < kTickPeriod; into += 5ms, ++offered) {
      board.run_for(1s + into);
      offer(plan(300ms));
      board.run_for(after);
      robot.local_stop = true;
      board.run_for(kTickPeriod);
      robot.local_stop = false;
    }
  }
  board.run_for(1s);
  EXPECT_GT(refusals(), 20);
  EXPECT_EQ(refusals() + robot.motors.frames().size(), offered);
}

TEST_F(PilotTest, RefusalsNameAHoldOrAHaltAndNotAButtonThatNobodyPressed) {
  reach_top_speed();
  robot.local_stop = robot.only_held = true;
  drive_for(300ms);
  robot.only_held = false;
  pilot.set_stop_reason(log::Hindrance::BASE_OVERRAN);
  board.run_for(100ms);
  drive_for(200ms);
  EXPECT_EQ(robot.refused(Refusal::kHeld), 3);
  EXPECT_EQ(robot.refused(Refusal::kHalted), 2);
  EXPECT_EQ(robot.refused(Refusal::kLocalStop), 0);
}

TEST_F(PilotTest, AHoldAndItsEndAreLoggedWhileTheCameraIsSilent) {
  reach_top_speed();
  board.run_for(3s);
  const std::size_t before = logged(log::Record::kHindrance).size();
  pilot.set_restraints("a hold");
  for (const bool held : {true, false}) {
    robot.local_stop = robot.only_held = held;
    board.run_for(140ms);
    const auto records = logged(log::Record::kHindrance);
    ASSERT_EQ(records.size(), before + (held ? 1 : 2));
    EXPECT_EQ(records.back().hindrance().reason(), log::Hindrance::CAMERA_SILENT);
    EXPECT_EQ(records.back().hindrance().restraints(), held ? "a hold" : "");
  }
}

TEST_F(PilotTest, TheLogBlamesARestraintOnlyWhileItStands) {
  reach_top_speed();
  robot.local_stop = true;
  for (const char* whose : {"a", "a; b", "", "c"}) {
    pilot.set_restraints(whose);
    drive_for(1s);
  }
  pilot.set_restraints("");
  board.run_for(kTickPeriod);
  robot.local_stop = false;
  drive_for(6s);
  std::vector<std::string> blamed;
  for (const log::Record& record : logged(log::Record::kHindrance)) {
    if (record.hindrance().reason() != log::Hindrance::LOCAL_STOP) continue;
    blamed.push_back(record.hindrance().restraints());
  }
  EXPECT_THAT(blamed, ElementsAre("a", "a; b", "", "c"));
}

}  // namespace
}  // namespace leash::robot
