// A log is a folder of segments. Each holds a part of one boot. All but the newest are sealed:
// they never change again.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "guard/units.h"
#include "io/disk/disk.h"

namespace leash::log {

inline constexpr std::uint32_t kFormat = 2;

struct Segment {
  std::string name;
  std::uint64_t number = 0;  // Rises by one in a folder, across boots.
  BootId boot{};
  std::uint64_t bytes = 0;
  std::string missing_after;  // A sentence, if list_history() found a gap there.
};

// Like 0000000012-3f9a0c51d2e8b674.leashlog. An archive that is given two different files of one
// name keeps both, and tells the second by a `variant` before the extension.
std::string segment_name(std::uint64_t number, BootId boot, std::string_view variant = {});
std::optional<Segment> parse_segment(const io::FileInfo& file);

// By number, with each boot's together: oldest first, on a robot's own disk. Other files are left
// out. Readers want list_history().
Result<std::vector<Segment>> list_segments(io::Disk& disk);

}  // namespace leash::log
