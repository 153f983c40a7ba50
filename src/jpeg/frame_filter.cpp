#include "jpeg/frame_filter.h"

#include <algorithm>
#include <utility>

namespace leash::jpeg {
namespace {

// Drivers fill a few buffers in turn. One that is stuck may go round all that it has.
constexpr std::size_t kFramesKept = 8;
constexpr std::size_t kLikenessesKept = 1024;
constexpr std::size_t kTraceBytes = 64;
constexpr std::string_view kStuck = "it repeats an earlier frame, so the camera is stuck";
constexpr std::string_view kTorn =
    "it holds the bytes of an earlier frame, so it is torn or stuck, or has a fixed banner";

Result<bool> refuse(std::string_view why) {
  return fail(
      R"({}. If the camera has no noise, write camera = "rendered", or name a view in rendered_cameras)",
      why);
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
  Likeness likeness(data.bytes);
  if (std::ranges::any_of(seen_, [&](const Likeness& old) { return likeness.resembles(old); })) {
    return refuse(kStuck);
  }
  if (std::ranges::any_of(earlier_, [&](const Data& old) { return share_a_trace(data, old); })) {
    return refuse(kTorn);
  }
  keep(seen_, kLikenessesKept, std::move(likeness));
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

Result<bool> FrameFilter::check(const Raw& raw) {
  if (camera_ == Camera::kRendered) return true;
  const RowPrint print(raw);
  if (std::ranges::any_of(seen_raw_, [&](const RowPrint& old) { return print.resembles(old); })) {
    return refuse(kStuck);
  }
  for (std::size_t age = 1; age <= std::min(kFramesKept, seen_raw_.size()); ++age) {
    if (print.rows_shared_with(seen_raw_[seen_raw_.size() - age]) > 0) return refuse(kTorn);
  }
  keep(seen_raw_, kLikenessesKept, print);
  return seen_raw_.size() > 1;
}

}  // namespace leash::jpeg
