// Times as people read and type them.
#pragma once

#include <optional>
#include <string>

#include "base/result.h"
#include "base/time.h"

namespace leash::log {

// "2026-03-09 15:03:07.120 +0100", in the local time zone.
std::string local_text(std::optional<WallTime> time);
// "2026-03-09T14:03:07.120Z".
std::string utc_text(WallTime time);

// Reads both of those. The zone, the fraction and the seconds may be left out, and so may the date,
// which is then that of `today`.
Result<WallTime> parse_time(const std::string& text, WallTime today);

}  // namespace leash::log
