// Writes each command to a serial port, a socket or a pipe, as text.
#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <optional>
#include <span>
#include <string>

#include "bases/port.h"
#include "bases/pulse.h"
#include "bases/worker.h"
#include "guard/limits.h"
#include "host/robot/motors/odometry_gate.h"
#include "host/unforked.h"
#include "leash/robot.h"

namespace leash::bases {

// It is at rest while fresh odometry says so.
class DescriptorBase final : public MotorBase, public host::Unforked {
 public:
  // Throws std::invalid_argument for a bad `fd`, format or option.
  DescriptorBase(int fd, std::string format, DescriptorOptions options);

  void add_odometry(RobotClock::time_point measured, double linear_m_s, double angular_rad_s);

  bool at_rest() noexcept override;
  void send(const MotorCommand& command) noexcept override;
  std::optional<RobotClock::time_point> left_at() noexcept override;

  // The tick thread makes these three calls too, on each tick.
  // Puts a zero behind a command that has waited until the wheels have stopped by themselves.
  void cancel_stale(const guard::Limits& limits) noexcept;
  // What left_at() leaves out, unless the controller itself discards a command that is too late.
  [[nodiscard]] Duration unseen_wait() const noexcept;
  // Only odometry can show that commands arrive, and it is overdue.
  [[nodiscard]] bool may_be_cut_off() const noexcept;

 private:
  void check_format() const;
  void check_rate() const;
  [[nodiscard]] std::int64_t find_resolution(double MotorCommand::*speed) const;
  [[nodiscard]] bool is_sent_deadlines() const;
  [[nodiscard]] RobotClock::duration usual_wait() const noexcept;
  bool may_be_queued() noexcept;
  bool write(MotorCommand command) noexcept;
  void queue_zero() noexcept;
  // False if the command will never leave.
  bool start_delivery(const MotorCommand& command) noexcept;
  // When the last one that was started left, if it has.
  std::optional<RobotClock::time_point> delivered_at() noexcept;
  [[nodiscard]] std::size_t print(const MotorCommand& command, std::span<char> text,
                                  RobotClock::time_point now = RobotClock::now()) const;
  bool look() noexcept;

  const std::string format_;
  const DescriptorOptions options_;
  Port port_;
  std::mutex adding_;
  host::OdometryGate gate_;
  Pulse odometry_;
  // The format's last digits, in millionths.
  std::int64_t linear_resolution_ = 1;
  std::int64_t angular_resolution_ = 1;
  Velocity written_;  // By the last line.
  std::atomic<RobotClock::time_point> seen_at_rest_ = RobotClock::time_point::min();
  RobotClock::time_point told_to_move_ = RobotClock::time_point::min();
  RobotClock::time_point accept_by_;  // Of the last command.
  bool started_ = false;
  // Of the last command that was written.
  std::atomic<RobotClock::time_point> written_at_, due_by_;
  // When a command was last seen to have left in time.
  std::atomic<RobotClock::time_point> seen_empty_ = RobotClock::time_point::min();
  std::array<RobotClock::duration, 32> waits_{};  // Of the last commands, in the queue. A ring.
  std::size_t deliveries_ = 0;
  Worker watcher_;  // The next tick may come too late to see that.
};

}  // namespace leash::bases
