#include "relay/robots/progress.h"

#include <gtest/gtest.h>

#include <cmath>

namespace leash::relay {
namespace {

class ProgressTest : public testing::Test {
 protected:
  static constexpr double kPointM = 1.0 / 32;

  ProgressTest() {
    beat_.set_boot(1);
    beat_.set_instruction(1);
    advance(0s, 0);
  }

  void advance(Duration after, std::uint32_t to_mm) {
    now_ += after;
    beat_.set_advanced_mm(to_mm);
    progress_.on_heartbeat(now_, beat_);
  }

  // With the rest of the metre driven in no time.
  [[nodiscard]] double waited_s(double coast_m = 0) const {
    return progress_.wait_s(now_, coast_m, INFINITY);
  }

  Instant now_{1h};
  wire::Heartbeat beat_;
  Progress progress_;
};

TEST_F(ProgressTest, AWaitIncludesDrivingTheRestOfTheMetre) {
  advance(1s, 2000);
  advance(10s, 2000);
  EXPECT_EQ(progress_.next_metre_m(), 3 + kPointM);
  EXPECT_EQ(progress_.wait_s(now_, 0, 0.5), 10 + (1 + kPointM) / 0.5);
  EXPECT_EQ(progress_.wait_s(now_, 0.5, 0.5), 10 + (0.5 + kPointM) / 0.5);
}

TEST_F(ProgressTest, AWaitEndsOnlyAWholeMetreFromWhereTheRobotStood) {
  advance(1s, 1900);
  advance(10s, 2800);
  EXPECT_EQ(waited_s(), 10);
  EXPECT_EQ(waited_s(0.2), 0) << "its leases will take it there";
  advance(1s, 2950);
  EXPECT_EQ(waited_s(), 1);
}

TEST_F(ProgressTest, TurningRoundIsNotProgress) {
  advance(5s, 90);
  EXPECT_FALSE(progress_.under_way());
  EXPECT_EQ(progress_.wait_s(now_, 1, INFINITY), 5);
  advance(1s, 500);
  EXPECT_TRUE(progress_.under_way());
}

TEST_F(ProgressTest, ANewTripBeginsANewWait) {
  beat_.set_instruction(2);
  advance(10s, 0);
  EXPECT_EQ(waited_s(), 0);
}

TEST_F(ProgressTest, AWaitCountsOnThroughARestart) {
  beat_.set_boot(2);
  advance(10s, 0);
  EXPECT_EQ(waited_s(), 10);
}

TEST_F(ProgressTest, ARobotThatReturnsSaysHowLongItHasWaited) {
  progress_.forget(1);
  beat_.set_waited_ms(4000);
  advance(60s, 30'000);
  EXPECT_EQ(waited_s(), 4);
}

}  // namespace
}  // namespace leash::relay
