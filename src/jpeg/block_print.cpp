#include "jpeg/block_print.h"

#include <algorithm>

namespace leash::jpeg {
namespace {

// Detail that even faint noise would change. journal/frozen-parts.md has the measurements.
constexpr float kSureDetail = 24;
// Less will do when nearly all of the picture is the same.
constexpr float kSomeDetail = 8;

}  // namespace

Contents& BlockPrint::Parts::at(std::size_t unit, std::size_t across, std::size_t down) {
  const std::size_t band = unit / across * std::min(down, kMostBands) / down;
  return all[band * kMostColumns + unit % across * kMostColumns / across];
}

BlockPrint::BlockPrint(const Parts& parts) {
  for (std::size_t i = 0; i < digests_.size(); ++i) {
    const Content& content = parts.all[i % kMostParts][i / kMostParts];
    if (content.last_block == 0) continue;
    digests_[i] = static_cast<std::uint32_t>(content.digest >> 32) | 1;
    details_[i] = content.detail;
    if (i >= kMostParts) {
      coloured_parts_ += content.detail > 0 ? 1 : 0;
      continue;
    }
    ++parts_;
    detail_ += content.detail;
  }
}

Overlap BlockPrint::overlap_with(const Digests& old) const {
  Same colour;
  Same both;
  float detail = 0;
  for (std::size_t i = 0; i < kMostParts; ++i) {
    if (digests_[kMostParts + i] != old[kMostParts + i]) continue;
    colour.set(i);
    if (digests_[i] != old[i] || digests_[i] == 0) continue;
    both.set(i);
    detail += details_[i];
  }
  if (8 * both.count() >= 7 * parts_ && detail >= std::max(kSomeDetail, detail_ / 2)) {
    return Overlap::kMost;
  }
  if (has_rectangle(both, 0)) return 2 * both.count() >= parts_ ? Overlap::kMost : Overlap::kPart;
  // A grey camera's colour has no noise, so whatever is drawn in colour on its pictures repeats.
  if (8 * coloured_parts_ < 7 * parts_) return Overlap::kNone;
  return has_rectangle(colour, kMostParts) ? Overlap::kPart : Overlap::kNone;
}

// Parts of a still scene repeat by chance, here and there. Those of a frozen region all do.
bool BlockPrint::has_rectangle(const Same& same, std::size_t plane) const {
  // However sharp a logo is, it covers too few parts.
  const float most_each = 8 * kSureDetail / std::max(static_cast<float>(parts_), 8.0F);
  const auto detail_of = [&](std::size_t i) { return std::min(details_[plane + i], most_each); };
  float in_all = 0;
  for (std::size_t i = 0; i < kMostParts && same.any(); ++i) in_all += same[i] ? detail_of(i) : 0;
  if (in_all < kSureDetail) return false;
  for (std::size_t left = 0; left < kMostColumns; ++left) {
    for (std::size_t right = left; right < kMostColumns; ++right) {
      float detail = 0;
      for (std::size_t band = 0; band < kMostParts; band += kMostColumns) {
        bool is_same = true;
        for (std::size_t i = band + left; i <= band + right; ++i) {
          is_same = is_same && same[i];
          detail += detail_of(i);
        }
        if (!is_same) detail = 0;
        if (detail >= kSureDetail) return true;
      }
    }
  }
  return false;
}

}  // namespace leash::jpeg
