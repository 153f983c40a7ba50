#include "keys/region.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/try.h"

namespace leash::io {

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

std::string introduce_sites(Region& region, std::string_view just_named) {
  std::vector<std::string> sites;
  std::string news;
  for (auto& [file, keyring] : region) {
    const std::string& name = sites.emplace_back(keyring.site.name);
    const auto omits_it = [&](const KeyringFile& other) {
      const std::vector<std::string>& listed = other.keyring.region;
      return other.keyring.site.name != name && has_regions_operator(other.keyring) &&
             !listed.empty() && std::ranges::count(listed, name) == 0;
    };
    if (name == just_named || std::ranges::none_of(region, omits_it)) continue;
    mark_as_joining(keyring);
    news += fmt::format(
        "{} joins the region. Install {} there, and it holds its robots until it has the region's "
        "orders.\n",
        name, file.filename().string());
  }
  for (auto& [file, keyring] : region) keyring.region = sites;
  return news;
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
