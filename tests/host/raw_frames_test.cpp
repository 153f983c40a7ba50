// Raw pictures of any size and format, and the quality that they are sent at.
#include <gmock/gmock.h>

#include "base/random.h"
#include "host/robot/images/frame_encoder.h"
#include "jpeg/frame_filter.h"

namespace leash::host {
namespace {

// A sanitizer finds any read past the bytes that were given.
TEST(RawFrames, AnySizeIsEncodedWithinItsBoxOrRefused) {
  Random random(1);
  const auto up_to = [&](int most) { return static_cast<int>(random.uniform(0, most + 1)); };
  jpeg::Encoder encoder;
  int encoded = 0;
  for (int trial = 0; trial < 2000; ++trial) {
    const std::vector<char> bytes(up_to(12'000), 'x');
    const Pixels pixels(bytes.data(), bytes.size(), up_to(70) - 1, up_to(70) - 1,
                        static_cast<PixelFormat>(up_to(9)), trial % 2 == 0 ? 0 : up_to(200));
    const Result<jpeg::SharedRaw> raw = jpeg::take_pixels(pixels);
    if (!raw) continue;
    ++encoded;
    EXPECT_EQ(jpeg::FrameFilter(jpeg::Camera::kSensor).check(**raw), false);
    const std::string file = encoder.encode(**raw, {16, 24});
    const jpeg::Picture picture = jpeg::examine(file, jpeg::Effort::kCount).value().value();
    const double scale = std::min({1.0, 16.0 / pixels.width, 24.0 / pixels.height});
    ASSERT_NEAR(picture.width, scale * pixels.width, 1);
    ASSERT_NEAR(picture.height, scale * pixels.height, 1);
  }
  EXPECT_GT(encoded, 500);
  EXPECT_FALSE(
      jpeg::take_pixels(Pixels("12345678", 8, 1, 3, PixelFormat::kMono8, SIZE_MAX / 2 + 1)));
}

TEST(RawFrames, AStuckPictureIsSeenWhereverAClockIsDrawn) {
  constexpr int kSide = 256;
  Random random(1);
  std::vector<std::uint8_t> bytes(std::size_t{kSide} * kSide);
  jpeg::FrameFilter filter(jpeg::Camera::kSensor);
  const auto passes_with_new = [&](int columns, int rows) {
    for (int i = 0; i < kSide * rows; ++i) {
      if (i % kSide < columns) bytes[i] = static_cast<std::uint8_t>(random.uniform(0, 256));
    }
    const Pixels pixels(bytes.data(), bytes.size(), kSide, kSide, PixelFormat::kMono8);
    return filter.check(*jpeg::take_pixels(pixels).value()).has_value();
  };
  for (int frame = 0; frame < 20; ++frame) {
    EXPECT_TRUE(passes_with_new(kSide, kSide));
    EXPECT_FALSE(passes_with_new(kSide, 20));
    EXPECT_FALSE(passes_with_new(20, kSide));
  }
}

// A driver that fills its buffers in turn.
struct Driver {
  static constexpr int kSide = 128;

  // How many of a round's pictures may be used, if only so much of each is written.
  int go_round(int rows, int columns = kSide) {
    int usable = 0;
    for (std::string& buffer : buffers) {
      for (int i = 0; i < rows * kSide; ++i) {
        if (i % kSide < columns) buffer[i] = static_cast<char>(random());
      }
      const Pixels pixels(buffer.data(), buffer.size(), kSide, kSide, format);
      usable += filter.check(*jpeg::take_pixels(pixels).value()).value_or(false) ? 1 : 0;
    }
    return usable;
  }

  PixelFormat format = PixelFormat::kMono8;
  std::vector<std::string> buffers{32, std::string(kSide* kSide * 3 / 2, '\0')};
  Random random{1};
  jpeg::FrameFilter filter{jpeg::Camera::kSensor};
};

TEST(RawFrames, OldRowsOrColumnsAreSeenInAnyOfADriversBuffers) {
  Driver driver;
  EXPECT_EQ(driver.go_round(128), 0) << "they may date from before the start";
  EXPECT_EQ(driver.go_round(128), 32);
  EXPECT_EQ(driver.go_round(80), 0);
  EXPECT_EQ(driver.go_round(127), 0);
  EXPECT_EQ(driver.go_round(128), 32);
  EXPECT_EQ(driver.go_round(128, 96), 0);
}

TEST(RawFrames, FrozenColoursAreSeenAndFlatOnesPass) {
  Driver driver{PixelFormat::kNv12};
  driver.go_round(128);
  EXPECT_EQ(driver.go_round(128), 32);
  EXPECT_EQ(driver.go_round(192), 32);
  EXPECT_EQ(driver.go_round(128), 0);
}

TEST(RawFrames, QualityFallsQuicklyAndRisesSlowlyWithinItsBounds) {
  FrameEncoder encoder({.least_quality = 42});
  FrameEncoder fixed({});
  Instant now;
  const auto after = [&](Duration time, bool is_short) {
    for (const Instant end = now + time; now <= end; now += 50ms) {
      encoder.follow_radio(now, is_short);
      fixed.follow_radio(now, is_short);
    }
    EXPECT_EQ(fixed.quality(), 80);
    return encoder.quality();
  };
  EXPECT_EQ(after(900ms, true), 80);
  EXPECT_EQ(after(1s, false), 80);
  EXPECT_EQ(after(3s, true), 65);
  EXPECT_EQ(after(60s, true), 42);
  EXPECT_EQ(after(10s, false), 52);
  EXPECT_EQ(after(60s, false), 80);
}

}  // namespace
}  // namespace leash::host
