#include "archive/intake.h"

#include <boost/algorithm/hex.hpp>
#include <tuple>

#include "base/try.h"
#include "log/history.h"
#include "log/reader.h"

namespace leash::archive {
namespace {

constexpr const char* kIncoming = log::kIncomingName;
constexpr const char* kUnreadableManifest = log::kUnreadableManifestName;

}  // namespace

std::string folder_name(std::string_view robot) {
  std::string name;
  for (const char letter : robot) {
    const bool special = letter == '/' || letter == '%' || (letter == '.' && name.empty());
    name += special ? fmt::format("%{:02X}", int{letter}) : std::string(1, letter);
  }
  return name;
}

Result<Reply::Kind> Intake::take(const Request& request) {
  if (request.has_offer()) return take_offer(request.offer());
  if (!incoming_ || request.piece().empty()) return fail("expected the offer of a segment");
  return take_piece(request.piece());
}

Result<Reply::Kind> Intake::take_offer(const Offer& offer) {
  incoming_.reset();
  if (const Result<> valid = retention::check_segment({offer.name(), offer.bytes()}); !valid) {
    return fail("cannot take a file: {}", valid.error().message);
  }
  offer_ = offer;
  segment_ = log::parse_segment({offer.name(), offer.bytes()}).value();
  // A name that cannot be looked up may be taken.
  const std::optional<std::uint64_t> stored = disk_.size_of(offer.name()).value_or(UINT64_MAX);
  if (offer.sha256().empty()) {
    // A file that is not in the manifest was never confirmed: it was put here, or a crash came.
    const bool listed = stored == offer.bytes() && TRY(manifest())->lists(segment_);
    return listed ? Reply::LISTED : Reply::WANTED;
  }

  bool held = holds_offer(segment_.name);
  if (stored && !held) {
    // A power cut on the robot can change the unsynced end of a segment that was already sent.
    segment_.name = log::segment_name(segment_.number, segment_.boot,
                                      boost::algorithm::hex_lower(offer.sha256().substr(0, 16)));
    held = holds_offer(segment_.name);
  }
  if (held) return confirm();

  if (disk_.free_bytes().value_or(0) < offer.bytes()) return fail("the archive's disk is full");
  TRY(disk_.remove(kIncoming));
  incoming_ = TRY(disk_.create(kIncoming));
  bytes_to_come_ = offer.bytes();
  return take_piece("");  // A power cut can leave an empty segment.
}

// A segment gets its name last of all, so a name always stands for whole, durable bytes.
Result<Reply::Kind> Intake::take_piece(std::string_view piece) {
  if (piece.size() > bytes_to_come_) return fail("more bytes came than were offered");
  bytes_to_come_ -= piece.size();
  TRY(incoming_->append(piece));
  if (bytes_to_come_ > 0) return Reply::WANTED;

  TRY(incoming_->sync());
  incoming_.reset();
  if (!holds_offer(kIncoming))
    return fail("{} does not read back with its checksum", offer_.name());
  if (!TRY(disk_.size_of(log::sent_name(segment_)))) TRY(disk_.create(log::sent_name(segment_)));
  TRY(disk_.rename(kIncoming, segment_.name));
  look_for_damage();
  return confirm();
}

Result<log::Manifest*> Intake::manifest() {
  if (manifest_) return &*manifest_;
  Result<log::Manifest> read = log::Manifest::read(disk_);
  if (read && disk_.size_of(kUnreadableManifest).value_or(std::nullopt)) {
    TRY(read->write(disk_));
    TRY(disk_.remove(kUnreadableManifest));
  }
  // Only the one that was put aside may be at fault, or the failure may have passed.
  if (!read) read = log::Manifest::read_file(disk_, log::kManifestName);
  if (!read && disk_.size_of(kUnreadableManifest).value_or(0)) {
    return fail("{}, and there is already a {}; if it stays so, delete {}", read.error().message,
                kUnreadableManifest, log::kManifestName);
  }
  if (!read) {
    // Otherwise nothing would ever be confirmed again, and the robot's disk would fill.
    TRY(disk_.rename(log::kManifestName, kUnreadableManifest));
    warn_(fmt::format("began a new manifest, and kept the old as {}: {}", kUnreadableManifest,
                      read.error().message));
  }
  manifest_ = std::move(read).value_or(log::Manifest());
  if (complete_old_lines(*manifest_)) TRY(manifest_->write(disk_));
  return &*manifest_;
}

bool Intake::list(log::Manifest& manifest, const log::Segment& segment, bool found) {
  return manifest.add(log::read_reach(disk_, segment).extent,
                      log::read_ending(disk_, segment).time(), found);
}

// Lines of 0.3.0 have no time, without which a reader cannot tell a swapped board's oldest segments
// from lost ones. Each costs the reading of a segment, and the robot is waiting.
bool Intake::complete_old_lines(log::Manifest& manifest) {
  constexpr int kMostAtOnce = 32;
  int completed = 0;
  for (const log::Manifest::Entry& entry : std::vector(manifest.entries())) {
    if (entry.records > 0 || completed == kMostAtOnce) continue;
    const std::string name = log::segment_name(entry.last, entry.boot);
    const std::uint64_t bytes = disk_.size_of(name).value_or(std::nullopt).value_or(0);
    if (bytes > 0 && list(manifest, {name, entry.last, entry.boot, bytes}, entry.found))
      ++completed;
  }
  return completed > 0;
}

Result<Reply::Kind> Intake::confirm() {
  log::Manifest& listed = *TRY(manifest());
  bool news = false;
  // A folder's first manifest takes in all that is there.
  if (listed.entries().empty()) {
    for (const log::Segment& segment : TRY(log::list_history(disk_))) {
      if (disk_.settle(segment.name)) news |= list(listed, segment, true);
    }
  }
  const log::Manifest::Entry* entry = listed.find(segment_.boot);
  // One from the middle of a listed boot changes nothing.
  if (!listed.lists(segment_) || segment_.number == entry->last)
    news |= list(listed, segment_, false);
  if (news) TRY(listed.write(disk_));
  std::ignore = disk_.remove(log::sent_name(segment_));  // One that stays says nothing false.
  return Reply::CONFIRMED;
}

// A file that was copied here by hand may be only in the cache. One that cannot be synced or read
// counts as a different one, so that the robot sends its own.
bool Intake::holds_offer(const std::string& name) {
  if (disk_.size_of(name).value_or(std::nullopt) != offer_.bytes()) return false;
  const Result<std::string> sha256 =
      disk_.settle(name).and_then([&] { return retention::sha256_of(disk_, name); });
  if (!sha256) warn_(sha256.error().message);
  return sha256 && *sha256 == offer_.sha256();
}

void Intake::look_for_damage() {
  if (segment_.name != offer_.name()) warn_("kept a second, different copy as " + segment_.name);
  struct : log::Visitor {
    void on_damage(const log::Damage& damage) override {
      if (what.empty()) what = damage.what;
    }
    std::string what;
  } first;
  if (log::Reader(disk_, first).read({&segment_, 1}) && !first.what.empty()) {
    warn_(fmt::format("{} came damaged, so check the robot's disk: {}", segment_.name, first.what));
  }
}

}  // namespace leash::archive
