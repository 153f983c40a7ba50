#include "host/common_config.h"

#include "base/try.h"
#include "host/console.h"
#include "io/disk/durability.h"
#include "io/net/address.h"
#include "keys/key_files.h"
#include "keys/key_note.h"
#include "keys/withdrawal_note.h"

namespace leash::host {
namespace {

void check_address(config::Table table, std::string_view key, std::string_view address) {
  if (const auto split = io::split_address(address); !split) {
    table.refuse(key, split.error().message);
  }
}

Result<io::NodeKey> read_key_of(wire::Role role, const std::filesystem::path& file) {
  Result<io::NodeKey> key = io::read_key(file);
  if (key && key->claim.node().role != role) {
    return fail("{} is a {}'s key; issue one for a {} with `leash keys`", file.string(),
                io::to_string(key->claim.identity.role), io::to_string(role));
  }
  return key;
}

Result<> check_notes(const std::filesystem::path& key_file, const wire::Identity& key) {
  TRY(io::check_not_superseded(key_file, key, 0));
  if (!key.site.empty()) TRY(io::SpareNoter::check_writable(key_file));
  if (key.role != wire::Role::kRobot) TRY(io::WithdrawalNote::check_writable(key_file));
  return io::KeyNoter::check_writable(key_file, key);
}

}  // namespace

std::string read_address(config::Table table, std::string_view key, std::string_view fallback) {
  std::string address = table.text(key, fallback);
  if (table.has(key)) check_address(table, key, address);
  return address;
}

std::vector<std::string> read_addresses(config::Table table, std::string_view key) {
  std::vector<std::string> addresses = table.texts(key);
  for (const std::string& address : addresses) check_address(table, key, address);
  return addresses;
}

bool read_is_pretend(config::Table root) {
  return root.choice("hardware", false, {{"real", false}, {"pretend", true}});
}

Result<> check_folder(const std::filesystem::path& folder, bool is_pretend) {
  const Result<> durable = is_pretend ? Result<>() : io::check_durable(folder);
  if (durable) return {};
  return fail(
      "{}, so its records may not outlast a power cut. Name a folder on a disk, or mount one "
      "there. For a simulator or a test, write hardware = \"pretend\" at the config's top",
      durable.error().message);
}

std::vector<std::string> read_relays(config::Table root) {
  root.require("relays", R"(["10.0.0.7:7300"])");
  std::vector<std::string> relays = read_addresses(root, "relays");
  if (root.has("relays") && relays.empty()) {
    root.refuse("relays", R"(must name at least one relay, such as ["10.0.0.7:7300"])");
  }
  return relays;
}

io::Keyring read_keyring(config::Table root, std::string_view key) {
  root.require(key, R"("keyring.toml")");
  if (!root.has(key)) return {};
  const Result<io::Keyring> keyring = io::read_keyring_to_start(root.path(key));
  if (!keyring) root.refuse(key, keyring.error().message);
  return keyring.value_or(io::Keyring{});
}

std::function<Result<>()> keyring_reloader(io::Loop& loop, std::filesystem::path file,
                                           io::Keyring in_use,
                                           std::function<void(io::Keyring)> use) {
  const auto reader = std::make_shared<io::KeyringRereader>(std::move(file), std::move(in_use));
  return [&loop, reader, use = std::move(use)] {
    return reader->read(warn).map([&](io::Keyring&& keyring) {
      loop.post([use, given = std::make_shared<io::Keyring>(std::move(keyring))] {
        use(std::move(*given));
      });
    });
  };
}

Membership read_membership(config::Table root, wire::Role role) {
  root.require("key", fmt::format(R"("{}.key")", io::to_string(role)));
  Membership membership{.key_file = root.path("key")};
  if (root.has("key")) {
    const Result<> usable =
        read_key_of(role, membership.key_file).and_then([&](const io::NodeKey& key) {
          membership.key = key;
          return check_notes(membership.key_file, key.claim.identity);
        });
    if (!usable) root.refuse("key", usable.error().message);
  }
  if (membership.key.passes.empty() || root.has("relays")) membership.relays = read_relays(root);
  return membership;
}

Result<io::NodeKey> reread_key(const Membership& membership, std::uint32_t proven_generation) {
  const wire::Identity& running = membership.key.claim.identity;
  Result<io::NodeKey> key = read_key_of(membership.key.claim.node().role, membership.key_file);
  if (key && key->claim.identity.name != running.name) {
    return fail("{} is now the key of {}, but this node is {}; restart it to change its name",
                membership.key_file.string(), key->claim.identity.name, running.name);
  }
  if (!key) return key;
  if (key->claim.identity.role != running.role || key->claim.identity.site != running.site ||
      key->passes.empty() != membership.key.passes.empty()) {
    return fail("{} is now another kind of key; restart this node to change to it",
                membership.key_file.string());
  }
  TRY(io::check_not_superseded(membership.key_file, key->claim.identity, proven_generation));
  key->claim.replica = membership.key.claim.replica;
  return key;
}

}  // namespace leash::host
