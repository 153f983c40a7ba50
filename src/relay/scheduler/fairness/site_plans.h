// Keeps customers apart in a pool that has little to spare.
//
// Each robot's key brings its site the slots for one robot, or for its weight if that is under 1.
// Their sum is the site's plan. A hub counts only the keys of its own robots, so hubs need not
// confer. Beyond its plan, a site gets only slots that would stand idle.
#pragma once

#include "relay/robots/fleet.h"
#include "relay/servers/pool.h"

namespace leash::relay {

// Call it after each Airtime::sweep(), whose rations it lowers.
void keep_sites_to_plans(Instant now, Fleet& fleet, const Pool& pool);

}  // namespace leash::relay
