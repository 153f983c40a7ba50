// What a keyring's readers remember of it, so that an older copy is known for one.
//
// Trust that was withdrawn is never given back, and a new secret is never taken away. The notes are
// in KEYRING.revoked, beside the keyring or in $STATE_DIRECTORY, and hold no secret. If another
// cluster's keyring takes the file's place, they wait in KEYRING.revoked-ID for their own to
// return.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "keys/keys.h"

namespace leash::io {

// What keyrings of one cluster have said. Secrets go by their ids.
struct Trust {
  std::map<std::string, std::uint32_t> revoked;
  std::set<std::string> known;
  std::set<std::string> retired;
  std::vector<std::string> live;  // Oldest first. Releases up to 0.3.0 did not note these.

  bool operator==(const Trust&) const = default;
};

// Where a node keeps its notes on that file: beside it, or in $STATE_DIRECTORY.
std::filesystem::path notes_on(const std::filesystem::path& file, std::string_view suffix);

// False too if nothing in them shows it.
bool same_cluster(const Keyring& a, const Keyring& b);

class KeyringNotes {
 public:
  // Read them before the keyring, which whoever writes both changes first.
  static Result<KeyringNotes> read(const std::filesystem::path& keyring_file);

  // Refuses a keyring that is behind these notes, or behind `in_use`.
  [[nodiscard]] Result<> check(const Keyring& keyring, const Keyring& in_use) const;
  // Saves what is new in a keyring that has passed check().
  [[nodiscard]] Result<> add(const Keyring& keyring) const;

 private:
  std::filesystem::path keyring_file_;
  std::filesystem::path file_;
  std::map<std::filesystem::path, Trust> clusters_;  // By the file that holds each.
};

}  // namespace leash::io
