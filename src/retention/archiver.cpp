#include "retention/archiver.h"

#include <algorithm>
#include <cmath>

#include "base/try.h"
#include "log/history.h"
#include "log/space.h"

namespace leash::retention {
namespace {

// The writer numbers on from the newest, which it may remove again if it never took a batch.
constexpr std::size_t kAlwaysKept = 2;

Request offer_of(const log::Segment& segment, const std::string& sha256) {
  Request request;
  request.mutable_offer()->set_name(segment.name);
  request.mutable_offer()->set_bytes(segment.bytes);
  request.mutable_offer()->set_sha256(sha256);
  return request;
}

}  // namespace

Result<> Archiver::run(ArchiveLink* archive) {
  std::vector<log::Segment> segments = TRY(log::list_segments(disk_));
  // What is not sealed is the running boot's newest. Nothing after it was put there by this robot.
  const auto open = std::find_if(segments.rbegin(), segments.rend(),
                                 [&](const log::Segment& one) { return one.boot == running_; });
  const bool has_open = open != segments.rend();
  if (has_open) segments.erase(open.base(), segments.end());
  const std::size_t expired = count_expired(segments);
  if (segments.size() >= 2) {
    last_bytes_ = segments.end()[-2].bytes;
    last_span_ = span_of(segments.end()[-2], segments.back());
  }

  trouble_ = {};
  for (std::size_t i = 0; i + (has_open ? 1 : 0) < segments.size(); ++i) {
    const log::Segment& segment = segments[i];
    const bool goes = i < expired || (archive != nullptr && i + kAlwaysKept < segments.size() &&
                                      hours_left() < kRoomWanted.count());
    if (archive != nullptr && (goes || !copied_.contains(segment.name))) {
      if (!TRY(copy(*archive, segment, goes))) continue;
      copied_.insert(segment.name);
    }
    if (!goes) continue;
    if (i >= expired) ++deleted_early_;
    if (Result<> removed = disk_.remove(segment.name); !removed) trouble_ = removed;
    copied_.erase(segment.name);
    spans_.erase(segment.name);
  }
  return trouble_;
}

double Archiver::hours_left() {
  const Result<std::uint64_t> free = disk_.free_bytes();
  return free ? log::hours_left(*free, last_bytes_, last_span_) : HUGE_VAL;
}

std::size_t Archiver::count_expired(const std::vector<log::Segment>& segments) {
  if (segments.size() <= kAlwaysKept) return 0;
  // The first `count` segments are followed by `age` of running.
  std::size_t count = segments.size() - 1;
  for (Duration age{}; count > 0 && age < keep_; --count) {
    age += span_of(segments[count - 1], segments[count]);
  }
  return std::min(count, segments.size() - kAlwaysKept);
}

Duration Archiver::span_of(const log::Segment& segment, const log::Segment& next) {
  const auto [span, is_new] = spans_.try_emplace(segment.name);
  if (!is_new) return span->second;
  const std::optional<Tick> begin = log::read_opening(disk_, segment).tick;
  std::optional<Tick> end;
  if (next.boot == segment.boot) end = log::read_opening(disk_, next).tick;
  if (!end) end = log::read_ending(disk_, segment).tick;
  return span->second = std::max<Tick>(*end - begin.value_or(*end), 0) * kTickPeriod;
}

Result<bool> Archiver::copy(ArchiveLink& archive, const log::Segment& segment, bool must_confirm) {
  const auto skip = [&](const Error& why) {
    trouble_ = fail("cannot archive {}: {}", segment.name, why.message);
    return false;
  };
  if (const Result<> valid = check_segment({segment.name, segment.bytes}); !valid) {
    return skip(valid.error());
  }
  // After a start, this spares reading every segment that is being kept.
  if (!must_confirm && TRY(archive.ask(offer_of(segment, ""))) == Reply::LISTED) return true;
  const Result<std::string> sha256 = sha256_of(disk_, segment.name);
  if (!sha256) return skip(sha256.error());
  Reply::Kind reply = TRY(archive.ask(offer_of(segment, *sha256)));
  for (std::uint64_t sent = 0; reply == Reply::WANTED && sent < segment.bytes;
       sent += kPieceBytes) {
    Request request;
    *request.mutable_piece() = TRY(disk_.read(segment.name, sent, kPieceBytes));
    reply = TRY(archive.ask(request));
  }
  if (reply != Reply::CONFIRMED) return fail("the archive did not confirm {}", segment.name);
  return true;
}

}  // namespace leash::retention
