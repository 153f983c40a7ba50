// Notes each time that one processor does not wake a thread when it should.
#pragma once

#include <pthread.h>
#include <sched.h>

#include <boost/lockfree/spsc_queue.hpp>
#include <thread>

#include "lab/records/records.h"
#include "lab/run/hardware/clocks.h"

namespace leash::lab {

// A hypervisor takes away one processor at a time, so each has a timer of its own. It has the
// priority of a robot's tick, and leaves the disk to another thread.
class ProcessorTimer {
 public:
  ProcessorTimer(RunClock clock, int processor)
      : thread_([this, clock, processor](const std::stop_token& stop) {
          run(clock, processor, stop);
        }) {}

  // Calls `take` with each hold-up since the last call.
  void collect(const auto& take) { hold_ups_.consume_all(take); }

 private:
  // A stall of 1 ms can bring two commands too close. Any such stall makes this timer 0.4 ms late.
  static constexpr Duration kPeriod = records::HoldUp::kPeriod;
  static constexpr Duration kWorthRecording = 400us;

  void run(RunClock clock, int processor, const std::stop_token& stop) {
    cpu_set_t only{};
    CPU_SET(processor, &only);
    pthread_setaffinity_np(pthread_self(), sizeof only, &only);
    for (Duration due = clock.now() + kPeriod; !stop.stop_requested();) {
      clock.sleep_until(due);
      const Duration woke = clock.now();
      if (woke - due > kWorthRecording) hold_ups_.push({due, woke - due});
      due = woke + kPeriod;
    }
  }

  boost::lockfree::spsc_queue<records::HoldUp, boost::lockfree::capacity<4096>> hold_ups_;
  std::jthread thread_;
};

}  // namespace leash::lab
