// Whether a site's relays admit the same keys.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "ops/fleet/verdict.h"

namespace leash::ops {

// The relay that has a revocation may die, which gives it to none of the others.
class KeyringMemory {
 public:
  // Sets the `keyring_digest` and `zone` of the silent relays.
  void see(States& states);

 private:
  struct Last {
    std::string digest;
    std::string zone;
    std::set<std::string> others;  // The digests that differed from it.
  };

  std::map<std::string, Last> relays_;
};

// Each zone of an estate has a keyring of its own.
std::vector<Finding> judge_keyrings(const States& states);

}  // namespace leash::ops
