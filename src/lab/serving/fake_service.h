// The fake model behind a real protocol. No client can cancel a call, but one that is given a
// budget gives up after it, at the next step at which the scenario lets work stop.
#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

#include "lab/scenario/scenario.h"
#include "lab/serving/service.h"

namespace leash::lab {

inline constexpr std::string_view kBudgetName = "budget_ms";

// Takes and gives the default names of models::Config. Any thread may call run_time(), which gives
// the time from the start of the scenario. `scenario` must outlive the Service.
Service fake_service(const Scenario& scenario, NodeIndex server, std::uint64_t seed,
                     std::function<Duration()> run_time);

}  // namespace leash::lab
