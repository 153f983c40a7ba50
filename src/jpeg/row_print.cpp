#include "jpeg/row_print.h"

#include <functional>
#include <string_view>

namespace leash::jpeg {
namespace {

// Over `least` of its bytes differ from the same colour's, a few pixels before.
bool row_has_detail(std::string_view row, std::size_t least) {
  constexpr std::size_t kApart = 12;  // Whole pixels, in any format.
  std::size_t wanted = least + 1;
  for (std::size_t i = kApart; i < row.size() && wanted > 0; ++i) {
    wanted -= row[i] != row[i - kApart] ? 1 : 0;
  }
  return wanted == 0;
}

}  // namespace

RowPrint::RowPrint(const Raw& raw) {
  const auto bytes = static_cast<std::size_t>(raw.row_bytes());
  for (int i = 0; i < kRows; ++i) {
    const auto row_among = [&](int first, int rows) {
      return raw.bytes.substr(bytes * (first + i * (rows - 1) / (kRows - 1)), bytes);
    };
    if (has_two_planes(raw.format)) {
      const std::string_view row = row_among(raw.height, raw.height / 2);
      if (row_has_detail(row, bytes / 8)) colour_rows_.set(i, std::hash<std::string_view>()(row));
    }
    const std::string_view row = row_among(0, raw.height);
    const std::size_t digest = std::hash<std::string_view>()(row);
    digest_ = 31 * digest_ + digest;
    if (row_has_detail(row, bytes / 8)) rows_.set(i, digest);
    if (row_has_detail(row, 0)) faint_rows_.set(i, digest);
    const std::string_view quarter = row.substr(bytes / 4 * (i % 4), bytes / 4);
    if (row_has_detail(quarter, quarter.size() / 8)) {
      quarters_.set(i, std::hash<std::string_view>()(quarter));
    }
  }
}

Overlap RowPrint::overlap_with(const RowPrint& other) const {
  // A few quarters may be only a logo on a dark picture.
  if (digest_ == other.digest_ || rows_.half_are_in(other.rows_, 1) ||
      quarters_.half_are_in(other.quarters_, kRows / 4) ||
      faint_rows_.shared_with(other.faint_rows_) >= kRows * 3 / 4) {
    return Overlap::kMost;
  }
  const bool is_torn =
      rows_shared_with(other) > 1 || quarters_.shared_with(other.quarters_) >= kRows / 8;
  return is_torn ? Overlap::kPart : Overlap::kNone;
}

int RowPrint::rows_shared_with(const RowPrint& other) const {
  return rows_.shared_with(other.rows_) + colour_rows_.shared_with(other.colour_rows_);
}

void RowPrint::Runs::set(int row, std::size_t digest) {
  digests[row] = static_cast<std::uint32_t>(digest) | 1;
  ++detailed;
}

int RowPrint::Runs::shared_with(const Runs& other) const {
  int shared = 0;
  for (int i = 0; i < kRows; ++i)
    shared += digests[i] != 0 && digests[i] == other.digests[i] ? 1 : 0;
  return shared;
}

bool RowPrint::Runs::half_are_in(const Runs& other, int least_detailed) const {
  return detailed >= least_detailed && 2 * shared_with(other) >= detailed;
}

}  // namespace leash::jpeg
