// When an order or a lift counts as confirmed. certainty.h has the other half of the bargain.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "units/units.h"
#include "wire/orders.pb.h"

namespace leash::relay {

inline constexpr Duration kSaveHangsAfter = 3s;

// One member's.
struct Vote {
  wire::OrderReport::Holder::State state = wire::OrderReport::Holder::UNHEARD;
  std::uint32_t must_hear = 0;  // As in OrderMark.
  std::string address;
};

struct Confirmation {
  // A command takes any two that have saved for proof. So where two are too few, none is shown to
  // have saved until there are enough.
  std::vector<wire::OrderReport::Holder> holders;
  std::string obstacle;  // Says so, and what the operator can do.
};

Confirmation confirm(const std::map<std::string, Vote>& members);

}  // namespace leash::relay
