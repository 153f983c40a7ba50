// Who may join a cluster. Relays hold its keyring. Each robot and server holds one key, derived
// from a secret in the keyring and from its own identity, so it can change no part of that.
//
// Each site of a region is a cluster with a keyring of its own. See region.h.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "wire/network.h"
#include "wire/site.h"

namespace leash::io {

using Secret = std::array<std::uint8_t, 32>;

// A file lists each of Keyring::region as if it were a node, so that every release reads it.
inline constexpr std::string_view kRegionSitePrefix = "region-site:";
inline constexpr std::size_t kMaxSecrets = 8;
inline constexpr double kMinWeight = 0.001;
inline constexpr double kMaxWeight = 1000;
inline constexpr std::uint32_t kMaxGeneration = UINT32_MAX;

// What a node says of itself in a handshake, in the clear.
struct Claim {
  wire::Identity identity;
  std::uint32_t secret_id = 0;  // Tells which of the keyring's secrets its key comes from.
  std::string replica;  // Each holder of a pool's key chooses its own. No other node has one.

  // Who its peers take it for. A replica is the server POOL:REPLICA.
  [[nodiscard]] wire::Identity node() const;
};

// What lets a node into one of the sites that share it.
struct Pass {
  wire::Site site;
  std::uint32_t secret_id = 0;
  Secret key{};
};

// A key under one of an estate's later secrets, which no hub has yet.
struct Spare {
  std::uint32_t secret_id = 0;
  Secret key{};
};

struct NodeKey {
  Claim claim;
  Secret key{};
  std::vector<Pass> passes;       // If there are any, the two above are those of the first.
  bool only_these_sites = false;  // An operator's key that is not meant for the whole region.
  std::vector<Spare> spares;      // In the order of their secrets.

  // Goes on to the spare under that secret, for good. False if it has none.
  bool advance_to(std::uint32_t secret_id);
  // With no name, it is the key of one keyring. For a site that it has no pass to, it opens
  // nothing.
  [[nodiscard]] NodeKey at(std::string_view site) const;
  [[nodiscard]] std::uint32_t secret_id_at(std::string_view site) const;
  // Whose secret that is. Empty if it is no pass's.
  [[nodiscard]] std::string site_of(std::uint32_t secret_id) const;
  [[nodiscard]] std::vector<wire::Site> sites() const;
};

// Which sites of its region a node's key is for.
enum class Sharing : std::uint8_t { kThisSite, kSomeSites, kAllSites };

struct Keyring {
  struct Node {
    // The first four describe its newest key.
    wire::Role role = wire::Role::kRobot;
    double weight = 1;
    std::uint32_t secret_id = 0;
    std::uint32_t issued = 0;
    std::uint32_t revoked = 0;  // This generation and all before it.
    Sharing sharing = Sharing::kThisSite;
  };

  std::vector<Secret> secrets;  // Oldest first; never empty. Keys are issued from the last.
  // Also an entry for each retired secret, as if it were a revoked node, which every release keeps.
  // It ties the keyring to older ones with which it shares no secret.
  std::map<std::string, Node> nodes;
  wire::Site site;  // It has no name unless the cluster is a site of a region.
  // All sites of that region, so that an operator's key which lacks one is found out. Each is
  // a name and one of secret_ids_ever(), like leeds@9f04c1d2.
  std::vector<std::string> region;
  std::uint32_t region_generation = 1;  // Of that list. It is dated, as a key's is.
  // Above 0, it joined a region that had an operator. This is the series of its joining hold.
  std::uint32_t joined = 0;
  // Shared nodes that once had a key for this site, by left_out_entry(), and the newest generation
  // of each that is for other sites alone.
  std::map<std::string, std::uint32_t> left_out;
  std::vector<std::string> hubs;   // Only an estate's keyring has any: addresses to start from.
  std::uint32_t hubs_changes = 0;  // How often that list has been changed.
  std::vector<std::string> retired_hubs;  // Those that it has dropped. They never run again.

  [[nodiscard]] bool is_estate() const { return !hubs.empty(); }
};

Secret random_secret();
// HMAC-SHA-256.
Secret keyed_hash(const Secret& secret, std::string_view text);
std::uint32_t secret_id(const Secret& secret);
std::vector<std::uint32_t> secret_ids(const Keyring& keyring);
// With the retired ones, which come first.
std::vector<std::uint32_t> secret_ids_ever(const Keyring& keyring);
inline Keyring new_keyring() { return {.secrets = {random_secret()}}; }

// A name is 1 to kMaxNameBytes of printable ASCII with no spaces.
Result<> check_name(std::string_view name);
Result<> check_identity(const wire::Identity& identity);
Result<> check_replica(const Claim& claim);
// It names files and folders too.
Result<> check_site_name(std::string_view name);
Result<> check_site(const wire::Site& site);

// `identity` must pass check_identity().
NodeKey derive_key(const Secret& secret, const wire::Identity& identity);

// A keyring that was restored from a backup knows nothing of the keys issued since. So these two
// take the date, in seconds since 1970, which outranks their generations too.
//
// Makes the next generation of a node's key, and notes it in the keyring.
Result<NodeKey> issue_key(Keyring& keyring, const std::string& name, wire::Role role,
                          double weight = 1, std::uint32_t date = 0);
void revoke_all_keys(Keyring::Node& node, std::uint32_t date);

// Leaves only the newest.
void retire_secrets(Keyring& keyring);
bool is_retired_secret(std::string_view entry_name);
// In a file, each of Keyring::left_out looks like a node of this name, which every release keeps.
std::string left_out_entry(std::string_view node_name);
bool is_left_out_entry(std::string_view entry_name);
std::size_t count_nodes(const Keyring& keyring);
// Even a revoked one, whose orders may stand, or that of a region which this site has joined.
bool lists_operator(const Keyring& keyring);

// The entries of Keyring::nodes that can revoke a key: its node's, and its customer's site's.
std::vector<std::string> entries_for(const wire::Identity& identity);
std::uint32_t revoked_up_to(const Keyring& keyring, const wire::Identity& identity);
// The secret behind a claim, or why the keyring refuses it.
Result<Secret> admit(const Keyring& keyring, const Claim& claim);

// Eight hexadecimal digits that two keyrings share if they admit the same keys. Issuing a key
// leaves it alone, since relays need not hear of that. It is safe to show.
std::string digest(const Keyring& keyring);

// A claim as a DTLS PSK identity, such as "robot 1.5 2 9f04c1d2 pickers:7". Each has one spelling.
// That of an estate's key begins with "estate ".
std::string to_string(const Claim& claim);
Result<Claim> parse_claim(std::string_view text);

std::string_view to_string(wire::Role role);
Result<wire::Role> parse_role(std::string_view text);

}  // namespace leash::io
