// What a thread of Leash's must not inherit from the program that started it.
#pragma once

#include <pthread.h>
#include <sched.h>

namespace leash::io {

// With real-time priority, the calling thread could outrank the tick.
inline void run_ordinarily() {
  const int policy = sched_getscheduler(0);
  constexpr sched_param kNone{};
  if (policy == SCHED_FIFO || policy == SCHED_RR) {
    pthread_setschedparam(pthread_self(), SCHED_OTHER, &kNone);
  }
}

// The first call of each of a robot's threads that has no deadline.
inline void begin_thread(const char* name) {
  run_ordinarily();
  pthread_setname_np(pthread_self(), name);
}

}  // namespace leash::io
