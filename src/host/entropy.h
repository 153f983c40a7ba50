// Numbers that differ at each start of a node.
#pragma once

#include <cstdint>
#include <random>

namespace leash::host {

inline std::uint64_t entropy() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(1)(device);
}

}  // namespace leash::host
