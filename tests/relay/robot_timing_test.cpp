#include "relay/timing/robot_timing.h"

#include <gtest/gtest.h>

#include "relay/timings.h"

namespace leash::relay {
namespace {

// The robot's clock is years ahead of the relay's.
class RobotTimingTest : public testing::Test {
 protected:
  static constexpr std::int64_t kFirstStamp = 100'000'000'000'000;

  static Instant at(Duration time) { return Instant(1h + time); }

  void beat(Duration sent, Duration held_up = 0s) {
    timing_.on_heartbeat(at(sent + 3ms + held_up), kFirstStamp + sent.count(), profile_);
  }

  Window frame(Duration captured, Duration lease, Duration lag = 0s) {
    wire::Frame message;
    message.set_captured_us(kFirstStamp + captured.count());
    message.set_lease_us(static_cast<std::uint32_t>(lease.count()));
    return timing_.on_frame(at(captured + 3ms + lag), message);
  }

  wire::Profile profile_ = usual_profile();
  RobotTiming timing_;
};

TEST_F(RobotTimingTest, TellsTheRobotsTimeWhateverItsClockReads) {
  beat(0s);
  EXPECT_NEAR(timing_.time_at(at(2s)), 2, 1e-9);
  EXPECT_EQ(timing_.time_of(kFirstStamp + 1'500'000), 1.5);
  EXPECT_EQ(timing_.stamp_of(1.5), kFirstStamp + 1'500'000);
}

TEST_F(RobotTimingTest, AHeartbeatThatWasHeldUpHardlyMovesTheClock) {
  beat(0s);
  beat(100ms, 5s);
  EXPECT_NEAR(timing_.time_at(at(6s)), 6, 0.006);
}

TEST_F(RobotTimingTest, AFirstHeartbeatThatWasHeldUpIsForgottenAtOnce) {
  beat(0s, 5s);
  beat(5100ms);
  EXPECT_NEAR(timing_.time_at(at(6s)), 6, 1e-9);
}

TEST_F(RobotTimingTest, OneSlowFrameAfterATakeoverDoesNotMakeARobotTooLate) {
  beat(0s);
  timing_.take_over(0, 0);
  frame(100ms, 493ms, 350ms);
  EXPECT_LT(timing_.uplink_s(), 0.05);
}

TEST_F(RobotTimingTest, WindowsEndOnTheRobotsTicks) {
  beat(0s);
  const Window window = frame(1s, 493ms);
  EXPECT_NEAR(window.ends_s, 1.493, 1e-9);
  EXPECT_NEAR(window.last_start_s, 1.473, 1e-9);
  EXPECT_NEAR(timing_.window(1.012).ends_s, 1.493, 1e-9);
  EXPECT_NEAR(timing_.window(1.013).ends_s, 1.513, 1e-9);
}

TEST_F(RobotTimingTest, ALongLeaseMustStillStartFresh) {
  profile_.set_expire_after_us(1'500'000);
  beat(0s);
  const Window window = frame(1s, 1493ms);
  EXPECT_NEAR(window.ends_s, 2.493, 1e-9);
  EXPECT_NEAR(window.last_start_s, 1.473, 1e-9);
}

TEST_F(RobotTimingTest, OneLateFrameHardlyLengthensTheUplink) {
  beat(0s);
  frame(1s, 500ms, 35ms);
  EXPECT_NEAR(timing_.uplink_s(), 0.038, 1e-9);
  frame(2s, 500ms, 900ms);
  EXPECT_NEAR(timing_.uplink_s(), 0.048, 1e-9);
}

TEST_F(RobotTimingTest, OnePromptFrameEndsALateSpell) {
  beat(0s);
  frame(1s, 500ms, 300ms);
  frame(2s, 500ms);
  EXPECT_NEAR(timing_.uplink_s(), 0.003, 1e-9);
}

TEST_F(RobotTimingTest, ExpectsTheNextFrameOnTheCamerasBeat) {
  profile_.set_frame_period_us(100'000);
  beat(0s);
  frame(1s, 500ms);
  EXPECT_NEAR(timing_.next_capture_s(1), 1.1, 1e-9);
  EXPECT_NEAR(timing_.next_capture_s(1.32), 1.3, 1e-9) << "a little overdue";
  EXPECT_NEAR(timing_.next_capture_s(1.35), 1.4, 1e-9);
}

TEST_F(RobotTimingTest, APlanIsDeliveredOnceItIsSynced) {
  profile_.set_sync_us(30'000);
  beat(0s);
  EXPECT_NEAR(timing_.delivery_s(), 0.003 + 0.030, 1e-9);
}

TEST_F(RobotTimingTest, RampsAreSharesOfTheSpeedLimitInForce) {
  profile_.set_speed_limit_um_s(500'000);
  beat(0s);
  EXPECT_EQ(timing_.top_speed_m_s(), 0.5);
  EXPECT_EQ(timing_.ramps().accel, 3);
  EXPECT_EQ(timing_.ramps().brake, 8);
}

TEST_F(RobotTimingTest, AnEmptyProfileLeavesNothingToDivideByZero) {
  profile_ = {};
  beat(0s);
  EXPECT_GT(timing_.frame_period_s(), 0);
  EXPECT_GT(timing_.top_speed_m_s(), 0);
  EXPECT_GT(timing_.ramps().accel, 0);
  EXPECT_GT(timing_.ramps().brake, 0);
}

}  // namespace
}  // namespace leash::relay
