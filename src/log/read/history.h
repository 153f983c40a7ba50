// Puts a folder's segments in the order in which they were written, and finds what is missing.
// Numbers alone cannot do it. A robot whose disk was replaced counts from 1 again, and one whose
// folder was restored goes on from the middle, so that two boots follow the same one.
#pragma once

#include <span>
#include <vector>

#include "log/read/outline.h"
#include "log/read/reader.h"

namespace leash::log {

// Each boot's segments are together, and come after those of every boot that it is known to follow.
// The wall clock decides only the rest. What is missing before the first was deleted on purpose.
Result<std::vector<Segment>> list_history(io::Disk& disk);

// If the folder has no segment, and its manifest or its mark shows that it has had some.
std::optional<Damage> find_total_loss(io::Disk& disk);

// Those that no boot is known to follow.
std::vector<BootId> unfollowed_boots(std::span<const Segment> history);

}  // namespace leash::log
