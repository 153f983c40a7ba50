#include <cmath>
#include <future>
#include <set>
#include <span>
#include <utility>

#include "base/try.h"
#include "cli/keys/commands.h"
#include "cli/keys/estate.h"
#include "host/signals_blocked.h"
#include "io/replace_file.h"
#include "keys/estate.h"
#include "keys/key_files.h"

namespace leash::cli::keys {
namespace {

// From one of its secrets, even a retired one.
bool comes_from(const io::NodeKey& key, const io::Keyring& keyring) {
  const auto is_its = [&](std::uint32_t id) {
    return std::ranges::count(keyring.secrets, id, io::secret_id) > 0 ||
           std::ranges::any_of(keyring.nodes,
                               [&](const auto& node) { return node.second.secret_id == id; });
  };
  return is_its(key.claim.secret_id) ||
         std::ranges::any_of(key.passes, is_its, &io::Pass::secret_id);
}

// Names need differ only within a site. A shared node may move between the sites of its region.
bool is_same_node(const io::NodeKey& old, const io::NodeKey& key, const Keyrings& keyrings) {
  const bool both_shared = !old.passes.empty() && !key.passes.empty();
  return std::ranges::any_of(keyrings, [&](const io::KeyringFile& site) {
    return comes_from(old, site.keyring) && (both_shared || comes_from(key, site.keyring));
  });
}

// A customer's keys go in a folder that is named for its site.
Result<fs::path> file_for(const Arguments& arguments, const io::Keyring& keyring,
                          const std::string& name) {
  fs::path file = arguments.out;
  if (file.empty() || fs::is_directory(file)) {
    if (!keyring.is_estate() && name.find('/') != std::string::npos)
      return fail("{}: name its file with --out", name);
    file /= name + ".key";
  } else if (arguments.names.size() > 1) {
    return fail("{}: with several names, --out must be a folder that exists", file.string());
  }
  return file;
}

// Of the key in the file that is about to be replaced, if that came from this keyring. Or else 0.
std::uint32_t replaced_generation(const Arguments& arguments, const io::Keyring& keyring,
                                  const std::string& name) {
  const Result<io::NodeKey> old =
      file_for(arguments, keyring, name).and_then(config::Document::load).and_then(io::parse_key);
  return old && comes_from(*old, keyring) ? old->claim.identity.generation : 0;
}

Result<fs::path> key_file(const Arguments& arguments, const Keyrings& keyrings,
                          const io::NodeKey& key) {
  const std::string& name = key.claim.identity.name;
  fs::path file = TRY(file_for(arguments, keyrings.front().keyring, name));
  if (fs::exists(file)) {
    const Result<io::NodeKey> old = config::Document::load(file).and_then(io::parse_key);
    if (!old || old->claim.identity.name != name) {
      return fail("{} exists, and is not a key of {}; choose another --out", file.string(), name);
    }
    if (!is_same_node(*old, key, keyrings)) {
      return fail("{} is the key of another keyring's {}; move it away, or choose another --out",
                  file.string(), name);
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

// The sites of a shared node's newest key. None stands for all.
Result<std::set<std::string>> sites_as_before(const Keyrings& region, const std::string& name,
                                              const io::Keyring::Node& last) {
  std::set<std::string> sites;
  if (!is_shared(last)) return sites;
  // Only `revoke --keep-newest` stops at an entry's own generation, and only if there is a newer.
  if (newest_generation(region, name) > last.issued || last.revoked == last.issued) {
    return fail("the newest key of {} is for none of these sites; give --site or --all-sites",
                name);
  }
  if (last.sharing == io::Sharing::kAllSites) return sites;
  for (const auto& [file, keyring] : region) {
    const auto own = keyring.nodes.find(name);
    if (own == keyring.nodes.end() || !is_shared(own->second)) continue;
    const io::Keyring::Node& node = own->second;
    if (node.issued <= left_out_of(keyring, name)) continue;
    if (node.issued == last.issued) {
      sites.insert(keyring.site.name);
    } else if (node.issued > node.revoked) {
      return fail(
          "{} does not say whether the newest key of {} is for {}; give --site or --all-sites",
          file.string(), name, keyring.site.name);
    }
  }
  return sites;
}

Result<io::NodeKey> next_shared_key(const Arguments& arguments, Keyrings& region,
                                    wire::Identity node, const io::Keyring::Node& last) {
  if (node.role == wire::Role::kRobot) {
    return fail("a robot belongs to one site; name that site's keyring, such as {}",
                region.front().file.string());
  }
  std::set<std::string> named(arguments.sites.begin(), arguments.sites.end());
  if (named.empty() && !arguments.all_sites) named = TRY(sites_as_before(region, node.name, last));
  if (is_shared(last)) node.generation = newest_generation(region, node.name) + 1;
  const bool all = named.empty();
  std::vector<io::Keyring*> chosen;
  for (auto& [file, keyring] : region) {
    if (named.erase(keyring.site.name) > 0 || all) chosen.push_back(&keyring);
  }
  if (!named.empty()) {
    return fail("no keyring in {} is for the site {}; `leash keys list` shows the sites",
                arguments.keyring.string(), *named.begin());
  }
  TRY(check_displaces_nobody(arguments, chosen, node.name, last));
  return io::issue_shared_key(chosen, node, all ? io::Sharing::kAllSites : io::Sharing::kSomeSites,
                              date_s());
}

// For the new robots among `names` at a customer's site: the weight that keeps that site's plan,
// as in relay/scheduler/fairness/site_plans.h. A new robot first takes the place of a revoked one.
double weight_within_plan(const io::Keyring& estate, const std::string& site,
                          const std::set<std::string>& names) {
  double least = 1;
  double ever = 0;
  auto robots = std::ranges::count_if(names, [&](const std::string& name) {
    return io::site_in(name) == site && !estate.nodes.contains(name);
  });
  for (const std::string& name : nodes_of(estate, site)) {
    const io::Keyring::Node& node = estate.nodes.at(name);
    if (node.role != wire::Role::kRobot || node.weight > 1) continue;
    least = std::min(least, node.weight);
    ++ever;
    robots += node.revoked < node.issued ? 1 : 0;
  }
  const double steps = std::round(least * ever / static_cast<double>(robots) / io::kMinWeight);
  return std::clamp(steps / std::round(1 / io::kMinWeight), io::kMinWeight, 1.0);
}

// A node that is new has the `first_weight`, unless the arguments give one.
Result<io::NodeKey> next_key(const Arguments& arguments, Keyrings& keyrings,
                             const std::string& name, double first_weight) {
  const io::Keyring::Node* known = newest_entry(keyrings, name);
  if (known == nullptr && !arguments.role) {
    return fail("{} is new; add --role robot, server, pool or operator", name);
  }
  const io::Keyring::Node last =
      known != nullptr ? *known : io::Keyring::Node{.weight = first_weight};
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
  const bool is_first_operator =
      !arguments.customer.empty() &&
      name == io::site_entry(arguments.customer).append(kCustomersOperator);
  // A robot under a mistyped site would obey none of its own site's orders.
  if (const std::string site = io::site_in(name); keyring.is_estate() && io::is_customers(site) &&
                                                  arguments.customer.empty() &&
                                                  nodes_of(keyring, site).empty()) {
    return fail("no customer's site is named {}; add it with `leash keys customer`", site);
  }
  io::NodeKey key = TRY(io::issue_key(
      keyring, name, is_first_operator ? wire::Role::kOperator : node.role, node.weight, date_s()));
  if (keyring.is_estate()) io::add_spares(key, TRY(secrets_to_come(arguments.keyring, keyring)));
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
        std::error_code seen_by_the_write;
        if (io::is_customers(next.second.claim.identity.site))
          fs::create_directory(next.first.parent_path(), seen_by_the_write);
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
  const Keyrings before = keyrings;
  std::string done =
      fs::is_directory(arguments.keyring) ? io::introduce_sites(keyrings, date_s()) : "";
  Keyrings planned = keyrings;
  for (auto& [file, keyring] : planned) {
    io::IssuedNames issued = TRY(issued_names(file, keyring));
    // A node that a restored keyring lacks still has a key, which the new one must outrank.
    for (const std::string& name : names) {
      if (!arguments.role || keyring.nodes.contains(name)) continue;
      const std::uint32_t generation =
          std::max(issued.generations[name], replaced_generation(arguments, keyring, name));
      if (generation > 0) keyring.nodes[name] = {.issued = generation};
    }
  }
  std::vector<KeyFile> keys;
  std::vector<fs::path> files;
  std::map<std::string, double> weights;  // Of the robots that join each customer's site.
  for (const std::string& name : names) {
    const io::Keyring& known = keyrings.front().keyring;
    const std::string site = io::site_in(name);
    const bool joins = known.is_estate() && io::is_customers(site) && !arguments.weight &&
                       arguments.customer.empty() && arguments.role == "robot" &&
                       !known.nodes.contains(name);
    if (joins && !weights.contains(site)) weights[site] = weight_within_plan(known, site, names);
    const io::NodeKey key = TRY(next_key(arguments, planned, name, joins ? weights[site] : 1));
    keys.emplace_back(files.emplace_back(TRY(key_file(arguments, planned, key))), key);
  }
  // Copies a key's entry into each keyring that it comes from, and tells those that it leaves out.
  const auto enter = [&](const io::NodeKey& key, Keyrings& into, bool replaces) {
    const wire::Identity& node = key.claim.identity;
    for (std::size_t i = 0; i < planned.size(); ++i) {
      const auto entry = planned[i].keyring.nodes.find(node.name);
      if (entry == planned[i].keyring.nodes.end()) continue;
      if (!comes_from(key, planned[i].keyring)) {
        if (replaces && is_shared(entry->second))
          into[i].keyring.left_out[io::left_out_entry(node.name)] = node.generation;
        continue;
      }
      if (replaces) into[i].keyring.nodes.erase(node.name);
      into[i].keyring.nodes.insert(*entry);
    }
  };
  io::remove_drafts(files);
  Keyrings with_names = keyrings;
  for (const KeyFile& key : keys) enter(key.second, with_names, false);
  for (const auto& [file, keyring] : keyrings) note_names(file, keyring);
  for (const std::size_t i : joiners_first(before, with_names))
    TRY(store(with_names[i].file, with_names[i].keyring));

  const std::vector<Result<>> results = write_keys(keys, keyrings.front().keyring.site.name);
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
  for (const auto& [site, weight] : weights) {
    if (weight == 1) continue;
    done += fmt::format(
        "The plan of {} has not grown, so in a full pool its robots may take turns. To raise it, "
        "issue these keys again with a --weight over {:g}.\n",
        site, weight);
  }
  fmt::print("{}", done);
  for (const Result<>& result : results) TRY(result);
  return {};
}

}  // namespace leash::cli::keys
