#include "archive/intake.h"

#include <boost/algorithm/hex.hpp>

#include "base/try.h"
#include "log/history.h"
#include "log/manifest.h"
#include "log/reader.h"

namespace leash::archive {
namespace {

constexpr const char* kIncoming = "incoming.part";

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
  const std::optional<std::uint64_t> stored = TRY(disk_.size_of(offer.name()));
  if (offer.sha256().empty()) return stored == offer.bytes() ? Reply::LISTED : Reply::WANTED;

  offer_ = offer;
  segment_ = log::parse_segment({offer.name()}).value();
  bool held = TRY(holds_offer(segment_.name));
  if (stored && !held) {
    // A power cut on the robot can change the unsynced end of a segment that was already sent.
    segment_.name = log::segment_name(segment_.number, segment_.boot,
                                      boost::algorithm::hex_lower(offer.sha256().substr(0, 16)));
    held = TRY(holds_offer(segment_.name));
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
  incoming_.reset();  // This drops it from the cache, so that it is read back from the disk.
  const bool intact = TRY(holds_offer(kIncoming));
  if (!intact) return fail("{} does not read back with its checksum", offer_.name());
  TRY(disk_.rename(kIncoming, segment_.name));
  look_for_damage();
  return confirm();
}

Result<Reply::Kind> Intake::confirm() {
  log::Manifest manifest = TRY(log::Manifest::read(disk_));
  std::vector taken{segment_};
  // A folder's first manifest takes in all that is there.
  if (manifest.entries().empty()) taken = TRY(log::list_history(disk_));
  bool news = false;
  for (const log::Segment& segment : taken) news |= manifest.add(segment);
  if (news) TRY(manifest.write(disk_));
  return Reply::CONFIRMED;
}

Result<bool> Intake::holds_offer(const std::string& name) {
  if (TRY(disk_.size_of(name)) != offer_.bytes()) return false;
  return TRY(retention::sha256_of(disk_, name)) == offer_.sha256();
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
