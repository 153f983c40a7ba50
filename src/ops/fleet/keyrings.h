// Whether a site's relays admit the same keys.
#pragma once

#include <map>
#include <set>
#include <string>

#include "ops/state.pb.h"

namespace leash::ops {

// The relay that has a revocation may die, which gives it to none of the others.
class KeyringMemory {
 public:
  // Sets the `keyring_digest` of the silent relays.
  void see(States& states);

 private:
  struct Last {
    std::string digest;
    std::set<std::string> others;  // The digests that differed from it.
  };

  std::map<std::string, Last> relays_;
};

}  // namespace leash::ops
