#include "host/robot/tick_thread.h"

#include <pthread.h>

#include "host/robot/priority.h"

namespace leash::host {

TickThread::TickThread(const io::Clock& clock, const guard::Limits& limits, guard::TickGrid grid,
                       MotorBase& base, Doorbell& doorbell)
    : clock_(clock),
      base_(base),
      doorbell_(doorbell),
      guard_(limits, grid),
      thread_([this](const std::stop_token& stop) { run(stop); }),
      urgent_(run_urgently(thread_)) {}

void TickThread::run(const std::stop_token& stop) {
  // On a busy machine, many ticks can pass before the thread that started this one runs again.
  run_urgently(pthread_self());
  pthread_setname_np(pthread_self(), "leash-tick");
  while (!stop.stop_requested()) {
    clock_.sleep_until(guard_.next_tick_at());
    if (reports_.write_available() == 0) {
      doorbell_.ring();
      clock_.sleep_until(clock_.now() + kTickPeriod);
      continue;
    }
    const guard::Report report = tick();
    reports_.push(report);
    if (report.notable || reports_.write_available() == kMaxReports / 2) doorbell_.ring();
    if (report.ended) return;
  }
}

guard::Report TickThread::tick() {
  orders_.consume_all([this](const guard::Order& order) { guard_.take(order); });
  if (commanded_) {
    if (const std::optional<Instant> left = base_.left_at()) guard_.sent(*left);
  }
  const guard::Senses senses = base_.sense();
  const guard::Report report = guard_.tick(clock_.now(), senses);
  commanded_ = report.command.has_value();
  if (report.command) {
    base_.send(*report.command);
    guard_.sent(clock_.now());
  }
  return report;
}

}  // namespace leash::host
