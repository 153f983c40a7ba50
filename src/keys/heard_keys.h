// The key with which each robot and server last came to a relay, since that relay started.
//
// A master that was restored knows nothing of the nodes that were issued since, and retiring their
// secret would lock them out. A relay cannot tell such a node from one that the secret's thief made
// up, but it can name both, and a person can tell.
#pragma once

#include <map>
#include <string>

#include "keys/heard_keys.pb.h"
#include "keys/keys.h"

namespace leash::io {

class HeardKeys {
 public:
  // A keyring holds a third as many.
  static constexpr std::size_t kMaxNames = 100'000;

  explicit HeardKeys(Instant now) : since_(now) {}

  void note(Instant now, const Claim& claim);
  // All but the ids of the secrets.
  [[nodiscard]] KeysReport report(Instant now) const;

 private:
  struct Heard {
    Claim claim;
    Instant at;
  };

  Instant since_;
  std::map<std::string, Heard> by_name_;
  bool overflowed_ = false;
};

// Refuses, and names the nodes, if one last came to any of these relays with a key that works now
// but would not once the old secrets were retired, or if one in the keyring came to none of them.
// The reports go by their relays' addresses.
Result<> check_none_heard_behind(const Keyring& keyring,
                                 const std::map<std::string, KeysReport>& reports);

}  // namespace leash::io
