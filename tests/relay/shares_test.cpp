#include "relay/shares.h"

#include <gtest/gtest.h>

namespace leash::relay {
namespace {

constexpr double kNeed = 2.5;

Demand light_and_heavy() {
  Demand demand;
  for (int i = 0; i < 100; ++i) demand.add(1, kNeed);
  for (int i = 0; i < 10; ++i) demand.add(5, kNeed);
  return demand;
}

TEST(Shares, FollowWeightsWhileNobodyHasEnough) {
  const double level = light_and_heavy().level(30);
  EXPECT_NEAR(share_at(level, 1, kNeed), 0.2, 0.001);
  EXPECT_NEAR(share_at(level, 5, kNeed), 1.0, 0.001);
}

TEST(Shares, WhatAHeavyRobotCannotUseGoesToTheOthers) {
  const double level = light_and_heavy().level(125);
  EXPECT_DOUBLE_EQ(share_at(level, 5, kNeed), kNeed);
  EXPECT_NEAR(share_at(level, 1, kNeed), 1.0, 0.001);
}

TEST(Shares, TheLevelRisesWithEverySlot) {
  const Demand demand = light_and_heavy();
  for (int slots = 0; slots < 500; ++slots) {
    EXPECT_LT(demand.level(slots), demand.level(slots + 1)) << slots;
  }
}

TEST(Shares, TooFewSlotsForOneRobotAreGivenUpToAPoolThatHasNearlyEnough) {
  Demand demand;
  demand.add(1, kNeed);
  EXPECT_LT(demand.bid(2), demand.bid(0));
}

TEST(Shares, SuitorsEarnAnEmptyPoolOnlyItsFirstSlots) {
  Demand courted;
  for (int i = 0; i < 100; ++i) courted.add_suitor(1, kNeed);
  const double busy = light_and_heavy().bid(50);
  EXPECT_LT(courted.bid(3), busy);
  EXPECT_GT(courted.bid(4), busy);
}

}  // namespace
}  // namespace leash::relay
