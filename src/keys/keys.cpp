#include "keys/keys.h"

#include <fmt/format.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cassert>
#include <sstream>

#include "base/try.h"
#include "keys/estate.h"

namespace leash::io {
namespace {

constexpr std::array<std::string_view, 5> kRoleNames{"robot", "relay", "server", "operator",
                                                     "pool"};
constexpr std::string_view kRetiredSecretPrefix = "retired-secret:";
constexpr std::string_view kOfEstate = "estate ";
constexpr std::string_view kLeftOutPrefix = "left-out:";
// Keys that are issued in quick succession, or on another machine, may be ahead of the date.
constexpr std::uint64_t kGenerationsAhead = 60;
constexpr std::size_t kMaxSiteNameBytes = 64;
constexpr std::size_t kMaxSiteRelays = 16;

const Pass* find_pass(const NodeKey& key, std::string_view site) {
  const auto pass =
      std::ranges::find_if(key.passes, [&](const Pass& one) { return one.site.name == site; });
  return pass == key.passes.end() ? nullptr : &*pass;
}

}  // namespace

wire::Identity Claim::node() const {
  if (identity.role != wire::Role::kPool) return identity;
  return {identity.name + ":" + replica, wire::Role::kServer, identity.weight, identity.generation,
          identity.name};
}

bool NodeKey::advance_to(std::uint32_t secret_id) {
  const auto spare = std::ranges::find(spares, secret_id, &Spare::secret_id);
  if (spare == spares.end()) return false;
  claim.secret_id = secret_id;
  key = spare->key;
  spares.erase(spares.begin(), spare + 1);
  return true;
}

NodeKey NodeKey::at(std::string_view site) const {
  if (site.empty()) return {.claim = claim, .key = key, .spares = spares};
  const Pass* pass = find_pass(*this, site);
  return {{claim.identity, secret_id_at(site), claim.replica},
          pass != nullptr ? pass->key : random_secret()};
}

std::uint32_t NodeKey::secret_id_at(std::string_view site) const {
  if (site.empty()) return claim.secret_id;
  const Pass* pass = find_pass(*this, site);
  return pass != nullptr ? pass->secret_id : 0;
}

std::string NodeKey::site_of(std::uint32_t secret_id) const {
  const auto pass = std::ranges::find(passes, secret_id, &Pass::secret_id);
  return pass == passes.end() ? "" : pass->site.name;
}

std::vector<wire::Site> NodeKey::sites() const {
  std::vector<wire::Site> all(passes.size());
  std::ranges::transform(passes, all.begin(), &Pass::site);
  return all;
}

Secret random_secret() {
  Secret secret;
  const int done = RAND_priv_bytes(secret.data(), static_cast<int>(secret.size()));
  assert(done == 1);
  return secret;
}

Secret keyed_hash(const Secret& secret, std::string_view text) {
  Secret hash;
  const auto* done =
      HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
           reinterpret_cast<const unsigned char*>(text.data()), text.size(), hash.data(), nullptr);
  assert(done != nullptr);
  return hash;
}

std::uint32_t secret_id(const Secret& secret) {
  return boost::endian::load_big_u32(keyed_hash(secret, "leash secret id").data());
}

std::vector<std::uint32_t> secret_ids(const Keyring& keyring) {
  std::vector<std::uint32_t> ids(keyring.secrets.size());
  std::ranges::transform(keyring.secrets, ids.begin(), secret_id);
  return ids;
}

Result<> check_name(std::string_view name) {
  const auto printable = [](char c) { return c > ' ' && c <= '~'; };
  if (!name.empty() && name.size() <= wire::kMaxNameBytes && std::ranges::all_of(name, printable)) {
    return {};
  }
  return fail("a name must be 1 to {} ASCII letters, digits or punctuation marks, with no spaces",
              wire::kMaxNameBytes);
}

Result<> check_identity(const wire::Identity& identity) {
  if (!(identity.weight >= kMinWeight && identity.weight <= kMaxWeight)) {
    return fail("a weight must be from {} to {}, not {}", kMinWeight, kMaxWeight, identity.weight);
  }
  if (identity.generation == 0) return fail("a key's generation must be 1 or more");
  TRY(check_name(identity.name));
  return identity.site.empty() ? Result<>() : check_of_estate(identity);
}

Result<> check_replica(const Claim& claim) {
  if (claim.identity.role == wire::Role::kPool) {
    return check_name(claim.replica).and_then([&] { return check_name(claim.node().name); });
  }
  if (claim.replica.empty()) return {};
  return fail("only a key of --role pool has replicas");
}

Result<> check_site_name(std::string_view name) {
  const auto plain = [](unsigned char c) { return std::isalnum(c) != 0 || c == '_' || c == '-'; };
  if (!name.empty() && name.size() <= kMaxSiteNameBytes && std::ranges::all_of(name, plain)) {
    return {};
  }
  return fail("a site's name must be 1 to {} of A-Z, a-z, 0-9, _ and -", kMaxSiteNameBytes);
}

Result<> check_site(const wire::Site& site) {
  TRY(check_site_name(site.name));
  const auto is_word = [](const std::string& address) { return check_name(address).has_value(); };
  if (site.relays.empty() || site.relays.size() > kMaxSiteRelays ||
      !std::ranges::all_of(site.relays, is_word)) {
    return fail("a site needs the addresses of 1 to {} of its relays, like 10.0.0.7:7300",
                kMaxSiteRelays);
  }
  if (!(site.planned_slots >= wire::kLeastPlannedSlots &&
        site.planned_slots <= wire::kMostSiteSlots)) {
    return fail("a site's planned slots must be from {} to {}", wire::kLeastPlannedSlots,
                wire::kMostSiteSlots);
  }
  if (site.reserved_slots > site.max_slots) {
    return fail("a site cannot reserve {} slots if it may have at most {}", site.reserved_slots,
                site.max_slots);
  }
  return {};
}

NodeKey derive_key(const Secret& secret, const wire::Identity& identity) {
  const Claim claim{identity, secret_id(secret)};
  return {claim,
          keyed_hash(site_secret(secret, identity.site), "leash node key " + to_string(claim))};
}

Result<NodeKey> issue_key(Keyring& keyring, const std::string& name, wire::Role role, double weight,
                          std::uint32_t date) {
  wire::Identity identity{.name = name, .role = role, .weight = weight};
  if (keyring.is_estate()) identity.site = site_in(name);
  TRY(check_identity(identity));
  if (is_retired_secret(name)) return fail("a name may not begin with {}", kRetiredSecretPrefix);
  if (name.starts_with(kRegionSitePrefix))
    return fail("a name may not begin with {}", kRegionSitePrefix);
  if (is_left_out_entry(name)) return fail("a name may not begin with {}", kLeftOutPrefix);
  Keyring::Node& node = keyring.nodes[name];
  const std::uint32_t last = std::max(node.issued, revoked_up_to(keyring, identity));
  if (last == kMaxGeneration) {
    return fail("{} has used every generation; give the node another name", name);
  }
  // A gap above `revoked` means that older keys may work, so none is left where none do. But while
  // the secret is replaced, `retire` asks for keys for nodes that a restored keyring never knew.
  const bool may_have_a_key = node.issued > node.revoked || keyring.secrets.size() > 1;
  identity.generation = may_have_a_key ? std::max(last + 1, date) : last + 1;
  node = {role,         weight,      secret_id(keyring.secrets.back()), identity.generation,
          node.revoked, node.sharing};
  return derive_key(keyring.secrets.back(), identity);
}

void revoke_all_keys(Keyring::Node& node, std::uint32_t date) {
  const std::uint64_t last = std::max({node.issued, node.revoked, date});
  node.revoked = std::min<std::uint64_t>(last + kGenerationsAhead, kMaxGeneration);
}

void retire_secrets(Keyring& keyring) {
  for (; keyring.secrets.size() > 1; keyring.secrets.erase(keyring.secrets.begin())) {
    const std::uint32_t id = secret_id(keyring.secrets.front());
    keyring.nodes[fmt::format("{}{:08x}", kRetiredSecretPrefix, id)] = {
        .secret_id = id, .issued = 1, .revoked = 1};
  }
}

bool is_retired_secret(std::string_view entry_name) {
  return entry_name.starts_with(kRetiredSecretPrefix);
}

std::vector<std::uint32_t> secret_ids_ever(const Keyring& keyring) {
  std::vector<std::uint32_t> ids;
  for (const auto& [name, entry] : keyring.nodes) {
    if (is_retired_secret(name)) ids.push_back(entry.secret_id);
  }
  std::ranges::transform(keyring.secrets, std::back_inserter(ids), secret_id);
  return ids;
}

// The node's own name may leave no room for a prefix.
std::string left_out_entry(std::string_view node_name) {
  return fmt::format("{}{:016x}", kLeftOutPrefix,
                     boost::endian::load_big_u64(keyed_hash({}, node_name).data()));
}

bool is_left_out_entry(std::string_view entry_name) {
  return entry_name.starts_with(kLeftOutPrefix);
}

bool lists_operator(const Keyring& keyring) {
  return keyring.joined > 0 || std::ranges::any_of(keyring.nodes, [](const auto& entry) {
           return entry.second.role == wire::Role::kOperator;
         });
}

std::size_t count_nodes(const Keyring& keyring) {
  return std::ranges::count_if(keyring.nodes,
                               [](const auto& entry) { return !is_retired_secret(entry.first); });
}

std::vector<std::string> entries_for(const wire::Identity& identity) {
  if (identity.role == wire::Role::kRelay) return {};
  if (!is_customers(identity.site)) return {identity.name};
  return {identity.name, site_entry(identity.site)};
}

std::uint32_t revoked_up_to(const Keyring& keyring, const wire::Identity& identity) {
  std::uint32_t revoked = 0;
  for (const std::string& name : entries_for(identity)) {
    const auto entry = keyring.nodes.find(name);
    if (entry != keyring.nodes.end()) revoked = std::max(revoked, entry->second.revoked);
  }
  return revoked;
}

Result<Secret> admit(const Keyring& keyring, const Claim& claim) {
  const auto secret = std::ranges::find(keyring.secrets, claim.secret_id, secret_id);
  if (secret == keyring.secrets.end() || keyring.is_estate() == claim.identity.site.empty()) {
    return fail("its key comes from secret {:08x}, which is retired or belongs to another keyring",
                claim.secret_id);
  }
  if (claim.identity.generation <= revoked_up_to(keyring, claim.identity)) {
    return fail("generation {} of its key is revoked", claim.identity.generation);
  }
  return *secret;
}

std::string digest(const Keyring& keyring) {
  std::string admits;
  for (const Secret& secret : keyring.secrets) admits += fmt::format("{:08x}\n", secret_id(secret));
  for (const auto& [name, node] : keyring.nodes) {
    if (node.revoked > 0) admits += fmt::format("{} {}\n", name, node.revoked);
  }
  return fmt::format("{:08x}", boost::endian::load_big_u32(keyed_hash({}, admits).data()));
}

std::string to_string(const Claim& claim) {
  const wire::Identity& identity = claim.identity;
  return fmt::format("{}{} {} {} {:08x} {}{}{}", identity.site.empty() ? "" : kOfEstate,
                     to_string(identity.role), identity.weight, identity.generation,
                     claim.secret_id, identity.name, claim.replica.empty() ? "" : " ",
                     claim.replica);
}

Result<Claim> parse_claim(std::string_view text) {
  const bool of_estate = text.starts_with(kOfEstate);
  std::istringstream words{std::string(text.substr(of_estate ? kOfEstate.size() : 0))};
  std::string role;
  Claim claim;
  words >> role >> claim.identity.weight >> claim.identity.generation >> std::hex >>
      claim.secret_id >> claim.identity.name >> claim.replica;
  claim.identity.role = parse_role(role).value_or(wire::Role::kRobot);
  if (of_estate) claim.identity.site = site_in(claim.identity.name);
  // A field that could not be read does not print as it was written.
  if (!check_identity(claim.identity) || !check_replica(claim) || to_string(claim) != text) {
    return fail("it is not the identity of a Leash node");
  }
  return claim;
}

std::string_view to_string(wire::Role role) {
  return kRoleNames.at(static_cast<std::size_t>(role));
}

Result<wire::Role> parse_role(std::string_view text) {
  const auto* name = std::ranges::find(kRoleNames, text);
  if (name == kRoleNames.end())
    return fail("a role must be one of {}", fmt::join(kRoleNames, ", "));
  return static_cast<wire::Role>(name - kRoleNames.begin());
}

}  // namespace leash::io
