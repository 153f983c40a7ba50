// An order keeps a robot until that is clearly outside its area. Otherwise a held robot whose
// position jitters on the edge would drive in fits.
#pragma once

#include "orders/order.h"

namespace leash::orders {

// As reaches(), for a robot that the order binds already.
bool keeps(const wire::Order& order, const std::optional<Position>& position);

}  // namespace leash::orders
