// What a model takes of a robot, beyond its main camera.
#pragma once

#include <algorithm>
#include <cstdint>
#include <set>
#include <string>

#include "base/random.h"
#include "wire/inference.pb.h"

namespace leash::server {

struct Sensors {
  std::set<std::string> cameras;
  int state_values = 0;

  [[nodiscard]] bool are_in(const wire::Observation& frame) const {
    return frame.state_size() >= state_values &&
           std::ranges::all_of(cameras, [&](const std::string& camera) {
             return std::ranges::count(frame.views(), camera, &wire::View::camera) > 0;
           });
  }

  [[nodiscard]] std::uint32_t digest() const {
    std::uint64_t hash = state_values;
    for (const std::string& camera : cameras) hash = stable_hash(camera, hash);
    return static_cast<std::uint32_t>(hash);
  }
};

}  // namespace leash::server
