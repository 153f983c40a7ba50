// From pixels to a JPEG.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "jpeg/raw.h"

namespace leash::jpeg {

std::string encode_rgb(std::string_view rgb, int width, int height, int quality);

struct Encoding {
  // A larger picture shrinks to fit within these, and keeps its shape.
  int width = 640;
  int height = 480;
  int quality = 80;
};

// It keeps its working memory from one picture to the next.
class Encoder {
 public:
  std::string encode(const Raw& raw, Encoding encoding);

 private:
  std::vector<std::uint8_t> whole_;
  std::vector<std::uint8_t> smaller_;
};

}  // namespace leash::jpeg
