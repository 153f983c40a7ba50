// Keys and keyrings as TOML files that only their owner can read.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "config/document.h"
#include "io/keys.h"
#include "io/warnings.h"

namespace leash::io {

// Both refuse a file that every user of the machine may read or write.
Result<NodeKey> read_key(const std::filesystem::path& path);
// Also refuses a keyring that lacks a revocation of one that was read from `path` before, or of
// `in_use`.
Result<Keyring> read_keyring(const std::filesystem::path& path, const Warn& warn = {},
                             const Keyring& in_use = {});

// A revocation is never undone, so a keyring that lacks one is an older copy, or was cut short.
// Whatever reads a keyring notes its revocations in KEYRING.revoked, which holds no secret. That
// file is beside the keyring, or in $STATE_DIRECTORY for a systemd service.
//
// Refuses `keyring`, read from `file`, unless it has every revocation that was noted for that file
// or is in `in_use`. Those of another cluster, with no secret in common, do not count. `warn`,
// which may be empty, is told if new ones cannot be noted.
Result<> check_revocations(const std::filesystem::path& file, const Keyring& keyring,
                           const Keyring& in_use, const Warn& warn);

// From a document that has been loaded.
Result<NodeKey> parse_key(config::Document document);
Result<Keyring> parse_keyring(config::Document document);

// Both replace the file in one step, so that a running node never reads half of it. A file
// that is replaced keeps its owner, and its group's right to read.
Result<> write_key(const std::filesystem::path& path, const NodeKey& key);
Result<> write_keyring(const std::filesystem::path& path, const Keyring& keyring);

}  // namespace leash::io
