// Ends one thread's sleep from another. Neither side allocates or takes a lock.
#pragma once

#include <semaphore.h>

#include <chrono>
#include <ctime>

#include "units/units.h"

namespace leash::host {

class Nudge {
 public:
  Nudge() { sem_init(&given_, 0, 0); }
  ~Nudge() { sem_destroy(&given_); }
  Nudge(const Nudge&) = delete;
  Nudge& operator=(const Nudge&) = delete;

  void give() { sem_post(&given_); }
  void forget() {
    while (sem_trywait(&given_) == 0) continue;
  }
  // False if none was given in that time.
  bool wait_for(Duration time) {
    const auto end = (std::chrono::steady_clock::now() + time).time_since_epoch();
    const timespec until{.tv_sec = end / 1s, .tv_nsec = end % 1s / 1ns};
    return sem_clockwait(&given_, CLOCK_MONOTONIC, &until) == 0;
  }

 private:
  sem_t given_{};
};

}  // namespace leash::host
