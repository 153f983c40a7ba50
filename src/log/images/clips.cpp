#include "log/images/clips.h"

#include <algorithm>
#include <charconv>

#include "base/try.h"

namespace leash::log {
namespace {

// Several hours of records.
constexpr std::uint64_t kRoomForLog = 32'000'000;

std::string clip_name(std::uint64_t number, std::uint64_t boot, std::uint32_t unix_s) {
  return fmt::format("{:010}-{:016x}-{:010}{}", number, boot, unix_s, kClipExtension);
}

}  // namespace

std::optional<ClipFile> parse_clip(const io::FileInfo& file) {
  static const std::size_t length = clip_name(0, 0, 0).size();
  if (file.name.size() != length) return std::nullopt;
  const char* text = file.name.data();
  std::uint64_t number = 0;
  std::uint64_t boot = 0;
  std::uint32_t unix_s = 0;
  std::from_chars(text, text + 10, number);
  std::from_chars(text + 11, text + 27, boot, 16);
  std::from_chars(text + 28, text + 38, unix_s);
  if (file.name != clip_name(number, boot, unix_s)) return std::nullopt;
  return ClipFile{file.name, file.bytes, number, WallTime(std::chrono::seconds(unix_s)),
                  BootId{boot}};
}

std::string second_copy_name(std::string clip, std::string_view digest) {
  return clip.insert(clip.rfind('.'), fmt::format("~{}", digest));
}

Result<std::vector<ClipFile>> list_clips(io::Disk& disk) {
  std::vector<ClipFile> clips;
  for (const io::FileInfo& file : TRY(disk.list())) {
    std::string name = file.name;
    if (const std::size_t variant = name.find('~'); variant != std::string::npos) {
      name.erase(variant, name.find('.', variant) - variant);
    }
    if (const auto clip = parse_clip({name, file.bytes}))
      clips.emplace_back(*clip).name = file.name;
  }
  return clips;
}

std::uint64_t ClipShelf::file_bytes() const { return std::min(kMaxClipFileBytes, bytes_ / 4); }

Result<std::unique_ptr<io::File>> ClipShelf::create(WallTime now) {
  const std::vector<ClipFile> clips = TRY(list_clips(disk_));
  std::uint64_t total = file_bytes();
  for (auto clip = clips.rbegin(); clip != clips.rend(); ++clip) {
    number_ = std::max(number_, clip->number);
    total += std::max(clip->bytes, kLeastClipCost);
    if (total > bytes_) TRY(disk_.remove(clip->name));
  }
  is_bare_ = false;
  return disk_.create(clip_name(++number_, static_cast<std::uint64_t>(boot_),
                                static_cast<std::uint32_t>(now.time_since_epoch() / 1s)));
}

bool ClipShelf::has_room_to_record(std::uint64_t wanted_from) const {
  const Result<std::vector<ClipFile>> clips = list_clips(disk_);
  if (!clips || disk_.free_bytes().value_or(0) < kRoomForLog + file_bytes()) return false;
  std::uint64_t wanted = 0;
  for (const ClipFile& clip : *clips) {
    if (clip.number >= wanted_from) wanted += std::max(clip.bytes, kLeastClipCost);
  }
  return wanted < bytes_ / 2;
}

Result<> ClipShelf::leave_room() {
  std::uint64_t free = TRY(disk_.free_bytes());
  if (free < kRoomForLog && !is_bare_) {
    const std::vector<ClipFile> clips = TRY(list_clips(disk_));
    is_bare_ = clips.empty();
    for (const ClipFile& oldest : clips) {
      if (free >= kRoomForLog || disk_.being_written(oldest.name)) break;
      TRY(disk_.remove(oldest.name));
      free += oldest.bytes;
    }
  }
  if (free < kRoomForLog) return fail("the disk is nearly full");
  return {};
}

}  // namespace leash::log
