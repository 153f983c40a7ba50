// What is wrong with a robot, in an operator's words.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "ops/state.pb.h"

namespace leash::ops {

using Versions = std::set<std::string_view>;

// Of the servers' models. They point into `states`.
Versions versions_in(const States& states);

// What the robot itself says keeps it from using a plan.
std::optional<std::string> hindrance_of(const RobotState& robot);
// The worst thing, if any. `served` is absent where the fleet's versions are not all known.
std::optional<std::string> trouble_of(const RobotState& robot,
                                      const std::optional<Versions>& served);

}  // namespace leash::ops
