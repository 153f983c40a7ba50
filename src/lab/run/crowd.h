// Robots that share a process, so that one machine can run more of them.
//
// Each has its own clock, key and socket, and runs the shipped code. One thread does all their
// talking, and one their ticks. Their disks are simulated, so they show nothing of a real one.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "lab/run/site.h"

namespace leash::lab {

// Divides these robots into crowds. It leaves out `lone` of them, evenly spread, and each that the
// scenario gives a keeper, a late start, or a fault of its process or disk.
std::vector<Crowd> form_crowds(const Scenario& scenario, std::span<const NodeIndex> robots,
                               std::size_t lone);

// Returns once SIGTERM has come, and all its robots have shut down.
Result<> run_crowd(const Site& site, const Crowd& crowd);

}  // namespace leash::lab
