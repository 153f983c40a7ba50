#include "ros/image_format.h"

#include <gtest/gtest.h>

namespace leash::ros {
namespace {

TEST(ImageFormat, OnlyAGreyCameraMayGiveGrey) {
  for (const std::string raw : {"yuv422_yuy2", "yuv422", "uyvy", "yuyv", "nv21", "nv24", "rgb8"}) {
    EXPECT_TRUE(find_image_fault(raw + "; jpeg compressed mono8", "\xff\xd8")) << raw;
    EXPECT_FALSE(find_image_fault(raw + "; jpeg compressed bgr8", "\xff\xd8")) << raw;
  }
  for (const char* format : {"mono8; jpeg compressed mono8", "mono8; jpeg compressed ", "jpeg"}) {
    EXPECT_FALSE(find_image_fault(format, "\xff\xd8")) << format;
  }
}

TEST(ImageFormat, PaddingMustBeCountedInTheStep) {
  const auto fits = [](std::size_t size, PixelFormat format, std::size_t step) {
    const std::string bytes(size, 'x');
    return check_no_spare_bytes(Pixels(bytes.data(), size, 200, 120, format, step)).has_value();
  };
  EXPECT_TRUE(fits(72'000, PixelFormat::kRgb8, 0));
  EXPECT_TRUE(fits(80'640, PixelFormat::kRgb8, 672));
  EXPECT_FALSE(fits(80'640, PixelFormat::kRgb8, 600));
  EXPECT_TRUE(fits(36'000, PixelFormat::kNv12, 200));
  EXPECT_FALSE(fits(38'400, PixelFormat::kNv12, 200));
}

}  // namespace
}  // namespace leash::ros
