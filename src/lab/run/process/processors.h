// The processors that this process may use, and its claim on them.
#pragma once

#include <sched.h>

#include <vector>

namespace leash::lab {

std::vector<int> allowed_processors();
// How many of them, within a container's quota.
double usable_processors();

// While it lives, this thread runs ahead of the nodes, but behind their ticks, if the system allows
// it. One process among thousands would otherwise starve. Its children start as ordinary ones.
class RealTimePriority {
 public:
  RealTimePriority();
  RealTimePriority(const RealTimePriority&) = delete;
  RealTimePriority& operator=(const RealTimePriority&) = delete;
  ~RealTimePriority();

 private:
  int policy_before_;
  sched_param before_{};
};

}  // namespace leash::lab
