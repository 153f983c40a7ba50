// Keeps the motor loop from waiting for a page.
#pragma once

#include "base/result.h"

namespace leash::host {

// Locks each page of the process's present mappings from its first use, and reads in Leash's and
// the program's code now: a brake may first be needed hours on. Call it once the tick thread has
// its stack.
Result<> lock_memory();

}  // namespace leash::host
