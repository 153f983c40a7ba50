// A random fleet with random faults, drawn from one seed.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace leash::search {

// A scenario file, in parts that can be left out.
struct Trial {
  std::string fleet;
  std::vector<std::string> faults;

  [[nodiscard]] std::string text() const;
};

// Every fault ends, and the fleet then has time enough to show that it recovers.
Trial draw_trial(std::uint64_t seed);

}  // namespace leash::search
