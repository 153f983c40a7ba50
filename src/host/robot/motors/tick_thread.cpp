#include "host/robot/motors/tick_thread.h"

#include <pthread.h>

#include <utility>

#include "host/robot/threads/real_time.h"

namespace leash::host {

TickThread::TickThread(const io::Clock& clock, const guard::Limits& limits,
                       std::optional<Instant> a_capture, MotorBase& base,
                       const MotorLoop::Cuts& cuts, Doorbell& doorbell)
    : clock_(clock),
      doorbell_(doorbell),
      thread_([this, limits, a_capture, &base, &cuts](const std::stop_token& stop) {
        run(stop, begin(limits, a_capture, base, cuts));
      }) {
  begun_.wait();
}

// On a busy machine a new thread waits long for a core, and for each page that it first uses. No
// tick falls due until this one has its pages, has decided a tick that is never sent, and has its
// priority, which only it asks for: the call takes a lock.
MotorLoop TickThread::begin(const guard::Limits& limits, std::optional<Instant> a_capture,
                            MotorBase& base, const MotorLoop::Cuts& cuts) {
  pthread_setname_np(pthread_self(), "leash-tick");
  memory_lock_ = lock_memory();
  MotorLoop(clock_.now(), limits, std::nullopt, base).decide(clock_);
  urgent_ = run_urgently(pthread_self());
  MotorLoop loop(clock_.now(), limits, a_capture, base, &cuts);
  grid_ = loop.grid();
  begun_.count_down();
  return loop;
}

bool TickThread::order(const guard::Order& order) {
  if (!orders_.push(order)) return false;
  if (order.durable) ordered_.give();
  return true;
}

void TickThread::run(const std::stop_token& stop, MotorLoop loop) {
  while (!stop.stop_requested() && !loop.report().ended) {
    const Instant now = clock_.now();
    const bool ordered = loop.listens(now) && ordered_.wait_for(loop.wake_at() - now);
    if (!ordered) clock_.sleep_until(loop.wake_at());
    ordered_.forget();
    if (reports_.write_available() == 0) {
      doorbell_.ring();
      clock_.sleep_until(clock_.now() + kTickPeriod);
      continue;
    }
    orders_.consume_all([&](const guard::Order& order) { loop.take(order); });
    if (loop.decide(clock_) && loop.send(clock_)) hand_over(loop.report());
  }
}

// However long the control thread is held up, the loop goes on. The robot soon stands, and then
// neither freezes nor a button or a speed limit that keeps changing may use up the room.
void TickThread::hand_over(guard::Report report) {
  const std::size_t untaken = kMaxReports - reports_.write_available();
  const bool stands = report.schedule == guard::ScheduleId{} && !report.ended;
  unlisting_ &= stands && untaken > kBacklog;
  if (unlisting_) {
    unlisted_misses_ += report.misses();
    return;
  }
  if (report.dispensable && untaken > kBacklog + (report.notable ? kBacklog / 10 : 0)) return;
  report.more_unlisted = unlisting_ = stands && report.froze() && untaken > kMostListed;
  report.unlisted_misses = std::exchange(unlisted_misses_, 0);
  reports_.push(report);
  if (report.notable || untaken == kBacklog) doorbell_.ring();
}

}  // namespace leash::host
