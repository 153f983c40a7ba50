// What a server's model must be given. Servers of one version may differ in that.
#pragma once

#include <cstdint>

#include "wire/server.pb.h"

namespace leash::relay {

struct Inputs {
  wire::Offer::Tasks tasks = wire::Offer::ANY;
  std::uint32_t sensors = 0;  // As in wire::Offer.

  bool operator==(const Inputs&) const = default;
};

}  // namespace leash::relay
