// The newest generation that a master keyring has issued to each name, in KEYRING.issued beside it.
//
// A backup of the keyring alone lacks the keys that came after it, and this file still has them.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "keys/high_water_mark.h"
#include "keys/keys.h"

namespace leash::io {

struct IssuedNames {
  std::map<std::string, std::uint32_t> generations;

  static IssuedNames in(const Keyring& keyring);
  static HighWaterMark<IssuedNames> beside(const std::filesystem::path& keyring_file);

  // Each site of the region is an entry, with the generation of the last list that had it.
  static IssuedNames sites_in(const Keyring& keyring);
  // Gives the keyring the last list, unless its own is newer.
  void update_sites(Keyring& keyring) const;

  static Result<IssuedNames> load(const std::filesystem::path& file);
  [[nodiscard]] std::string text() const;
  [[nodiscard]] IssuedNames raised_to(IssuedNames given) const;
  bool operator==(const IssuedNames&) const = default;
};

}  // namespace leash::io
