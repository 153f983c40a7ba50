// Keeps a schedule's commands near to a keeper's wheels, which start and stop between ticks.
#pragma once

#include "guard/signals.h"

namespace leash::robot {

// The `lapse` for a schedule that takes over from `last` on the tick `first`, and is likely to be
// `durable` at that time. `behind` is guard::Senses::wheels_behind. No promise rests on it, since
// the keeper holds the envelope: too much costs speed, and too little leaves the wheels further
// behind their commands, until the next schedule makes up for that.
Duration lapse_on_keeper(const guard::Limits& limits, guard::TickGrid grid,
                         const guard::Schedule& last, Tick first, Instant durable, Duration behind);

// By how much that tick's command may overstate the mean forward speed of a keeper's wheels. A turn
// ends on the robot's word that it has gone a metre, so a false one would double its wait.
std::int32_t overstated_um_s(const guard::Limits& limits, const guard::Report& report);

}  // namespace leash::robot
