// Reads what Cyclone drops unseen: a message from a publisher that it does not know yet.
#pragma once

#include <string_view>
#include <vector>

#include "ros/origin.h"

namespace leash::ros {

// The publishers of which this RTPS packet holds a std_msgs/Bool that is true.
std::vector<PublisherId> trues_in(std::string_view packet);

}  // namespace leash::ros
