#include "relay/robots/trust.h"

#include <gtest/gtest.h>

namespace leash::relay {
namespace {

TEST(Trust, IsDoubtedAfterTwoFailuresInARowAndLostAfterEight) {
  Trust trust;
  for (int failures = 1; failures <= 20; ++failures) {
    trust.add_failure(Instant(failures * 1s), wire::OVER_LIMITS);
    EXPECT_EQ(trust.vouches(), failures < 2);
    EXPECT_EQ(trust.lost(), failures >= 8);
  }
  EXPECT_EQ(trust.failing_since(), Instant(1s));
  EXPECT_EQ(trust.cause(), wire::OVER_LIMITS);
  EXPECT_FALSE(trust.proven());
}

TEST(Trust, OnePlanThatDrivesRestoresIt) {
  Trust trust;
  for (int call = 0; call < 200; ++call) trust.add_failure(Instant(), wire::MODEL_FAILS);
  trust.add_success();
  EXPECT_TRUE(trust.vouches());
  EXPECT_TRUE(trust.proven());
  EXPECT_FALSE(trust.lost());
}

}  // namespace
}  // namespace leash::relay
