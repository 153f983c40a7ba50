#include "robot/camera_period.h"

#include <gtest/gtest.h>

#include <initializer_list>

namespace leash::robot {
namespace {

class CameraPeriodTest : public testing::Test {
 protected:
  // The period in milliseconds, after frames with these gaps, so many times over.
  double after(int times, std::initializer_list<Duration> gaps) {
    while (times-- > 0) {
      for (const Duration gap : gaps) camera_.on_frame(captured_ += gap);
    }
    return std::chrono::duration<double, std::milli>(camera_.period()).count();
  }

  CameraPeriod camera_;
  Instant captured_{1s};
};

TEST_F(CameraPeriodTest, OneOddGapChangesLittle) {
  EXPECT_EQ(after(20, {100ms}), 100);
  EXPECT_EQ(after(1, {3us}), 100);
  EXPECT_NEAR(after(20, {100ms}), 100, 0.1);
  EXPECT_LT(after(1, {5s}), 115);
  EXPECT_NEAR(after(40, {100ms}), 100, 0.1);
}

TEST_F(CameraPeriodTest, FramesThatComeTogetherCountAsOne) {
  EXPECT_NEAR(after(30, {2ms, 131ms}), 133, 1);
  EXPECT_NEAR(after(30, {1us, 1us, 200ms}), 200, 2);
}

TEST_F(CameraPeriodTest, FollowsACameraThatChangesItsRate) {
  EXPECT_EQ(after(20, {66ms}), 66);
  EXPECT_EQ(after(3, {500ms}), 500);
  EXPECT_EQ(after(12, {33ms}), 33);
}

}  // namespace
}  // namespace leash::robot
