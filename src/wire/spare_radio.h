#pragma once

#include <string_view>

namespace leash::wire {

// While frames leave by a robot's second interface, the robot names the cell "interface 2".
inline constexpr std::string_view kSpareRadio = "interface ";

}  // namespace leash::wire
