// libjpeg, with its failures as values.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "jpeg/picture.h"

namespace leash::models {

struct Size {
  int width = 0;
  int height = 0;

  [[nodiscard]] std::size_t pixels() const { return static_cast<std::size_t>(width) * height; }
  bool operator==(const Size&) const = default;
};

// Where decoded rows go. A pixel is red, green and blue, and may have a fourth, unused byte.
struct Canvas {
  std::uint8_t* corner;
  int row_bytes;
  int pixel_bytes;
};

// Each halving rounds up, and there may be three. Fails if any pixel of a progressive picture would
// be made up; the blocks of any other are the caller's to count.
Result<> decompress(const jpeg::Picture& picture, int halvings, Canvas canvas);

std::string encode_jpeg(std::string_view rgb, int width, int height, int quality = 80);

}  // namespace leash::models
