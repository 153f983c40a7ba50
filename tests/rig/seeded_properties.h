// RapidCheck draws from LEASH_TEST_SEED, unless RC_PARAMS says otherwise.
#pragma once

#include <cstdlib>
#include <string>

namespace leash::rig {

inline const bool kPropertiesAreSeeded = [] {
  const char* seed = std::getenv("LEASH_TEST_SEED");
  return setenv("RC_PARAMS", (std::string("seed=") + (seed ? seed : "1")).c_str(), 0) == 0;
}();

}  // namespace leash::rig
