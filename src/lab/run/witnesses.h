// The two processes that witness a run. Each runs until SIGTERM, which must be blocked.
#pragma once

#include "lab/run/site.h"

namespace leash::lab {

// Moves one machine's robots, and records what reached their motors.
Result<> run_physics(const Site& site);
// Tells when the machine itself held threads up. It runs no code of a robot.
Result<> run_bare_timer(const Site& site);

}  // namespace leash::lab
