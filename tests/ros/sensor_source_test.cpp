#include "ros/sensor_source.h"

#include "ros/bridge_fixture.h"

namespace leash::ros {
namespace {

TEST(SensorSource, ASuccessorWaitsAndNoMessageOfASecondPublisherPasses) {
  using enum SensorSource::Verdict;
  SensorSource source;
  const Instant start{1h};
  EXPECT_EQ(source.hear(start, {1, 1}), kNew);
  EXPECT_EQ(source.hear(start + 900ms, {1, 2}), kTooSoon);
  EXPECT_EQ(source.hear(start + 1000ms, {1, 2}), kNew);
  EXPECT_EQ(source.hear(start + 1100ms, {1, 2}), kAlone);
  EXPECT_EQ(source.hear(start + 1150ms, {1, 1}), kTooSoon);
  EXPECT_EQ(source.hear(start + 1200ms, {1, 2}), kShared);
}

TEST_F(BridgeTest, ASecondCameraOrOdometryIsAStopThatOutlastsIt) {
  start_all();
  ASSERT_TRUE(reaches(0.5));
  {
    test::Peer second(domain());
    ASSERT_TRUE(eventually([&] {
      second.image(topic("image_raw/compressed"), clock.wall(), "\xff\xd8");
      second.odometry(topic("odom"), clock.wall(), {.v = wheel_speed});
      return count("shared a topic, on " + topic("odom")) > 0 &&
             count("shared a topic, on " + topic("image_raw/compressed")) > 0;
    }));
  }
  ASSERT_TRUE(reaches(0));
  for (int i = 0; i < 3; ++i) EXPECT_TRUE(stays_at_rest());
  release("stop");
  EXPECT_TRUE(reaches(0.5));
}

}  // namespace
}  // namespace leash::ros
