// Counts the bytes of frames that a robot sends. It goes by size alone, so it holds for any format.
#pragma once

#include <cstddef>
#include <cstdint>

#include "lab/scenario/scenario.h"

namespace leash::lab {

// What a burst of so many bytes, before sealing, adds to records::Usage::frame_bytes.
inline std::int64_t counted_as_frame(const Scenario& scenario, NodeIndex sender, Duration time,
                                     std::size_t bytes) {
  if (sender >= scenario.robot_count() || !scenario.measures(time)) return 0;
  return scenario.robot_group(sender).counted_as_frame(bytes);
}

}  // namespace leash::lab
