// The bases that Python can make. The 50 Hz thread calls them, and never needs the interpreter.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <optional>
#include <span>
#include <string>

#include "host/unforked.h"
#include "leash/robot.h"
#include "python/port.h"
#include "python/worker.h"

namespace leash::python {

// Speeds up to these are the encoders' noise.
struct RestSpeeds {
  double linear_m_s = 0;
  double angular_rad_s = 0;
};

// It is at rest while fresh odometry says so. It is a DeadlineMotorBase only if obeys_deadlines().
class Base : public DeadlineMotorBase {
 public:
  explicit Base(RestSpeeds rest);

  [[nodiscard]] virtual bool obeys_deadlines() const = 0;
  // Otherwise no config can rightly say that its controller obeys them.
  [[nodiscard]] virtual bool is_sent_deadlines() const { return true; }
  // A function of the program's still has a command to send.
  [[nodiscard]] virtual bool is_calling_back() const { return false; }
  void add_odometry(RobotClock::time_point measured, double linear_m_s, double angular_rad_s);

  bool at_rest() noexcept final;
  void send(const MotorCommand& command) noexcept final;
  std::optional<RobotClock::time_point> left_at() noexcept final;

 private:
  // False if the command will never leave.
  virtual bool start_delivery(const MotorCommand& command) noexcept = 0;
  // When the last one that was started left, if it has.
  virtual std::optional<RobotClock::time_point> delivered_at() noexcept = 0;

  const RestSpeeds rest_;
  std::atomic<RobotClock::time_point> seen_at_rest_ = RobotClock::time_point::min();
  RobotClock::time_point told_to_move_ = RobotClock::time_point::min();
  RobotClock::time_point accept_by_;  // Of the last command.
  bool started_ = false;
};

// Writes each command to a serial port, a socket or a pipe, as text.
class DescriptorBase final : public Base, public host::Unforked {
 public:
  // Throws std::invalid_argument for a bad `fd` or format.
  DescriptorBase(int fd, std::string format, bool obeys_deadlines, RestSpeeds rest);

  [[nodiscard]] bool obeys_deadlines() const override { return obeys_deadlines_; }
  [[nodiscard]] bool is_sent_deadlines() const override;

 private:
  bool start_delivery(const MotorCommand& command) noexcept override;
  std::optional<RobotClock::time_point> delivered_at() noexcept override;
  [[nodiscard]] std::size_t print(const MotorCommand& command, std::span<char> text) const;
  bool look() noexcept;

  const std::string format_;
  const bool obeys_deadlines_;
  Port port_;
  // Of the last command that was written.
  std::atomic<RobotClock::time_point> written_at_, due_by_;
  // When a command was last seen to have left in time.
  std::atomic<RobotClock::time_point> seen_empty_ = RobotClock::time_point::min();
  std::array<RobotClock::duration, 32> waits_{};  // Of the last commands, in the queue. A ring.
  std::size_t deliveries_ = 0;
  Worker<host::UnforkedThread> watcher_;  // The next tick may come too late to see that.
};

// Hands each command to a thread of its own, which may wait. Its controller must obey deadlines.
class CallbackBase final : public Base {
 public:
  // `deliver` returns true once the command has left. The destructor waits for it.
  CallbackBase(std::function<bool(const MotorCommand&)> deliver, RestSpeeds rest);

  [[nodiscard]] bool obeys_deadlines() const override { return true; }
  [[nodiscard]] bool is_calling_back() const override { return sender_.busy(); }

 private:
  bool start_delivery(const MotorCommand& command) noexcept override;
  std::optional<RobotClock::time_point> delivered_at() noexcept override;

  // While the sender is busy, these two belong to it.
  MotorCommand command_;
  std::optional<RobotClock::time_point> delivered_at_;
  Worker<std::jthread> sender_;
};

}  // namespace leash::python
