// Copies a log, even while its robot drives.
#pragma once

#include "io/disk/disk.h"

namespace leash::log {

// The copy is as the folder was at some time during the call, and is durable. `to` must be empty.
Result<> copy_log(io::Disk& from, io::Disk& to);

}  // namespace leash::log
