#include "host/robot/tasks.h"

#include <gmock/gmock.h>

#include <limits>

#include "host/robot/speed_limit.h"

namespace leash::host {
namespace {

using testing::HasSubstr;

TEST(Tasks, RunInOrderAndOnlyTheCurrentOneCanFinish) {
  Tasks tasks;
  ASSERT_TRUE(tasks.queue({TaskId{1}, "a"}) && tasks.queue({TaskId{2}, "b"}));
  EXPECT_FALSE(tasks.finish(TaskId{2}));
  EXPECT_TRUE(tasks.finish(TaskId{1}));
  EXPECT_FALSE(tasks.finish(TaskId{1})) << "the model and the software may both say so";
  EXPECT_EQ(tasks.current()->instruction, "b");
  EXPECT_TRUE(tasks.finish(TaskId{2}));
  EXPECT_EQ(tasks.current(), nullptr);
}

TEST(Tasks, ReplacingDropsTheQueue) {
  Tasks tasks;
  ASSERT_TRUE(tasks.queue({TaskId{1}, "a"}) && tasks.queue({TaskId{2}, "b"}));
  ASSERT_TRUE(tasks.replace({TaskId{3}, "c"}));
  EXPECT_TRUE(tasks.finish(TaskId{3}));
  EXPECT_EQ(tasks.current(), nullptr);
}

TEST(Tasks, ARouteEndsBeforeAWaypointThatWasRefused) {
  for (const std::string& bad : {std::string(), std::string(4097, 'x')}) {
    Tasks tasks;
    ASSERT_TRUE(tasks.replace({TaskId{1}, "a"}));
    EXPECT_FALSE(tasks.queue({TaskId{2}, bad}));
    EXPECT_THAT(tasks.queue({TaskId{3}, "c"}).error().message, HasSubstr("was refused"));
    EXPECT_TRUE(tasks.finish(TaskId{1}));
    EXPECT_EQ(tasks.current(), nullptr);
    EXPECT_TRUE(tasks.replace({TaskId{4}, ""}) && tasks.queue({TaskId{5}, "e"}));
  }
}

TEST(Tasks, TheQueueIsBounded) {
  Tasks tasks;
  for (std::uint64_t id = 0; id <= Tasks::kMaxQueued; ++id) {
    ASSERT_TRUE(tasks.queue({TaskId{id}, "on"}));
  }
  EXPECT_THAT(tasks.queue({TaskId{20'000}, "on"}).error().message, HasSubstr("10000"));
}

TEST(SpeedLimit, WhatMakesNoSenseHoldsTheRobotAndOnlyAHugeOneLiftsIt) {
  using Limits = std::numeric_limits<double>;
  const auto um_s = [](double m_s) {
    SpeedLimit limit;
    limit.set(m_s);
    return limit.um_s();
  };
  EXPECT_EQ(SpeedLimit().um_s(), guard::kNoSpeedLimit);
  EXPECT_EQ(um_s(0.3), 300'000);
  for (const double still : {0.0, -1.0, -Limits::infinity(), Limits::quiet_NaN()}) {
    EXPECT_EQ(um_s(still), 0);
  }
  for (const double none : {3e3, Limits::max(), Limits::infinity()}) {
    EXPECT_EQ(um_s(none), guard::kNoSpeedLimit);
  }
}

}  // namespace
}  // namespace leash::host
