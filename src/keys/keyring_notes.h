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
#include "keys/high_water_mark.h"
#include "keys/keys.h"

namespace leash::io {

// What keyrings of one cluster have said. Secrets go by their ids.
struct Trust {
  std::map<std::string, std::uint32_t> revoked;
  std::set<std::string> known;
  std::set<std::string> retired;
  std::vector<std::string> live;  // Oldest first. Releases up to 0.3.0 did not note these.

  // For a HighWaterMark. Another cluster's takes its place.
  static Result<Trust> load(const std::filesystem::path& file);
  [[nodiscard]] std::string text() const;
  [[nodiscard]] Trust raised_to(const Trust& given) const;
  bool operator==(const Trust&) const = default;
};

// False too if nothing in them shows it.
bool same_cluster(const Keyring& a, const Keyring& b);

class KeyringNotes {
 public:
  // Read them before the keyring, which whoever writes both changes first.
  static Result<KeyringNotes> read(const std::filesystem::path& keyring_file,
                                   const std::filesystem::path& folder = state_folder());

  // Refuses a keyring that is behind these notes, or behind `in_use`.
  [[nodiscard]] Result<> check(const Keyring& keyring, const Keyring& in_use) const;
  [[nodiscard]] Result<> check_writable() const { return check_notes_writable(file_); }
  // Saves what is new in a keyring that has passed check().
  [[nodiscard]] Result<> add(const Keyring& keyring) const;

 private:
  std::filesystem::path keyring_file_;
  std::filesystem::path file_;
  std::map<std::filesystem::path, Trust> clusters_;  // By the file that holds each.
};

}  // namespace leash::io
