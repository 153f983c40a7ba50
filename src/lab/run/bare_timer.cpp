#include <pthread.h>

#include <list>

#include "base/try.h"
#include "host/robot/threads/real_time.h"
#include "lab/run/cast.h"
#include "lab/run/process/processor_timer.h"
#include "lab/run/process/processors.h"
#include "lab/run/process/signals.h"

namespace leash::lab {

Result<> run_bare_timer(const Site& site) {
  auto records = TRY(records::Writer::open(site.dir, "timer", records::Buffering::kNone));
  // The timers inherit this, and so keep watch from the first moment.
  if (!host::run_urgently(pthread_self(), SCHED_FIFO)) {
    fmt::print(stderr,
               "The robots have no real-time priority, so an overloaded machine can make them miss "
               "ticks. Allow it with `ulimit -r 40`.\n");
  }
  std::list<ProcessorTimer> timers;
  for (const int processor : allowed_processors()) timers.emplace_back(site.clock, processor);
  const RealTimePriority priority;
  for (bool last_round = false; !last_round;) {
    last_round = wait_for_signal({SIGTERM}, 50ms) != 0;
    for (ProcessorTimer& timer : timers) {
      timer.collect([&](const records::HoldUp& hold_up) { records.write(hold_up); });
    }
  }
  return records.flush();
}

}  // namespace leash::lab
