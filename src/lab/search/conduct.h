// Rules of the robot that the five promises do not cover, and so no audit checks.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "lab/records/records.h"

namespace leash::search {

// A sentence, if a plan drove a tick that began with the local stop pressed, or after the robot had
// had a tick to learn that the plan's instruction was over.
// If it `chains`, a trip that another follows at once does not end its plans.
std::optional<std::string> misconduct(std::string_view robot, bool chains,
                                      const records::RobotRecords& records,
                                      const records::HostRecords& host);

}  // namespace leash::search
