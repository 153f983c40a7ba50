// The names that a master keyring has ever listed, in KEYRING.issued beside it.
//
// A backup lacks the nodes that came after it, and retiring their secret would lock them out. No
// relay can prevent that, since it cannot tell them from names that the secret's thief made up.
#pragma once

#include <filesystem>
#include <set>
#include <string>

#include "base/result.h"
#include "io/keys.h"

namespace leash::io {

struct IssuedNames {
  std::set<std::string> names;
  bool whole = true;  // False if the keyring came here as a copy, without this file.
};

// Includes the names in `keyring`, which was read from `keyring_file`.
Result<IssuedNames> read_issued_names(const std::filesystem::path& keyring_file,
                                      const Keyring& keyring);
Result<> write_issued_names(const std::filesystem::path& keyring_file, const IssuedNames& issued);

}  // namespace leash::io
