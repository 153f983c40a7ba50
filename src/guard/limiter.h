// The acceleration envelope. Every command that moves a motor comes out of step_toward().
#pragma once

#include "guard/limits.h"
#include "guard/units.h"

namespace leash::guard {

// The command one tick after `from`: as near to `target` as the limits allow, axis by axis.
// A reversal brakes down to zero and accelerates for what is left of the tick.
Velocity step_toward(const Limits& limits, Velocity from, Velocity target);

// One tick of braking at the full rate. It ends at exactly zero.
inline Velocity brake(const Limits& limits, Velocity from) { return step_toward(limits, from, {}); }

// How long full braking takes to bring both axes to rest.
Duration time_to_stop(const Limits& limits, Velocity from);

}  // namespace leash::guard
