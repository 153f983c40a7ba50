// Shared with the simulator.
#pragma once

#include "guard/units.h"

namespace leash::host {

// How often a relay is told how busy its thread has been.
inline constexpr Duration kLoadPeriod = 250ms;

}  // namespace leash::host
