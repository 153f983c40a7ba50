// A few bytes that tell which parts of two JPEGs are the same, however each is coded. Rounding
// takes most of a sensor's noise away, so a part counts only by how surely noise would have changed
// it.
#pragma once

#include <array>
#include <bitset>
#include <cstddef>
#include <cstdint>

#include "jpeg/huffman.h"
#include "jpeg/overlap.h"

namespace leash::jpeg {

class BlockPrint {
 public:
  static constexpr std::size_t kMostBands = 32;
  static constexpr std::size_t kMostColumns = 4;
  static constexpr std::size_t kMostParts = kMostBands * kMostColumns;
  // All that need be remembered of a picture.
  using Digests = std::array<std::uint32_t, 2 * kMostParts>;

  // A picture's blocks, as they are read.
  struct Parts {
    // The one that holds that unit of a scan.
    Contents& at(std::size_t unit, std::size_t across, std::size_t down);

    std::array<Contents, kMostParts> all;
  };

  explicit BlockPrint(const Parts& parts);

  [[nodiscard]] const Digests& digests() const { return digests_; }
  // kPart if a rectangle is the same that covers an eighth of the picture, or more where there is
  // little detail. kMost if half of all parts are too, or if nearly all are.
  [[nodiscard]] Overlap overlap_with(const Digests& old) const;

 private:
  // For each part, a bit that says whether it is the same.
  using Same = std::bitset<kMostParts>;

  [[nodiscard]] bool has_rectangle(const Same& same, std::size_t plane) const;

  Digests digests_{};  // Brightness, and then colour.
  std::array<float, 2 * kMostParts> details_{};
  std::size_t parts_ = 0;
  std::size_t coloured_parts_ = 0;
  float detail_ = 0;
};

}  // namespace leash::jpeg
