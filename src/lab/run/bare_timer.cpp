#include "lab/run/bare_timer.h"

#include <pthread.h>
#include <sched.h>

#include <boost/lockfree/spsc_queue.hpp>
#include <list>
#include <thread>

#include "host/robot/priority.h"
#include "lab/records/writer.h"
#include "lab/run/processors.h"
#include "lab/run/signals.h"

namespace leash::lab {
namespace {

// A stall of 2 ms can void a plan's first command. Any such stall makes this timer 1 ms late.
constexpr Duration kPeriod = 1ms;
constexpr Duration kWorthRecording = 1ms;

// A hypervisor takes away one processor at a time, so each has a timer of its own. It has the
// priority of a robot's tick, and leaves the disk to another thread.
class ProcessorTimer {
 public:
  ProcessorTimer(RunClock clock, int processor)
      : thread_([this, clock, processor](const std::stop_token& stop) {
          run(clock, processor, stop);
        }) {}

  void record(records::Writer& records) {
    hold_ups_.consume_all([&](const records::HoldUp& hold_up) { records.write(hold_up); });
  }

 private:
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

}  // namespace

Result<> run_bare_timer(const Site& site) {
  auto records = records::Writer::open(site.dir, "timer", records::Delivery::kAtOnce);
  if (!records) return tl::unexpected(records.error());
  // The timers inherit this, and so keep watch from the first moment.
  if (!host::run_urgently(pthread_self())) {
    fmt::print(stderr,
               "The robots have no real-time priority, so an overloaded machine can make them miss "
               "ticks. Allow it with `ulimit -r 40`.\n");
  }
  std::list<ProcessorTimer> timers;
  for (const int processor : allowed_processors()) timers.emplace_back(site.clock, processor);
  const Precedence precedence;
  for (bool last_round = false; !last_round;) {
    last_round = wait_for_signal({SIGTERM}, 50ms) != 0;
    for (ProcessorTimer& timer : timers) timer.record(*records);
  }
  return records->close();
}

}  // namespace leash::lab
