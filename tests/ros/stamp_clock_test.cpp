#include "ros/stamp_clock.h"

#include <gtest/gtest.h>

#include <cmath>

#include "base/random.h"

namespace leash::ros {
namespace {

struct HandClock final : io::Clock {
  [[nodiscard]] Instant now() const override { return time; }
  [[nodiscard]] WallTime wall() const override { return WallTime(time.time_since_epoch() + step); }
  void sleep_until(Instant /*time*/) const override {}

  Instant time{1h};
  Duration step = 500'000h;
};

class StampClockTest : public testing::Test {
 protected:
  // By how much an image that was captured now looks older than it is, when it arrives.
  std::optional<Duration> error_of_image(Duration delay, Duration step_on_the_way = 0s) {
    const Instant captured = clock.now();
    const WallTime stamp = clock.wall();
    clock.time += delay;
    clock.step += step_on_the_way;
    const std::optional<Instant> time = stamps.convert(stamp);
    return time ? std::optional(captured - *time) : std::nullopt;
  }

  HandClock clock;
  StampClock stamps{clock};
};

TEST_F(StampClockTest, CountsTheTimeBeforeArrival) { EXPECT_EQ(error_of_image(400ms), 300us); }

TEST_F(StampClockTest, AnImageThatCrossesAStepKeepsItsAge) {
  for (const Duration step : {-550ms, -5000ms, 5000ms}) {
    // Until the last step is well past, a stamp may stand for two moments.
    for (int i = 0; i < 100; ++i) ASSERT_TRUE(error_of_image(66ms));
    EXPECT_EQ(error_of_image(600ms, step), 300us);
  }
}

TEST_F(StampClockTest, AnImageThatIsBackdatedAcrossAStepKeepsItsAge) {
  for (const Duration delay : {250ms, 900ms}) {
    for (int i = 0; i < 100; ++i) ASSERT_TRUE(error_of_image(66ms));
    const Instant captured = clock.now();
    clock.time += delay;
    stamps.watch();
    clock.step += 200ms;
    EXPECT_EQ(stamps.convert(clock.wall() - delay), captured - 300us);
  }
}

TEST_F(StampClockTest, IsExactAgainAtOnceAfterALongStepBack) {
  for (int i = 0; i < 1000; ++i) ASSERT_TRUE(error_of_image(66ms));
  ASSERT_TRUE(error_of_image(66ms, -30s));
  EXPECT_EQ(error_of_image(66ms), 300us);
}

TEST_F(StampClockTest, RefusesTheFutureTheUnsetAndTheOutOfOrder) {
  EXPECT_FALSE(stamps.convert(clock.wall() + 51ms));
  EXPECT_FALSE(stamps.convert(WallTime{}));
  clock.time += 1s;
  EXPECT_TRUE(stamps.convert(clock.wall()));
  EXPECT_FALSE(stamps.convert(clock.wall() - 100ms));
}

TEST_F(StampClockTest, TakesAPublishersLeadOffItsStampsUntilItIsNoLongerSeen) {
  for (int i = 0; i < 20; ++i) {
    clock.time += 1s;
    EXPECT_EQ(stamps.convert(clock.wall() + 48ms), clock.now() - 300us);
    clock.time += 100ms;
    EXPECT_EQ(stamps.convert(clock.wall() + 48ms - 60ms), clock.now() - 60ms - 300us);
  }
  clock.time += 4s;
  EXPECT_EQ(error_of_image(66ms), 48ms + 300us);
  clock.time += 1s;
  EXPECT_EQ(error_of_image(66ms), 300us);
}

TEST_F(StampClockTest, AGreatLeadThatWasSeenOnceIsTakenOffALateStamp) {
  clock.time += 1s;
  EXPECT_FALSE(stamps.convert(clock.wall() + 200ms));
  clock.time += 300ms;
  EXPECT_EQ(stamps.convert(clock.wall() + 200ms - 210ms), clock.now() - 210ms - 300us);
}

TEST_F(StampClockTest, AWildStampCostsOnlyItsOwnMessage) {
  for (int i = 0; i < 3; ++i) {
    EXPECT_FALSE(stamps.convert(clock.wall() + 1h));
    EXPECT_EQ(error_of_image(66ms), 300us);
  }
}

TEST_F(StampClockTest, NoDelayHidesAGreatLeadUntilAClockIsSetOrItsNodeRestarts) {
  for (const int mend : {0, 1, 2}) {
    for (int i = 0; i < 2; ++i, clock.time += 300ms) stamps.convert(clock.wall() + 200ms);
    for (int i = 0; i < 100; ++i, clock.time += 100ms) {
      ASSERT_FALSE(stamps.convert(clock.wall() + 200ms - 210ms));
    }
    if (mend == 0) stamps.on_new_publisher();
    if (mend == 1) clock.step += 200ms;
    if (mend == 2) stamps.convert(clock.wall() - 210ms);
    EXPECT_EQ(error_of_image(66ms), 300us) << mend;
  }
}

TEST_F(StampClockTest, AGreatLeadOutlastsAnOldStampAndASmallStep) {
  for (int i = 0; i < 2; ++i, clock.time += 300ms) stamps.convert(clock.wall() + 200ms);
  for (const Duration old : {1000ms, 200ms, 110ms, 0ms}) {
    for (int i = 0; i < 100; ++i, clock.time += 100ms) {
      ASSERT_FALSE(stamps.convert(clock.wall() - 10ms - (i == 5 ? old : 0ms))) << i;
    }
    clock.step += 1ms;
  }
}

TEST(StampClock, NoStepsEverMakeAnImageLookYounger) {
  struct Image {
    Instant captured;
    WallTime stamp;
  };
  int images = 0;
  int exact = 0;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    HandClock clock;
    StampClock stamps(clock);
    std::deque<Image> on_the_way;
    for (int turn = 0; turn < 3000; ++turn) {
      clock.time += from_seconds(random.uniform(0.001, 0.02));
      if (random.chance(0.003)) clock.step += from_seconds(std::pow(random.uniform(-2, 2), 5));
      if (random.chance(0.15)) on_the_way.push_back({clock.now(), clock.wall()});
      stamps.watch();
      if (on_the_way.empty() || !random.chance(0.2)) continue;
      const Image image = on_the_way.front();
      // A frozen camera repeats its last image.
      if (random.chance(0.9)) on_the_way.pop_front();
      const std::optional<Instant> time = stamps.convert(image.stamp);
      ++images;
      if (!time) continue;
      ASSERT_LE(*time, image.captured) << "seed " << seed;
      exact += image.captured - *time < 1ms ? 1 : 0;
    }
  }
  EXPECT_GT(exact, images * 0.95);
}

}  // namespace
}  // namespace leash::ros
