// How much of a picture repeats an earlier one.
#pragma once

#include <cstdint>

namespace leash::jpeg {

enum class Overlap : std::uint8_t { kNone, kPart, kMost };

}  // namespace leash::jpeg
