#include "relay/scheduler/appraisal.h"

#include "relay/market.h"

namespace leash::relay {
namespace {

// The robot is at full speed, on the lease of a frame that was captured at time zero. With a model
// of 350 ms, frames from about 0.12 s on are ripe.
class AppraisalTest : public Market {
 protected:
  // Over the tier's fare.
  double bid(const Tier& tier, double captured_s, const Claim& claim = {}) {
    robot_.outlook.held = {0, {robot_.timing.window(0).ends_s, 1}};
    const double time_s = captured_s + robot_.timing.uplink_s();
    Tier::Bid made;
    Appraisal(robot_, pool_, claim, robot_.timing.window(captured_s), time_s).bid(tier, made);
    return made.value / tier.fare();
  }

  Tier& tier_ = add_tier(350ms, 40, 0.3);
  RobotLink& robot_ = add_robot();
};

TEST_F(AppraisalTest, ARipeFrameAtFullSpeedIsWorthItsServerTime) {
  EXPECT_NEAR(bid(tier_, 0.14) * tier_.price.value(), 1, 0.05);
  EXPECT_DOUBLE_EQ(bid(tier_, 0.14, {.factor = 2}), 2 * bid(tier_, 0.14));
}

TEST_F(AppraisalTest, AnUnripeFrameDoesNotPayItsFareEvenWithAStrongClaim) {
  EXPECT_LT(bid(tier_, 0.06), 0.8);
  EXPECT_EQ(bid(tier_, 0.06, {.factor = 2}), bid(tier_, 0.06));
}

TEST_F(AppraisalTest, TheMarkupLowersOnlyUnripeBids) {
  const double unripe = bid(tier_, 0.08);
  const double ripe = bid(tier_, 0.16);
  EXPECT_GT(unripe, 0);
  tier_.markup = 2;
  EXPECT_DOUBLE_EQ(bid(tier_, 0.08), unripe / 2);
  EXPECT_EQ(bid(tier_, 0.16), ripe);
}

TEST_F(AppraisalTest, AnOwedFrameBeatsThePriceOnceItIsRipe) {
  set_price(tier_, 1);
  EXPECT_LT(bid(tier_, 0.3), 1);
  EXPECT_GT(bid(tier_, 0.3, {.owed = true}), 1.2);
  EXPECT_LT(bid(tier_, 0.06, {.owed = true}), 1);
}

TEST_F(AppraisalTest, AVersionThatPinnedRobotsAreShortOfIsLeftToThem) {
  Tier& other = add_tier(350ms, 4, 0.5, "v2");
  EXPECT_GT(bid(other, 0.6), 0);
  other.has_pinned = true;
  EXPECT_EQ(bid(other, 0.6), 0);
  set_price(other, 0.2);
  EXPECT_GT(bid(other, 0.6), 0);
}

}  // namespace
}  // namespace leash::relay
