// Puts a folder's segments in the order in which they were written, and finds what is missing.
// Numbers alone cannot do it: a robot whose disk was replaced counts from 1 again, and its folder
// in an archive then holds both counts.
#pragma once

#include <vector>

#include "log/segment.h"

namespace leash::log {

// For readers. Sets each Segment::missing_after. What is missing before the first was deleted on
// purpose. The wall clock decides only where the numbers do not.
Result<std::vector<Segment>> list_history(io::Disk& disk);

}  // namespace leash::log
