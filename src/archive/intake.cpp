#include "archive/intake.h"

#include <boost/algorithm/hex.hpp>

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
  const Result<std::optional<std::uint64_t>> stored = disk_.size_of(offer.name());
  if (!stored) return tl::unexpected(stored.error());
  if (offer.sha256().empty()) return *stored == offer.bytes() ? Reply::LISTED : Reply::WANTED;

  offer_ = offer;
  final_name_ = offer.name();
  Result<bool> held = holds_offer(final_name_);
  if (held == false && *stored) {
    // A power cut on the robot can change the unsynced end of a segment that was already sent.
    const log::Segment segment = log::parse_segment({final_name_}).value_or(log::Segment{});
    final_name_ = log::segment_name(segment.number, segment.boot,
                                    boost::algorithm::hex_lower(offer.sha256().substr(0, 16)));
    held = holds_offer(final_name_);
  }
  if (!held) return tl::unexpected(held.error());
  if (*held) return list_in_manifest().map([] { return Reply::CONFIRMED; });

  if (disk_.free_bytes().value_or(0) < offer.bytes()) return fail("the archive's disk is full");
  return disk_.remove(kIncoming)
      .and_then([&] { return disk_.create(kIncoming); })
      .and_then([&](std::unique_ptr<io::File> file) {
        incoming_ = std::move(file);
        bytes_to_come_ = offer.bytes();
        return take_piece("");  // A power cut can leave an empty segment.
      });
}

Result<Reply::Kind> Intake::take_piece(std::string_view piece) {
  if (piece.size() > bytes_to_come_) return fail("more bytes came than were offered");
  bytes_to_come_ -= piece.size();
  return incoming_->append(piece).and_then([&]() -> Result<Reply::Kind> {
    if (bytes_to_come_ > 0) return Reply::WANTED;
    return store().map([] { return Reply::CONFIRMED; });
  });
}

// A segment gets its name last of all, so a name always stands for whole, durable bytes.
Result<> Intake::store() {
  if (Result<> synced = incoming_->sync(); !synced) return synced;
  incoming_.reset();  // This drops it from the cache, so that it is read back from the disk.
  const Result<bool> intact = holds_offer(kIncoming);
  if (!intact) return tl::unexpected(intact.error());
  if (!*intact) return fail("{} does not read back with its checksum", offer_.name());
  return disk_.rename(kIncoming, final_name_).and_then([&] {
    look_for_damage();
    return list_in_manifest();
  });
}

Result<> Intake::list_in_manifest() {
  return log::Manifest::read(disk_).and_then([&](log::Manifest manifest) {
    // A folder's first manifest takes in all that is there.
    const Result<std::vector<log::Segment>> segments =
        manifest.entries().empty()
            ? log::list_history(disk_)
            : std::vector{log::parse_segment({final_name_}).value_or(log::Segment{})};
    return segments.and_then([&](const std::vector<log::Segment>& taken) {
      bool news = false;
      for (const log::Segment& segment : taken) news |= manifest.add(segment);
      return news ? manifest.write(disk_) : Result<>();
    });
  });
}

Result<bool> Intake::holds_offer(const std::string& name) {
  return disk_.size_of(name).and_then([&](std::optional<std::uint64_t> bytes) -> Result<bool> {
    if (bytes != offer_.bytes()) return false;
    return retention::sha256_of(disk_, name).map([&](const std::string& sha) {
      return sha == offer_.sha256();
    });
  });
}

void Intake::look_for_damage() {
  if (final_name_ != offer_.name()) warn_("kept a second, different copy as " + final_name_);
  struct : log::Visitor {
    void on_damage(const log::Damage& damage) override {
      if (what.empty()) what = damage.what;
    }
    std::string what;
  } first;
  const log::Segment segment = log::parse_segment({final_name_}).value_or(log::Segment{});
  if (log::Reader(disk_, first).read({&segment, 1}) && !first.what.empty()) {
    warn_(fmt::format("{} came damaged, so check the robot's disk: {}", final_name_, first.what));
  }
}

}  // namespace leash::archive
