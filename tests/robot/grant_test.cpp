#include "robot/frames/grant.h"

#include <gtest/gtest.h>

#include "wire/stamp.h"

namespace leash::robot {
namespace {

// Of a camera's 30 frames in three seconds.
int frames_sent(int granted, bool answered) {
  wire::Path path;
  wire::Echo echo;
  echo.set_send_from_us(0);
  echo.set_frames(granted);
  echo.set_apart_ms(granted > 0 ? 950 : 0);
  Grant grant;
  Instant now{1h};
  grant.on_echo(now, echo, path);
  int sent = 0;
  for (std::uint64_t frame = 1; frame <= 30; ++frame, now += 100ms) {
    if (!grant.allows(now, now)) continue;
    ++sent;
    grant.on_sent(now, FrameNumber{frame}, now, 1000, path);
    if (answered) echo.set_frame(frame);
    grant.on_echo(now + 5ms, echo, path);
  }
  return sent;
}

TEST(Grant, FramesThatGetNoAnswerGoOnlyAtTheBookedRate) { EXPECT_EQ(frames_sent(1, false), 3); }
TEST(Grant, MayAllowLostFramesToBeReplacedAtOnce) { EXPECT_EQ(frames_sent(3, false), 5); }
TEST(Grant, EachAnswerBringsTheNext) { EXPECT_EQ(frames_sent(1, true), 30); }
TEST(Grant, WithNoBoundGetsEveryFrame) { EXPECT_EQ(frames_sent(0, false), 30); }

TEST(Grant, AFrameBeyondThoseGrantedWaitsForAnEchoThatShowsTheLastToBeLost) {
  wire::Path path;
  wire::Echo echo;
  echo.set_send_from_us(0);
  echo.set_frames(1);
  echo.set_apart_ms(950);
  Grant grant;
  const Instant sent{1h};
  const Instant later = sent + 100ms;
  grant.on_echo(sent, echo, path);
  grant.on_sent(sent, FrameNumber{1}, sent, 1000, path);
  echo.set_heartbeat_sent_us(wire::to_wire(sent + 1ms));  // It may have overtaken the frame.
  grant.on_echo(later, echo, path);
  EXPECT_FALSE(grant.allows(later, later));
  echo.set_heartbeat_sent_us(wire::to_wire(grant.overdue_after(sent)));
  grant.on_echo(later, echo, path);
  EXPECT_TRUE(grant.allows(later, later));
  grant.on_sent(later, FrameNumber{2}, later, 1000, path);
  EXPECT_FALSE(grant.allows(later + 100ms, later + 100ms));
}

}  // namespace
}  // namespace leash::robot
