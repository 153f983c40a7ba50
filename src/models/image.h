// From a camera's JPEG to pixels of a model's size.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "models/config.h"

namespace leash::models {

inline constexpr int kMaxImageSide = 8192;

// Rows of red, green and blue bytes. Padding is black.
Result<std::string> decode_jpeg(std::string_view jpeg, int width, int height, Fit fit);

std::string encode_jpeg(std::string_view rgb, int width, int height);

}  // namespace leash::models
