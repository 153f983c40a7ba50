#include "ros/stillness.h"

#include <gmock/gmock.h>

#include <cmath>

namespace leash::ros {
namespace {

class StillnessTest : public testing::Test {
 protected:
  // Two readings in turn, at 50 Hz. Gives the time until rest was first seen, if it was.
  std::optional<Duration> flicker(Speeds one, Speeds other, Duration time = 3s) {
    for (const Instant start = now; now - start < time; std::swap(one, other)) {
      now += 20ms;
      if (stillness.add(now, one)) return now - start;
    }
    return std::nullopt;
  }

  Instant now{1h};
  Stillness stillness{{0.01, 0.02}, {}};
};

TEST_F(StillnessTest, OneQuietReadingIsRest) { EXPECT_EQ(flicker({0.01, -0.02}, {}), 20ms); }

TEST_F(StillnessTest, AnEncoderThatFlickersAroundZeroIsRestAfterHalfASecond) {
  EXPECT_EQ(flicker({0.03, -0.1}, {-0.03, 0.1}), 520ms);
}

TEST_F(StillnessTest, ACreepIsNotRestOnEitherAxis) {
  EXPECT_EQ(flicker({0.06, 0}, {-0.02, 0}), std::nullopt);
  EXPECT_THAT(stillness.describe(), testing::HasSubstr("0.020 m/s and 0.000 rad/s on average"));
  EXPECT_EQ(flicker({0, -0.11}, {0, -0.09}), std::nullopt);
}

TEST_F(StillnessTest, RockingThatOneTickCouldNotBrakeIsNotRest) {
  EXPECT_EQ(flicker({0.081, 0}, {-0.081, 0}), std::nullopt);
  EXPECT_EQ(flicker({0, 0.121}, {0, -0.121}), std::nullopt);
}

TEST_F(StillnessTest, WeakerBrakesAllowLessFlicker) {
  stillness = Stillness({0.01, 0.02}, {.linear = {200'000, 500'000, 1'000'000}});
  EXPECT_EQ(flicker({0.03, 0}, {-0.03, 0}), std::nullopt);
}

TEST_F(StillnessTest, MotionAGapOrNotANumberStartsTheHalfSecondAgain) {
  const Speeds ahead{0.03, 0};
  const Speeds back{-0.03, 0};
  ASSERT_TRUE(flicker(ahead, back));
  EXPECT_FALSE(stillness.add(now += 20ms, {0.2, 0}));
  EXPECT_EQ(flicker(ahead, back), 520ms);
  now += 300ms;
  EXPECT_EQ(flicker(ahead, back), 520ms);
  EXPECT_FALSE(stillness.add(now += 20ms, {0, std::nan("")}));
  EXPECT_EQ(flicker(ahead, back), 520ms);
}

}  // namespace
}  // namespace leash::ros
