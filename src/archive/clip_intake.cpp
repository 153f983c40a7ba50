// The archive's side of a clip's transfer, which may take many conversations.
#include "archive/intake.h"
#include "base/try.h"
#include "log/images/clips.h"

namespace leash::archive {
namespace {

using log::kIncomingClip;

// Robots halt once their records have nowhere to go, so the last of the disk is kept for those.
constexpr std::uint64_t kRoomForRecords = 1'000'000'000;

}  // namespace

// The file gets its name only once it is whole and durable.
Result<Reply::Kind> Intake::take_clip(const Offer& offer) {
  if (offer.bytes() > log::kMaxClipFileBytes) {
    return fail("a clip of {} bytes is over the limit of {}", offer.bytes(),
                log::kMaxClipFileBytes);
  }
  const std::string second = log::second_copy_name(offer.name(), digest_of(offer.sha256()));
  if (offer.sha256().empty()) {
    if (TRY(lists_all(offer))) return Reply::LISTED;
  } else if (offer.part().offset() == 0) {
    for (const std::string& name : {offer.name(), second}) {
      segment_.name = name;
      if (holds_offer(name)) return Reply::CONFIRMED;
    }
  }
  const std::string& bytes = offer.part().bytes();
  const std::uint64_t offset = offer.part().offset();
  if (offset > offer.bytes() || bytes.size() > offer.bytes() - offset) {
    return fail("more bytes came than were offered");
  }
  if (offset == 0 && TRY(disk_.free_bytes()) < std::min(kRoomForRecords, 100 * offer.bytes())) {
    return fail("the archive's disk is nearly full");
  }
  if (bytes.empty()) return Reply::WANTED;

  if (offset == 0) TRY(disk_.remove(kIncomingClip));
  const std::uint64_t held = TRY(disk_.size_of(kIncomingClip)).value_or(0);
  const std::uint64_t end = offset + bytes.size();
  if (held == offset) {
    const auto file = TRY(offset == 0 ? disk_.create(kIncomingClip) : disk_.extend(kIncomingClip));
    TRY(file->append(bytes));
  } else if (held != end) {  // If it is, only the last reply was lost.
    return Reply::WANTED;
  }
  if (end < offer.bytes()) return Reply::APPENDED;

  TRY(disk_.settle(kIncomingClip));
  if (TRY(retention::sha256_of(disk_, kIncomingClip)) != offer.sha256()) {
    TRY(disk_.remove(kIncomingClip));
    return fail("{} does not read back with its checksum", offer.name());
  }
  // Either of two that differ may be the damaged one.
  segment_.name = TRY(disk_.size_of(offer.name())) ? second : offer.name();
  return disk_.rename(kIncomingClip, segment_.name).map([] { return Reply::CONFIRMED; });
}

}  // namespace leash::archive
