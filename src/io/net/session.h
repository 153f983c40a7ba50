// What the two sides of a handshake share, and what they hand over.
#pragma once

#include <memory>

#include "base/try.h"
#include "io/net/dtls.h"
#include "io/net/names.h"
#include "io/net/secure_network.h"
#include "keys/withdrawals.h"

namespace leash::io {

// A node's socket, keys and counts.
struct Endpoint {
  Loop& loop;
  Socket& socket;
  Credentials credentials;
  Warnings warnings;
  NetworkStats stats;
  Names names{loop.clock()};
  HeardWithdrawals heard;
  HeardWithdrawals heard_of_estate;  // On a hub.
  bool has_heard_a_hub = false;      // Its list.
  // Of the list of voters that a hub started with, and so goes by.
  const std::uint32_t voters_changes = is_hub() ? relay_keys()->estate.hubs_changes : 0;

  [[nodiscard]] Instant now() const { return loop.clock().now(); }
  // Null on a robot or a server.
  [[nodiscard]] const RelayKeys* relay_keys() const { return std::get_if<RelayKeys>(&credentials); }
  [[nodiscard]] bool is_hub() const {
    return relay_keys() != nullptr && relay_keys()->estate.is_estate();
  }
  // For a relay. `site` is as in wire::Identity.
  [[nodiscard]] const Keyring& keyring_for(const std::string& site) const {
    return is_hub() && !site.empty() ? relay_keys()->estate : relay_keys()->keyring;
  }
  HeardWithdrawals& heard_for(const std::string& site) {
    return is_hub() && !site.empty() ? heard_of_estate : heard;
  }
  [[nodiscard]] bool knows_estate() const { return has_heard_a_hub || relay_keys()->is_only_hub; }
  // Hubs on an earlier list of voters could agree among themselves, and miss an order. So a hub
  // withdraws those lists as if they were keys: other hubs pass that on, and so do its servers,
  // without whose word no restored hub steers.
  void withdraw_earlier_voters() {
    if (!is_hub()) return;
    auto& keys = std::get<RelayKeys>(credentials);
    for (Keyring* ring : {&keys.keyring, &keys.estate})
      ring->nodes[kVotersEntry].revoked = voters_changes;
  }
  [[nodiscard]] bool has_withdrawn_voters() const {
    return heard.revokes(relay_keys()->keyring, kVotersEntry, voters_changes + 1) ||
           heard_of_estate.revokes(relay_keys()->estate, kVotersEntry, voters_changes + 1);
  }
  // For a relay. The secret behind a claim, or why it is refused.
  [[nodiscard]] Result<Secret> admit(const Claim& claim) {
    const wire::Identity& node = claim.identity;
    const Secret secret = TRY(io::admit(keyring_for(node.site), claim));
    TRY(heard_for(node.site).check(claim));
    if (!is_hub() || node.role == wire::Role::kRelay) return secret;
    if (node.site.empty() && node.name.find('/') != std::string::npos)
      return fail("on a hub, only customers' nodes have a slash in their names");
    if (!node.site.empty() && has_withdrawn_voters()) {
      return fail(
          "the estate's list of hubs has changed since this hub's, so it may miss orders. Install "
          "the newest keyring of the estate here, and restart this hub");
    }
    if (!node.site.empty() && !knows_estate()) {
      return fail(
          "this hub has yet to hear from another which keys are revoked. Start another, or if "
          "there is none, write catch_up = \"alone\"");
    }
    return secret;
  }

  // For a robot or a server.
  [[nodiscard]] const NodeKey& own_key() const { return std::get<NodeKey>(credentials); }
  // Whether a link that was dialled with that key may still live.
  [[nodiscard]] bool goes_by(const Claim& dialler) {
    if (relay_keys() != nullptr) return admit(dialler).has_value();
    return to_string(dialler) ==
           to_string(own_key().at(own_key().site_of(dialler.secret_id)).claim);
  }

  std::vector<Address> look_up(const std::string& target, Duration max_age) {
    Names::Found found = names.find(target, max_age);
    if (!found.trouble.empty()) warnings.say(now(), found.trouble);
    return std::move(found.addresses);
  }

  void send(const Address& to, std::string_view burst) {
    if (burst.empty()) return;
    stats.packets_out += (burst.size() + kMaxPacketBytes - 1) / kMaxPacketBytes;
    stats.bytes_out += burst.size();
    socket.send(to, burst);
  }
};

// A handshake that succeeded.
struct Session {
  std::unique_ptr<Dtls> dtls;
  Address address;
  wire::Identity peer;
  Claim dialler;
  std::string site;                      // As in Network::dial_at().
  std::shared_ptr<const Outlet> outlet;  // If it has one to itself.
};

}  // namespace leash::io
