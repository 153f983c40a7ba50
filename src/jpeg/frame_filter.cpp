#include "jpeg/frame_filter.h"

#include <algorithm>
#include <bitset>
#include <cstdint>
#include <tuple>
#include <vector>

#include "jpeg/huffman.h"
#include "jpeg/markers.h"

namespace leash::jpeg {
namespace {

// Drivers fill a few buffers in turn.
constexpr std::size_t kFramesKept = 8;
constexpr std::size_t kAlikeBytes = 256;
constexpr std::size_t kTraceBytes = 64;
// So many frames with no trace of each other show that the sensor has noise.
constexpr int kCreditPerTrace = 16;
constexpr int kMostCredit = 4 * kCreditPerTrace;
// So many copies show a scene with no noise that stands still, or else a camera that is stuck.
constexpr int kCopiesOfAStill = 15;
constexpr int kCopiesRefused = 30;

// Flat parts of two pictures are coded alike, in a few bytes over and over. Detail is not.
bool has_detail(std::string_view data, std::size_t least_values) {
  std::bitset<256> seen;
  for (const char byte : data) seen.set(static_cast<std::uint8_t>(byte));
  return seen.count() > least_values;
}

// Empty unless `mine` goes over into `theirs`.
std::string_view old_part(std::string_view mine, std::string_view theirs) {
  for (; mine.size() >= kAlikeBytes; mine.remove_suffix(kAlikeBytes / 2)) {
    const std::size_t at = mine.size() - kAlikeBytes;
    const std::string_view run = mine.substr(at);
    if (run != theirs.substr(at, kAlikeBytes) || !has_detail(run, kAlikeBytes / 4)) continue;
    // A rendered scene may stand still, or change in one spot and leave later bytes in their place.
    std::size_t changed = 0;
    for (std::size_t i = 0; i < at; ++i) changed += mine[i] != theirs[i] ? 1 : 0;
    return changed > kAlikeBytes ? run : "";
  }
  return {};
}

bool share_a_trace(std::string_view mine, std::string_view theirs) {
  for (std::size_t at = 0; at + kTraceBytes <= mine.size(); at += kTraceBytes) {
    const std::string_view run = mine.substr(at, kTraceBytes);
    if (run == theirs.substr(at, kTraceBytes) && has_detail(run, kTraceBytes / 2)) return true;
  }
  return false;
}

// Only a scene with no noise codes a part of two frames alike, wherever its bits then fall.
bool holds_at_any_bit(std::string_view file, std::string_view run) {
  const CodedData haystack(file);
  const CodedData needle(run);
  const std::string_view bytes = needle.unread();
  for (int shift = 0; shift < 8; ++shift) {
    std::string shifted;
    // Its first byte may have been stuffing.
    for (std::size_t i = 2; i < bytes.size(); ++i) {
      shifted += static_cast<char>(word_at(bytes, i - 1) >> shift);
    }
    if (haystack.unread().find(shifted) != std::string_view::npos) return true;
  }
  return false;
}

// Old bytes after a tear seldom make the pixels that they did, since the levels have shifted.
bool end_alike(std::string_view one, std::string_view other) {
  const auto levels_of = [](std::string_view file) {
    const Result<std::optional<Picture>> found = examine(file, Effort::kLevels);
    return found && *found ? (*found)->last_levels : std::vector<int>();
  };
  const std::vector levels = levels_of(one);
  return !levels.empty() && levels == levels_of(other);
}

}  // namespace

std::string_view FrameFilter::Frame::data(std::size_t begin, std::size_t end) const {
  constexpr std::size_t kEndMarkerBytes = 2;
  const std::size_t start = file.size() - kEndMarkerBytes - size;
  return std::string_view(file).substr(start + begin - offset, end - begin);
}

std::pair<std::string_view, std::string_view> FrameFilter::overlap(const Frame& one,
                                                                   const Frame& other) {
  const std::size_t begin = std::max(one.offset, other.offset);
  const std::size_t end = std::min(one.offset + one.size, other.offset + other.size);
  if (end <= begin) return {};
  return {one.data(begin, end), other.data(begin, end)};
}

// Two rendered frames may share their ends by chance, and the robot that halts then sees no other.
bool FrameFilter::is_torn(const Frame& frame) {
  copies_of_torn_ = frame == torn_ ? std::min(copies_of_torn_ + 1, kCopiesRefused + 1) : 0;
  if (copies_of_torn_ > 0 && copies_of_torn_ != kCopiesRefused) return true;
  const bool torn = std::ranges::any_of(earlier_, [&](const Frame& earlier) {
    const std::string_view run = std::apply(old_part, overlap(frame, earlier));
    if (run.empty() || copies_of_torn_ == 0) return !run.empty();
    const auto shows_no_noise = [&](const Frame& other) {
      return &other != &earlier && holds_at_any_bit(other.file, run);
    };
    const bool is_rendered =
        copies_of_last_ == kCopiesOfAStill || std::ranges::any_of(earlier_, shows_no_noise);
    return !is_rendered || !end_alike(frame.file, earlier.file);
  });
  torn_ = torn ? frame : Frame();
  return torn;
}

// No two frames of a sensor with noise share any detail, even at their start. One that has none
// shows that by doing so twice running.
bool FrameFilter::has_a_trace(const Frame& frame) {
  const bool has_trace = std::ranges::any_of(earlier_, [&](const Frame& earlier) {
    return std::apply(share_a_trace, overlap(frame, earlier));
  });
  const bool again = std::exchange(last_had_trace_, has_trace);
  const bool refused = has_trace && !again && credit_ >= kCreditPerTrace;
  if (!has_trace) {
    credit_ = std::min(credit_ + 1, kMostCredit);
  } else {
    credit_ = refused ? credit_ - kCreditPerTrace : 0;
  }
  return refused;
}

Result<> FrameFilter::clean(std::string& frame) {
  const Result<std::optional<Picture>> found = examine(frame, effort_);
  if (!found) return tl::unexpected(found.error());
  if (!*found) return {};
  const Picture& picture = **found;
  Frame cleaned{picture.file(), static_cast<std::size_t>(picture.data.data() - frame.data()),
                picture.data.size()};
  if (earlier_.empty() || cleaned != earlier_.back()) {
    // Refused frames are not kept, or copies of a torn one would push out the frame that shows it.
    if (is_torn(cleaned) || has_a_trace(cleaned)) {
      return fail("the image is no whole JPEG: it holds the bytes of an earlier frame");
    }
    if (earlier_.size() == kFramesKept) earlier_.pop_front();
    earlier_.push_back(std::move(cleaned));
    copies_of_last_ = 0;
  } else {
    copies_of_last_ = std::min(copies_of_last_ + 1, kCopiesOfAStill);
  }
  frame = earlier_.back().file;
  return {};
}

}  // namespace leash::jpeg
