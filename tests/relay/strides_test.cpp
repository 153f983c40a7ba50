#include "relay/strides.h"

#include <gtest/gtest.h>

namespace leash::relay {
namespace {

constexpr Duration kFrame = 66'667us;
constexpr Ramps kRamps{.to_top = 667ms, .to_rest = 250ms};

Cadence cadence_at(Duration expiry) {
  return {.frame_period = kFrame,
          .expiry = expiry,
          .lease_length = expiry - kTickPeriod / 3,
          .accept_within = 500ms,
          .overhead = 18ms,
          .ramps = kRamps};
}

struct StridesTest : testing::Test {
  StridesTest() { book.begin_round(0.12); }

  int frames(Duration latency, Duration lost, double speed) {
    return static_cast<int>((book.find(cadence_at(500ms), latency)->next(lost, speed) + 1ms) /
                            kFrame);
  }

  StrideBook book;
};

TEST(Ramps, BrakeToRestAndRiseToTheTopAndNoFurther) {
  const Ramps::Run run = kRamps.run(1, 1s, 1s);
  EXPECT_DOUBLE_EQ(run.speed, 1);
  EXPECT_NEAR(run.distance_s, 0.25 / 2 + 0.667 / 2 + 0.333, 1e-9);
  EXPECT_NEAR(kRamps.run(1, 50ms, 0s).speed, 0.8, 1e-9);
}

TEST_F(StridesTest, AreShortWhileARobotGathersSpeedAndLongOnceItHasIt) {
  EXPECT_EQ(frames(322ms, 0s, 0.4), 2);
  EXPECT_EQ(frames(322ms, 0s, 1), 3);
}

TEST_F(StridesTest, SeekTheFrameThatLosesLeastToTheTickAndKeepToIt) {
  EXPECT_EQ(frames(305ms, 0s, 0.8), 3);
  EXPECT_EQ(frames(305ms, 6'667us, 0.8), 2);
}

TEST_F(StridesTest, LengthenWithFasterServers) {
  Duration last{};
  for (const Duration latency : {400ms, 370ms, 340ms, 310ms, 240ms, 170ms}) {
    book.begin_round(0.12);
    const Duration period = book.period(cadence_at(500ms), latency);
    EXPECT_GT(period, last) << latency / 1ms;
    last = period;
  }
}

TEST_F(StridesTest, AreLeftToTheJoiningPeriodIfLeasesAreLongOrNoneJoin) {
  EXPECT_EQ(book.find(cadence_at(1500ms), 350ms), nullptr);
  EXPECT_EQ(book.period(cadence_at(1500ms), 350ms), cadence_at(1500ms).joining_period(350ms));
  EXPECT_EQ(book.find(cadence_at(500ms), 470ms), nullptr);
}

TEST_F(StridesTest, AreSharedAndSolvedAFewAtATime) {
  const auto first = book.find(cadence_at(500ms), 350ms);
  int solved = 0;
  for (Duration latency = 200ms; latency < 340ms; latency += 5ms) {
    solved += book.find(cadence_at(500ms), latency) != nullptr ? 1 : 0;
  }
  EXPECT_EQ(solved, 3);
  ASSERT_NE(first, nullptr);
  EXPECT_EQ(book.find(cadence_at(500ms), 350'300us), first);
  book.begin_round(0.12);
  EXPECT_NE(book.find(cadence_at(500ms), 335ms), nullptr);
}

}  // namespace
}  // namespace leash::relay
