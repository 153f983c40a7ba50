// The 50 Hz motor loop. It never allocates, takes a lock or waits for anything but its clock.
#pragma once

#include <boost/lockfree/spsc_queue.hpp>
#include <thread>

#include "guard/guard.h"
#include "host/robot/doorbell.h"
#include "host/robot/motor_base.h"
#include "io/clock.h"

namespace leash::host {

// One other thread gives it orders and takes its reports.
class TickThread {
 public:
  // `doorbell` rings when reports should be taken without delay.
  TickThread(const io::Clock& clock, const guard::Limits& limits, guard::TickGrid grid,
             MotorBase& base, Doorbell& doorbell);

  // False if there is no room.
  bool order(const guard::Order& order) { return orders_.push(order); }
  bool take_report(guard::Report& report) { return reports_.pop(report); }
  // The system granted it real-time priority.
  [[nodiscard]] bool urgent() const { return urgent_; }

  // Ten seconds of ticks. The log is written from the reports, so with no room there is no tick.
  static constexpr std::size_t kMaxReports = 500;

 private:
  void run(const std::stop_token& stop);
  guard::Report tick();

  const io::Clock& clock_;
  MotorBase& base_;
  Doorbell& doorbell_;
  guard::Guard guard_;
  boost::lockfree::spsc_queue<guard::Order, boost::lockfree::capacity<8>> orders_;
  boost::lockfree::spsc_queue<guard::Report, boost::lockfree::capacity<kMaxReports>> reports_;
  bool commanded_ = false;  // On the last tick.
  std::jthread thread_;
  bool urgent_;
};

}  // namespace leash::host
