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

}  // namespace
}  // namespace leash::ros
