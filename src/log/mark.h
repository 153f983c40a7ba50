// How far a folder's newest boot has got. Its segments cannot show that: a lost end is byte for
// byte what a power cut leaves. It is written after each sync, so it is never ahead of the disk.
#pragma once

#include <optional>

#include "io/disk/disk.h"
#include "log/record.pb.h"

namespace leash::log {

// It sorts first, so a tool that copies a running robot's files in order takes it before them.
inline constexpr const char* kMarkName = "0.leashmark";

void write_mark(io::Disk& disk, const Extent& extent);
// Nothing if there is none, or it cannot be read.
std::optional<Extent> read_mark(io::Disk& disk);

}  // namespace leash::log
