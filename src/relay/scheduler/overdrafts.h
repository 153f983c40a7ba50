// A turn books the slots that its calls should take. A robot whose calls often hang takes far more,
// and so sits out until it is back within its share.
#pragma once

#include "relay/scheduler/demand.h"

namespace leash::relay {

// The calls that are running now are taken to have run for the time that has `elapsed`.
void find_overdrafts(Instant now, Duration elapsed, Fleet& fleet, const Pool& pool,
                     const Demand& demand);

}  // namespace leash::relay
