// Lets the machines of a run agree on its start, whatever their wall clocks say.
#pragma once

#include <cstddef>

#include "base/result.h"
#include "io/keys.h"
#include "lab/run/clocks.h"
#include "lab/run/machines.h"

namespace leash::lab {

// Blocks until every machine has called the first over a secure link, and the run starts. The
// clocks that they get differ by at most half of a round trip.
Result<RunClock> agree_on_start(const Placement& placement, std::size_t me,
                                const io::Keyring& keyring);

}  // namespace leash::lab
