// The sites that a relay's keyring lists. A relay sends an operator that list only if it is news.
#pragma once

#include <cstdint>
#include <set>
#include <string>

#include "base/random.h"

namespace leash::orders {

using Region = std::set<std::string>;  // As Keyring::region.

// 0 if it is empty.
std::uint64_t digest_of_region(const auto& sites) {
  std::uint64_t digest = 0;
  for (const std::string& site : sites) digest = stable_hash(site, digest) | 1;
  return digest;
}

}  // namespace leash::orders
