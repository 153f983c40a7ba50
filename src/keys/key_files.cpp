#include "keys/key_files.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <boost/algorithm/hex.hpp>
#include <boost/endian/conversion.hpp>

#include "base/try.h"
#include "io/replace_file.h"
#include "keys/keyring_notes.h"

namespace leash::io {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kCutShort =
    "missing, so the file was cut short; copy the whole keyring again";

Result<config::Document> load_private(const fs::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) == 0 && S_ISREG(status.st_mode) &&
      (status.st_mode & (S_IROTH | S_IWOTH)) != 0) {
    return fail("{0}: every user of this machine may read or write it; run: chmod o= {0}",
                path.string());
  }
  return config::Document::load(path);
}

template <std::size_t kBytes>
std::array<std::uint8_t, kBytes> from_hex(config::Table table, std::string_view key,
                                          const std::string& text) {
  std::array<std::uint8_t, kBytes> bytes{};
  const auto is_digit = [](unsigned char c) { return std::isxdigit(c) != 0; };
  if (text.size() == 2 * kBytes && std::ranges::all_of(text, is_digit)) {
    boost::algorithm::unhex(text, bytes.begin());
  } else {
    table.refuse(
        key, fmt::format("must be {} hexadecimal digits, as `leash keys` wrote them", 2 * kBytes));
  }
  return bytes;
}

Claim read_claim(config::Table table) {
  Claim claim;
  wire::Identity& identity = claim.identity;
  identity.name = table.text("name");
  if (const Result<> named = check_name(identity.name); !named) {
    table.refuse("name", named.error().message);
  }
  table.require("role", "\"robot\"");
  identity.role = table.choice("role", wire::Role::kRobot,
                               {{"robot", wire::Role::kRobot},
                                {"server", wire::Role::kServer},
                                {"operator", wire::Role::kOperator}});
  identity.weight = table.number("weight", 1, {kMinWeight, kMaxWeight});
  identity.generation = table.integer("generation", 1, {1, kMaxGeneration});
  claim.secret_id = boost::endian::load_big_u32(
      from_hex<sizeof claim.secret_id>(table, "secret_id", table.text("secret_id")).data());
  return claim;
}

std::string to_toml(const Claim& claim, std::string_view between) {
  const wire::Identity& identity = claim.identity;
  return fmt::format(
      "name = {1:?}{0}role = {2:?}{0}weight = {3}{0}generation = {4}{0}secret_id = \"{5:08x}\"",
      between, identity.name, to_string(identity.role), identity.weight, identity.generation,
      claim.secret_id);
}

std::string to_toml(const Secret& secret) {
  return fmt::format("\"{:02x}\"", fmt::join(secret, ""));
}

}  // namespace

Result<NodeKey> parse_key(config::Document document) {
  config::Table root = document.root();
  if (root.has("secrets")) {
    root.refuse(
        "secrets",
        "this is a keyring, which only relays and the archive hold; make this node's key with "
        "`leash keys issue`");
  }
  NodeKey key{read_claim(root), from_hex<sizeof(Secret)>(root, "key", root.text("key"))};
  return document.finish().map([&] { return key; });
}

Result<Keyring> parse_keyring(config::Document document) {
  config::Table root = document.root();
  Keyring keyring;
  for (const std::string& secret : root.texts("secrets")) {
    keyring.secrets.push_back(from_hex<sizeof(Secret)>(root, "secrets", secret));
  }
  if (!root.has("secrets") && !root.has("key")) root.refuse("secrets", kCutShort);
  if (keyring.secrets.empty() || keyring.secrets.size() > kMaxSecrets) {
    root.refuse("secrets",
                fmt::format("a keyring has 1 to {}; make one with `leash keys init`", kMaxSecrets));
  }
  for (config::Table table : root.tables("nodes")) {
    const auto [identity, secret_id] = read_claim(table);
    if (!table.has("revoked")) table.refuse("revoked", kCutShort);
    const auto revoked =
        static_cast<std::uint32_t>(table.integer("revoked", 0, {0, kMaxGeneration}));
    const Keyring::Node node{identity.role, identity.weight, secret_id, identity.generation,
                             revoked};
    if (!keyring.nodes.emplace(identity.name, node).second) {
      table.refuse("name", "this node is listed twice; keep the entry with the higher numbers");
    }
  }
  return document.finish().map([&] { return std::move(keyring); });
}

Result<NodeKey> read_key(const fs::path& path) { return load_private(path).and_then(parse_key); }

Result<Keyring> read_keyring_to_start(const fs::path& path) {
  const KeyringNotes notes = TRY(KeyringNotes::read(path));
  Keyring keyring = TRY(load_private(path).and_then(parse_keyring));
  TRY(notes.check(keyring, {}));
  TRY(notes.check_writable());
  TRY(notes.add(keyring).map_error(with_state_folder_advice));
  return keyring;
}

Result<Keyring> read_keyring(const fs::path& path, const Warn& warn, const Keyring& in_use) {
  const KeyringNotes notes = TRY(KeyringNotes::read(path));
  Keyring keyring = TRY(load_private(path).and_then(parse_keyring));
  if (!in_use.secrets.empty() && !same_cluster(keyring, in_use)) {
    return fail(
        "{} has nothing in common with the keyring in use, so it would lock out every node. "
        "Install this cluster's keyring. To move to another on purpose, restart",
        path.string());
  }
  TRY(notes.check(keyring, in_use));
  const Result<> noted = notes.add(keyring);
  if (!noted && warn) warn(with_state_folder_advice(noted.error()).message);
  return keyring;
}

Result<> write_key(const fs::path& path, const NodeKey& key) {
  return replace_file(
      path,
      fmt::format(
          "# One Leash node's key. It stops working if any value is changed.\n{}\nkey = {}\n",
          to_toml(key.claim, "\n"), to_toml(key.key)),
      Readers::kAsBefore);
}

Result<> write_keyring(const fs::path& path, const Keyring& keyring) {
  std::string text =
      "# A Leash keyring, for relays and the archive only. Change it with `leash keys`.\n"
      "nodes = [\n";
  for (const auto& [name, node] : keyring.nodes) {
    const Claim newest{{name, node.role, node.weight, node.issued}, node.secret_id};
    text += fmt::format("  {{{}, revoked = {}}},\n", to_toml(newest, ", "), node.revoked);
  }
  text += "]\n\n# These come last, so that a copy that was cut short admits nobody.\nsecrets = [\n";
  for (const Secret& secret : keyring.secrets) {
    text += fmt::format("  {},  # {:08x}\n", to_toml(secret), secret_id(secret));
  }
  text += "]\n";
  if (text.size() > config::kMaxFileBytes) {
    return fail("{}: {} nodes are too many for one keyring", path.string(), keyring.nodes.size());
  }
  return replace_file(path, text, Readers::kAsBefore);
}

}  // namespace leash::io
