// From an operator's choice of robots to an order's.
#pragma once

#include "control_room/operator.h"
#include "orders/messenger.h"

namespace leash::control_room {

// `sites` are those of the operator's key. orders::check() judges the values.
Result<wire::Selection> select(const Robots& robots, const orders::Seeds& sites);
// For a key of an estate, whose site is as in wire::Identity. Its robots are named SITE/ROBOT.
Result<wire::Selection> select_in_estate(const Robots& robots, const std::string& own_site);
// What is out of range, or no number, becomes a value that orders::check() refuses.
std::uint32_t whole(double value);

}  // namespace leash::control_room
