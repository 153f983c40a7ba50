#include "relay/breaker.h"

#include <gtest/gtest.h>

namespace leash::relay {
namespace {

TEST(Breaker, IsOutOnceItsFailuresWeighOne) {
  Breaker breaker;
  for (int failures = 1; failures <= 20; ++failures) {
    breaker.add_failure({}, wire::TOO_LATE, 1.0 / 8);
    EXPECT_EQ(breaker.out(), failures >= 8);
  }
  EXPECT_EQ(breaker.cause(), wire::TOO_LATE);
  EXPECT_FALSE(breaker.doubted());
}

TEST(Breaker, AFailureOfUnknownCauseOnlyCastsDoubt) {
  Breaker breaker;
  for (int call = 0; call < 20; ++call) breaker.add_failure({}, wire::MODEL_FAILS, 0);
  EXPECT_TRUE(breaker.doubted());
  EXPECT_FALSE(breaker.out());
  EXPECT_EQ(breaker.cause(), wire::NO_CAUSE);
}

TEST(Breaker, OneSuccessClosesItAndARelapseSoonOpensIt) {
  Breaker breaker;
  for (int call = 0; call < 200; ++call) breaker.add_failure({}, wire::MODEL_FAILS, 0.55);
  breaker.forget_lateness();
  EXPECT_TRUE(breaker.out());
  breaker.add_success(Instant(1s));
  EXPECT_FALSE(breaker.out() || breaker.doubted());
  breaker.add_failure(Instant(2s), wire::TOO_LATE, 0.55);
  EXPECT_TRUE(breaker.out());
  breaker.forget_lateness();
  EXPECT_FALSE(breaker.out());
}

TEST(Breaker, TakesFalseNewsOfAMendEverMoreRarely) {
  Breaker breaker;
  int taken = 0;
  for (Instant now; now < Instant(60s); now += 100ms) {
    breaker.add_failure(now, wire::MODEL_FAILS, 1, "no such aisle");
    ASSERT_EQ(breaker.reason(), "no such aisle");
    if (!breaker.take_news_of_mend(now)) continue;
    ++taken;
    EXPECT_FALSE(breaker.out());
    EXPECT_EQ(breaker.reason(), "");
  }
  EXPECT_EQ(taken, 5);
}

}  // namespace
}  // namespace leash::relay
