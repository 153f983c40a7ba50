// How a relay with an old keyring learns of the keys that a newer one has withdrawn.
//
// Each relay seals a list of them with its secrets, and offers it to relays and servers, or else a
// later one that it has heard. A server can neither check nor change a list. It keeps the latest,
// and offers that to its relays, which use its slots only once they have taken it. The archive asks
// relays for theirs.
//
// An estate's list goes the same way between its hubs, which note it themselves.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "keys/keys.h"

namespace leash::io {

// Only hubs have this entry, and only in memory. No node's name has a space.
inline const std::string kVotersEntry = "the list of hubs";

struct WithdrawalList {
  std::uint64_t id = 0;
  std::uint64_t rank = 0;  // It rises with each revocation and retirement.
  std::string sealed;      // Empty on a server that has been given none.

  // A retirement counts, unless a release up to 0.3.0 made it.
  [[nodiscard]] bool revokes_any() const { return rank >= kMaxSecrets; }
  bool operator==(const WithdrawalList&) const = default;
};

WithdrawalList seal_withdrawals(const Keyring& keyring);

// What a relay has learnt from others' lists. A seal counts only against keys of its own secret and
// of older ones, so whoever stole a secret has no say over the keys that replace those.
class HeardWithdrawals {
 public:
  // True if that withdraws a key which was good until now. A forged list changes nothing.
  bool take(const Keyring& keyring, const std::string& sealed);
  [[nodiscard]] bool has_taken(std::uint64_t id) const { return taken_.contains(id); }
  // Call it first. A list may say more to a keyring with other secrets, so each is taken again.
  void set_keyring(const Keyring& keyring);
  // The keyring's own, or the latest that withdraws all that it does.
  [[nodiscard]] const WithdrawalList& latest() const { return latest_; }

  [[nodiscard]] Result<> check(const Claim& claim) const;
  // That generation of the entry, under the keyring's newest secret.
  [[nodiscard]] bool revokes(const Keyring& keyring, const std::string& name,
                             std::uint32_t generation) const;

 private:
  bool take_alone(const Keyring& keyring, const std::string& sealed);
  // With what counts against its newest secret.
  Keyring with_heard(Keyring keyring);

  WithdrawalList latest_;
  std::string later_;  // As in SealedList.
  std::set<std::uint64_t> taken_;
  std::set<std::uint32_t> retired_;
  std::map<std::uint32_t, std::map<std::string, std::uint32_t>> revoked_;  // By secret, then name.
};

}  // namespace leash::io
