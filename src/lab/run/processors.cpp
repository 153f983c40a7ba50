#include "lab/run/processors.h"

#include <sched.h>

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

}  // namespace leash::lab
