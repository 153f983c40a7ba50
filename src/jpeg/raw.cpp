#include "jpeg/raw.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

namespace leash::jpeg {
namespace {

// Both are in the order of PixelFormat.
constexpr std::array<std::string_view, 9> kFormatNames{"rgb8", "bgr8", "rgba8", "bgra8", "mono8",
                                                       "yuyv", "uyvy", "nv12",  "nv21"};
constexpr std::array kPixelBytes{3, 3, 4, 4, 1, 2, 2, 1, 1};

}  // namespace

Result<PixelFormat> find_format(std::string_view name) {
  const auto* found = std::ranges::find(kFormatNames, name);
  if (found != kFormatNames.end()) return static_cast<PixelFormat>(found - kFormatNames.begin());
  return fail("the format of pixels must be one of {}", fmt::join(kFormatNames, ", "));
}

int pixel_bytes(PixelFormat format) { return kPixelBytes.at(static_cast<std::size_t>(format)); }

bool has_two_planes(PixelFormat format) {
  return format == PixelFormat::kNv12 || format == PixelFormat::kNv21;
}

Result<SharedRaw> take_pixels(const Pixels& pixels, std::shared_ptr<const void> owner) {
  const auto [data, size, width, height, format, given_stride] = pixels;
  if (static_cast<std::size_t>(format) >= kFormatNames.size()) return fail("no such PixelFormat");
  if (std::min(width, height) < 1 || std::max(width, height) > kMaxRawSide) {
    return fail("the picture is {}x{}, and each side must be from 1 to {}", width, height,
                kMaxRawSide);
  }
  const std::string_view name = kFormatNames[static_cast<std::size_t>(format)];
  const bool planes = has_two_planes(format);
  if (((planes || pixel_bytes(format) == 2) && width % 2 != 0) || (planes && height % 2 != 0)) {
    return fail("the picture is {}x{}, and {} needs an even width{}", width, height, name,
                planes ? " and height" : "");
  }
  Raw raw{width, height, format, {}, std::move(owner)};
  const auto row = static_cast<std::size_t>(raw.row_bytes());
  const auto rows = static_cast<std::size_t>(planes ? height / 2 * 3 : height);
  const std::size_t stride = given_stride == 0 ? row : given_stride;
  if (stride < row) {
    return fail("rows are {} bytes apart, and {} pixels of {} take {}", stride, width, name, row);
  }
  if (data == nullptr || size < row || (size - row) / stride < rows - 1) {
    return fail("{} bytes are too few for {}x{} pixels of {}, in rows {} bytes apart",
                data == nullptr ? 0 : size, width, height, name, stride);
  }
  raw.bytes = {static_cast<const char*>(data), rows * row};
  if (!raw.owner || stride != row) {
    const auto copy = std::make_shared<std::string>();
    copy->reserve(rows * row);
    for (std::size_t i = 0; i < rows; ++i)
      copy->append(static_cast<const char*>(data) + i * stride, row);
    raw.bytes = *copy;
    raw.owner = copy;
  }
  return std::make_shared<const Raw>(std::move(raw));
}

}  // namespace leash::jpeg
