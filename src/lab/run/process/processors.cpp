#include "lab/run/process/processors.h"

#include <algorithm>
#include <fstream>

namespace leash::lab {

std::vector<int> allowed_processors() {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  std::vector<int> processors;
  for (int processor = 0; processor < CPU_SETSIZE; ++processor) {
    if (CPU_ISSET(processor, &allowed)) processors.push_back(processor);
  }
  return processors;
}

double usable_processors() {
  const auto processors = static_cast<double>(allowed_processors().size());
  double quota = 0;  // "max" where there is none.
  double period = 0;
  std::ifstream limit("/sys/fs/cgroup/cpu.max");
  return limit >> quota >> period ? std::min(processors, quota / period) : processors;
}

RealTimePriority::RealTimePriority() : policy_before_(sched_getscheduler(0)) {
  sched_getparam(0, &before_);
  constexpr sched_param kLowest{.sched_priority = 1};
  sched_setscheduler(0, SCHED_FIFO | SCHED_RESET_ON_FORK, &kLowest);
}

// Only root may take the flag off again.
RealTimePriority::~RealTimePriority() {
  sched_setscheduler(0, policy_before_ | SCHED_RESET_ON_FORK, &before_);
}

}  // namespace leash::lab
