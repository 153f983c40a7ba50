// Runs the MotorLoop. It never allocates, takes a lock or waits for anything but its clock.
// An order can only end that wait early.
#pragma once

#include <boost/lockfree/spsc_queue.hpp>
#include <latch>
#include <optional>
#include <thread>

#include "base/result.h"
#include "host/robot/motors/motor_loop.h"
#include "host/robot/threads/doorbell.h"
#include "host/robot/threads/nudge.h"
#include "host/unforked.h"
#include "io/clock.h"

namespace leash::host {

// One other thread gives it orders and takes its reports.
class TickThread {
 public:
  // Returns once the thread runs, and has placed its ticks to suit a camera with that capture time.
  // `doorbell` rings when reports should be taken without delay.
  TickThread(const io::Clock& clock, const guard::Limits& limits, std::optional<Instant> a_capture,
             MotorBase& base, const MotorLoop::Cuts& cuts, Doorbell& doorbell);

  [[nodiscard]] guard::TickGrid grid() const { return grid_; }

  // False if there is no room.
  bool order(const guard::Order& order);
  bool take_report(guard::Report& report) { return reports_.pop(report); }
  // The system granted it real-time priority.
  [[nodiscard]] bool urgent() const { return urgent_; }
  [[nodiscard]] const Result<>& memory_lock() const { return memory_lock_; }

  // Five seconds of ticks. With so many reports untaken, every lease has ended.
  static constexpr std::size_t kBacklog = 250;
  // With so many, one report stands for all further freezes.
  static constexpr std::size_t kMostListed = kBacklog + 200;
  // The log is written from the reports, so with no room there is no tick.
  static constexpr std::size_t kMaxReports = 2 * kBacklog;

 private:
  MotorLoop begin(const guard::Limits& limits, std::optional<Instant> a_capture, MotorBase& base,
                  const MotorLoop::Cuts& cuts);
  void run(const std::stop_token& stop, MotorLoop loop);
  void hand_over(guard::Report report);

  const io::Clock& clock_;
  Doorbell& doorbell_;
  boost::lockfree::spsc_queue<guard::Order, boost::lockfree::capacity<8>> orders_;
  boost::lockfree::spsc_queue<guard::Report, boost::lockfree::capacity<kMaxReports>> reports_;
  Nudge ordered_;
  bool unlisting_ = false;
  Tick unlisted_misses_ = 0;
  // The thread sets these before it has begun.
  guard::TickGrid grid_;
  bool urgent_ = false;
  Result<> memory_lock_;
  std::latch begun_{1};
  UnforkedThread thread_;
};

}  // namespace leash::host
