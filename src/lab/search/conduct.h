// Rules of the robot that the five promises do not cover, and so no audit checks.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "lab/records/records.h"

namespace leash::search {

// A sentence, if a plan drove a tick that began with the local stop pressed, or after the robot had
// had a tick to learn that the plan's instruction was over.
std::optional<std::string> misconduct(std::string_view robot, const records::RobotRecords& records,
                                      const records::HostRecords& host);

}  // namespace leash::search
