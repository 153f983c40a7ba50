// A node's part in passing on lists of withdrawn keys, over all of its links: which list it offers,
// which it takes, and which peers have none that it lacks. See keys/withdrawals.h.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "io/net/list_transfer.h"
#include "io/net/session.h"
#include "keys/withdrawal_note.h"

namespace leash::io {

class ListExchange {
 public:
  // What is kept for one link.
  struct Party {
    ListTransfer transfer;
    std::optional<std::uint64_t> offered;  // The id of the peer's list.
    // The last that it offered and this relay had. A new keyring does not unlearn that.
    std::optional<std::uint64_t> cleared;
    Instant behind_since = kNever;
    std::string site;  // The peer's, which tells the keyring that the link is under.
  };
  struct Outcome {
    std::vector<std::string> replies;
    bool withdraws = false;  // A key that was good until now.
  };

  explicit ListExchange(Endpoint& endpoint);

  // As SecureNetwork::keep_withdrawals_beside().
  void keep_beside(std::filesystem::path key_file, Warn warn);

  // Call it whenever a relay's keyrings have changed.
  void on_keyrings();

  // Null for the link of a robot or an operator, which take no part.
  static std::unique_ptr<Party> join(const Session& session);
  // A datagram, if one is due.
  std::string offer(Party& party, const Session& session);
  Outcome take(Party& party, const Session& session, std::string_view datagram);
  // As wire::Network::is_cleared().
  [[nodiscard]] bool is_cleared(const Party& party) const;
  [[nodiscard]] bool is_informed() const { return informed_; }
  // At a relay or an archive.
  [[nodiscard]] bool has_met_newer_keyring() const { return has_met_newer_keyring_; }
  // An order that a restored relay took from a revoked key would spread, and stand. So a relay that
  // has just started awaits a server's list, but not for long: a fleet with no servers can be held.
  [[nodiscard]] bool may_hear_operators() const;

 private:
  // The latest list that a server has been given by one site, which has no say over another's.
  struct Carried {
    std::uint32_t secret_id = 0;  // Of the server's key there.
    WithdrawalList list;
    std::optional<WithdrawalNote> note;
  };

  Carried& carried(const std::string& site);
  void note_estates_list();
  const WithdrawalList& own_list(const Session& session);
  Outcome take_as_server(Party& party, const Session& session, std::string_view datagram);
  Outcome take_as_relay(Party& party, const Session& session, std::string_view datagram);

  Endpoint& endpoint_;
  const Instant started_ = endpoint_.now();
  std::map<std::string, Carried> carried_;
  std::filesystem::path key_file_;  // Empty: no notes are kept.
  Warn warn_;
  std::optional<WithdrawalNote> estate_note_;
  // A relay may have been restored together with the archive. So it vouches for its list to no
  // archive until it has had a server's.
  bool informed_ = false;
  bool has_met_newer_keyring_ = false;
};

}  // namespace leash::io
