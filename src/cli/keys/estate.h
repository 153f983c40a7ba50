// What the `leash keys` commands need for an estate's keyring. See keys/estate.h.
#pragma once

#include <string>
#include <vector>

#include "cli/keys/master.h"

namespace leash::cli::keys {

inline fs::path root_of(const fs::path& master) { return master.string() + ".root"; }
Result<std::vector<io::Secret>> secrets_to_come(const fs::path& master, const io::Keyring& estate);
// Its robots and operators, revoked or not.
std::vector<std::string> nodes_of(const io::Keyring& estate, const std::string& site);
// Gives the hubs the keyring's list of withdrawn keys. They pass it on, so one is enough.
Result<> tell_hubs(const io::Keyring& estate);

}  // namespace leash::cli::keys
