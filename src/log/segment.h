// A log is a folder of segments. Each holds a part of one boot. All but the newest are sealed:
// they never change again.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "io/disk/disk.h"
#include "units/units.h"

namespace leash::log {

inline constexpr std::uint32_t kFormat = 4;
// Format 4 only adds persons. A segment that names none keeps this one, which older readers take.
inline constexpr std::uint32_t kFormatWithNoPerson = 3;

// Where its boot's next segment is.
enum class Sequel : std::uint8_t {
  kNone,       // Nothing shows that there is one.
  kNext,       // It is the next in the folder.
  kMissing,    // There may be one, in the gap that follows.
  kElsewhere,  // This is an archive, and the robot may have one.
  kNeverCame,  // This is an archive, and what the robot sent next began elsewhere.
};

// One file, or from list_history() all the files of one boot and number.
struct Segment {
  std::string name;
  std::uint64_t number = 0;  // Rises by one in a folder, across boots.
  BootId boot{};
  std::uint64_t bytes = 0;

  // Only list_history() sets the rest.
  std::vector<io::FileInfo> copies;  // The other files.
  std::string missing_after;         // A sentence, if there is a gap.
  std::string doubt;                 // A sentence, if the folder cannot show that there is none.
  Sequel sequel = Sequel::kNone;
  // It is known to have reached this far, from the next boot, the mark or an archive's manifest.
  std::uint64_t least_records = 0;
  Tick least_ticks_run = 0;
  bool ends_at_mark = false;    // Only the mark says so, and a copy may have taken that last.
  bool begins_folder = false;   // In a joined log, no one folder has both it and an earlier one.
  std::vector<BootId> follows;  // On a boot's first: those that are known to have come before it.

  [[nodiscard]] std::vector<io::FileInfo> files() const;
  [[nodiscard]] bool is(const Segment& other) const {
    return boot == other.boot && number == other.number;
  }
};

// Like 0000000012-3f9a0c51d2e8b674.leashlog. An archive that is given two different files of one
// name keeps both, and tells the second by a `variant` before the extension.
std::string segment_name(std::uint64_t number, BootId boot, std::string_view variant = {});
std::optional<Segment> parse_segment(const io::FileInfo& file);

// An archive keeps what it has of a robot's open segment under this variant, which only grows. The
// sealed segment takes its place, if that begins with the same bytes. One that was put aside has a
// hyphen and a digest after this.
inline constexpr std::string_view kOpenVariant = "open";
inline constexpr std::size_t kDigestDigits = 32;
bool is_open_copy(std::string_view name);
// As Disk::read(), but it reads on in the sealed segment if that has taken the file's place.
Result<std::string> read_file(io::Disk& disk, std::string name, std::uint64_t offset,
                              std::size_t bytes);

struct Salvaged {
  std::string bytes;
  std::optional<Error> bad_sector;  // The last, if any.
  std::uint64_t bad_offset = 0;     // Of that one, in the file.
};
// As read_file(), with zeros for each sector that cannot be read. Fails if the file does not open.
Result<Salvaged> salvage(io::Disk& disk, const std::string& name, std::uint64_t offset,
                         std::size_t bytes);

// By number, with each boot's together. Other files are left out. After a restore or a new disk
// that is not the order of time, which list_history() gives.
Result<std::vector<Segment>> list_segments(io::Disk& disk);

}  // namespace leash::log
