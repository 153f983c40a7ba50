#include "relay/timing/latency.h"

#include <gtest/gtest.h>

namespace leash::relay {
namespace {

void add_calls(LatencyShape& shape, int calls, std::initializer_list<double> times) {
  for (int call = 0; call < calls; ++call) {
    for (const double time : times) shape.add(time);
    shape.refresh();
  }
}

TEST(LatencyShape, BeginsAsALognormalThatLosesAFewCalls) {
  const LatencyShape shape;
  EXPECT_EQ(shape.within(-1), 0);
  EXPECT_FLOAT_EQ(shape.within(1), 0.49);
  EXPECT_FLOAT_EQ(shape.within(1e9), 0.98);
  EXPECT_NEAR(shape.spread(), 0.12, 0.02);
  EXPECT_NEAR(shape.least(), 0.71, 0.02);
}

TEST(LatencyShape, LearnsTheTimesThatItSees) {
  LatencyShape shape;
  add_calls(shape, 2000, {0.5, 1, 1, 2});
  EXPECT_NEAR(shape.within(0.4), 0, 1e-3);
  EXPECT_NEAR(shape.within(0.9), 0.25, 1e-3);
  EXPECT_NEAR(shape.within(1.9), 0.75, 1e-3);
  EXPECT_NEAR(shape.within(2.1), 1, 1e-3);
}

TEST(LatencyShape, AFailedCallNeverAnswers) {
  LatencyShape shape;
  for (int call = 0; call < 60; ++call) shape.add_failure();
  shape.refresh();
  EXPECT_FLOAT_EQ(shape.within(1e9), 0.49);
}

TEST(LatencyShape, ACallThatWasGivenUpEndsAsLongerOnesDid) {
  LatencyShape shape;
  add_calls(shape, 2000, {1, 1, 2, 3});
  for (int call = 0; call < 1000; ++call) shape.add_longer_than(1.5);
  shape.refresh();
  EXPECT_NEAR(shape.within(1.9), 0.25, 1e-3);
  EXPECT_NEAR(shape.within(2.9), 0.625, 1e-3);
  EXPECT_NEAR(shape.within(3.1), 1, 1e-3);
}

TEST(LatencyShape, ACallThatWasGivenUpAtOnceTeachesNothing) {
  LatencyShape shape;
  for (int call = 0; call < 500; ++call) shape.add_longer_than(0.1);
  shape.refresh();
  EXPECT_NEAR(shape.within(1), 0.49, 1e-6);
}

TEST(LatencyShape, ForgetsABadSpellWithinAFewGoodCalls) {
  LatencyShape shape;
  add_calls(shape, 1000, {3});
  EXPECT_LT(shape.within(1.2), 0.1);
  add_calls(shape, 15, {1});
  EXPECT_GT(shape.within(1.2), 0.9);
}

TEST(LatencyShape, ScalesWithATypicalCall) {
  const Latency latency{std::make_shared<LatencyShape>(), 0.35};
  EXPECT_FLOAT_EQ(latency.within(0.35), 0.49);
}

}  // namespace
}  // namespace leash::relay
