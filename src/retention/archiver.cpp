#include "retention/archiver.h"

#include <algorithm>
#include <cmath>

#include "base/quotes.h"
#include "base/try.h"
#include "log/read/history.h"
#include "log/space.h"

namespace leash::retention {
namespace {

// The writer numbers on from the newest, which it may remove again if it never took a batch.
constexpr std::size_t kAlwaysKept = 2;
// That goes round a month of segments in a week.
constexpr std::size_t kChecksPerCall = 4;

Request offer_of(const io::FileInfo& segment, const std::string& sha256) {
  Request request;
  request.mutable_offer()->set_name(segment.name);
  request.mutable_offer()->set_bytes(segment.bytes);
  request.mutable_offer()->set_sha256(sha256);
  return request;
}

}  // namespace

Result<> Archiver::run(ArchiveLink* archive, bool log_has_ended) {
  std::vector<log::Segment> segments = TRY(log::list_history(disk_));
  // What is not sealed is the running boot's newest. Nothing after it was put there by this robot.
  const auto open = std::find_if(segments.rbegin(), segments.rend(),
                                 [&](const log::Segment& one) { return one.boot == running_; });
  const bool has_open = open != segments.rend();
  if (has_open) segments.erase(open.base(), segments.end());
  const std::size_t expired = ages_.count_older_than(keep_, segments);
  if (segments.size() >= 2) {
    last_bytes_ = segments.end()[-2].bytes;
    last_span_ = ages_.span_of(segments.end()[-2], segments.back());
  }

  trouble_ = {};
  const std::span sealed = std::span(segments).first(segments.size() - (has_open ? 1 : 0));
  const auto is_new = [&](const log::Segment& one) { return !copied_.contains(one.name); };
  // Only when it has to call anyway.
  if (archive != nullptr && std::ranges::any_of(sealed, is_new)) {
    TRY(check_some(*archive, sealed));
  } else if (archive != nullptr && !sealed.empty() && (log_has_ended || has_unsent_blocks())) {
    // This one goes by the size alone, so neither end reads the segment.
    TRY(check(*archive, {sealed.back().name, sealed.back().bytes}, false));
  }
  // Deleting past one that has to stay leaves a gap, so that is done only for room.
  std::size_t in_turn = expired;
  for (std::size_t i = 0; i < sealed.size(); ++i) {
    const log::Segment& segment = sealed[i];
    const bool goes = i + kAlwaysKept < segments.size() &&
                      (i < in_turn || (archive != nullptr && hours_left() < kRoomWanted.count()));
    for (const io::FileInfo& file : segment.files()) {
      if (archive != nullptr && (goes || !copied_.contains(file.name))) {
        if (TRY(copy(*archive, file, goes || !trusts_sizes_)) == Copy::kSkipped) {
          in_turn = 0;
          continue;
        }
        copied_.insert(file.name);
      }
      if (!goes) continue;
      if (i >= expired) ++deleted_early_;
      if (Result<> removed = disk_.remove(file.name); !removed) trouble_ = removed;
      copied_.erase(file.name);
    }
  }
  if (archive == nullptr || !has_open) return trouble_;
  const log::Segment& newest = segments.back();
  TRY(send_open(*archive, newest.name));
  if (log_has_ended && !disk_.being_written(newest.name)) {
    TRY(copy(*archive, {newest.name, newest.bytes}, true));
  }
  return trouble_;
}

bool Archiver::has_unsent_blocks() {
  return log::read_intact_bytes(disk_, open_.name, open_.intact).value_or(0) > open_.sent &&
         !open_.unwanted;
}

Result<> Archiver::send_open(ArchiveLink& archive, const std::string& name) {
  if (name != open_.name) open_ = {name};
  const Result<std::uint64_t> intact = log::read_intact_bytes(disk_, name, open_.intact);
  if (!intact) skip(name, intact.error());
  open_.intact = intact.value_or(open_.intact);
  return send_parts(archive, open_.intact);
}

Result<> Archiver::send_parts(ArchiveLink& archive, std::uint64_t bytes) {
  for (bool began_again = false; open_.sent < bytes && !open_.unwanted;) {
    const std::size_t size = std::min<std::uint64_t>(kPieceBytes, bytes - open_.sent);
    Result<std::string> part = disk_.read(open_.name, open_.sent, size);
    if (!part) skip(open_.name, part.error());
    if (!part || part->size() < size) break;
    Request request;
    request.mutable_offer()->set_name(open_.name);
    request.mutable_offer()->mutable_part()->set_offset(open_.sent);
    request.mutable_offer()->mutable_part()->set_bytes(*std::move(part));
    if (TRY(archive.ask(request)) == Reply::APPENDED) {
      open_.sent += size;
    } else {
      open_.unwanted = std::exchange(open_.sent, 0) == 0 || std::exchange(began_again, true);
    }
  }
  return {};
}

Archiver::Copy Archiver::skip(const std::string& name, const Error& why) {
  trouble_ = fail("cannot archive {}: {}", name, why.message);
  return Copy::kSkipped;
}

double Archiver::hours_left() {
  const Result<std::uint64_t> free = disk_.free_bytes();
  return free ? log::hours_left(*free, last_bytes_, last_span_) : HUGE_VAL;
}

// The newest is the first to go if the archive's disk is replaced or restored. The others take
// turns, from a place that differs with each boot.
Result<> Archiver::check_some(ArchiveLink& archive, std::span<const log::Segment> sealed) {
  std::vector<io::FileInfo> due;
  for (const log::Segment& segment : sealed) {
    if (copied_.contains(segment.name)) due.push_back({segment.name, segment.bytes});
  }
  if (due.empty()) return {};
  const io::FileInfo newest = due.back();
  const auto last = std::ranges::find(due, last_checked_, &io::FileInfo::name);
  const auto anywhere =
      static_cast<std::ptrdiff_t>(static_cast<std::uint64_t>(running_) % due.size());
  std::ranges::rotate(
      due, last != due.end() ? last + 1 : due.begin() + (last_checked_.empty() ? anywhere : 0));
  due.resize(std::min(due.size(), kChecksPerCall));
  const std::string reached = due.back().name;
  due.push_back(newest);
  for (const io::FileInfo& file : due) {
    if (!TRY(check(archive, file, true))) break;
  }
  last_checked_ = reached;
  return {};
}

Result<bool> Archiver::check(ArchiveLink& archive, const io::FileInfo& copied, bool must_confirm) {
  if (TRY(copy(archive, copied, must_confirm)) != Copy::kSent) return true;
  copied_.clear();
  trusts_sizes_ = false;
  ++losses_;
  return false;
}

Result<Archiver::Copy> Archiver::copy(ArchiveLink& archive, const io::FileInfo& segment,
                                      bool must_confirm) {
  if (const Result<> valid = check_segment(segment); !valid) {
    return skip(segment.name, valid.error());
  }
  // After a start, this spares reading every segment that is being kept.
  if (!must_confirm && TRY(archive.ask(offer_of(segment, ""))) == Reply::LISTED) return Copy::kHeld;
  // The archive files it under the name in this robot's key.
  const std::string owner = log::read_opening(disk_, {segment.name}).robot;
  if (!robot_.empty() && !owner.empty() && owner != robot_) {
    return skip(
        segment.name,
        {fmt::format("it is of the robot {}, so move it to that one's folder in the archive",
                     in_quotes(owner))});
  }
  const Result<std::string> sha256 = sha256_of(disk_, segment.name);
  if (!sha256) return skip(segment.name, sha256.error());
  // The archive then finds that it has it all, so nothing crosses the radio twice.
  if (segment.name == open_.name && open_.sent > 0) TRY(send_parts(archive, segment.bytes));
  Reply::Kind reply = TRY(archive.ask(offer_of(segment, *sha256)));
  const bool was_held = reply == Reply::CONFIRMED;
  for (std::uint64_t sent = 0; reply == Reply::WANTED && sent < segment.bytes;
       sent += kPieceBytes) {
    Result<std::string> piece = disk_.read(segment.name, sent, kPieceBytes);
    if (!piece) return skip(segment.name, piece.error());
    Request request;
    *request.mutable_piece() = *std::move(piece);
    reply = TRY(archive.ask(request));
  }
  if (reply != Reply::CONFIRMED) return fail("the archive did not confirm {}", segment.name);
  return was_held ? Copy::kHeld : Copy::kSent;
}

}  // namespace leash::retention
