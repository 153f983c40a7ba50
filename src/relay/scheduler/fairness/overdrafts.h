// A turn books the slots that its calls should take. A robot whose calls often hang takes far more,
// and so sits out while it is over its share, or a turn beside its hung calls would take it over.
#pragma once

#include "relay/scheduler/fairness/demand.h"

namespace leash::relay {

// The calls that are running now are taken to have run for the time that has `elapsed`.
void charge_slot_time(Instant now, Duration elapsed, Fleet& fleet, Pool& pool,
                      const Demand& demand);

}  // namespace leash::relay
