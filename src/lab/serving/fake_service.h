// The fake model behind a real protocol. Like a real model, it cannot cancel.
#pragma once

#include <cstdint>
#include <functional>

#include "lab/scenario/scenario.h"
#include "lab/serving/service.h"

namespace leash::lab {

// Takes and gives the default names of models::Config. Each drawn time is multiplied by
// slow_factor(), which any thread may call. `scenario` must outlive the Service.
Service fake_service(const Scenario& scenario, NodeIndex server, std::uint64_t seed,
                     std::function<double()> slow_factor);

}  // namespace leash::lab
