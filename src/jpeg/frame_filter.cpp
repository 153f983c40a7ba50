#include "jpeg/frame_filter.h"

#include <algorithm>
#include <bitset>
#include <cstdint>

#include "jpeg/picture.h"

namespace leash::jpeg {
namespace {

// Drivers fill a few buffers in turn.
constexpr std::size_t kFramesKept = 8;
constexpr std::size_t kEndBytes = 256;

// Flat parts of two pictures are coded alike, in a few bytes over and over. Detail is not.
bool has_detail(std::string_view data) {
  std::bitset<256> seen;
  for (const char byte : data) seen.set(static_cast<std::uint8_t>(byte));
  return seen.count() > kEndBytes / 4;
}

}  // namespace

bool FrameFilter::ends_in(const Earlier& earlier, std::size_t offset, std::string_view data) {
  const std::size_t begin = std::max(offset, earlier.offset);
  const std::size_t end = offset + data.size();
  if (end < begin + kEndBytes || end > earlier.offset + earlier.data.size()) return false;
  const std::string_view mine = data.substr(begin - offset);
  const auto theirs = std::string_view(earlier.data).substr(begin - earlier.offset, mine.size());
  const std::string_view ending = mine.substr(mine.size() - kEndBytes);
  if (!theirs.ends_with(ending) || !has_detail(ending) || mine == theirs) return false;
  // A rendered scene may change in one spot, and leave every later byte in its place.
  std::size_t changed = 0;
  for (std::size_t i = 0; i < mine.size(); ++i) changed += mine[i] != theirs[i] ? 1 : 0;
  return changed > kEndBytes;
}

Result<> FrameFilter::clean(std::string& frame) {
  const Result<std::optional<Picture>> found = examine(frame, Effort::kCountIfPadded);
  if (!found) return tl::unexpected(found.error());
  if (!*found) return {};
  const Picture& picture = **found;
  const auto offset = static_cast<std::size_t>(picture.data.data() - frame.data());
  for (const Earlier& earlier : earlier_) {
    if (ends_in(earlier, offset, picture.data)) {
      return fail("the image is no whole JPEG: it ends in the bytes of an earlier frame");
    }
  }
  if (earlier_.size() == kFramesKept) earlier_.pop_front();
  earlier_.push_back({offset, std::string(picture.data)});
  frame = picture.file();
  return {};
}

}  // namespace leash::jpeg
