// A picture that has yet to be encoded.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"
#include "leash/pixels.h"

namespace leash::jpeg {

inline constexpr int kMaxRawSide = 8192;

// By the names that ROS uses, such as "rgb8".
Result<PixelFormat> find_format(std::string_view name);
// In a row. For NV12 and NV21, in a row of Y.
int pixel_bytes(PixelFormat format);
// Rows of U and V follow the picture's own.
bool has_two_planes(PixelFormat format);

struct Raw {
  int width = 0;
  int height = 0;
  PixelFormat format{};
  std::string_view bytes;  // With no padding.
  std::shared_ptr<const void> owner;

  [[nodiscard]] int row_bytes() const { return width * pixel_bytes(format); }
};
using SharedRaw = std::shared_ptr<const Raw>;

// Fails, saying what to mend, if the sizes do not fit together. Given their `owner`, it copies the
// pixels only if rows are padded.
Result<SharedRaw> take_pixels(const Pixels& pixels, std::shared_ptr<const void> owner = {});

}  // namespace leash::jpeg
