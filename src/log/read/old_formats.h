// All that stands in for facts which the logs and manifests of releases up to 0.3.0 lack.
#pragma once

#include <span>

#include "log/read/lineage.h"
#include "log/read/manifest.h"

namespace leash::log {

// The first release named no boots. Such a one follows the one whose numbers it continues, unless
// its own start is gone, or a number that two boots share shows that the disk was replaced.
void infer_unnamed_parents(io::Disk& disk, std::span<Life> lives);

// With no time, a reader cannot tell a swapped board's oldest segments from lost ones.
inline bool lacks_time(const Manifest::Entry& entry) { return entry.unix_ms == 0; }

// Fills in some such lines from their segments. False if that changes nothing.
bool complete_old_lines(io::Disk& disk, Manifest& manifest);

}  // namespace leash::log
