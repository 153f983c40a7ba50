// Runs of velocities as the log stores them. A ramp's second differences are zero, a byte each.
#pragma once

#include <span>
#include <vector>

#include "log/record.pb.h"
#include "units/units.h"

namespace leash::log {

Velocities pack(std::span<const Velocity> velocities);
std::vector<Velocity> unpack(const Velocities& packed);

}  // namespace leash::log
