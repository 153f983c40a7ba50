#include "keys/keys.h"

#include <openssl/hmac.h>
#include <openssl/rand.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cassert>
#include <sstream>

#include "base/try.h"

namespace leash::io {
namespace {

constexpr std::array<std::string_view, 4> kRoleNames{"robot", "relay", "server", "operator"};
constexpr std::string_view kRetiredSecretPrefix = "retired-secret:";
// Keys that are issued in quick succession, or on another machine, may be ahead of the date.
constexpr std::uint64_t kGenerationsAhead = 60;

}  // namespace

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
  return check_name(identity.name);
}

NodeKey derive_key(const Secret& secret, const wire::Identity& identity) {
  const Claim claim{identity, secret_id(secret)};
  return {claim, keyed_hash(secret, "leash node key " + to_string(claim))};
}

Result<NodeKey> issue_key(Keyring& keyring, const std::string& name, wire::Role role, double weight,
                          std::uint32_t date) {
  wire::Identity identity{.name = name, .role = role, .weight = weight};
  TRY(check_identity(identity));
  if (is_retired_secret(name)) return fail("a name may not begin with {}", kRetiredSecretPrefix);
  Keyring::Node& node = keyring.nodes[name];
  const std::uint32_t last = std::max(node.issued, node.revoked);
  if (last == kMaxGeneration) {
    return fail("{} has used every generation; give the node another name", name);
  }
  // A gap above `revoked` means that older keys still work, so none is left where none do.
  identity.generation = node.issued > node.revoked ? std::max(last + 1, date) : last + 1;
  node = {role, weight, secret_id(keyring.secrets.back()), identity.generation, node.revoked};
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

std::size_t count_nodes(const Keyring& keyring) {
  return std::ranges::count_if(keyring.nodes,
                               [](const auto& entry) { return !is_retired_secret(entry.first); });
}

Result<Secret> admit(const Keyring& keyring, const Claim& claim) {
  const auto secret = std::ranges::find(keyring.secrets, claim.secret_id, secret_id);
  if (secret == keyring.secrets.end()) {
    return fail("its key comes from secret {:08x}, which is retired or belongs to another keyring",
                claim.secret_id);
  }
  if (claim.identity.role == wire::Role::kRelay) return *secret;
  const auto node = keyring.nodes.find(claim.identity.name);
  if (node != keyring.nodes.end() && claim.identity.generation <= node->second.revoked) {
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
  return fmt::format("{} {} {} {:08x} {}", to_string(identity.role), identity.weight,
                     identity.generation, claim.secret_id, identity.name);
}

Result<Claim> parse_claim(std::string_view text) {
  std::istringstream words{std::string(text)};
  std::string role;
  Claim claim;
  words >> role >> claim.identity.weight >> claim.identity.generation >> std::hex >>
      claim.secret_id >> claim.identity.name;
  claim.identity.role = parse_role(role).value_or(wire::Role::kRobot);
  // A field that could not be read does not print as it was written.
  if (!check_identity(claim.identity) || to_string(claim) != text) {
    return fail("it is not the identity of a Leash node");
  }
  return claim;
}

std::string_view to_string(wire::Role role) {
  return kRoleNames.at(static_cast<std::size_t>(role));
}

Result<wire::Role> parse_role(std::string_view text) {
  const auto* name = std::ranges::find(kRoleNames, text);
  if (name == kRoleNames.end()) return fail("a role must be robot, relay or server");
  return static_cast<wire::Role>(name - kRoleNames.begin());
}

}  // namespace leash::io
