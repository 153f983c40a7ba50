// A warrant proves to one site that an operator gave an order, whoever has carried the order there.
// It is a MAC under that operator's key for that site, so no server or other site can make one.
#pragma once

#include <optional>
#include <span>

#include "keys/keys.h"
#include "wire/orders.pb.h"

namespace leash::io {

// One for each site of the key. The order must have its id.
void add_warrants(const NodeKey& key, wire::Order& order);
// The key that has warranted the order under one of these secrets. It may be a revoked one.
std::optional<Claim> find_warrantor(std::span<const Secret> secrets, const wire::Order& order);

}  // namespace leash::io
