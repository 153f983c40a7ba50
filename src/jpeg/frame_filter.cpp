#include "jpeg/frame_filter.h"

#include <algorithm>
#include <bitset>
#include <functional>
#include <utility>

#include "jpeg/huffman.h"
#include "jpeg/markers.h"

namespace leash::jpeg {
namespace {

// Drivers fill a few buffers in turn. One that is stuck may go round all that it has.
constexpr std::size_t kFramesKept = 8;
constexpr std::size_t kDigestsKept = 1024;
constexpr std::size_t kTraceBytes = 64;
constexpr std::size_t kMovedBytes = 256;

// Flat parts of two pictures are coded alike, in a few bytes over and over. Detail is not.
bool has_detail(std::string_view data) {
  std::bitset<256> seen;
  for (const char byte : data) seen.set(static_cast<std::uint8_t>(byte));
  return seen.count() > std::min<std::size_t>(data.size() / 2, 64);
}

// A clock that is drawn over a stuck picture moves all the bits after it.
bool has_the_middle_of(std::string_view earlier, std::string_view data) {
  const CodedData middle(data.substr(data.size() / 2, kMovedBytes));
  const std::string_view bytes = middle.unread();
  if (bytes.size() < kMovedBytes / 2 || !has_detail(bytes)) return false;
  const CodedData whole(earlier);
  const std::string_view all = whole.unread();
  for (int shift = 0; shift < 8; ++shift) {
    std::string run;
    // Its first byte may have been stuffing.
    for (std::size_t i = 2; i < bytes.size(); ++i) {
      run += static_cast<char>(word_at(bytes, i - 1) >> shift);
    }
    const std::boyer_moore_horspool_searcher searcher(run.begin(), run.end());
    if (std::search(all.begin(), all.end(), searcher) != all.end()) return true;
  }
  return false;
}

template <typename T>
void keep(std::deque<T>& kept, std::size_t most, T newest) {
  if (kept.size() == most) kept.pop_front();
  kept.push_back(std::move(newest));
}

}  // namespace

bool FrameFilter::share_a_trace(const Data& one, const Data& other) {
  const std::size_t end =
      std::min(one.offset + one.bytes.size(), other.offset + other.bytes.size());
  for (std::size_t at = std::max(one.offset, other.offset); at + kTraceBytes <= end;
       at += kTraceBytes) {
    const auto run_of = [at](const Data& data) {
      return std::string_view(data.bytes).substr(at - data.offset, kTraceBytes);
    };
    if (run_of(one) == run_of(other) && has_detail(run_of(one))) return true;
  }
  return false;
}

// Refused frames are not kept, or copies of a torn one would push out the frame that shows it.
Result<bool> FrameFilter::compare(Data data) {
  constexpr std::string_view kMend = R"(If the camera has no noise, write camera = "rendered")";
  const std::size_t digest = std::hash<std::string>()(data.bytes);
  if (std::ranges::count(digests_, digest) > 0) {
    return fail("it repeats an earlier frame, so the camera is stuck. {}", kMend);
  }
  if (std::ranges::any_of(earlier_, [&](const Data& old) { return share_a_trace(data, old); }) ||
      (!earlier_.empty() && has_the_middle_of(earlier_.back().bytes, data.bytes))) {
    return fail("it holds the bytes of an earlier frame, so it is torn or stuck. {}", kMend);
  }
  keep(digests_, kDigestsKept, digest);
  keep(earlier_, kFramesKept, std::move(data));
  return earlier_.size() > 1;
}

Result<bool> FrameFilter::clean(std::string& frame) {
  const Result<std::optional<Picture>> found = examine(frame, effort_);
  if (!found) return tl::unexpected(found.error());
  const std::optional<Picture>& picture = *found;
  Result<bool> usable = true;
  if (camera_ == Camera::kSensor) {
    if (picture && picture->progressive) {
      return fail("a progressive JPEG can hide a lost part; have the camera give baseline ones");
    }
    const std::string_view data = picture ? picture->data : frame;
    usable = compare({std::string(data), static_cast<std::size_t>(data.data() - frame.data())});
  }
  if (usable && picture) frame = picture->file();
  return usable;
}

}  // namespace leash::jpeg
