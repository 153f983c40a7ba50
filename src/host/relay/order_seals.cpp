#include "host/relay/order_seals.h"

#include <openssl/crypto.h>

#include "keys/warrants.h"

namespace leash::host {
namespace {

constexpr std::size_t kMacBytes = 16;

}  // namespace

// One MAC for each secret, so that relays understand each other in mid-rotation.
std::string OrderSeals::seal(const std::string& edition) const {
  std::string macs;
  for (const io::Secret& secret : secrets_) {
    const io::Secret mac = io::keyed_hash(secret, "leash orders " + edition);
    macs.append(mac.begin(), mac.begin() + kMacBytes);
  }
  return macs;
}

bool OrderSeals::is_genuine(const wire::SealedEdition& sealed) const {
  const std::string own = seal(sealed.edition());
  const std::string given = sealed.seal().substr(0, io::kMaxSecrets * kMacBytes);
  for (std::size_t i = 0; i < own.size(); i += kMacBytes) {
    for (std::size_t j = 0; j + kMacBytes <= given.size(); j += kMacBytes) {
      if (CRYPTO_memcmp(&own[i], &given[j], kMacBytes) == 0) return true;
    }
  }
  return false;
}

std::string OrderSeals::warrantor(const wire::Order& order) const {
  const std::optional<io::Claim> claim = io::find_warrantor(secrets_, order);
  return claim ? io::to_string(*claim) : "";
}

}  // namespace leash::host
