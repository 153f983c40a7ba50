// The seed that a model which samples is given with a robot's frame.
#pragma once

#include "server/model.h"

namespace leash::server {

// A replay finds it again from the log.
inline std::uint32_t seed_of(std::uint64_t boot, std::uint64_t frame) {
  return static_cast<std::uint32_t>((boot + frame) % kFrameSeeds);
}

}  // namespace leash::server
