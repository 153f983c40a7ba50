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

}  // namespace

Result<> Archiver::run(ArchiveLink* archive, bool log_has_ended,
                       const std::function<bool()>& go_on) {
  trouble_ = {};
  awaits_seal_ = has_backlog_ = awaits_bucket_ = false;
  just_read_back_.clear();
  TRY(copy_and_delete(archive, log_has_ended, go_on));
  if (archive == nullptr || has_backlog_ || !(check_is_due_ || log_has_ended)) return trouble_;
  const std::uint64_t known_losses = losses_;
  TRY(check(*archive));
  if (losses_ != known_losses) TRY(copy_and_delete(archive, log_has_ended, go_on));
  return trouble_;
}

Result<> Archiver::copy_and_delete(ArchiveLink* archive, bool log_has_ended,
                                   const std::function<bool()>& go_on) {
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

  const std::span sealed = std::span(segments).first(segments.size() - (has_open ? 1 : 0));
  const auto is_new = [&](const log::Segment& one) { return !copied_.contains(one.name); };
  if (archive != nullptr) {
    const bool has_new =
        std::ranges::any_of(sealed, is_new) || (has_open && segments.back().name != open_.name);
    // The newest copy is the first to go if the archive's disk is replaced or restored. It goes by
    // the size alone, so neither end reads it, and only when there is a call anyway.
    const auto newest = std::find_if_not(sealed.rbegin(), sealed.rend(), is_new);
    question_is_due_ |= has_new || log_has_ended || has_unsent_blocks();
    // That one, and each of a backlog, may take half a minute to send.
    if (has_open && segments.back().name == open_.name) TRY(send_open(*archive, open_.name));
    if (newest != sealed.rend() && question_is_due_)
      TRY(copy(*archive, {newest->name, newest->bytes}, false));
    question_is_due_ = false;
  }
  // Deleting past one that has to stay leaves a gap, so that is done only for room.
  std::size_t in_turn = expired;
  for (std::size_t i = 0; i < sealed.size(); ++i) {
    const log::Segment& segment = sealed[i];
    if (archive != nullptr && is_new(segment) && i + 1 < sealed.size() && !go_on()) {
      has_backlog_ = true;
      in_turn = 0;
      continue;
    }
    const bool goes = i + kAlwaysKept < segments.size() && !awaits_bucket_ &&
                      (i < in_turn || (archive != nullptr && hours_left() < kRoomWanted.count()));
    for (const io::FileInfo& file : segment.files()) {
      if (archive != nullptr && (goes || !copied_.contains(file.name))) {
        const Copy made = TRY(copy(*archive, file, goes || !trusts_sizes_));
        if (made != Copy::kSkipped) check_is_due_ |= copied_.insert(file.name).second;
        if (made != Copy::kHeld) {
          in_turn = 0;
          continue;
        }
      }
      if (!goes) continue;
      if (i >= expired) ++deleted_early_;
      if (Result<> removed = disk_.remove(file.name); !removed) trouble_ = removed;
      copied_.erase(file.name);
    }
  }
  if (archive == nullptr || !has_open) return {};
  const log::Segment& newest = segments.back();
  TRY(send_open(*archive, newest.name));
  if (!log_has_ended) return {};
  // One that was closed since the listing has another size.
  awaits_seal_ =
      disk_.being_written(newest.name) || TRY(disk_.size_of(newest.name)) != newest.bytes;
  if (awaits_seal_) return fail("the log's disk was too slow to seal it");
  return copy(*archive, {newest.name, newest.bytes}, true).map([](Copy) {});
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

Result<> Archiver::check(ArchiveLink& archive) {
  std::vector<io::FileInfo> files = TRY(disk_.list());
  std::erase_if(files, [&](const io::FileInfo& file) {
    return !copied_.contains(file.name) || just_read_back_.contains(file.name);
  });
  const auto is_held = [&](const io::FileInfo& file) {
    return copy(archive, file, true).map([&](Copy) { return copied_.contains(file.name); });
  };
  if (TRY(find_unlisted(archive, files, is_held)) && check_is_due_ && !files.empty()) {
    // The newest, and others by turns.
    std::set<std::size_t> due{files.size() - 1};
    for (std::size_t i = 0; i < kChecksPerCall; ++i) due.insert(rota_.next(files));
    for (const std::size_t index : due) {
      if (!TRY(is_held(files[index]))) break;
    }
  }
  check_is_due_ = false;
  ++checks_;
  return {};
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
  const Result<Checksum> checksum = checksum_of(disk_, segment.name);
  if (!checksum) return skip(segment.name, checksum.error());
  if (const std::optional<Error>& why = checksum->bad_sector) {
    trouble_ = fail("{} has a bad sector: {}", segment.name, why->message);
    // The archive may have it from before the sector went bad.
    if (TRY(archive.ask(offer_of(segment))) == Reply::LISTED) return Copy::kMustStay;
  }
  // The archive then finds that it has it all, so nothing crosses the radio twice.
  if (segment.name == open_.name && open_.sent > 0) TRY(send_parts(archive, segment.bytes));
  Reply::Kind reply = TRY(archive.ask(offer_of(segment, checksum->sha256)));
  // Before it is sent again, since nothing shows the loss after that.
  if (reply == Reply::WANTED && copied_.contains(segment.name)) {
    copied_.clear();
    trusts_sizes_ = false;
    ++losses_;
  }
  for (std::uint64_t sent = 0; reply == Reply::WANTED && sent < segment.bytes;
       sent += kPieceBytes) {
    Result<log::Salvaged> piece = log::salvage(disk_, segment.name, sent, kPieceBytes);
    if (!piece) return skip(segment.name, piece.error());
    Request request;
    *request.mutable_piece() = std::move(piece->bytes);
    reply = TRY(archive.ask(request));
  }
  if (reply != Reply::CONFIRMED && reply != Reply::NOT_IN_BUCKET)
    return fail("the archive did not confirm {}", segment.name);
  just_read_back_.insert(segment.name);
  awaits_bucket_ |= reply == Reply::NOT_IN_BUCKET;
  return reply == Reply::CONFIRMED && !checksum->bad_sector ? Copy::kHeld : Copy::kMustStay;
}

}  // namespace leash::retention
