// From a camera's JPEG to what a model is given: a whole picture, the right way up.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "models/config.h"
#include "models/inputs/codec.h"

namespace leash::models {

inline constexpr int kMaxImageSide = 8192;

// Rows of red, green and blue bytes. Padding is black.
Result<std::string> decode_jpeg(std::string_view jpeg, int width, int height, Fit fit);

// For a model that decodes for itself. Bytes that no decoder would take are left for it to refuse.
Result<std::string> checked_jpeg(std::string_view jpeg);

}  // namespace leash::models
