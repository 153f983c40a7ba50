#include "jpeg/frame_filter.h"

#include <algorithm>
#include <bitset>
#include <ranges>
#include <utility>

namespace leash::jpeg {
namespace {

// Their bytes show an old patch that is too small for a print to show.
constexpr std::size_t kFramesKept = 8;
constexpr std::size_t kPrintsKept = 1024;
constexpr std::size_t kTraceBytes = 64;
constexpr std::string_view kStuck = "it repeats an earlier frame, so the camera is stuck";
constexpr std::string_view kTorn =
    "it holds the bytes of an earlier frame, so it is torn or stuck, or has a fixed banner";

Result<bool> refuse(Overlap overlap) {
  return fail(
      R"({}. If the camera has no noise, write camera = "rendered", or name a view in rendered_cameras)",
      overlap == Overlap::kMost ? kStuck : kTorn);
}

// Flat parts of two pictures are coded alike, in a few bytes over and over. Detail is not.
bool has_detail(std::string_view data) {
  std::bitset<256> seen;
  for (const char byte : data) seen.set(static_cast<std::uint8_t>(byte));
  return seen.count() > data.size() / 2;
}

Overlap most_overlap(const auto& print, const auto& seen) {
  Overlap most = Overlap::kNone;
  for (const auto& old : seen) most = std::max(most, print.overlap_with(old));
  return most;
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
Result<bool> FrameFilter::compare(std::string_view frame, const std::optional<Picture>& picture) {
  const std::string_view coded = picture ? picture->data : frame;
  Data data{std::string(coded), static_cast<std::size_t>(coded.data() - frame.data())};
  const std::size_t digest = std::hash<std::string_view>()(coded);
  if (std::ranges::count(seen_data_, digest) > 0) return refuse(Overlap::kMost);
  BlockPrint::Parts parts;
  const Result<> counted = read_parts(frame, parts);
  const BlockPrint print(parts);
  Overlap overlap = most_overlap(print, seen_blocks_);
  if (std::ranges::any_of(earlier_, [&](const Data& old) { return share_a_trace(data, old); })) {
    overlap = std::max(overlap, Overlap::kPart);
  }
  if (overlap != Overlap::kNone) return refuse(overlap);
  if (!counted) return tl::unexpected(counted.error());
  keep(seen_data_, kPrintsKept, digest);
  keep(seen_blocks_, kPrintsKept, print.digests());
  keep(earlier_, kFramesKept, std::move(data));
  return seen_data_.size() > kMostBuffers;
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
    usable = compare(frame, picture);
  }
  if (usable && picture) frame = picture->file();
  return usable;
}

Result<bool> FrameFilter::check(const Raw& raw) {
  if (camera_ == Camera::kRendered) return true;
  const RowPrint print(raw);
  const Overlap overlap = most_overlap(print, seen_raw_);
  if (overlap != Overlap::kNone) return refuse(overlap);
  // Among all the prints, one row's digest would now and then match by chance.
  for (const RowPrint& old : seen_raw_ | std::views::reverse | std::views::take(kMostBuffers)) {
    if (print.rows_shared_with(old) > 0) return refuse(Overlap::kPart);
  }
  keep(seen_raw_, kPrintsKept, print);
  return seen_raw_.size() > kMostBuffers;
}

}  // namespace leash::jpeg
