#include "relay/scheduler/frames.h"

#include "relay/by_hand.h"
#include "relay/scheduler/turns.h"

namespace leash::relay {
namespace {

// The robot is at full speed, on the lease of a frame that was captured at time zero. With a model
// of 350 ms its second frame after that is ripe, and with one of 150 ms its fifth.
class FramesTest : public ByHand {
 protected:
  void drive() {
    robot_ = &add_robot();
    Turns(fleet_, pool_, airtime_, 15s).plan(now_, 1, [](RobotLink&) {});
    // As on a short pool.
    robot_->turn.value().least_yield = INFINITY;
    robot_->outlook.held = {0, {robot_->timing.window(0).ends_s, 1}};
  }

  Claim claim(const Tier& tier, int frame) {
    now_ = kStart + frame * 66'667us + 3ms;
    hand_frame(*robot_);
    plan_frames(now_, *robot_, pool_, robot_->held.window.captured_s);
    return claim_of(now_, *robot_, tier, pool_);
  }

  RobotLink* robot_ = nullptr;
};

TEST_F(FramesTest, AFrameGetsNoSlotUntilItIsRipe) {
  const Tier& tier = add_tier(350ms, 40);
  drive();
  EXPECT_EQ(claim(tier, 1), Claim::kNone);
  EXPECT_EQ(claim(tier, 2), Claim::kBooked);
  EXPECT_EQ(claim(tier, 3), Claim::kBooked);
}

// The camera's phase is only a guess, so each of its frames could come just before the one asked
// for.
TEST_F(FramesTest, ARequestStandsUntilAFrameComes) {
  add_tier(100ms, 40);
  wire::Profile slow_camera = usual_profile();
  slow_camera.set_frame_period_us(200'000);
  RobotLink& robot = add_robot(slow_camera);
  Turns(fleet_, pool_, airtime_, 15s).plan(now_, 1, [](RobotLink&) {});
  replan_frames(now_, robot, pool_);
  const double from_s = robot.turn.value().due_s();
  ASSERT_GT(from_s, 0);
  for (int step = 0; step < 10; ++step) {
    replan_frames(now_ += 200ms, robot, pool_);
    EXPECT_EQ(robot.turn.value().due_s(), from_s);
  }
}

TEST_F(FramesTest, AFrameThatCouldNoLongerBeInTimeGetsNone) {
  const Tier& tier = add_tier(350ms, 40);
  drive();
  EXPECT_EQ(claim(tier, 2), Claim::kBooked);
  EXPECT_EQ(claim_of(now_ + 200ms, *robot_, tier, pool_), Claim::kNone);
}

TEST_F(FramesTest, ARobotWaitsForTheFasterTierThatItHasBooked) {
  const Tier& slow = add_tier(350ms, 40);
  const Tier& fast = add_tier(150ms, 4);
  drive();
  EXPECT_EQ(claim(slow, 2), Claim::kNone);
  EXPECT_EQ(claim(fast, 2), Claim::kNone);
  EXPECT_EQ(claim(fast, 5), Claim::kBooked);
  EXPECT_EQ(claim(slow, 5), Claim::kNone);
}

TEST_F(FramesTest, AFasterTierIsLeftToTheSlowBoardsThatHaveBookedIt) {
  const Tier& slow = add_tier(350ms, 40);
  const Tier& fast = add_tier(150ms, 1);
  for (int boards = 0; boards < 2; ++boards) add_robot(slow_board());
  drive();
  EXPECT_EQ(claim(slow, 2), Claim::kBooked);
  EXPECT_EQ(claim(fast, 5), Claim::kNone);
}

TEST_F(FramesTest, AVersionThatPinnedRobotsAreShortOfIsLeftToThem) {
  const Tier& usual = add_tier(350ms, 40);
  const Tier& next = add_tier(350ms, 3, "v2");
  const RobotLink& pinned = add_robot(pinned_to("v2"));
  drive();
  EXPECT_LT(claim(next, 2), Claim::kBooked);
  EXPECT_EQ(claim(usual, 3), Claim::kBooked);
  EXPECT_EQ(pinned.prospect.on(usual.id), nullptr);
}

}  // namespace
}  // namespace leash::relay
