// Scheduling for threads that have deadlines.
#pragma once

#include <pthread.h>

namespace leash::host {

// Puts `thread` ahead of all ordinary ones, if the system allows it. It stays below the kernel's
// interrupt threads, at 50, which the motors' own bus may need.
inline bool run_urgently(pthread_t thread) {
  constexpr sched_param kPriority{.sched_priority = 40};
  return pthread_setschedparam(thread, SCHED_FIFO, &kPriority) == 0;
}

}  // namespace leash::host
