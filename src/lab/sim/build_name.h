// Robots and servers tell relays the name of their build. Its length would change how long those
// packets take, and with that all that follows, so the simulator's links carry a fixed name.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace leash::sim {

inline constexpr std::string_view kSimulatedBuild = "0.0.0+virtual";

// The burst with kSimulatedBuild in place of `build`. Nothing if it does not name that build.
std::optional<std::string> with_simulated_build(std::string_view burst, std::string_view build);

}  // namespace leash::sim
