// The processors that this process may use.
#pragma once

#include <vector>

namespace leash::lab {

std::vector<int> allowed_processors();
// How many of them, within a container's quota.
double usable_processors();

}  // namespace leash::lab
