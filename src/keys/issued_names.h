// The newest generation that a master keyring has issued to each name, in KEYRING.issued beside it.
//
// A backup lacks the keys that came after it, and retiring their secret would lock them out. No
// relay can prevent that, since it cannot tell them from names that the secret's thief made up.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>

#include "base/result.h"
#include "keys/keys.h"

namespace leash::io {

struct IssuedNames {
  std::map<std::string, std::uint32_t> generations;
  bool whole = true;  // False if this file may be a backup, or the keyring was here without it.
};

// Includes the names in `keyring`, which was read from `keyring_file`.
Result<IssuedNames> read_issued_names(const std::filesystem::path& keyring_file,
                                      const Keyring& keyring);
Result<> write_issued_names(const std::filesystem::path& keyring_file, const IssuedNames& issued);

}  // namespace leash::io
