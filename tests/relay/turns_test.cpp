#include "relay/scheduler/turns.h"

#include "relay/by_hand.h"

namespace leash::relay {
namespace {

// A model of 350 ms takes about 2.7 slots for each turn. Robots in turn drive at 1 m/s.
class TurnsTest : public ByHand {
 protected:
  void run_for(Duration time) {
    for (const Instant end = now_ + time; now_ < end;) {
      now_ += 20ms;
      for (RobotLink& robot : fleet_.robots()) {
        if (robot.turn) {
          driven_s_[&robot] += 0.02;
          if (&robot != stuck_) says(robot).set_advanced_mm(says(robot).advanced_mm() + 20);
        }
        hear(robot);
      }
      // No frames come, so idle slots say nothing of the bookings.
      for (Tier& tier : pool_.tiers()) tier.fill = fill_;
      turns_.plan(now_, usable_, [](RobotLink&) {});
    }
  }

  RobotLink& line_up(Duration waited, const wire::Profile& profile = usual_profile()) {
    now_ -= waited;
    RobotLink& robot = add_robot(profile);
    now_ += waited;
    return robot;
  }

  void hold(const RobotLink& robot, bool held) {
    says(robot).set_motion(held ? wire::PARKED : wire::WAITING);
    held ? says(robot).set_held_ms(0) : says(robot).clear_held_ms();
  }

  RobotLink& arrive_with(const wire::Ticket& ticket) {
    RobotLink& robot = add_robot();
    *says(robot).mutable_ticket() = ticket;
    hear(robot);
    turns_.on_attached(now_, robot);
    return robot;
  }

  int in_turn() {
    return static_cast<int>(std::ranges::count_if(
        fleet_.robots(), [](const RobotLink& robot) { return robot.turn.has_value(); }));
  }

  Turns turns_{fleet_, pool_, airtime_, 15s};
  std::map<const RobotLink*, double> driven_s_;
  const RobotLink* stuck_ = nullptr;
  double usable_ = 1;
  double fill_ = 1;
};

TEST_F(TurnsTest, TheMostOverdueStartFirstAndOnlyAsManyAsHaveRoom) {
  const Tier& tier = add_tier(350ms, 3);
  const RobotLink& second = line_up(20s);
  const RobotLink& first = line_up(21s);
  const RobotLink& third = line_up(19s);
  run_for(20ms);
  EXPECT_TRUE(first.turn && !second.turn && !third.turn);
  EXPECT_TRUE(tier.is_short);
  while (first.turn) run_for(20ms);
  EXPECT_TRUE(second.turn && !third.turn) << "the room is handed on at once";
  EXPECT_GT(driven_s_[&first], 1) << "its metre";
}

TEST_F(TurnsTest, SmallTurnsOvertakeOnlyForTheSlotsThatLargeOnesLeaveOver) {
  add_tier(350ms, 4);
  wire::Profile cheap = usual_profile();
  cheap.set_expire_after_us(1'500'000);
  const RobotLink& first = line_up(21s);
  const RobotLink& second = line_up(20s);
  for (int robot = 0; robot < 10; ++robot) line_up(0s, cheap);
  run_for(100ms);
  EXPECT_TRUE(first.turn && !second.turn);
  EXPECT_GE(in_turn(), 3);
  while (first.turn) run_for(20ms);
  EXPECT_TRUE(second.turn) << "the room is handed on at once";
}

TEST_F(TurnsTest, NobodyWaitsOrStopsIfTheSlotsAreEnoughForAll) {
  const Tier& tier = add_tier(350ms, 30);
  for (int robot = 0; robot < 10; ++robot) add_robot();
  run_for(60s);
  for (const RobotLink& robot : fleet_.robots()) EXPECT_NEAR(driven_s_[&robot], 60, 0.021);
  EXPECT_FALSE(tier.is_short);
}

TEST_F(TurnsTest, TimeInTurnFollowsWeightAndAParkedRobotTakesNone) {
  add_tier(350ms, 11);
  const RobotLink& parked = add_robot(usual_profile(), 9);
  says(parked).set_motion(wire::PARKED);
  const RobotLink& heavy = add_robot(usual_profile(), 2);
  for (int robot = 0; robot < 17; ++robot) add_robot();
  const RobotLink& light = add_robot();
  run_for(300s);
  EXPECT_NEAR(driven_s_[&light] / 300, 0.2, 0.02);
  EXPECT_NEAR(driven_s_[&heavy] / 300, 0.4, 0.04);
  EXPECT_EQ(driven_s_[&parked], 0);
  EXPECT_EQ(parked.standing.account.debt(), 0);
}

TEST_F(TurnsTest, ADebtShortensATurnAndCreditLengthensIt) {
  add_tier(350ms, 9);
  std::vector<RobotLink*> robots;
  for (const double debt : {1, 0, -1}) {
    robots.push_back(&line_up(5s));
    robots.back()->standing.account.settle(now_, debt, 1);
  }
  for (int robot = 0; robot < 7; ++robot) add_robot();
  run_for(12s);
  EXPECT_LT(driven_s_[robots[0]], 0.9 * driven_s_[robots[1]]);
  EXPECT_GT(driven_s_[robots[2]], 1.1 * driven_s_[robots[1]]);
}

TEST_F(TurnsTest, ARobotThatNeverGetsItsMetreGetsAboutItsShare) {
  add_tier(350ms, 3);
  stuck_ = &add_robot();
  for (int robot = 0; robot < 4; ++robot) add_robot();
  run_for(600s);
  EXPECT_NEAR(driven_s_[stuck_] / 600, 0.2, 0.1);
}

TEST_F(TurnsTest, ABacklogEndsNoTurnBeforeItsMetre) {
  add_tier(350ms, 3);
  const RobotLink& driving = add_robot();
  run_for(20ms);
  for (int robot = 0; robot < 20; ++robot) line_up(10min);
  run_for(1s);
  EXPECT_TRUE(driving.turn);
  EXPECT_EQ(in_turn(), 1);
}

TEST_F(TurnsTest, TheLastToBeginAreEndedIfSlotsAreLost) {
  add_tier(350ms, 30);
  const RobotLink& first = add_robot();
  run_for(20ms);
  for (int robot = 0; robot < 19; ++robot) add_robot();
  run_for(20ms);
  const int before = in_turn();
  usable_ = 0.3;
  run_for(20ms);
  EXPECT_NEAR(in_turn(), 0.3 * before, 1.5);
  EXPECT_TRUE(first.turn);
}

TEST_F(TurnsTest, ARobotThatNeedsMoreThanThePoolHasDrivesAlone) {
  add_tier(350ms, 1);
  for (int robot = 0; robot < 2; ++robot) add_robot();
  run_for(1s);
  EXPECT_EQ(in_turn(), 1);
}

TEST_F(TurnsTest, AFullVersionHoldsUpNoRobotOfAnother) {
  add_tier(350ms, 30);
  add_tier(350ms, 5, "v2");
  for (int robot = 0; robot < 4; ++robot) line_up(1min, pinned_to("v2"));
  run_for(20ms);
  ASSERT_EQ(in_turn(), 2);
  fill_ = 0.8;  // They no longer quite fit.
  const RobotLink& other = add_robot(pinned_to("v1"));
  run_for(20ms);
  EXPECT_TRUE(other.turn);
}

TEST_F(TurnsTest, VersionsStayApartHoweverManyTiersHaveComeAndGone) {
  add_tier(350ms, 3);
  add_tier(350ms, 3, "v0");
  for (int robot = 0; robot < 2; ++robot) line_up(1min, pinned_to("v1"));
  for (int tiers = 0; tiers < 100; ++tiers) {
    const LinkId server = add_tier(350ms, 3, "v2").idle_server(now_)->channel.link();
    RobotLink& robot = add_robot(pinned_to("v2"));
    for (RobotLink& each : fleet_.robots()) hear(each);
    turns_.plan(now_, 1, [](RobotLink&) {});
    EXPECT_TRUE(robot.turn) << tiers;
    fleet_.forget(now_, robot.channel.link());
    pool_.forget(now_, server);
    pool_.sweep(now_);
  }
}

TEST_F(TurnsTest, AFastTierIsLeftToTheSlowBoardsThatNeedIt) {
  const Tier& slow = add_tier(350ms, 30);
  const Tier& fast = add_tier(150ms, 3);
  const RobotLink& usual = add_robot();
  run_for(20ms);
  EXPECT_EQ(usual.turn->tier, fast.id) << "while nobody needs it";
  const RobotLink& first = add_robot(slow_board());
  const RobotLink& second = add_robot(slow_board());
  run_for(20ms);
  ASSERT_TRUE(usual.turn && first.turn && second.turn);
  EXPECT_EQ(first.turn->tier, fast.id);
  EXPECT_EQ(second.turn->tier, fast.id);
  EXPECT_EQ(usual.turn->tier, slow.id);
}

TEST_F(TurnsTest, AHoldKeepsItsPlaceInLineAndGainsNone) {
  add_tier(350ms, 3);
  RobotLink& held = line_up(5s);
  hear(held);
  hold(held, true);
  run_for(60s);
  EXPECT_EQ(driven_s_[&held], 0);
  hold(held, false);
  const RobotLink& ahead = line_up(6s);
  const RobotLink& behind = line_up(4s);
  run_for(20ms);
  ASSERT_TRUE(ahead.turn);
  while (ahead.turn) run_for(20ms);
  EXPECT_TRUE(held.turn && !behind.turn);
}

TEST_F(TurnsTest, HoldsInMidTurnEarnNoCredit) {
  add_tier(350ms, 3);
  const RobotLink& held = line_up(1s);
  for (int robot = 0; robot < 4; ++robot) add_robot();
  run_for(200ms);
  ASSERT_TRUE(held.turn);
  hold(held, true);
  run_for(20ms);
  EXPECT_EQ(in_turn(), 1) << "another has its slots";
  EXPECT_FALSE(held.turn);
  EXPECT_GE(held.standing.account.debt(), 0);
  for (int holds = 0; holds < 300; ++holds) {
    hold(held, false);
    run_for(980ms);
    hold(held, true);
    run_for(20ms);
  }
  EXPECT_LT(driven_s_[&held], 300 / 5);
  EXPECT_GT(driven_s_[&held], 300 / 17) << "a metre in each wait";
}

TEST_F(TurnsTest, ATicketCarriesATurnPastTheLineAndDoesNotProlongIt) {
  add_tier(350ms, 3);
  RobotLink& before = line_up(1s);
  for (int robot = 0; robot < 3; ++robot) add_robot();
  run_for(1s);
  const Turn turn = before.turn.value();
  wire::Ticket ticket;
  Turns::describe(now_, before, ticket);
  fleet_.forget(now_, before.channel.link());
  const RobotLink& after = arrive_with(ticket);
  run_for(20ms);
  ASSERT_TRUE(after.turn);
  EXPECT_EQ(in_turn(), 1);
  EXPECT_EQ(after.turn->began, turn.began);
  EXPECT_NEAR(after.turn->granted_s, turn.granted_s, 0.001);
}

TEST_F(TurnsTest, ATicketCarriesAPlaceInLineAndADebt) {
  add_tier(350ms, 3);
  RobotLink& before = line_up(9s);
  before.standing.account.settle(now_ - 9s, 0.5, 1);
  wire::Ticket ticket;
  Turns::describe(now_, before, ticket);
  fleet_.forget(now_, before.channel.link());
  line_up(8s);
  const RobotLink& after = arrive_with(ticket);
  EXPECT_FALSE(after.turn);
  EXPECT_EQ(after.standing.account.debt(), 0.5);
  run_for(20ms);
  EXPECT_TRUE(after.turn);
}

}  // namespace
}  // namespace leash::relay
