// A clip holds every frame from around an incident. Its files lie beside the log, and go to the
// archive with it.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "io/disk/disk.h"

namespace leash::log {

inline constexpr std::uint64_t kMinClipsBytes = 8'000'000;
inline constexpr std::uint64_t kMaxClipFileBytes = 32'000'000;
// What a file counts for at least, so that the folder holds a bounded number of them.
inline constexpr std::uint64_t kLeastClipCost = 256'000;
// A file is closed so long after it was made. A clip that goes on takes another.
inline constexpr Duration kLongestClipFile = 60s;
// A clip goes on for so long after its last incident.
inline constexpr Duration kClipAfter = 10s;
inline constexpr std::string_view kClipExtension = ".leashclip";
// In an archive, the clip that is on its way.
inline constexpr const char* kIncomingClip = "clip.part";

struct ClipFile {
  std::string name;
  std::uint64_t bytes = 0;
  std::uint64_t number = 0;  // Rises in a robot's folder.
  WallTime made;             // To the second.
  BootId boot{};

  // An archive keeps one if the robot's file differs from the first.
  [[nodiscard]] bool is_second_copy() const { return name.find('~') != std::string::npos; }
  // By its name alone, with room for a slow disk.
  [[nodiscard]] bool may_overlap(WallTime from, WallTime to) const {
    return made + 10 * kLongestClipFile >= from && made - 10 * kLongestClipFile <= to;
  }
};

// Only for a name such as a robot gives: 0000000003-3f9a0c51d2e8b674-1893456000.leashclip.
std::optional<ClipFile> parse_clip(const io::FileInfo& file);
std::string second_copy_name(std::string clip, std::string_view digest);
// What a clip's Image::incident says of a mark.
inline std::string incident_of_mark(const std::string& note) { return "marked: " + note; }
// By number, with second copies.
Result<std::vector<ClipFile>> list_clips(io::Disk& disk);

// The clips' files on a robot. The oldest give way to new ones, and all give way to the log.
class ClipShelf {
 public:
  // Together the files never hold more than `bytes`.
  ClipShelf(io::Disk& disk, BootId boot, std::uint64_t bytes)
      : disk_(disk), boot_(boot), bytes_(bytes) {}

  // The most that one file may be given.
  [[nodiscard]] std::uint64_t file_bytes() const;
  Result<std::unique_ptr<io::File>> create(WallTime now);
  // Deletes closed files while the disk is nearly full. Fails if it still is.
  Result<> leave_room();
  // Whether a recording may go on. It leaves half of the shelf to incidents, and must push out no
  // file from the number `wanted_from` on, neither for the shelf's room nor for the log's.
  [[nodiscard]] bool has_room_to_record(std::uint64_t wanted_from) const;

 private:
  io::Disk& disk_;
  BootId boot_;
  std::uint64_t bytes_;
  std::uint64_t number_ = 0;
  bool is_bare_ = false;  // It spares listing the folder.
};

}  // namespace leash::log
