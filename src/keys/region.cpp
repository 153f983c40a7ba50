#include "keys/region.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>
#include <set>

#include "base/try.h"

namespace leash::io {
namespace {

constexpr char kBeforeId = '@';

std::string id_suffix(std::uint32_t id) { return fmt::format("{}{:08x}", kBeforeId, id); }

// A keyring's entries of Keyring::region, by the sites of the folder that they stand for.
using Listed = std::map<const Keyring*, std::string>;

std::map<const Keyring*, Listed> read_lists(const Region& region) {
  std::map<std::string, std::vector<const Keyring*>> by_id;
  for (const auto& [file, keyring] : region) {
    for (const std::uint32_t id : secret_ids_ever(keyring))
      by_id[id_suffix(id)].push_back(&keyring);
  }
  std::map<const Keyring*, Listed> lists;
  for (const auto& [file, keyring] : region) {
    Listed& listed = lists[&keyring];
    for (const std::string& entry : keyring.region) {
      const std::string name = name_of_site(entry);
      std::vector<const Keyring*> sites = by_id[entry.substr(name.size())];
      // A keyring that began as a copy shares a retired secret, so there the name decides.
      const auto is_named = [&](const Keyring* site) { return site->site.name == name; };
      if (std::ranges::any_of(sites, is_named)) std::erase_if(sites, std::not_fn(is_named));
      for (const Keyring* site : sites) listed.emplace(site, entry);
    }
  }
  return lists;
}

// A site that comes to a region, and the sites that know what it has missed.
struct Comer {
  KeyringFile& site;
  std::vector<const Keyring*> informants;
  std::set<std::string> revoked;  // The nodes whose revocations it has taken.
};

// Those of shared nodes, as far as all informants that know the node agree. True if it took any.
bool take_revocations(Comer& comer) {
  bool took = false;
  for (auto& [name, node] : comer.site.keyring.nodes) {
    if (node.sharing == Sharing::kThisSite) continue;
    std::vector<Keyring::Node> theirs;
    for (const Keyring* other : comer.informants) {
      const auto entry = other->nodes.find(name);
      if (entry != other->nodes.end() && entry->second.sharing != Sharing::kThisSite)
        theirs.push_back(entry->second);
    }
    if (theirs.empty()) continue;
    const std::uint32_t revoked = std::ranges::min(theirs, {}, &Keyring::Node::revoked).revoked;
    if (revoked <= node.revoked) continue;
    // Or a node that was only renewed would pass for a revoked one.
    const Keyring::Node newest = std::ranges::max(theirs, {}, &Keyring::Node::issued);
    if (newest.sharing == Sharing::kAllSites && newest.issued > node.issued)
      node = {newest.role, newest.weight, node.secret_id, newest.issued, 0, newest.sharing};
    node.revoked = revoked;
    comer.revoked.insert(name);
    took = true;
  }
  return took;
}

// One comer may be another's informant. Returns a line on each that takes any.
std::string pass_on_revocations(std::vector<Comer> comers) {
  for (bool took = true; took;) {
    took = false;
    for (Comer& comer : comers) took |= take_revocations(comer);
  }
  std::string news;
  for (const auto& [site, informants, revoked] : comers) {
    if (revoked.empty()) continue;
    news += fmt::format(
        "{} now refuses the keys of {} that other sites have revoked, once {} is installed "
        "there.\n",
        site.keyring.site.name, fmt::join(revoked, ", "), site.file.filename().string());
  }
  return news;
}

}  // namespace

Result<Region> read_keyrings(const std::filesystem::path& path, const KeyringReader& read) {
  std::error_code error;
  if (!is_directory(path, error)) return Region{{path, TRY(read(path))}};
  std::set<std::filesystem::path> files;
  for (const auto& entry : std::filesystem::directory_iterator(path, error)) {
    const std::string name = entry.path().filename();
    if (name.ends_with(".toml") && !name.starts_with('.')) files.insert(entry.path());
  }
  if (error) return fail("{}: {}", path.string(), error.message());
  if (files.empty() || files.size() > wire::kMaxSites) {
    return fail("{} is a folder, so it must hold the keyrings of 1 to {} sites, each as NAME.toml",
                path.string(), wire::kMaxSites);
  }
  Region region;
  std::map<std::string, std::string> by_name;
  std::map<std::uint32_t, std::string> by_secret;
  for (const std::filesystem::path& file : files) {
    region.push_back({file, TRY(read(file))});
    const Keyring& keyring = region.back().keyring;
    if (keyring.is_estate())
      return fail("{} is an estate's keyring; keep it out of a region's folder", file.string());
    if (keyring.site.name.empty()) {
      return fail("{0} names no site; run `leash keys site {0}`", file.string());
    }
    if (const auto [first, is_new] = by_name.emplace(keyring.site.name, file); !is_new) {
      return fail("{} and {} are both the site {}; keep only one in this folder", first->second,
                  file.string(), keyring.site.name);
    }
    for (const std::uint32_t id : secret_ids(keyring)) {
      if (const auto [first, is_new] = by_secret.emplace(id, file); !is_new) {
        return fail(
            "{} and {} have the same secret, so either site could steer the other's robots; make "
            "each site's keyring with `leash keys init`",
            first->second, file.string());
      }
    }
  }
  return region;
}

bool has_regions_operator(const Keyring& keyring) {
  return std::ranges::any_of(keyring.nodes, [](const auto& entry) {
    return entry.second.role == wire::Role::kOperator && entry.second.sharing == Sharing::kAllSites;
  });
}

void mark_as_joining(Keyring& keyring) { keyring.joined = secret_id(random_secret()) | 1; }

std::string introduce_sites(Region& region, std::uint32_t date, std::string_view marked) {
  std::vector<std::string> sites;
  std::string news;
  const std::map<const Keyring*, Listed> lists = read_lists(region);
  std::vector<Comer> comers;
  for (KeyringFile& one : region) {
    auto& [file, keyring] = one;
    const std::string& name = keyring.site.name;
    // It keeps its id through rotations, since sites install their keyrings at different times.
    const Listed& own = lists.at(&keyring);
    sites.push_back(name + (own.contains(&keyring)
                                ? own.at(&keyring).substr(own.at(&keyring).find(kBeforeId))
                                : id_suffix(secret_ids_ever(keyring).front())));
    if (name == marked) continue;
    std::vector<const Keyring*> omit_it, were_left;
    bool is_listed = false;
    for (const auto& [other_file, other] : region) {
      if (&other == &keyring || other.region.empty()) continue;
      if (lists.at(&other).contains(&keyring)) {
        is_listed = true;
        continue;
      }
      omit_it.push_back(&other);
      if (own.contains(&other)) were_left.push_back(&other);
    }
    if (std::ranges::any_of(omit_it, [](auto* other) { return has_regions_operator(*other); })) {
      mark_as_joining(keyring);
      news += fmt::format(
          "{} joins the region. Install {} there, and it holds its robots until it has the "
          "region's orders.\n",
          name, file.filename().string());
    }
    // The sites that it left know what it missed. A site that stayed takes nothing from one that
    // comes, and of two that each list only themselves, nothing tells which one stayed.
    const bool comes_alone = !is_listed && (omit_it.size() > 1 || keyring.region.empty());
    comers.push_back({one, were_left.empty() && comes_alone ? omit_it : were_left});
  }
  news += pass_on_revocations(std::move(comers));
  for (auto& [file, keyring] : region) {
    if (std::ranges::is_permutation(keyring.region, sites)) continue;
    keyring.region = sites;
    keyring.region_generation = std::max(keyring.region_generation + 1, date);
  }
  return news;
}

std::string name_of_site(const std::string& listed) {
  return listed.substr(0, listed.find(kBeforeId));
}

const Keyring* find_site(const Region& region, const Claim& claim) {
  for (const auto& [file, keyring] : region) {
    if (std::ranges::count(keyring.secrets, claim.secret_id, secret_id) > 0) return &keyring;
  }
  return nullptr;
}

void add_pass(NodeKey& key, const Keyring& keyring) {
  const NodeKey there = derive_key(keyring.secrets.back(), key.claim.identity);
  key.passes.push_back({keyring.site, there.claim.secret_id, there.key});
  key.claim.secret_id = key.passes.front().secret_id;
  key.key = key.passes.front().key;
}

Result<NodeKey> issue_shared_key(std::span<Keyring* const> keyrings, wire::Identity identity,
                                 Sharing sharing, std::uint32_t date) {
  for (Keyring* keyring : keyrings) {
    const NodeKey next =
        TRY(issue_key(*keyring, identity.name, identity.role, identity.weight, date));
    identity.generation = std::max(identity.generation, next.claim.identity.generation);
  }
  NodeKey key{{identity}};
  key.only_these_sites = identity.role == wire::Role::kOperator && sharing == Sharing::kSomeSites;
  for (Keyring* keyring : keyrings) {
    Keyring::Node& node = keyring->nodes.at(identity.name);
    node.issued = identity.generation;
    node.sharing = sharing;
    add_pass(key, *keyring);
  }
  return key;
}

}  // namespace leash::io
