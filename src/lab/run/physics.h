// The process that moves one machine's robots, and records what reached their motors.
#pragma once

#include "base/result.h"
#include "lab/run/site.h"

namespace leash::lab {

// Runs until SIGTERM, which must be blocked.
Result<> run_physics(const Site& site);

}  // namespace leash::lab
