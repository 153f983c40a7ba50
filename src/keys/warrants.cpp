#include "keys/warrants.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

namespace leash::io {
namespace {

std::uint64_t warrant_by(const Secret& key, wire::Order order) {
  order.clear_warrants();
  return boost::endian::load_big_u64(
      keyed_hash(key, "leash warrant " + order.SerializeAsString()).data());
}

}  // namespace

void add_warrants(const NodeKey& key, wire::Order& order) {
  order.set_key_generation(key.claim.identity.generation);
  order.set_key_weight(key.claim.identity.weight);
  for (const Pass& pass : key.passes) order.add_warrants(warrant_by(pass.key, order));
}

std::optional<Claim> find_warrantor(std::span<const Secret> secrets, const wire::Order& order) {
  const wire::Identity giver{order.given().by(), wire::Role::kOperator, order.key_weight(),
                             order.key_generation()};
  if (!check_identity(giver)) return {};
  for (const Secret& secret : secrets) {
    const NodeKey key = derive_key(secret, giver);
    if (std::ranges::count(order.warrants(), warrant_by(key.key, order)) > 0) return key.claim;
  }
  return {};
}

}  // namespace leash::io
