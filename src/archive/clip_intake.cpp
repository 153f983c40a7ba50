#include "archive/clip_intake.h"

#include "base/try.h"
#include "log/images/clips.h"

namespace leash::archive {
namespace {

using log::kIncomingClip;

// Robots halt once their records have nowhere to go, so the last of the disk is kept for those.
constexpr std::uint64_t kRoomForRecords = 1'000'000'000;

}  // namespace

Result<retention::Reply::Kind> take_clip(io::Disk& disk, const retention::Offer& offer) {
  using retention::Reply;
  if (offer.bytes() > log::kMaxClipFileBytes) {
    return fail("a clip of {} bytes is over the limit of {}", offer.bytes(),
                log::kMaxClipFileBytes);
  }
  if (TRY(disk.size_of(offer.name()))) return Reply::LISTED;
  const std::string& bytes = offer.part().bytes();
  const std::uint64_t offset = offer.part().offset();
  if (offset > offer.bytes() || bytes.size() > offer.bytes() - offset) {
    return fail("more bytes came than were offered");
  }
  if (offset == 0 && TRY(disk.free_bytes()) < std::min(kRoomForRecords, 100 * offer.bytes())) {
    return fail("the archive's disk is nearly full");
  }
  if (bytes.empty()) return Reply::WANTED;

  if (offset == 0) TRY(disk.remove(kIncomingClip));
  const std::uint64_t held = TRY(disk.size_of(kIncomingClip)).value_or(0);
  const std::uint64_t end = offset + bytes.size();
  if (held == offset) {
    const auto file = TRY(offset == 0 ? disk.create(kIncomingClip) : disk.extend(kIncomingClip));
    TRY(file->append(bytes));
  } else if (held != end) {  // If it is, only the last reply was lost.
    return Reply::WANTED;
  }
  if (end < offer.bytes()) return Reply::APPENDED;

  TRY(disk.settle(kIncomingClip));
  if (TRY(retention::sha256_of(disk, kIncomingClip)) != offer.sha256()) {
    TRY(disk.remove(kIncomingClip));
    return fail("{} does not read back with its checksum", offer.name());
  }
  return disk.rename(kIncomingClip, offer.name()).map([] { return Reply::CONFIRMED; });
}

}  // namespace leash::archive
