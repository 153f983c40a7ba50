#include "keys/key_files.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <boost/algorithm/hex.hpp>
#include <boost/endian/conversion.hpp>
#include <set>

#include "base/quotes.h"
#include "base/try.h"
#include "io/replace_file.h"
#include "keys/estate.h"
#include "keys/keep_trying.h"
#include "keys/key_note.h"
#include "keys/keyring_notes.h"

namespace leash::io {
namespace {

constexpr std::string_view kJoinedEntry = "region-site:(joined)";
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

wire::Identity read_identity(config::Table table) {
  wire::Identity identity;
  identity.name = table.text("name");
  if (const Result<> named = check_name(identity.name); !named) {
    table.refuse("name", named.error().message);
  }
  table.require("role", "\"robot\"");
  identity.role = table.choice("role", wire::Role::kRobot,
                               {{"robot", wire::Role::kRobot},
                                {"server", wire::Role::kServer},
                                {"operator", wire::Role::kOperator},
                                {"pool", wire::Role::kPool}});
  identity.weight = table.number("weight", 1, {kMinWeight, kMaxWeight});
  identity.generation = table.integer("generation", 1, {1, kMaxGeneration});
  return identity;
}

std::uint32_t read_secret_id(config::Table table) {
  return boost::endian::load_big_u32(
      from_hex<sizeof(std::uint32_t)>(table, "secret_id", table.text("secret_id")).data());
}

Secret read_secret(config::Table table) {
  return from_hex<sizeof(Secret)>(table, "key", table.text("key"));
}

wire::Site read_site(config::Table table) {
  wire::Site site{table.text("name"), table.texts("relays")};
  const config::Range slots{0, wire::kMostSiteSlots};
  site.planned_slots = table.number("planned_slots", site.planned_slots, slots);
  site.reserved_slots = static_cast<int>(table.integer("reserved_slots", 0, slots));
  site.max_slots = static_cast<int>(table.integer("max_slots", site.max_slots, slots));
  if (const Result<> sound = check_site(site); !sound) table.refuse("name", sound.error().message);
  return site;
}

std::string to_toml(const wire::Site& site) {
  const bool capped = site.max_slots < wire::kMostSiteSlots;
  return fmt::format("name = {}, relays = [{}], planned_slots = {}, reserved_slots = {}{}",
                     in_quotes(site.name), each_in_quotes(site.relays), site.planned_slots,
                     site.reserved_slots,
                     capped ? fmt::format(", max_slots = {}", site.max_slots) : "");
}

std::string to_toml(const wire::Identity& identity, std::string_view between) {
  return fmt::format("name = {1}{0}role = {2}{0}weight = {3}{0}generation = {4}", between,
                     in_quotes(identity.name), in_quotes(to_string(identity.role)), identity.weight,
                     identity.generation);
}

std::string_view to_toml(Sharing sharing) {
  if (sharing == Sharing::kThisSite) return "";
  return sharing == Sharing::kAllSites ? R"(, sites = "all")" : R"(, sites = "some")";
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
  NodeKey key{{read_identity(root)}};
  std::vector<config::Table> tables = root.tables("sites");
  if (tables.size() > wire::kMaxSites) {
    root.refuse("sites", fmt::format("a key has at most {}", wire::kMaxSites));
    tables.clear();
  }
  if (!tables.empty() && key.claim.identity.role == wire::Role::kRobot) {
    root.refuse("sites", "a robot belongs to one site; issue its key from that site's keyring");
  }
  std::set<std::string> names;
  for (config::Table table : tables) {
    key.passes.push_back({read_site(table), read_secret_id(table), read_secret(table)});
    if (!names.insert(key.passes.back().site.name).second) {
      table.refuse("name", "this site is listed twice; issue the key again");
    }
  }
  for (const config::Table table : root.tables("spares"))
    key.spares.push_back({read_secret_id(table), read_secret(table)});
  if (root.boolean("estate", false)) {
    key.claim.identity.site = site_in(key.claim.identity.name);
    const Result<> sound = check_of_estate(key.claim.identity);
    if (!sound) root.refuse("estate", sound.error().message);
  }
  key.only_these_sites = root.boolean("only_these_sites", false);
  const config::Table first = tables.empty() ? root : tables.front();
  key.claim.secret_id = read_secret_id(first);
  key.key = read_secret(first);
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
    const wire::Identity identity = read_identity(table);
    const std::uint32_t secret_id = read_secret_id(table);
    if (!table.has("revoked")) table.refuse("revoked", kCutShort);
    const auto revoked =
        static_cast<std::uint32_t>(table.integer("revoked", 0, {0, kMaxGeneration}));
    const Sharing sharing = table.choice(
        "sites", Sharing::kThisSite, {{"some", Sharing::kSomeSites}, {"all", Sharing::kAllSites}});
    const Keyring::Node node{identity.role,       identity.weight, secret_id,
                             identity.generation, revoked,         sharing};
    if (identity.name == kJoinedEntry) {
      keyring.joined = identity.generation;
    } else if (identity.name.starts_with(kRegionSitePrefix) && revoked == 0) {
      keyring.region.push_back(identity.name.substr(kRegionSitePrefix.size()));
      keyring.region_generation = identity.generation;
    } else if (is_left_out_entry(identity.name) && revoked == 0) {
      keyring.left_out[identity.name] = identity.generation;
    } else if (!keyring.nodes.emplace(identity.name, node).second) {
      table.refuse("name", "this node is listed twice; keep the entry with the higher numbers");
    }
  }
  keyring.hubs = root.texts("hubs");
  keyring.hubs_changes =
      static_cast<std::uint32_t>(root.integer("hubs_changes", 0, {0, INT32_MAX}));
  keyring.retired_hubs = root.texts("retired_hubs");
  if (root.has("site")) keyring.site = read_site(root.table("site"));
  return document.finish().map([&] { return std::move(keyring); });
}

Result<NodeKey> read_key(const fs::path& path) {
  NodeKey key = TRY(load_private(path).and_then(parse_key));
  if (!key.spares.empty()) key.advance_to(TRY(SpareNoter::read(path)));
  return key;
}

Result<Secret> read_root(const fs::path& path) {
  config::Document document = TRY(load_private(path));
  const Secret root = read_secret(document.root());
  return document.finish().map([&] { return root; });
}

Result<> write_root(const fs::path& path, const Secret& root) {
  return replace_file(path,
                      fmt::format("# The root of a Leash estate's secrets. Back it up, and copy it "
                                  "to no hub.\nkey = {}\n",
                                  to_toml(root)),
                      Readers::kAsBefore);
}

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
  if (!in_use.secrets.empty() &&
      (!same_cluster(keyring, in_use) || keyring.is_estate() != in_use.is_estate())) {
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

Result<Keyring> KeyringRereader::read(const Warn& warn) {
  retry_ = {};
  bool is_noted = true;
  const auto on_unnoted = [&](const std::string& why) {
    is_noted = false;
    warn(why);
  };
  Result<Keyring> keyring = read_keyring(path_, on_unnoted, in_use_);
  if (keyring) {
    in_use_ = *keyring;
    is_noted_ = is_noted;
  }
  if (is_noted_) return keyring;
  retry_ = keep_trying([this]() -> Result<> {
    const KeyringNotes notes = TRY(KeyringNotes::read(path_));
    // Another reader may have noted a newer keyring meanwhile.
    return notes.check(in_use_, {}) ? notes.add(in_use_) : Result<>();
  });
  return keyring;
}

Result<> write_key(const fs::path& path, const NodeKey& key, std::string_view site) {
  std::string text =
      fmt::format("# One Leash node's key{}{}. Change it only with `leash keys`.\n{}\n",
                  site.empty() ? "" : ", for the site ", site, to_toml(key.claim.identity, "\n"));
  // Before the key, so that a copy that was cut short is refused.
  if (!key.claim.identity.site.empty()) {
    text += "estate = true\nspares = [\n";
    for (const auto& [id, spare] : key.spares)
      text += fmt::format("  {{secret_id = \"{:08x}\", key = {}}},\n", id, to_toml(spare));
    text += "]\n";
  }
  if (key.passes.empty()) {
    text +=
        fmt::format("secret_id = \"{:08x}\"\nkey = {}\n", key.claim.secret_id, to_toml(key.key));
  } else {
    if (key.only_these_sites) text += "only_these_sites = true\n";
    // One array, so that a copy that was cut short is refused, and does not just lack some sites.
    text += "sites = [\n";
    for (const Pass& pass : key.passes) {
      text += fmt::format("  {{{}, secret_id = \"{:08x}\", key = {}}},\n", to_toml(pass.site),
                          pass.secret_id, to_toml(pass.key));
    }
    text += "]\n";
  }
  return replace_file(path, text, Readers::kAsBefore);
}

Result<> write_keyring(const fs::path& path, const Keyring& keyring) {
  std::string text =
      "# A Leash keyring, for relays and the archive only. Change it with `leash keys`.\n";
  if (!keyring.site.name.empty()) text += fmt::format("site = {{{}}}\n", to_toml(keyring.site));
  if (keyring.is_estate()) text += fmt::format("hubs = [{}]\n", each_in_quotes(keyring.hubs));
  if (keyring.hubs_changes > 0) text += fmt::format("hubs_changes = {}\n", keyring.hubs_changes);
  if (!keyring.retired_hubs.empty())
    text += fmt::format("retired_hubs = [{}]\n", each_in_quotes(keyring.retired_hubs));
  text += "nodes = [\n";
  std::map<std::string, Keyring::Node> entries = keyring.nodes;
  for (const std::string& site : keyring.region) {
    entries.insert(
        {std::string(kRegionSitePrefix) + site,
         {.secret_id = secret_id(keyring.secrets.back()), .issued = keyring.region_generation}});
  }
  if (keyring.joined > 0) {
    entries[std::string(kJoinedEntry)] = {.secret_id = secret_id(keyring.secrets.back()),
                                          .issued = keyring.joined};
  }
  for (const auto& [name, generation] : keyring.left_out) {
    entries[name] = {.secret_id = secret_id(keyring.secrets.back()), .issued = generation};
  }
  for (const auto& [name, node] : entries) {
    text += fmt::format("  {{{}, secret_id = \"{:08x}\"{}, revoked = {}}},\n",
                        to_toml({name, node.role, node.weight, node.issued}, ", "), node.secret_id,
                        to_toml(node.sharing), node.revoked);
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
