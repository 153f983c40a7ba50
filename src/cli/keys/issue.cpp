#include <future>
#include <set>
#include <span>
#include <utility>

#include "base/try.h"
#include "cli/keys/commands.h"
#include "host/signals_blocked.h"
#include "io/replace_file.h"
#include "keys/key_files.h"

namespace leash::cli::keys {
namespace {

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

}  // namespace

// `retire` and `revoke --keep-newest` trust that a node's newest key exists, so the keyring learns
// of it only once it does. But it learns of new names first, so that each key can be revoked.
Result<> issue(const Arguments& arguments, Keyrings keyrings) {
  const std::set names(arguments.names.begin(), arguments.names.end());
  if (fs::is_directory(arguments.keyring)) io::introduce_sites(keyrings);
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
  return {};
}

}  // namespace leash::cli::keys
