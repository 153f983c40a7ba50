// An estate's fleet, site by site.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "ops/fleet/overview.h"

namespace leash::ops {

struct Customer {
  std::string_view site;
  std::size_t robots = 0;
  std::size_t out_of_work = 0;
  std::vector<const Trouble*> troubles;  // Worst first.
};

// None unless hubs are watched. Worst first: by the robots that are out of work, and then by their
// share of the site.
std::vector<Customer> customers_of(const Overview& fleet);

// By site, all that a customer may know of this hub. Those with no robot here get the one at "".
std::map<std::string, RelayState> accounts_in(const RelayState& hub);

}  // namespace leash::ops
