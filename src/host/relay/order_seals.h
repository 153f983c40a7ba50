// Seals the editions of the orders that robots and servers carry.
// Only a holder of one of the keyring's secrets can make a seal, or check one.
#pragma once

#include <string>
#include <vector>

#include "keys/keys.h"
#include "wire/orders.pb.h"

namespace leash::host {

class OrderSeals {
 public:
  explicit OrderSeals(const io::Keyring& keyring) : secrets_(keyring.secrets) {}

  [[nodiscard]] std::string seal(const std::string& edition) const;
  [[nodiscard]] bool is_genuine(const wire::SealedEdition& sealed) const;
  // As OrderOptions::warrantor.
  [[nodiscard]] std::string warrantor(const wire::Order& order) const;

 private:
  std::vector<io::Secret> secrets_;
};

// For a hub, which has both.
struct EstateSeals {
  OrderSeals estate_seals;
};

}  // namespace leash::host
