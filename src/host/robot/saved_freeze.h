// A frozen position outlasts a restart, since the localiser may be another program.
#pragma once

#include <optional>

#include "host/robot/motors/restraints.h"
#include "robot/whereabouts.h"

namespace leash::host {

// For start-up. `warn` hears what is inherited.
std::optional<robot::Freeze> load_freeze(Restraints& restraints, const io::Warn& warn);
void save_freeze(Restraints& restraints, const std::optional<robot::Freeze>& freeze);

}  // namespace leash::host
