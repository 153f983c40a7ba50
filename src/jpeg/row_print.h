// A few bytes that tell which rows of two raw pictures are the same. A sensor's noise leaves none
// so, unless the row is flat, as a burnt-out sky is.
#pragma once

#include <array>
#include <cstdint>

#include "jpeg/raw.h"

namespace leash::jpeg {

class RowPrint {
 public:
  explicit RowPrint(const Raw& raw);

  // All its rows are the same, or half of those with detail.
  [[nodiscard]] bool resembles(const RowPrint& other) const;
  // Those with detail.
  [[nodiscard]] int rows_shared_with(const RowPrint& other) const;

 private:
  static constexpr int kRows = 64;

  std::size_t digest_ = 0;
  std::array<std::uint32_t, kRows> rows_{};  // Digests of evenly spread ones. 0: it is flat.
  int detailed_ = 0;
};

}  // namespace leash::jpeg
