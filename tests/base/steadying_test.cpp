// The small types that steady a flag, a wait or a measurement.
#include <gtest/gtest.h>

#include <utility>

#include "base/backoff.h"
#include "base/fading_mean.h"
#include "base/hysteresis.h"
#include "base/quickest.h"

namespace leash {
namespace {

TEST(Hysteresis, AValueBetweenTheBoundsChangesNothing) {
  Hysteresis flag(2, 1);
  for (const auto& [value, on] :
       {std::pair(1.9, false), {2.0, true}, {1.1, true}, {1.0, false}, {1.9, false}}) {
    EXPECT_EQ(flag.update(value), on) << value;
    EXPECT_EQ(flag.on(), on) << value;
  }
}

TEST(Backoff, DoublesUpToItsLimitAndStartsAgainOnceCleared) {
  Backoff backoff(150ms, 1s);
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(backoff.is_clear());
    EXPECT_EQ(backoff.wait(), 0s);
    for (const Duration wait : {150ms, 300ms, 600ms, 1000ms, 1000ms}) {
      EXPECT_EQ(backoff.lengthen(), wait);
      EXPECT_EQ(backoff.is_longest(), wait == 1s);
    }
    backoff.clear();
  }
}

TEST(Backoff, ShortensByHalvesToItsFirstWaitAndThenClears) {
  Backoff backoff(150ms, 1s);
  backoff.set_longest();
  for (const Duration wait : {1000ms, 500ms, 250ms, 150ms, 0ms, 0ms}) {
    EXPECT_EQ(backoff.wait(), wait);
    backoff.shorten();
  }
}

TEST(FadingMean, EachSampleClosesItsShareOfTheGap) {
  FadingMean<> mean;
  for (const double expected : {4.0, 7.0, 9.25}) {
    mean.add(16, 4);
    EXPECT_EQ(mean.get(), expected);
  }
  mean.add(-3, 1);
  EXPECT_EQ(mean.get(), -3);
}

TEST(FadingMean, FollowsDurationsBothWays) {
  FadingMean<Duration> mean;
  mean.set(80ms);
  mean.add(0ms, 8);
  EXPECT_EQ(mean.get(), 70ms);
  mean.add(150ms, 8);
  EXPECT_EQ(mean.get(), 80ms);
}

TEST(Quickest, IgnoresAStallAndFollowsALongerPath) {
  Quickest<3> quickest(1ms);
  for (const auto& [time, least] : {std::pair(50ms, 1ms), {9ms, 1ms}, {8ms, 8ms}, {2ms, 2ms}}) {
    quickest.add(time);
    EXPECT_EQ(quickest.get(), least);
  }
}

}  // namespace
}  // namespace leash
