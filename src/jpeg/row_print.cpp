#include "jpeg/row_print.h"

#include <functional>
#include <string_view>

namespace leash::jpeg {
namespace {

// An eighth of its bytes differ from the same colour's, a few pixels before.
bool row_has_detail(std::string_view row) {
  constexpr std::size_t kApart = 12;  // Whole pixels, in any format.
  std::size_t wanted = row.size() / 8 + 1;
  for (std::size_t i = kApart; i < row.size() && wanted > 0; ++i) {
    wanted -= row[i] != row[i - kApart] ? 1 : 0;
  }
  return wanted == 0;
}

}  // namespace

RowPrint::RowPrint(const Raw& raw) {
  const auto bytes = static_cast<std::size_t>(raw.row_bytes());
  for (int i = 0; i < kRows; ++i) {
    const std::string_view row =
        std::string_view(raw.bytes).substr(bytes * (i * (raw.height - 1) / (kRows - 1)), bytes);
    const std::size_t digest = std::hash<std::string_view>()(row);
    digest_ = 31 * digest_ + digest;
    if (!row_has_detail(row)) continue;
    rows_[i] = static_cast<std::uint32_t>(digest) | 1;
    ++detailed_;
  }
}

bool RowPrint::resembles(const RowPrint& other) const {
  return digest_ == other.digest_ || (detailed_ > 0 && 2 * rows_shared_with(other) >= detailed_);
}

int RowPrint::rows_shared_with(const RowPrint& other) const {
  int shared = 0;
  for (int i = 0; i < kRows; ++i) shared += rows_[i] != 0 && rows_[i] == other.rows_[i] ? 1 : 0;
  return shared;
}

}  // namespace leash::jpeg
