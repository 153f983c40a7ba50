// Keys and keyrings as TOML files that only their owner can read.
#pragma once

#include <filesystem>
#include <thread>
#include <utility>

#include "base/result.h"
#include "config/document.h"
#include "io/warnings.h"
#include "keys/keys.h"

namespace leash::io {

// All three refuse a file that every user of the machine may read or write.
Result<NodeKey> read_key(const std::filesystem::path& path);
// Also refuses a keyring that is older than its notes (keyring_notes.h), and brings the notes up to
// date. A node that cannot do that must not start.
Result<Keyring> read_keyring_to_start(const std::filesystem::path& path);
// For a reload or a command. Also refuses a keyring that does not follow from `in_use`. Nothing may
// stand in the way of a revocation, so notes that cannot be written only go to `warn`, if it is
// set.
Result<Keyring> read_keyring(const std::filesystem::path& path, const Warn& warn = {},
                             const Keyring& in_use = {});

// Reads one keyring again for a running node, as read_keyring() does. It keeps trying to write
// notes that could not be written.
class KeyringRereader {
 public:
  KeyringRereader(std::filesystem::path path, Keyring in_use)
      : path_(std::move(path)), in_use_(std::move(in_use)) {}

  Result<Keyring> read(const Warn& warn);

 private:
  const std::filesystem::path path_;
  Keyring in_use_;
  bool is_noted_ = true;
  std::jthread retry_;  // Last, so that it ends first.
};

// An estate's. See estate.h.
Result<Secret> read_root(const std::filesystem::path& path);
Result<> write_root(const std::filesystem::path& path, const Secret& root);

// From a document that has been loaded.
Result<NodeKey> parse_key(config::Document document);
Result<Keyring> parse_keyring(config::Document document);

// Both replace the file in one step, so that a running node never reads half of it. A file
// that is replaced keeps its owner, and its group's right to read. A key of one `site` is tied to
// it by its secret, and names it only in a comment.
Result<> write_key(const std::filesystem::path& path, const NodeKey& key,
                   std::string_view site = {});
Result<> write_keyring(const std::filesystem::path& path, const Keyring& keyring);

}  // namespace leash::io
