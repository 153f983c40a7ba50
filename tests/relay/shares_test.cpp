#include "relay/scheduler/shares.h"

#include <gtest/gtest.h>

#include "relay/scheduler/dispatcher.h"
#include "relay/timings.h"
#include "rig/switchboard.h"

namespace leash::relay {
namespace {

// Each robot needs two slots, and takes two seconds over its first metre.
class SharesTest : public testing::Test {
 protected:
  RobotLink& add(double weight) {
    const auto link = static_cast<LinkId>(++links_);
    fleet_.add(now_, link, {.name = std::to_string(links_), .weight = weight});
    RobotLink& robot = *fleet_.find(link);
    beat(robot);
    robot.prospect = {.tier = 1, .speed = 1, .need = 2, .call_s = 0.3, .metre_s = 2};
    return robot;
  }

  void beat(RobotLink& robot, int credit_ms = 0) {
    wire::Heartbeat message;
    message.set_sent_us(now_.time_since_epoch().count());
    message.set_epoch(1);
    message.set_instruction(1);
    message.set_motion(&robot == parked_ ? wire::PARKED : wire::DRIVING);
    message.set_credit_ms(credit_ms);
    *message.mutable_profile() = usual_profile();
    robot.on_heartbeat(now_, message);
  }

  // Each of the slots goes to the robot with most credit that could use another. Gives the mean
  // number that each robot had, once the share had settled.
  std::map<const RobotLink*, double> share_out(int slots) {
    constexpr int kSteps = 2000;
    std::map<const RobotLink*, double> had;
    for (int step = -kSteps; step < kSteps; ++step) {
      now_ += 100ms;
      std::vector<RobotLink*> bids;
      for (RobotLink& robot : fleet_.robots()) {
        beat(robot);
        if (robot.wanting(now_)) bids.insert(bids.end(), 2, &robot);
      }
      std::ranges::sort(bids, {}, [](const RobotLink* robot) { return -robot->standing.credit_s; });
      for (RobotLink* robot : bids | std::views::take(slots)) {
        shares_.pay(*robot, 0.1);
        if (step >= 0) had[robot] += 1.0 / kSteps;
      }
      shares_.settle(now_, fleet_, true);
    }
    return had;
  }

  void hear(double share) {
    shares_.follow(share);
    shares_.settle(now_, fleet_, false);
  }

  rig::Switchboard board_;
  rig::Port& port_ = board_.add("relay", wire::Role::kRelay);
  Fleet fleet_{port_};
  Shares shares_{15s};
  Instant now_{10h};
  int links_ = 0;
  const RobotLink* parked_ = nullptr;
};

TEST_F(SharesTest, FollowWeight) {
  const RobotLink& light = add(1);
  const RobotLink& heavy = add(3);
  add(4);
  auto had = share_out(2);
  EXPECT_NEAR(shares_.share(), 0.25, 0.01);
  EXPECT_NEAR(had[&light], 0.25, 0.01);
  EXPECT_NEAR(had[&heavy], 0.75, 0.01);
  EXPECT_FALSE(shares_.affords(heavy));
}

TEST_F(SharesTest, WhatOneRobotCannotUseGoesToTheOthers) {
  const RobotLink& light = add(1);
  const RobotLink& middling = add(3);
  const RobotLink& heavy = add(100);
  auto had = share_out(4);
  EXPECT_NEAR(shares_.share(), 0.5, 0.02);
  EXPECT_NEAR(had[&light], 0.5, 0.02);
  EXPECT_NEAR(had[&middling], 1.5, 0.02);
  EXPECT_NEAR(had[&heavy], 2, 0.02);
  EXPECT_TRUE(shares_.affords(heavy));
}

TEST_F(SharesTest, AParkedRobotEarnsNothingAndCostsNothing) {
  add(1);
  parked_ = &add(9);
  share_out(1);
  EXPECT_NEAR(shares_.share(), 1, 0.01);
  EXPECT_EQ(shares_.weight({}), 1);
  EXPECT_EQ(parked_->standing.credit_s, 0);
}

TEST_F(SharesTest, CreditRaisesBidsAndDebtLowersThem) {
  RobotLink& robot = add(1);
  hear(0.5);
  EXPECT_EQ(shares_.claim(now_, robot).factor, 1);
  shares_.pay(robot, 5);
  EXPECT_LT(shares_.claim(now_, robot).factor, 0.9);
  shares_.pay(robot, -10);
  EXPECT_GT(shares_.claim(now_, robot).factor, 1.1);
}

TEST_F(SharesTest, ATurnIsDueInTimeToKeepTheWaitUnlessADebtPutsItOff) {
  RobotLink& robot = add(1);
  hear(0.5);
  const Instant due = shares_.due(now_, robot);
  EXPECT_GT(due, now_ + 8s);
  EXPECT_LT(due, now_ + 13s);
  shares_.pay(robot, 5);
  EXPECT_EQ(shares_.due(now_, robot), due) << "a few short turns will pay that back";
  shares_.pay(robot, 25);
  EXPECT_GT(shares_.due(now_, robot), due + 10s);
}

TEST_F(SharesTest, ARobotThatIsOwedMuchIsDueSooner) {
  RobotLink& robot = add(1);
  hear(0.5);
  const Instant due = shares_.due(now_, robot);
  shares_.pay(robot, -20);
  EXPECT_LT(shares_.due(now_, robot), due - 5s);
}

TEST_F(SharesTest, ARobotIsOwedItsMetre) {
  RobotLink& robot = add(1);
  hear(0.5);
  EXPECT_FALSE(shares_.claim(now_, robot).owed);
  robot.turn = {.owed_m = 1, .owed_until = now_ + 1min};
  EXPECT_TRUE(shares_.claim(now_, robot).owed);
  shares_.pay(robot, 100);
  EXPECT_FALSE(shares_.claim(now_, robot).owed) << "deep in debt";
}

TEST_F(SharesTest, ARobotBringsItsDebtButNoMoreCreditThanItCouldHaveEarned) {
  RobotLink& robot = add(1);
  hear(0.5);
  beat(robot, -3000);
  shares_.on_attached(now_, robot);
  EXPECT_EQ(robot.standing.credit_s, -3);
  now_ += 10s;
  beat(robot, 1'000'000);
  shares_.on_attached(now_, robot);
  EXPECT_EQ(robot.standing.credit_s, 2);
}

TEST_F(SharesTest, ARefusedCallIsRefundedButAProbeWasFree) {
  RobotLink& robot = add(1);
  Pool pool(port_);
  Counts counts;
  Dispatcher dispatcher(fleet_, pool, shares_, counts, [](Instant, RobotLink&) {});
  shares_.pay(robot, 0.35);
  dispatcher.on_refused(now_, robot, {.probe = true});
  EXPECT_EQ(robot.standing.credit_s, -0.35);
  dispatcher.on_refused(now_, robot, {.cost_s = 0.35});
  EXPECT_EQ(robot.standing.credit_s, 0);
}

}  // namespace
}  // namespace leash::relay
