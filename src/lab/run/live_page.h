// The live page of a run: what `leash watch` shows of a deployed cluster.
#pragma once

#include "lab/run/cast.h"
#include "ops/http.h"

namespace leash::lab {

// The shipped nodes, and a process that serves this machine's relays' state on `page`.
Result<Cast> cast_with_live_page(const Scenario& scenario, const ops::Port& page);

}  // namespace leash::lab
