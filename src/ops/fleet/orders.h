// Operators' orders, as status and the page show them.
#pragma once

#include "ops/documents.h"

namespace leash::ops {

void add_orders(const relay::OrdersView& orders, RelayState& state);
// Those in force at any relay, the oldest first, with the robots that they bind.
Json orders_json(const Overview& fleet);
Json orders_json(const Region& region);
std::string orders_text(const Json& orders);
std::vector<Finding> judge_orders(const Overview& fleet);
// Only all sites together can show that a name fits no robot.
std::vector<Finding> judge_names_in_orders(const std::vector<SiteSums>& sites);
// Gives a fault to each site that lacks an order for the whole region.
void compare_orders(std::vector<SiteSums>& sites);

}  // namespace leash::ops
