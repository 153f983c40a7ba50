#include "jpeg/frame_filter.h"

#include <algorithm>
#include <bitset>
#include <cstdint>

namespace leash::jpeg {
namespace {

// Drivers fill a few buffers in turn.
constexpr std::size_t kFramesKept = 8;
constexpr std::size_t kAlikeBytes = 256;

// Flat parts of two pictures are coded alike, in a few bytes over and over. Detail is not.
bool has_detail(std::string_view data) {
  std::bitset<256> seen;
  for (const char byte : data) seen.set(static_cast<std::uint8_t>(byte));
  return seen.count() > kAlikeBytes / 4;
}

}  // namespace

bool FrameFilter::holds_part_of(const Earlier& earlier, std::size_t offset, std::string_view data) {
  const std::size_t begin = std::max(offset, earlier.offset);
  const std::size_t end = std::min(offset + data.size(), earlier.offset + earlier.data.size());
  if (end <= begin) return false;
  std::string_view mine = data.substr(begin - offset, end - begin);
  const auto theirs = std::string_view(earlier.data).substr(begin - earlier.offset);
  for (; mine.size() >= kAlikeBytes; mine.remove_suffix(kAlikeBytes / 2)) {
    const std::size_t at = mine.size() - kAlikeBytes;
    const std::string_view run = mine.substr(at);
    if (run != theirs.substr(at, kAlikeBytes) || !has_detail(run)) continue;
    // A rendered scene may stand still, or change in one spot and leave later bytes in their place.
    std::size_t changed = 0;
    for (std::size_t i = 0; i < at; ++i) changed += mine[i] != theirs[i] ? 1 : 0;
    return changed > kAlikeBytes;
  }
  return false;
}

Result<> FrameFilter::clean(std::string& frame) {
  const Result<std::optional<Picture>> found = examine(frame, effort_);
  if (!found) return tl::unexpected(found.error());
  if (!*found) return {};
  const Picture& picture = **found;
  const auto offset = static_cast<std::size_t>(picture.data.data() - frame.data());
  // Refused frames are not kept, or copies of a torn one would push out the frame that shows it.
  for (const Earlier& earlier : earlier_) {
    if (holds_part_of(earlier, offset, picture.data)) {
      return fail("the image is no whole JPEG: it holds the bytes of an earlier frame");
    }
  }
  if (earlier_.size() == kFramesKept) earlier_.pop_front();
  earlier_.push_back({offset, std::string(picture.data)});
  frame = picture.file();
  return {};
}

}  // namespace leash::jpeg
