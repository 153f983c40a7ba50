#include "relay/scheduler/scheduler.h"

#include "relay/by_hand.h"
#include "wire/stamp.h"

namespace leash::relay {
namespace {

class SchedulerTest : public ByHand {
 protected:
  wire::Need need_for(Tier& tier) {
    scheduler_.sweep(now_, 1);
    wire::Need need;
    scheduler_.describe(*tier.idle_server(now_), need);
    return need;
  }

  // The robot's first frame took so long to come. Then a second passes with no other.
  const RobotLink& after_a_frame(Duration late) {
    RobotLink& robot = add_robot();
    hand_frame(robot, late);
    now_ += 1100ms;
    hear(robot);
    scheduler_.on_heartbeat(now_, robot);
    return robot;
  }

  // From a robot that has just begun its turn. True if the frame has gone to a server.
  bool frame_goes() {
    RobotLink& robot = add_robot();
    robot.turn = Turn{.began = now_};
    hand_frame(robot);
    scheduler_.on_frame(now_, robot);
    return !robot.outlook.flights.empty();
  }

  Counts counts_;
  Scheduler scheduler_{fleet_, pool_, counts_, 15s, Ride::kAuto, 1, [](Instant, RobotLink&) {}};
};

TEST_F(SchedulerTest, LevelsAreSlotsForEachUnitOfWeight) {
  Tier& tier = add_tier(350ms, 20);
  for (int robot = 0; robot < 10; ++robot) add_robot();
  const wire::Need need = need_for(tier);
  EXPECT_EQ(need.slots(), 20);
  EXPECT_NEAR(need.level_with_one_more(), 2.1, 0.001);
  EXPECT_NEAR(need.level_with_one_less(), 1.9, 0.001);
}

TEST_F(SchedulerTest, PinnedRobotsLowerTheLevelForTheirVersionAlone) {
  Tier& usual = add_tier(350ms, 20);
  Tier& next = add_tier(350ms, 3, "v2");
  for (int robot = 0; robot < 8; ++robot) add_robot(pinned_to("v2"));
  EXPECT_NEAR(need_for(next).level_with_one_more(), 0.5, 0.001);
  EXPECT_NEAR(need_for(usual).level_with_one_more(), 3, 0.001);
}

// A slot moves if the asker's level with one more is below the holder's with one less.
TEST_F(SchedulerTest, ARelayThatItsRobotsHaveLeftGivesUpItsLastSlotToOneThatHasNearlyEnough) {
  Tier& tier = add_tier(350ms, 1);
  RobotLink& robot = add_robot();
  const float asker = need_for(tier).level_with_one_more();
  EXPECT_LT(need_for(tier).level_with_one_less(), asker);
  says(robot).set_epoch(0);
  hear(robot);
  EXPECT_GT(need_for(tier).level_with_one_less(), 100 * asker);
}

TEST_F(SchedulerTest, StandbyRobotsEarnARelayOnlyTheSlotsThatNoRobotWants) {
  Tier& tier = add_tier(350ms, 1);
  const float empty = need_for(tier).level_with_one_more();
  for (int robots = 0; robots < 100; ++robots) {
    RobotLink& robot = add_robot();
    says(robot).set_epoch(0);
    hear(robot);
  }
  const float first_slot = need_for(tier).level_with_one_more() / 2;
  EXPECT_LT(first_slot, empty / 100);
  EXPECT_GT(first_slot, 500) << "the level of a relay with 500 slots for one robot";
}

TEST_F(SchedulerTest, OnlyARobotInTurnIsAskedForFramesAndTheOthersAreToldWhy) {
  add_tier(350ms, 3);
  RobotLink& first = add_robot();
  scheduler_.steer(now_);
  RobotLink& second = add_robot();
  RobotLink& late = add_robot(slow_board());
  scheduler_.steer(now_);
  for (RobotLink* robot : {&second, &late}) scheduler_.on_heartbeat(now_, *robot);
  EXPECT_TRUE(first.send_from_s);
  EXPECT_FALSE(second.send_from_s);
  EXPECT_EQ(second.cause, wire::NO_TURN);
  EXPECT_EQ(late.cause, wire::TOO_LATE);
}

TEST_F(SchedulerTest, ARobotThatOneLateFrameMadeSeemToCrawlIsAskedForAnother) {
  add_tier(350ms, 20);
  const RobotLink& late = after_a_frame(130ms);
  ASSERT_TRUE(late.servable());
  ASSERT_TRUE(late.would_crawl());
  EXPECT_FALSE(late.turn);
  EXPECT_TRUE(late.send_from_s);
  EXPECT_FALSE(after_a_frame(3ms).send_from_s) << "this one just waits for its turn";
}

TEST_F(SchedulerTest, ARobotThatOneLateFrameLeftWithNoServerHasOneAfterItsNext) {
  add_tier(350ms, 20);
  RobotLink& robot = add_robot();
  const auto frame_takes = [&](Duration time) {
    now_ += 1s;
    hear(robot);
    hand_frame(robot, time);
    robot.prospect.generation = 0;
    scheduler_.on_frame(now_, robot);
  };
  // The longest that its frames may take.
  Duration edge = 100ms;
  for (frame_takes(edge); robot.servable(); frame_takes(edge)) edge += 1ms;
  edge -= 8ms;
  says(robot).mutable_profile()->set_camera_us(wire::to_wire(edge));
  frame_takes(edge + 40ms);
  ASSERT_EQ(robot.cause, wire::TOO_LATE);
  frame_takes(edge);
  EXPECT_TRUE(robot.servable());
}

TEST_F(SchedulerTest, ATurnNeedsFewerSlotsSoonAfterItsTiersBatchesHaveGrown) {
  Tier& tier = add_tier(200ms, 4, "v1", 4);
  RobotLink& robot = add_robot();
  const double alone = robot.prospect.need;
  tier.batch = 4;
  now_ += 1100ms;
  hear(robot);
  scheduler_.on_heartbeat(now_, robot);
  EXPECT_LT(robot.prospect.need, alone / 2);
}

TEST_F(SchedulerTest, ALastSlotWaitsUntilItsBatchIsFull) {
  add_tier(200ms, 1, "v1", 4).batch = 4;
  for (int frames = 1; frames <= 4; ++frames) EXPECT_EQ(frame_goes(), frames == 4);
  EXPECT_EQ(counts_.by_name().at("requests"), 4);
}

TEST_F(SchedulerTest, ALoneFrameWaitsForItsBatchNoLongerThanForTheNextFrame) {
  add_tier(200ms, 1, "v1", 4).batch = 4;
  EXPECT_FALSE(frame_goes());
  scheduler_.steer(now_ += 20ms);
  EXPECT_EQ(counts_.by_name().at("requests"), 0);
  scheduler_.steer(now_ += 15ms);
  EXPECT_EQ(counts_.by_name().at("requests"), 1) << "half of a frame's period has passed";
}

TEST_F(SchedulerTest, ALoneFrameGoesWhileMostSlotsAreIdle) {
  add_tier(200ms, 4, "v1", 4).batch = 4;
  EXPECT_TRUE(frame_goes());
}

TEST_F(SchedulerTest, BatchesGrowWithTheRobotsForEachSlot) {
  const Tier& tier = add_tier(200ms, 1, "v1", 8);
  add_robot();
  scheduler_.sweep(now_, 1);
  EXPECT_EQ(tier.batch, 1);
  for (int robot = 0; robot < 40; ++robot) add_robot();
  scheduler_.sweep(now_, 1);
  EXPECT_EQ(tier.batch, 8);
}

TEST_F(SchedulerTest, ARefusedFrameGoesAgainButAProbeDoesNot) {
  add_tier(200ms, 4);
  ASSERT_TRUE(frame_goes());
  RobotLink& robot = fleet_.robots().front();
  robot.outlook.flights.clear();
  scheduler_.on_answer(now_, robot, {.window = robot.held.window, .probe = true}, true);
  EXPECT_EQ(counts_.by_name().at("requests"), 1);
  scheduler_.on_answer(now_, robot, {.window = robot.held.window}, true);
  EXPECT_EQ(counts_.by_name().at("requests"), 2);
}

TEST_F(SchedulerTest, AForgedClockWinsFewMoreSlotsThanATurnHasBooked) {
  const Tier& tier = add_tier(350ms, 20);
  wire::Profile frugal = usual_profile();
  frugal.set_expire_after_us(1'500'000);
  RobotLink& liar = add_robot(frugal);
  for (int robot = 0; robot < 20; ++robot) add_robot();
  scheduler_.steer(now_);
  liar.turn = Turn{.began = now_};
  clock_rate_ = 200;
  for (int frame = 0; frame < 25; ++frame) {
    now_ += 10ms;
    hear(liar);
    hand_frame(liar);
    scheduler_.on_frame(now_, liar);
  }
  EXPECT_GT(tier.idle(), 12);
  EXPECT_LT(tier.idle(), 20);
}

}  // namespace
}  // namespace leash::relay
