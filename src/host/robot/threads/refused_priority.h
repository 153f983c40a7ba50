// Why the system refuses real-time priority. The kernel gives one error for every cause.
#pragma once

#include <string>

namespace leash::host {

struct PriorityRules {
  bool over_limit = false;   // RLIMIT_RTPRIO is too low, and no capability waives that.
  bool filtered = false;     // By seccomp.
  std::string empty_budget;  // The file in which its control group is given no real time.
};

PriorityRules read_priority_rules();
// For the operator, with each cause and its mend.
std::string explain_refused_priority(const PriorityRules& rules = read_priority_rules());

}  // namespace leash::host
