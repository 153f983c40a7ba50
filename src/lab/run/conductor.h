// Leads one machine's processes from the start of a run to its end.
#pragma once

#include "lab/run/run.h"

namespace leash::lab {

// Whatever the outcome, no process is left when it returns.
Result<RunOutcome> conduct(const Site& site, const Cast& cast);

}  // namespace leash::lab
