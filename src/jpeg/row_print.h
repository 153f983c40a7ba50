// A few bytes that tell which rows of two raw pictures are the same. A sensor's noise leaves none
// so, unless the row is flat, as a burnt-out sky is.
#pragma once

#include <array>
#include <cstdint>

#include "jpeg/overlap.h"
#include "jpeg/raw.h"

namespace leash::jpeg {

class RowPrint {
 public:
  explicit RowPrint(const Raw& raw);

  // kPart if two rows with detail are the same, or an eighth of the picture down one side. kMost if
  // all its rows are, or half of those with detail, or half of their quarters. Or three in four
  // are, with any speck in each.
  [[nodiscard]] Overlap overlap_with(const RowPrint& other) const;
  // Those with detail, in either plane.
  [[nodiscard]] int rows_shared_with(const RowPrint& other) const;

 private:
  static constexpr int kRows = 64;

  struct Runs {
    void set(int row, std::size_t digest);
    [[nodiscard]] int shared_with(const Runs& other) const;
    [[nodiscard]] bool half_are_in(const Runs& other, int least_detailed) const;

    std::array<std::uint32_t, kRows> digests{};  // 0: it is flat.
    int detailed = 0;
  };

  std::size_t digest_ = 0;
  Runs rows_;      // Evenly spread.
  Runs quarters_;  // One of each row, in turn. Whatever is drawn down one side changes every row.
  Runs faint_rows_;
  Runs colour_rows_;  // Of a second plane.
};

}  // namespace leash::jpeg
