#include "relay/robots/trust.h"

#include <gtest/gtest.h>

namespace leash::relay {
namespace {

TEST(Trust, IsDoubtedAfterTwoFailuresInARowAndLostAfterEightLatePlans) {
  Trust trust;
  for (int failures = 1; failures <= 20; ++failures) {
    trust.add_failure(wire::TOO_LATE);
    EXPECT_EQ(trust.vouches(), failures < 2);
    EXPECT_EQ(trust.lost(), failures >= 8);
  }
  EXPECT_EQ(trust.cause(), wire::TOO_LATE);
  EXPECT_FALSE(trust.proven());
}

TEST(Trust, OnePlanThatDrivesRestoresIt) {
  Trust trust;
  for (int call = 0; call < 200; ++call) trust.add_failure(wire::MODEL_FAILS);
  trust.add_success();
  EXPECT_TRUE(trust.vouches());
  EXPECT_TRUE(trust.proven());
  EXPECT_FALSE(trust.lost());
}

TEST(Trust, OnlyTrialsThatCostOthersGrowRarer) {
  Trust trust;
  for (const Duration gap : {4s, 15s, 15s}) {
    trust.add_trial(true);
    EXPECT_EQ(trust.trial_gap(true), gap);
    EXPECT_EQ(trust.trial_gap(false), 1s);
  }
  trust.add_trial(false);
  EXPECT_EQ(trust.trial_gap(true), 1s);
}

TEST(Trust, ARobotThatIsForgivenGetsCallsButCastsNoBlame) {
  Trust trust;
  for (int call = 0; call < 4; ++call) trust.add_failure(wire::MODEL_FAILS, "no such aisle");
  ASSERT_TRUE(trust.lost());
  EXPECT_EQ(trust.reason(), "no such aisle");
  trust.forgive();
  EXPECT_FALSE(trust.lost());
  EXPECT_FALSE(trust.vouches());
  EXPECT_EQ(trust.cause(), wire::NO_CAUSE);
  EXPECT_EQ(trust.reason(), "");
}

}  // namespace
}  // namespace leash::relay
