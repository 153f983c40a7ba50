#include "relay/scheduler/fairness/shares.h"

#include "relay/by_hand.h"

namespace leash::relay {
namespace {

constexpr double kNeed = 2.5;

// Each robot needs 2.5 slots, and takes two seconds over its first metre.
class SharesTest : public ByHand {
 protected:
  RobotLink& add(int count, double weight, const wire::Profile& profile = usual_profile()) {
    for (int i = 0; i < count; ++i) {
      RobotLink& robot = *robots_.emplace_back(&add_robot(profile, weight));
      robot.prospect.need = kNeed;
      robot.prospect.metre_s = 2;
    }
    return *robots_.back();
  }

  // The slots that its rhythm takes, in the mean.
  double share_of(const RobotLink& robot, double usable = 1) {
    shares_.divide(robots_, pool_, usable);
    const Rhythm rhythm = shares_.rhythm(robot);
    return kNeed * rhythm.turn_s / (rhythm.turn_s + rhythm.gap_s);
  }

  Instant due(const RobotLink& robot) {
    shares_.divide(robots_, pool_, 1);
    return due_at(robot, shares_.rhythm(robot));
  }

  Shares shares_{15s};
  std::vector<RobotLink*> robots_;
};

TEST_F(SharesTest, FollowWeightsWhileNobodyHasEnough) {
  add_tier(350ms, 30);
  const RobotLink& light = add(100, 1);
  const RobotLink& heavy = add(10, 5);
  EXPECT_NEAR(share_of(light), 0.2, 0.001);
  EXPECT_NEAR(share_of(heavy), 1.0, 0.001);
  EXPECT_NEAR(share_of(heavy, 0.5), 0.5, 0.001) << "the relay can feed half of its slots";
}

TEST_F(SharesTest, WhatAHeavyRobotCannotUseGoesToTheOthers) {
  add_tier(350ms, 125);
  const RobotLink& light = add(100, 1);
  const RobotLink& heavy = add(10, 5);
  EXPECT_NEAR(share_of(heavy), kNeed, 0.001);
  EXPECT_NEAR(share_of(light), 1.0, 0.001);
}

TEST_F(SharesTest, WhatIsLeftPassesDownThroughEveryWeight) {
  add_tier(350ms, 12);
  const RobotLink& light = add(1, 1);
  for (const double weight : {8, 64, 512, 4096}) add(1, weight);
  EXPECT_NEAR(share_of(light), 12 - 4 * kNeed, 0.001);
}

TEST_F(SharesTest, RiseWithEverySlot) {
  add_tier(350ms, 250);
  const RobotLink& light = add(100, 1);
  add(10, 5);
  for (int slots = 1; slots < 250; ++slots) {
    EXPECT_LT(share_of(light, slots / 250.0), share_of(light, (slots + 1) / 250.0)) << slots;
  }
}

TEST_F(SharesTest, PinnedRobotsShareTheirVersionAndLeaveTheRestToTheOthers) {
  add_tier(350ms, 30);
  add_tier(350ms, 2, "v2");
  const RobotLink& pinned = add(10, 1, pinned_to("v2"));
  const RobotLink& other = add(20, 1);
  EXPECT_NEAR(share_of(pinned), 0.2, 0.001);
  EXPECT_NEAR(share_of(other), 1.5, 0.001);
}

TEST_F(SharesTest, ATaskMayAskForLessThanItsKeyAllowsButNeverMore) {
  add_tier(350ms, 3);
  add(1, 2);
  RobotLink& robot = add(1, 4);
  for (const auto& [asked, share] :
       {std::pair(1.F, 1.0), {9, 2}, {INFINITY, 2}, {NAN, 2}, {-1, 2}}) {
    says(robot).set_weight(asked);
    hear(robot);
    EXPECT_NEAR(share_of(robot), share, 0.001) << asked;
  }
}

TEST_F(SharesTest, ATurnIsDueInTimeToKeepTheWaitUnlessADebtPutsItOff) {
  add_tier(350ms, 5);
  RobotLink& robot = add(10, 1);
  EXPECT_GT(due(robot), now_ + 8s);
  robot.standing.account.settle(now_, 0, 1);
  const Instant usual = due(robot);
  EXPECT_LT(usual, now_ + 13s);
  robot.standing.account.settle(now_, 1, 1);
  EXPECT_EQ(due(robot), usual) << "a few short turns will pay that back";
  robot.standing.account.settle(now_, 5, 1);
  EXPECT_GT(due(robot), usual + 10s);
}

TEST_F(SharesTest, CreditThatNoLongerTurnCanRepayBringsTheNextForward) {
  add_tier(350ms, 5);
  RobotLink& robot = add(10, 1);
  const Instant usual = due(robot);
  robot.standing.account.settle(now_ - 5s, -0.3, 1);
  EXPECT_EQ(due(robot), usual) << "a longer turn will repay that";
  robot.standing.account.settle(now_ - 5s, 0, 0);
  EXPECT_LT(due(robot), usual - 3s);
  EXPECT_GT(due(robot), usual - 5s);
}

TEST_F(SharesTest, OneThatCannotBuyAMetreInTimeHasLongerGapsAndNoShorterTurns) {
  add_tier(350ms, 5);
  const RobotLink& robot = add(50, 1);
  EXPECT_NEAR(share_of(robot), 0.1, 0.001);
  EXPECT_EQ(shares_.rhythm(robot).turn_s, 2);
}

}  // namespace
}  // namespace leash::relay
