// Keeps a thread that has deadlines from waiting for a core or a page.
#pragma once

#include <pthread.h>

#include "base/result.h"

namespace leash::host {

inline constexpr int kUrgentPriority = 40;

// Puts `thread` ahead of all ordinary ones, if the system allows it. It stays below the kernel's
// interrupt threads, at 50, which the motors' own bus may need. By default no thread that it
// starts inherits the priority, since a tick could not preempt that one.
inline bool run_urgently(pthread_t thread, int policy = SCHED_FIFO | SCHED_RESET_ON_FORK) {
  constexpr sched_param kPriority{.sched_priority = kUrgentPriority};
  return pthread_setschedparam(thread, policy, &kPriority) == 0;
}

// Whether a thread that this one starts would be allowed that.
bool may_run_urgently();

// Locks each page of the process's present mappings from its first use, and reads in Leash's and
// the program's code now: a brake may first be needed hours on. Call it once the tick thread has
// its stack.
Result<> lock_memory();

}  // namespace leash::host
