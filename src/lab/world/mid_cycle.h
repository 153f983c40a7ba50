// Where in its cycle of trip and dwell a robot is when it starts.
#pragma once

#include <optional>

#include "lab/scenario/scenario.h"

namespace leash::lab {

struct FirstTrip {
  Duration after{};                // What is left of a dwell.
  std::optional<double> length_m;  // What is left of a trip. Absent: it is a whole one.
};

// With `mid_cycle`, as at a random moment of a long shift that is driven at the top speed.
FirstTrip draw_first_trip(const Scenario& scenario, NodeIndex robot);

}  // namespace leash::lab
