// A region is a folder that holds one keyring for each site. The sites share no secret, so whoever
// steals one's relay can be no node of another. A node that several sites share has a key from
// each.
#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <vector>

#include "keys/keys.h"

namespace leash::io {

struct KeyringFile {
  std::filesystem::path file;
  Keyring keyring;
};

using Region = std::vector<KeyringFile>;

// One keyring, or each *.toml of a region's folder, in order of name.
using KeyringReader = std::function<Result<Keyring>(const std::filesystem::path&)>;
Result<Region> read_keyrings(const std::filesystem::path& path, const KeyringReader& read);

bool has_regions_operator(const Keyring& keyring);
// From now on the site holds its robots, until it has the region's orders.
void mark_as_joining(Keyring& keyring);
// Lets each keyring list the sites of all. A site that any other did not list is joining, unless it
// has just been `marked`. Sites are told apart by their secrets, since a name can pass to another.
// Returns a line on each that joins.
std::string introduce_sites(Region& region, std::uint32_t date, std::string_view marked = {});
// `listed` is one of Keyring::region.
std::string name_of_site(const std::string& listed);

// The one with the secret that the claim names. Null if there is none.
const Keyring* find_site(const Region& region, const Claim& claim);

// Adds the site of that keyring to a key, under its newest secret.
void add_pass(NodeKey& key, const Keyring& keyring);

// As issue_key(), with one generation for all of these sites.
Result<NodeKey> issue_shared_key(std::span<Keyring* const> keyrings, wire::Identity identity,
                                 Sharing sharing, std::uint32_t date = 0);

}  // namespace leash::io
