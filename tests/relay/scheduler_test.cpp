#include "relay/scheduler/scheduler.h"

#include "relay/market.h"

namespace leash::relay {
namespace {

class SchedulerTest : public Market {
 protected:
  wire::Need need_for(const Tier& tier) {
    scheduler_.sweep(now_, 1, {});
    wire::Need need;
    scheduler_.describe(*pool_.tier(tier.id)->idle_server(now_), need);
    return need;
  }

  // The robot's first frame took so long to come. Then a second passes with no other.
  const RobotLink& after_a_frame(Duration late) {
    RobotLink& robot = add_robot();
    hand_frame(robot, late);
    wire::Heartbeat beat = robot.last();
    beat.set_sent_us(1'100'000);
    *beat.mutable_profile() = usual_profile();
    robot.prospect.generation = 0;
    robot.on_heartbeat(now_ + 1100ms, beat);
    scheduler_.on_heartbeat(now_ + 1100ms, robot);
    return robot;
  }

  Tier& tier_ = add_tier(350ms, 20, 0.6);
  Counts counts_;
  Scheduler scheduler_{fleet_, pool_, counts_, 15s, 1, [](Instant, RobotLink&) {}};
};

TEST_F(SchedulerTest, LevelsAreSlotsForEachUnitOfWeight) {
  for (int robot = 0; robot < 10; ++robot) add_robot();
  const wire::Need need = need_for(tier_);
  EXPECT_EQ(need.slots(), 20);
  EXPECT_NEAR(need.level_with_one_more(), 2.1, 0.02);
  EXPECT_NEAR(need.level_with_one_less(), 1.9, 0.02);
  EXPECT_FLOAT_EQ(need.price(), static_cast<float>(tier_.price.steady()));
}

TEST_F(SchedulerTest, ARelayWithNoRobotsHasAHighLevelAndNamesNoPrice) {
  const wire::Need need = need_for(tier_);
  EXPECT_GT(need.level_with_one_less(), 100);
  EXPECT_EQ(need.price(), 0);
}

TEST_F(SchedulerTest, PinnedRobotsLowerTheLevelForTheirVersionAlone) {
  const Tier& next = add_tier(350ms, 3, 0.6, "v2");
  wire::Profile pinned = usual_profile();
  pinned.set_model_version("v2");
  for (int robot = 0; robot < 8; ++robot) add_robot(pinned);
  EXPECT_NEAR(need_for(next).level_with_one_more(), 0.5, 0.02);
  EXPECT_NEAR(need_for(tier_).level_with_one_more(), 3, 0.02);
}

TEST_F(SchedulerTest, TheMarkupHoldsOnlyWhileARobotWaitsInLine) {
  scheduler_.steer(now_);
  EXPECT_EQ(tier_.markup, 1);
  scheduler_.on_heartbeat(now_, add_robot());
  scheduler_.steer(now_);
  EXPECT_DOUBLE_EQ(tier_.markup, 1 / tier_.price.steady());
}

TEST_F(SchedulerTest, NobodyWaitsInLineIfTheSlotsAreEnoughForAll) {
  RobotLink& robot = add_robot();
  scheduler_.sweep(now_, 1, {});
  scheduler_.on_heartbeat(now_, robot);
  EXPECT_TRUE(robot.in_turn);
}

TEST_F(SchedulerTest, TheShareThatAServerQuotesCanPayForDrivingAllTheTime) {
  for (int others = 0; others < 30; ++others) add_robot();
  RobotLink& robot = add_robot();
  wire::Offer offer;
  for (const double needs : {0.5, 1.5}) {
    offer.set_share(static_cast<float>(needs * robot.prospect.need));
    scheduler_.on_offer(now_, *tier_.idle_server(now_), offer);
    scheduler_.sweep(now_, 1, {});
    scheduler_.on_heartbeat(now_, robot);
    EXPECT_EQ(robot.in_turn, needs > 1);
  }
}

TEST_F(SchedulerTest, ARobotThatOneLateFrameMadeSeemToCrawlIsAskedForAnother) {
  const RobotLink& late = after_a_frame(130ms);
  ASSERT_TRUE(late.may_bid());
  ASSERT_LT(late.usefulness(), 1);
  EXPECT_FALSE(late.in_turn);
  EXPECT_TRUE(late.send_from_s);
  EXPECT_FALSE(after_a_frame(3ms).send_from_s) << "this one just waits for its turn";
}

}  // namespace
}  // namespace leash::relay
