#include "host/robot/tick_thread.h"

#include <pthread.h>

#include "host/robot/priority.h"
#include "robot/robot.h"

namespace leash::host {

TickThread::TickThread(const io::Clock& clock, const guard::Limits& limits,
                       std::optional<Instant> a_capture, MotorBase& base, Doorbell& doorbell)
    : clock_(clock),
      base_(base),
      doorbell_(doorbell),
      thread_([this, limits, a_capture](const std::stop_token& stop) {
        begin(limits, a_capture);
        run(stop, guard::Guard(limits, grid_));
      }) {
  begun_.wait();
}

// On a busy machine a new thread waits long for a core, and so may the one that made it. No tick
// falls due until this one has its priority, which only it asks for: the call takes a lock.
void TickThread::begin(const guard::Limits& limits, std::optional<Instant> a_capture) {
  urgent_ = run_urgently(pthread_self());
  pthread_setname_np(pthread_self(), "leash-tick");
  grid_ = {robot::tick_origin(clock_.now(), a_capture, limits)};
  begun_.count_down();
}

void TickThread::run(const std::stop_token& stop, guard::Guard guard) {
  while (!stop.stop_requested()) {
    clock_.sleep_until(guard.next_tick_at());
    if (reports_.write_available() == 0) {
      doorbell_.ring();
      clock_.sleep_until(clock_.now() + kTickPeriod);
      continue;
    }
    const guard::Report report = tick(guard);
    hand_over(report);
    if (report.ended) return;
  }
}

// However long the control thread is held up, the loop goes on. The log needs no word of a tick on
// which the robot stood still as before.
void TickThread::hand_over(const guard::Report& report) {
  const std::size_t untaken = kMaxReports - reports_.write_available();
  const bool stands = !report.command || report.command->source == guard::Source::kStop;
  if (untaken > kBacklog && stands && !report.notable) return;
  reports_.push(report);
  if (report.notable || untaken == kBacklog) doorbell_.ring();
}

guard::Report TickThread::tick(guard::Guard& guard) {
  orders_.consume_all([&](const guard::Order& order) { guard.take(order); });
  if (commanded_) {
    if (const std::optional<Instant> left = base_.left_at()) guard.sent(*left);
  }
  const guard::Senses senses = base_.sense();
  const guard::Report report = guard.tick(clock_.now(), senses);
  commanded_ = report.command.has_value();
  if (report.command) {
    base_.send(*report.command);
    guard.sent(clock_.now());
  }
  return report;
}

}  // namespace leash::host
