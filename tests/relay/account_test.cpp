#include "relay/robots/account.h"

#include <gtest/gtest.h>

#include <limits>

namespace leash::relay {
namespace {

class AccountTest : public testing::Test {
 protected:
  AccountTest() {
    beat_.set_boot(1);
    beat_.set_instruction(1);
    advance(0s, 0);
  }

  void advance(Duration after, std::uint32_t to_mm) {
    now_ += after;
    beat_.set_advanced_mm(to_mm);
    account_.on_heartbeat(now_, beat_);
  }

  // To a relay that has never heard of the robot.
  void move_with(const wire::Ticket& ticket) {
    account_ = {};
    account_.on_heartbeat(now_, beat_);
    account_.take_over(now_, ticket);
  }

  [[nodiscard]] Duration waited() const { return now_ - account_.waiting_since(); }

  Instant now_{1h};
  wire::Heartbeat beat_;
  Account account_;
};

TEST_F(AccountTest, ATripsFirstMetreHasMoreToSpareWhereFewPlansSteerIt) {
  const auto owed = [&](double plan_m) {
    account_.owe_a_metre(plan_m);
    return account_.to_go_m();
  };
  EXPECT_NEAR(owed(0.13), 1.13, 0.01);
  EXPECT_NEAR(owed(0.6), 1.33, 0.01);
  EXPECT_NEAR(owed(1.5), 1.38, 0.01);
  advance(1s, 2000);
  EXPECT_NEAR(owed(1.5), 1.03, 0.01);
}

TEST_F(AccountTest, AWaitEndsOnlyAWholeMetreFromWhereTheRobotStood) {
  advance(1s, 1900);
  account_.owe_a_metre();
  advance(10s, 2800);
  EXPECT_EQ(waited(), 10s);
  EXPECT_NEAR(account_.to_go_m(), 0.125, 0.025);
  advance(1s, 2950);
  EXPECT_EQ(waited(), 0s);
}

TEST_F(AccountTest, TurningRoundIsNotProgress) {
  account_.owe_a_metre();
  advance(5s, 90);
  EXPECT_FALSE(account_.under_way());
  EXPECT_GE(account_.to_go_m(), 1);
  EXPECT_EQ(waited(), 5s);
  advance(1s, 500);
  EXPECT_TRUE(account_.under_way());
}

TEST_F(AccountTest, ANewInstructionKeepsTheWaitAndTheRestOfTheMetre) {
  account_.owe_a_metre();
  advance(1s, 500);
  const double to_go_m = account_.to_go_m();
  beat_.set_instruction(2);
  advance(10s, 0);
  EXPECT_EQ(waited(), 11s);
  EXPECT_EQ(account_.to_go_m(), to_go_m);
  EXPECT_TRUE(account_.under_way());
}

TEST_F(AccountTest, ATaskThatCameInLineIsOwedItsTurningRoundToo) {
  advance(1s, 2000);
  beat_.set_instruction(2);
  advance(1s, 0);
  account_.owe_a_metre();
  EXPECT_NEAR(account_.to_go_m(), 1.13, 0.01);
}

TEST_F(AccountTest, ATripAfterAParkBeginsANewWaitAndOwesNothing) {
  account_.owe_a_metre();
  beat_.set_instruction(0);
  advance(1s, 0);
  beat_.set_instruction(2);
  advance(10s, 0);
  EXPECT_EQ(waited(), 0s);
  EXPECT_EQ(account_.to_go_m(), 0);
}

TEST_F(AccountTest, AWaitCountsOnThroughARestart) {
  beat_.set_boot(2);
  advance(10s, 0);
  EXPECT_EQ(waited(), 10s);
}

TEST_F(AccountTest, ARobotSaysHowLongItHasWaitedButNotFromBeforeItsLastTurn) {
  account_ = {};
  beat_.set_waited_ms(4000);
  advance(60s, 30'000);
  EXPECT_EQ(waited(), 4s);
  account_.settle(now_, 0, 1);
  beat_.set_instruction(0);
  advance(0s, 0);
  beat_.set_instruction(2);
  advance(1s, 0);
  EXPECT_EQ(waited(), 1s);
}

TEST_F(AccountTest, AWaitBeginsWhateverTheFirstHeartbeatLeavesOut) {
  account_ = {};
  beat_.Clear();
  advance(1s, 0);
  EXPECT_EQ(account_.waiting_since(), now_);
}

TEST_F(AccountTest, AHoldStopsTheWaitWhereItWas) {
  advance(6s, 0);
  beat_.set_held_ms(0);
  for (int beats = 0; beats < 100; ++beats) advance(300ms, 0);
  EXPECT_EQ(waited(), 6s);
  beat_.clear_held_ms();
  advance(1s, 0);
  EXPECT_EQ(waited(), 7s);
  EXPECT_EQ(account_.debt(), 0);
}

TEST_F(AccountTest, ATicketCarriesTheWaitTheMetreAndTheDebt) {
  advance(1s, 2000);
  account_.settle(now_, 1.5, 1);
  account_.owe_a_metre();
  advance(7s, 2400);
  const Account before = account_;
  wire::Ticket ticket;
  account_.describe(now_, ticket);
  move_with(ticket);
  EXPECT_EQ(waited(), 7s);
  EXPECT_NEAR(account_.to_go_m(), before.to_go_m(), 0.001);
  EXPECT_NEAR(account_.debt(), 1.5, 0.001);
}

TEST_F(AccountTest, ATicketBringsNoMoreThanTheRobotCouldHaveEarnedAndClearsNoDebt) {
  account_.settle(now_, -1e9, 1);
  const double most_credit = account_.debt();
  EXPECT_GE(most_credit, -1);
  wire::Ticket forged;
  forged.set_owed_mm(std::numeric_limits<std::uint32_t>::max());
  forged.set_waiting_ms(std::numeric_limits<std::uint32_t>::max());
  forged.set_debt_milliturns(std::numeric_limits<std::int32_t>::min());
  move_with(forged);
  EXPECT_EQ(account_.debt(), most_credit);
  EXPECT_LT(account_.to_go_m(), 2.5);
  account_.settle(now_, 2, 1);
  const double debt = account_.debt();
  account_.take_over(now_, forged);
  EXPECT_EQ(account_.debt(), debt);
  EXPECT_EQ(waited(), 0s);
}

}  // namespace
}  // namespace leash::relay
