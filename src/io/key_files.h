// Keys and keyrings as TOML files that only their owner can read.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "io/keys.h"

namespace leash::io {

// Both refuse a file that every user of the machine may read or write.
Result<NodeKey> read_key(const std::filesystem::path& path);
Result<Keyring> read_keyring(const std::filesystem::path& path);

enum class Durability : std::uint8_t { kSynced, kThrowaway };

// Both replace the file in one step, so that a running node never reads half of it.
Result<> write_key(const std::filesystem::path& path, const NodeKey& key,
                   Durability durability = Durability::kSynced);
Result<> write_keyring(const std::filesystem::path& path, const Keyring& keyring,
                       Durability durability = Durability::kSynced);

}  // namespace leash::io
