// Rules of the robot that the five promises do not cover, and so no audit checks.
#pragma once

#include <optional>
#include <string>

#include "lab/records/records.h"
#include "lab/scenario/scenario.h"

namespace leash::search {

// A sentence, if a plan drove or eased a tick that began with the local stop pressed, or after the
// robot had had a tick to learn that the plan's instruction was over. Where trips are chained, only
// a dwell ends one. Where they last until `done`, only the next trip does.
std::optional<std::string> misconduct(const lab::Scenario& scenario, lab::NodeIndex node,
                                      const records::RobotRecords& records,
                                      const records::HostRecords& host);

}  // namespace leash::search
