// The process that tells when the machine itself held threads up. It runs no code of a robot.
#pragma once

#include "base/result.h"
#include "lab/run/site.h"

namespace leash::lab {

// Runs until SIGTERM, which must be blocked.
Result<> run_bare_timer(const Site& site);

}  // namespace leash::lab
