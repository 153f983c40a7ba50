// How many frames a tier's calls should hold. A larger batch is cheaper for each frame, but slower,
// so that robots need frames more often. The best size is the one that drives the fleet furthest.
#pragma once

#include "base/random.h"
#include "base/ride.h"
#include "relay/robots/fleet.h"
#include "relay/servers/pool.h"
#include "relay/timing/predictor.h"

namespace leash::relay {

// Chooses each tier's ride, and moves the size of its batches toward the best, judging by one robot
// that is drawn.
void plan_batches(Instant now, const Fleet& fleet, Pool& pool, Ride ride, Duration max_wait,
                  Predictor& predictor, Random& random);

}  // namespace leash::relay
