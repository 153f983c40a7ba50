#include "ros/image_format.h"

#include <fmt/format.h>

#include "base/quotes.h"

namespace leash::ros {

std::optional<std::string> find_image_fault(std::string_view format, std::string_view bytes) {
  const auto says = [&](std::string_view words) { return format.find(words) != format.npos; };
  if (!bytes.starts_with("\xff\xd8")) {
    return "its images are not JPEG; set the publisher's format to jpeg";
  }
  // ROS names the order in which OpenCV's decoder gives the channels, so BGR is an ordinary JPEG.
  if (says("compressed bgr")) return std::nullopt;
  if (says("compressed rgb")) {
    return fmt::format(
        "its format, {}, says that red and blue are swapped in the JPEG; compress it as bgr8, or "
        "set the format to \"jpeg\" if the colours are right",
        in_quotes(format.substr(0, 100)));
  }
  if (says("bayer")) {
    return fmt::format(
        "its format, {}, says that the JPEG holds a raw Bayer mosaic or its grey; debayer it "
        "first, as image_proc does for image_color",
        in_quotes(format.substr(0, 100)));
  }
  // Humble's image_transport takes YUV for one channel of grey.
  const bool yuv = says("yuv") || says("yuyv") || says("uyvy") || format.starts_with("nv");
  if (yuv || (says("compressed mono") && (says("rgb") || says("bgr")))) {
    return fmt::format(
        "its format, {}, says that a colour image was compressed as grey; have the driver "
        "publish rgb8, as usb_cam does with pixel_format yuyv2rgb or mjpeg2rgb",
        in_quotes(format.substr(0, 100)));
  }
  return std::nullopt;
}

Result<PixelFormat> find_pixel_format(std::string_view encoding) {
  if (encoding == "yuv422") return PixelFormat::kUyvy;
  if (encoding == "yuv422_yuy2") return PixelFormat::kYuyv;
  return jpeg::find_format(encoding).map_error([&](const Error& error) {
    return Error{fmt::format("its encoding is {}, and {}; image_proc can convert it",
                             in_quotes(encoding.substr(0, 100)), error.message)};
  });
}

Result<> check_no_spare_bytes(const Pixels& pixels) {
  const auto [data, size, width, height, format, stride] = pixels;
  const std::size_t rows = jpeg::has_two_planes(format) ? height / 2 * 3 : height;
  const std::size_t step =
      stride != 0 ? stride : static_cast<std::size_t>(width) * jpeg::pixel_bytes(format);
  if (size == rows * step) return {};
  return fail(
      "its data has {} bytes, and {} rows with a step of {} take {}; have the driver count each "
      "row's padding in step, and publish no other padding",
      size, rows, step, rows * step);
}

}  // namespace leash::ros
