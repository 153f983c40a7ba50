// How a relay with an old keyring learns of the keys that a newer one has withdrawn.
//
// Each relay seals a list of them with its secrets, and offers it to relays and servers. A server
// can neither check nor change a list. It keeps the latest, and offers that to its relays.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "io/keys.h"

namespace leash::io {

struct WithdrawalList {
  std::uint64_t id = 0;
  std::uint64_t rank = 0;  // It rises with each revocation, new secret and retirement.
  std::string sealed;      // Empty if nothing has been withdrawn.
};

WithdrawalList seal_withdrawals(const Keyring& keyring);

// What a relay has learnt from others' lists. A seal counts only against keys of its own secret and
// of older ones, so whoever stole a secret has no say over the keys that replace those.
class HeardWithdrawals {
 public:
  // True if that withdraws a key which was good until now. A forged list changes nothing.
  bool take(const Keyring& keyring, const std::string& sealed);
  [[nodiscard]] bool has_taken(std::uint64_t id) const { return taken_.contains(id); }
  // A list may say more to a keyring with other secrets.
  void on_new_keyring() { taken_.clear(); }

  [[nodiscard]] Result<> check(const Claim& claim) const;

 private:
  std::set<std::uint64_t> taken_;
  std::set<std::uint32_t> retired_;
  std::map<std::uint32_t, std::map<std::string, std::uint32_t>> revoked_;  // By secret, then name.
};

}  // namespace leash::io
