// What a power cut does to a file.
#pragma once

#include <algorithm>
#include <string>

#include "base/random.h"

namespace leash::lab {

// What is left of bytes that were appended and not synced: none, all, a first part, or all but a
// hole of zeros.
inline std::string tear(std::string_view unsynced, Random& random) {
  std::string left(unsynced);
  const std::size_t cut = random() % (left.size() + 1);
  switch (random() % 4) {
    case 0:
      return {};
    case 1:
      return left;
    case 2:
      return left.substr(0, cut);
    default:
      std::fill_n(&left[cut], random() % (left.size() - cut + 1), '\0');
      return left;
  }
}

}  // namespace leash::lab
