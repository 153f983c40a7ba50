// Keeps customers apart in a pool that has little to spare.
//
// A key of a weight over 1 brings its site's plan one robot, and every other key the least of their
// weights. So lighter keys for added robots keep the plan, while the older keys stay in place. A
// hub counts only its own robots, so hubs need not confer. Beyond its plan, a site gets only slots
// that would stand idle.
#pragma once

#include "relay/robots/fleet.h"
#include "relay/servers/pool.h"

namespace leash::relay {

// Call it after each Airtime::sweep(), whose rations it lowers.
void keep_sites_to_plans(Instant now, Fleet& fleet, const Pool& pool);

}  // namespace leash::relay
