// Keys and keyrings as TOML files that only their owner can read.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "config/document.h"
#include "io/warnings.h"
#include "keys/keys.h"

namespace leash::io {

// Both refuse a file that every user of the machine may read or write.
Result<NodeKey> read_key(const std::filesystem::path& path);
// Also refuses a keyring that is older than its notes (keyring_notes.h) or than `in_use`, and
// brings the notes up to date. `warn`, which may be empty, is told if it cannot.
Result<Keyring> read_keyring(const std::filesystem::path& path, const Warn& warn = {},
                             const Keyring& in_use = {});

// From a document that has been loaded.
Result<NodeKey> parse_key(config::Document document);
Result<Keyring> parse_keyring(config::Document document);

// Both replace the file in one step, so that a running node never reads half of it. A file
// that is replaced keeps its owner, and its group's right to read.
Result<> write_key(const std::filesystem::path& path, const NodeKey& key);
Result<> write_keyring(const std::filesystem::path& path, const Keyring& keyring);

}  // namespace leash::io
