// The keys that more than one kind of node has in its config.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/result.h"
#include "config/document.h"
#include "io/loop.h"
#include "keys/keys.h"

namespace leash::host {

// Loads `file`, lets `read` take its keys, and refuses any that are left.
template <typename Read>
auto read_whole(Result<config::Document> parsed, const Read& read) {
  return std::move(parsed).and_then([&](config::Document document) {
    auto config = read(document.root());
    return document.finish().map([&] { return std::move(config); });
  });
}

template <typename Read>
auto load_config(const std::filesystem::path& file, const Read& read) {
  return read_whole(config::Document::load(file), read);
}

// Robots and servers only dial, so they listen on whatever port is free.
inline constexpr std::string_view kAnyPort = "[::]:0";

// "host:port".
std::string read_address(config::Table table, std::string_view key, std::string_view fallback);
std::vector<std::string> read_addresses(config::Table table, std::string_view key);

// Whether `hardware` says so.
bool read_is_pretend(config::Table root);
// Refuses a folder for records that a power cut would take, unless the hardware is pretend.
Result<> check_folder(const std::filesystem::path& folder, bool is_pretend);

// The key `relays`, which must name at least one.
std::vector<std::string> read_relays(config::Table root);

// From the file that the key names.
io::Keyring read_keyring(config::Table root, std::string_view key = "keyring");
// Each call reads the file again. Unless that is an older copy or another cluster's, `use` then
// gets it on the loop.
std::function<Result<>()> keyring_reloader(io::Loop& loop, std::filesystem::path file,
                                           io::Keyring in_use,
                                           std::function<void(io::Keyring)> use);

// What a robot or a server needs to join a cluster.
struct Membership {
  std::filesystem::path key_file;
  io::NodeKey key;
  std::vector<std::string> relays;
};

// Reads `key` and `relays`, and the key's file. A key that names sites needs no `relays`.
Membership read_membership(config::Table root, wire::Role role);

// Reads the key's file again. A running node cannot change its name or its role, or go back to
// a key from before `proven_generation`, which only a stolen relay might still take.
Result<io::NodeKey> reread_key(const Membership& membership, std::uint32_t proven_generation);

}  // namespace leash::host
