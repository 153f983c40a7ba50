#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstring>
#include <filesystem>
#include <future>
#include <optional>
#include <set>

#include "cli/command.h"
#include "host/signals_blocked.h"
#include "io/net/address.h"
#include "io/replace_file.h"
#include "keys/issued_names.h"
#include "keys/key_files.h"
#include "keys/region.h"
#include "ops/keys_reports.h"

namespace leash::cli {
namespace {

namespace fs = std::filesystem;

struct Arguments {
  fs::path keyring;
  std::vector<std::string> names;
  std::optional<std::string> role;
  std::optional<double> weight;
  fs::path out;
  std::vector<std::string> relays;
  std::vector<std::string> sites;
  bool all_sites = false;
  std::optional<std::string> site_name;
  std::optional<double> planned_slots;
  std::optional<int> reserved_slots;
  std::optional<int> max_slots;
  bool keep_newest = false;
  bool force = false;
};

constexpr std::string_view kPassItOn =
    "Copy the keyring to every relay and to the archive, and reload them.";

// Limited, so that a wrong clock cannot use up a node's generations.
std::uint32_t date_s() {
  const std::time_t now = std::chrono::system_clock::to_time_t(std::chrono::system_clock::now());
  return std::clamp<std::int64_t>(now, 0, io::kMaxGeneration - 1'000'000);
}

Result<io::Keyring> read_and_note(const fs::path& master) {
  return io::read_keyring(
      master, [](const std::string& sentence) { fmt::print(stderr, "{}\n", sentence); });
}

Result<io::IssuedNames> issued_names(const fs::path& master, const io::Keyring& keyring) {
  return io::IssuedNames::beside(master).read().map(
      [&](const io::IssuedNames& noted) { return noted.raised_to(io::IssuedNames::in(keyring)); });
}

// The list starts afresh, with the next note_names().
Result<> forget_names(const fs::path& master) {
  const fs::path file = io::IssuedNames::beside(master).file();
  std::error_code error;
  fs::remove(file, error);
  if (error) return fail("{}: cannot delete it: {}", file.string(), error.message());
  return {};
}

// A failure only warns, so that nothing stands in the way of a revocation.
void note_names(const fs::path& master, const io::Keyring& keyring) {
  const Result<> noted = io::IssuedNames::beside(master).raise(io::IssuedNames::in(keyring));
  if (!noted) fmt::print(stderr, "{}\n", noted.error().message);
}

Result<> store(const fs::path& master, const io::Keyring& keyring) {
  const host::SignalsBlocked blocked;  // Or Ctrl-C would leave a draft that holds the secrets.
  return io::write_keyring(master, keyring);
}

// Two commands at once would lose one's change, which may be a revocation. The keyring is replaced
// on each write, so the lock is on its folder. It lasts until the process exits.
Result<> lock(const fs::path& keyring) {
  const fs::path real = fs::weakly_canonical(fs::absolute(keyring));
  const fs::path folder = fs::is_directory(real) ? real : real.parent_path();
  const int fd = open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (fd < 0 || flock(fd, LOCK_EX) != 0) {
    return fail("{}: {}", folder.string(), std::strerror(errno));
  }
  if (folder != real) io::remove_drafts({keyring});
  return {};
}

Result<Exit> save(const fs::path& master, const io::Keyring& keyring, std::string_view done) {
  TRY(store(master, keyring));
  TRY(read_and_note(master));
  note_names(master, keyring);
  fmt::print("{}\n", done);
  return Exit::kWell;
}

Result<Exit> init(const Arguments& arguments) {
  TRY(lock(arguments.keyring));
  if (fs::exists(arguments.keyring)) {
    return fail(
        "{} exists, and a new keyring would lock out every node; to change its secret, use "
        "`leash keys rotate`",
        arguments.keyring.string());
  }
  TRY(forget_names(arguments.keyring));
  return save(
      arguments.keyring, io::new_keyring(),
      fmt::format("Wrote {}. Give it to relays and the archive only.", arguments.keyring.string()));
}

Result<fs::path> key_file(const Arguments& arguments, const std::string& name) {
  fs::path file = arguments.out;
  if (file.empty() || fs::is_directory(file)) {
    if (name.find('/') != std::string::npos) return fail("{}: name its file with --out", name);
    file /= name + ".key";
  } else if (arguments.names.size() > 1) {
    return fail("{}: with several names, --out must be a folder that exists", file.string());
  }
  if (fs::exists(file)) {
    const Result<io::NodeKey> old = config::Document::load(file).and_then(io::parse_key);
    if (!old || old->claim.identity.name != name) {
      return fail("{} exists, and is not a key of {}; choose another --out", file.string(), name);
    }
  }
  return file;
}

// One keyring, or those of a region's folder.
using Keyrings = io::Region;

bool is_shared(const io::Keyring::Node& node) { return node.sharing != io::Sharing::kThisSite; }

// Its entry in the keyring that knows its newest key. Null if it has none. If sites share a node of
// that name, then a site's own is another node.
const io::Keyring::Node* newest_entry(const Keyrings& keyrings, const std::string& name) {
  const auto rank = [](const auto& node) { return std::pair(is_shared(node), node.issued); };
  const io::Keyring::Node* newest = nullptr;
  for (const auto& [file, keyring] : keyrings) {
    const auto known = keyring.nodes.find(name);
    if (known == keyring.nodes.end()) continue;
    if (newest == nullptr || rank(known->second) > rank(*newest)) newest = &known->second;
  }
  return newest;
}

// A restored keyring may lack a node's newest key. Its note has the generation, and for a shared
// node the other keyrings have the rest.
Keyrings with_newest_keys(const Keyrings& stored) {
  Keyrings keyrings = stored;
  for (auto& [file, keyring] : keyrings) {
    const Result<io::IssuedNames> issued = issued_names(file, keyring);
    if (!issued) continue;
    for (const auto& [name, generation] : issued->generations) {
      const io::Keyring::Node* newest = newest_entry(stored, name);
      auto own = keyring.nodes.find(name);
      const bool lacks_it = own == keyring.nodes.end() || own->second.issued < generation;
      if (lacks_it && newest != nullptr && is_shared(*newest) && newest->issued == generation) {
        const io::Keyring::Node unlisted{.secret_id = io::secret_id(keyring.secrets.back())};
        own = keyring.nodes.try_emplace(name, unlisted).first;
        own->second.role = newest->role;
        own->second.weight = newest->weight;
        own->second.sharing = newest->sharing;
      }
      if (own != keyring.nodes.end()) own->second.issued = generation;
    }
  }
  return keyrings;
}

// One site's own server may become a shared one. Any other node of that name would lose its entry,
// and be locked out with the shared node's older keys.
Result<> check_displaces_nobody(const Arguments& arguments, std::span<io::Keyring* const> chosen,
                                const std::string& name, const io::Keyring::Node& last) {
  bool is_taken = is_shared(last) && last.revoked < last.issued;
  for (const io::Keyring* keyring : chosen) {
    const auto own = keyring->nodes.find(name);
    if (own == keyring->nodes.end() || is_shared(own->second)) continue;
    if (own->second.revoked >= own->second.issued) continue;
    const bool only_noted = own->second.secret_id == 0;  // See issue().
    if (!only_noted && (std::exchange(is_taken, true) || own->second.role == wire::Role::kRobot)) {
      return fail(
          "{} has a {} of its own, which a shared key would displace; choose another name, revoke "
          "that one in its site's keyring, or leave the site out with --site",
          keyring->site.name, name);
    }
    if (arguments.sites.empty() && !arguments.all_sites) {
      return fail("{} {}; name that site's keyring, or share it with --all-sites or --site", name,
                  only_noted ? "is newer than these keyrings, and may be one site's own"
                             : "is one site's own");
    }
  }
  return {};
}

Result<io::NodeKey> next_shared_key(const Arguments& arguments, Keyrings& region,
                                    const wire::Identity& node, const io::Keyring::Node& last) {
  if (node.role == wire::Role::kRobot) {
    return fail("a robot belongs to one site; name that site's keyring, such as {}",
                region.front().file.string());
  }
  const bool as_before =
      arguments.sites.empty() && !arguments.all_sites && last.sharing == io::Sharing::kSomeSites;
  const bool all = arguments.sites.empty() && !as_before;
  std::set<std::string> named(arguments.sites.begin(), arguments.sites.end());
  std::vector<io::Keyring*> chosen;
  for (auto& [file, keyring] : region) {
    const auto known = keyring.nodes.find(node.name);
    const bool had_it = known != keyring.nodes.end() && known->second.issued == last.issued &&
                        known->second.sharing == last.sharing;
    if (named.erase(keyring.site.name) > 0 || all || (as_before && had_it)) {
      chosen.push_back(&keyring);
    }
  }
  if (!named.empty()) {
    return fail("no keyring in {} is for the site {}; `leash keys list` shows the sites",
                arguments.keyring.string(), *named.begin());
  }
  TRY(check_displaces_nobody(arguments, chosen, node.name, last));
  return io::issue_shared_key(chosen, node, all ? io::Sharing::kAllSites : io::Sharing::kSomeSites,
                              date_s());
}

Result<io::NodeKey> next_key(const Arguments& arguments, Keyrings& keyrings,
                             const std::string& name) {
  const io::Keyring::Node* known = newest_entry(keyrings, name);
  if (known == nullptr && !arguments.role) {
    return fail("{} is new; add --role robot, server, pool or operator", name);
  }
  const io::Keyring::Node last = known != nullptr ? *known : io::Keyring::Node{};
  const wire::Identity node{name, arguments.role ? *io::parse_role(*arguments.role) : last.role,
                            arguments.weight.value_or(last.weight), last.issued + 1};
  if (fs::is_directory(arguments.keyring)) return next_shared_key(arguments, keyrings, node, last);
  if (!arguments.sites.empty() || arguments.all_sites) {
    return fail("a key for several sites is issued from the folder of their keyrings; name that");
  }
  if (is_shared(last) && last.revoked < last.issued) {
    return fail(
        "sites share {0}, so name the folder of their keyrings. To make it this site's own, first "
        "revoke {0} in that folder",
        name);
  }
  io::Keyring& keyring = keyrings.front().keyring;
  io::NodeKey key = TRY(io::issue_key(keyring, name, node.role, node.weight, date_s()));
  keyring.nodes.at(name).sharing = io::Sharing::kThisSite;
  return key;
}

using KeyFile = std::pair<fs::path, io::NodeKey>;

// One result for each that was tried. It stops soon after one has failed.
std::vector<Result<>> write_keys(const std::vector<KeyFile>& keys, std::string_view site) {
  constexpr std::size_t kAtOnce = 64;  // A disk syncs many files almost as quickly as one.
  std::vector<Result<>> results;
  for (bool failed = false; results.size() < keys.size() && !failed;) {
    const host::SignalsBlocked blocked;
    std::vector<std::future<Result<>>> writes;
    for (std::size_t i = results.size(); i < keys.size() && writes.size() < kAtOnce; ++i) {
      writes.push_back(std::async(std::launch::async, [&next = keys[i], site] {
        return io::write_key(next.first, next.second, next.second.passes.empty() ? site : "");
      }));
    }
    for (auto& write : writes) failed |= !results.emplace_back(write.get());
  }
  return results;
}

// `retire` and `revoke --keep-newest` trust that a node's newest key exists, so the keyring learns
// of it only once it does. But it learns of new names first, so that each key can be revoked.
Result<Exit> issue(const Arguments& arguments, Keyrings keyrings) {
  const std::set names(arguments.names.begin(), arguments.names.end());
  Keyrings planned = keyrings;
  for (auto& [file, keyring] : planned) {
    const io::IssuedNames issued = TRY(issued_names(file, keyring));
    // A node that a restored keyring lacks still has a key, which the new one must outrank.
    for (const auto& [name, generation] : issued.generations) {
      if (arguments.role && names.contains(name))
        keyring.nodes.insert({name, {.issued = generation}});
    }
  }
  std::vector<KeyFile> keys;
  std::vector<fs::path> files;
  for (const std::string& name : names) {
    const io::NodeKey key = TRY(next_key(arguments, planned, name));
    keys.emplace_back(files.emplace_back(TRY(key_file(arguments, name))), key);
  }
  // Copies a key's entry into each keyring that it comes from.
  const auto enter = [&](const io::NodeKey& key, Keyrings& into, bool replaces) {
    const wire::Identity& node = key.claim.identity;
    for (std::size_t i = 0; i < planned.size(); ++i) {
      const auto entry = planned[i].keyring.nodes.find(node.name);
      if (entry == planned[i].keyring.nodes.end() || entry->second.issued != node.generation)
        continue;
      if (replaces) into[i].keyring.nodes.erase(node.name);
      into[i].keyring.nodes.insert(*entry);
    }
  };
  io::remove_drafts(files);
  Keyrings with_names = keyrings;
  for (const KeyFile& key : keys) enter(key.second, with_names, false);
  for (const auto& [file, keyring] : keyrings) note_names(file, keyring);
  for (const auto& [file, keyring] : with_names) TRY(store(file, keyring));

  const std::vector<Result<>> results = write_keys(keys, keyrings.front().keyring.site.name);
  std::string done;
  for (std::size_t i = 0; i < results.size(); ++i) {
    if (!results[i]) continue;
    const io::NodeKey& key = keys[i].second;
    enter(key, keyrings, true);
    const wire::Identity& node = key.claim.identity;
    done += fmt::format("Wrote {}: {} {}, weight {}, generation {}", files[i].string(),
                        io::to_string(node.role), node.name, node.weight, node.generation);
    for (const io::Pass& pass : key.passes) {
      done += (&pass == key.passes.data() ? ", for " : ", ") + pass.site.name;
    }
    done += ".\n";
  }
  for (const auto& [file, keyring] : keyrings) {
    TRY(store(file, keyring).map_error([](const Error& error) {
      return Error{error.message + ". The keyring does not list the new keys, so issue them again"};
    }));
    note_names(file, keyring);
  }
  fmt::print("{}", done);
  for (const Result<>& result : results) TRY(result);
  return Exit::kWell;
}

// `newest` may be a key for other sites alone. False if that revoked nothing.
bool revoke_older_keys(io::Keyring::Node& node, std::uint32_t newest) {
  const bool superseded = is_shared(node) && node.issued < newest;
  const std::uint32_t last = node.issued - (superseded ? 0 : 1);
  return std::exchange(node.revoked, std::max(node.revoked, last)) < last;
}

Result<std::string> revoke_one(const Arguments& arguments, Keyrings& keyrings,
                               const std::string& name) {
  const io::Keyring::Node* known = newest_entry(keyrings, name);
  if (known == nullptr) {
    return fail(
        "{} has issued no key to {}; `leash keys list` shows the names. If the keyring is a "
        "backup from before that node, issue it a key, and then revoke all of its keys",
        arguments.keyring.string(), name);
  }
  bool any = false;
  std::vector<std::string> owners;
  std::vector<std::string> sites;
  std::string rest;
  for (auto& [file, keyring] : keyrings) {
    // A keyring that was restored with no note lacks the node, and its relays still take the key.
    if (known->sharing == io::Sharing::kAllSites && !keyring.nodes.contains(name)) {
      (keyring.nodes[name] = *known).secret_id = io::secret_id(keyring.secrets.back());
    }
    const auto found = keyring.nodes.find(name);
    if (found == keyring.nodes.end()) continue;
    if (is_shared(*known) && !is_shared(found->second)) {
      if (found->second.revoked >= found->second.issued) continue;
      rest +=
          fmt::format("{} also has a {} of its own, which still works. To revoke it, name {}.\n",
                      keyring.site.name, name, file.string());
      continue;
    }
    sites.push_back(keyring.site.name);
    if (!is_shared(found->second)) owners.push_back(file.string());
    if (arguments.keep_newest) {
      any |= revoke_older_keys(found->second, known->issued);
    } else {
      io::revoke_all_keys(found->second, date_s());
    }
  }
  if (owners.size() > 1) {
    return fail("several sites have a {} of their own; name one keyring: {}", name,
                fmt::join(owners, " or "));
  }
  const std::string where = is_shared(*known) ? fmt::format(" at {}", fmt::join(sites, ", ")) : "";
  if (is_shared(*known) && !fs::is_directory(arguments.keyring)) {
    rest = fmt::format(
        "Other sites may still take {}. To revoke it at all of them, name the folder of their "
        "keyrings.\n",
        name);
  }
  if (!arguments.keep_newest)
    return fmt::format("Revoked every key of {}{}.\n{}", name, where, rest);
  if (any) {
    return fmt::format("Revoked {} up to generation {}{}.\n{}", name, known->issued - 1, where,
                       rest);
  }
  return fmt::format(
      "Revoked nothing: the keyring knows of no older key of {} that works. If it is a "
      "backup, issue another key, and revoke again.\n{}",
      name, rest);
}

Result<Exit> revoke(const Arguments& arguments, Keyrings keyrings) {
  std::string done;
  for (const std::string& name : arguments.names)
    done += TRY(revoke_one(arguments, keyrings, name));
  if (!fs::is_directory(arguments.keyring)) {
    return save(arguments.keyring, keyrings.front().keyring, done.append(kPassItOn));
  }
  for (const io::KeyringFile& site : keyrings) {
    const auto is_listed = [&](const std::string& name) {
      return site.keyring.nodes.contains(name);
    };
    if (std::ranges::none_of(arguments.names, is_listed)) continue;
    TRY(save(site.file, site.keyring, fmt::format("Wrote {}.", site.file.string())));
  }
  fmt::print("{}Copy each of those to its site's relays and to the archive, and reload them.\n",
             done);
  return Exit::kWell;
}

std::string describe(const wire::Site& site) {
  const bool capped = site.max_slots < wire::kMostSiteSlots;
  return fmt::format("Site {}, at {}. Shared slots: {} planned, {} reserved, {}.", site.name,
                     fmt::join(site.relays, ", "), site.planned_slots, site.reserved_slots,
                     capped ? fmt::format("{} at most", site.max_slots) : "no cap");
}

Result<Exit> set_site(const Arguments& arguments, io::Keyring keyring) {
  wire::Site& site = keyring.site;
  if (site.name.empty() && (arguments.relays.empty() || !arguments.planned_slots)) {
    return fail(
        "a new site needs --relay HOST:PORT, and --planned-slots: the slots of shared "
        "servers that it needs at its peak");
  }
  if (site.name.empty()) site.name = arguments.keyring.stem();
  site.name = arguments.site_name.value_or(site.name);
  for (const std::string& address : arguments.relays) TRY(io::split_address(address));
  if (!arguments.relays.empty()) site.relays = arguments.relays;
  site.planned_slots = arguments.planned_slots.value_or(site.planned_slots);
  site.reserved_slots = arguments.reserved_slots.value_or(site.reserved_slots);
  site.max_slots = arguments.max_slots.value_or(site.max_slots);
  TRY(io::check_site(site));
  return save(arguments.keyring, keyring,
              describe(site) +
                  "\nShared servers and operators learn of this from their keys, so "
                  "issue and install those anew.\nFor `leash status` to show it, install this "
                  "keyring at its site.");
}

Result<Exit> rotate(const Arguments& arguments, io::Keyring keyring) {
  if (keyring.secrets.size() == io::kMaxSecrets) {
    return fail("the keyring has {} secrets; first run `leash keys retire`", io::kMaxSecrets);
  }
  keyring.secrets.push_back(io::random_secret());
  return save(arguments.keyring, keyring,
              fmt::format("Added secret {:08x}. {}\nThen issue each node a new key, and run `leash "
                          "keys retire`.",
                          io::secret_id(keyring.secrets.back()), kPassItOn));
}

Result<> check_lists_every_node(const Arguments& arguments, const io::Keyring& keyring) {
  const io::IssuedNames issued = TRY(issued_names(arguments.keyring, keyring));
  for (const auto& [name, generation] : issued.generations) {
    if (keyring.nodes.contains(name) || io::is_retired_secret(name)) continue;
    return fail(
        "{} was issued a key that this older copy of the keyring lacks, and would be locked out; "
        "issue it one, or add --force",
        name);
  }
  return {};
}

// Nothing on the master's disk can show that it is no backup. Gives a line on what the relays know.
Result<std::string> ask_relays(const Arguments& arguments, const io::Keyring& keyring) {
  if (arguments.relays.empty()) {
    return fail(
        "only the relays know which nodes still use an old secret; add --relay HOST:PORT, as for "
        "`leash status`. To retire without asking, add --force");
  }
  const auto reports =
      TRY(ops::ask_for_heard_keys(arguments.relays).map_error([](const Error& why) {
        return Error{why.message + ". To retire without asking, add --force"};
      }));
  TRY(io::check_none_heard_behind(keyring, reports));
  std::uint64_t listened_s = UINT64_MAX;
  for (const auto& [relay, report] : reports)
    listened_s = std::min(listened_s, report.listened_s());
  return fmt::format(
      "The relays have heard each node under the newest secret. They remember at least {} s: a "
      "node that this keyring lacks, and that has been off for longer, will need a new key.\n",
      listened_s);
}

Result<Exit> retire(const Arguments& arguments, io::Keyring keyring) {
  if (keyring.secrets.size() == 1)
    return fail("there is no old secret; `leash keys rotate` adds a new one");
  const std::uint32_t newest = io::secret_id(keyring.secrets.back());
  std::vector<std::string_view> behind;
  for (const auto& [name, node] : keyring.nodes) {
    if (node.revoked < node.issued && node.secret_id != newest) behind.push_back(name);
  }
  if (!arguments.force && !behind.empty()) {
    return fail(
        "{} {} no key from the newest secret, and would be locked out; issue each one, "
        "revoke it, or add --force",
        fmt::join(behind, ", "), behind.size() == 1 ? "has" : "have");
  }
  std::string heard;
  if (!arguments.force) {
    TRY(check_lists_every_node(arguments, keyring));
    heard = TRY(ask_relays(arguments, keyring));
  }
  io::retire_secrets(keyring);
  TRY(save(arguments.keyring, keyring,
           fmt::format("{}Only secret {:08x} is left. {}", heard, newest, kPassItOn)));
  // Nodes that the keyring lacked are locked out now.
  TRY(forget_names(arguments.keyring));
  note_names(arguments.keyring, keyring);
  return Exit::kWell;
}

void list_one(const io::Keyring& keyring) {
  if (!keyring.site.name.empty()) fmt::print("{}\n", describe(keyring.site));
  constexpr std::string_view kRow = "{:<24} {:<7} {:>7} {:>11}  {}\n";
  fmt::print(kRow, "NAME", "ROLE", "WEIGHT", "GENERATION", "STATE");
  const std::uint32_t newest = io::secret_id(keyring.secrets.back());
  for (const auto& [name, node] : keyring.nodes) {
    if (io::is_retired_secret(name)) continue;
    std::string state = node.secret_id == newest ? "valid" : "valid, from an old secret";
    if (node.revoked < node.issued - 1) state += "; older keys are not revoked";
    if (!io::admit(keyring, {{name, node.role, node.weight, node.issued}, node.secret_id})) {
      state = node.revoked >= node.issued ? "revoked" : "from a retired secret";
    }
    if (is_shared(node)) state += "; shared between sites";
    fmt::print(kRow, name, io::to_string(node.role), node.weight, node.issued, state);
  }
  std::fflush(stdout);
  fmt::print(stderr, "The keyring's digest is {}.\n", io::digest(keyring));
}

Result<Exit> list(const Arguments& /*arguments*/, const Keyrings& keyrings) {
  for (const auto& [file, keyring] : keyrings) list_one(keyring);
  return Exit::kWell;
}

}  // namespace

void add_keys(CLI::App& app) {
  CLI::App& keys = *app.add_subcommand("keys", "Make, revoke and rotate the keys of a cluster");
  keys.require_subcommand(1);
  keys.footer(
      "Example:\n  leash keys init keyring.toml\n"
      "  leash keys issue keyring.toml picker-7 --role robot");
  const auto arguments = std::make_shared<Arguments>();
  const auto add = [&](const std::string& name, const std::string& summary,
                       const std::string& example, std::function<Result<Exit>()> action) {
    CLI::App& command =
        add_command(keys, name, summary, fmt::format("leash keys {} keyring.toml{}", name, example),
                    std::move(action));
    command
        .add_option(
            "KEYRING", arguments->keyring,
            "The keyring's file. For issue, revoke and list, also a folder of sites' keyrings")
        ->required();
    return &command;
  };
  const auto on_keyrings = [&](auto action) {
    return [arguments, action]() -> Result<Exit> {
      TRY(lock(arguments->keyring));
      return action(*arguments,
                    with_newest_keys(TRY(io::read_keyrings(arguments->keyring, read_and_note))));
    };
  };
  const auto on_keyring = [&](auto action) {
    return on_keyrings([action](const Arguments& given, const Keyrings& read) -> Result<Exit> {
      if (!fs::is_directory(given.keyring)) return action(given, read.front().keyring);
      return fail("this is done for one site at a time; name its keyring, such as {}",
                  read.front().file.string());
    });
  };

  add("init", "Make the keyring that relays and the archive hold", "",
      [arguments] { return init(*arguments); });

  CLI::App* command = add("issue", "Make a key for each of these robots or servers",
                          " picker-7 --role robot --out picker-7.key", on_keyrings(issue));
  command->add_option("NAME", arguments->names, "The nodes' names")->required();
  command->add_option("--role", arguments->role, "Default: that of the node's last key")
      ->check(CLI::IsMember({"robot", "server", "pool", "operator"}));
  command->add_option("--weight", arguments->weight,
                      "A robot's share of a short pool. Default: that of its last key, or 1");
  command->add_option("--out", arguments->out, "The key's file, or a folder for NAME.key");
  CLI::Option* some =
      command->add_option("--site", arguments->sites,
                          "From a folder: only for these sites. Default: as before, or all");
  some->allow_extra_args(false);
  command->add_flag("--all-sites", arguments->all_sites, "From a folder: for every site")
      ->excludes(some);

  command = add("site", "Make this cluster a site of a region, or change what it may borrow",
                " --name leeds --relay 10.0.0.7:7300 --planned-slots 12", on_keyring(set_site));
  command->add_option("--name", arguments->site_name, "Default: the file's, without .toml");
  command->add_option("--relay", arguments->relays,
                      "HOST:PORT where shared servers reach a relay; give two or three");
  command->add_option("--planned-slots", arguments->planned_slots,
                      "Of shared servers, at its peak. Sites divide a short pool by these");
  const CLI::Range slots(0, wire::kMostSiteSlots);
  command
      ->add_option("--reserved-slots", arguments->reserved_slots,
                   "It gets these whenever it wants them")
      ->check(slots);
  command->add_option("--max-slots", arguments->max_slots, "It borrows no more than these")
      ->check(slots);

  command = add("revoke", "Refuse the keys issued so far to these nodes", " picker-7",
                on_keyrings(revoke));
  command->add_option("NAME", arguments->names, "The nodes' names")->required();
  command->add_flag("--keep-newest", arguments->keep_newest, "Refuse only their older keys");

  add("rotate", "Add a new secret, from which keys are issued from now on", "", on_keyring(rotate));
  command = add("retire", "Remove the old secrets, and so refuse the keys made from them",
                " --relay 10.0.0.7:7300", on_keyring(retire));
  command->add_option("--relay", arguments->relays,
                      "HOST:PORT where a relay serves HTTP; one is enough to find the others");
  command->add_flag("--force", arguments->force,
                    "Ask no relay, and retire even if that locks nodes out");
  add("list", "Show the nodes and the state of their keys", "", on_keyrings(list));
}

}  // namespace leash::cli
