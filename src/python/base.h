// The bases that Python can make. The 50 Hz thread calls them, and never needs the interpreter.
#pragma once

#include <semaphore.h>

#include <atomic>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <thread>

#include "leash/robot.h"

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
class DescriptorBase final : public Base {
 public:
  // Keeps a duplicate of `fd`. Throws std::invalid_argument for a bad one, or a bad format.
  DescriptorBase(int fd, std::string format, bool obeys_deadlines, RestSpeeds rest);
  ~DescriptorBase() override;

  [[nodiscard]] bool obeys_deadlines() const override { return obeys_deadlines_; }

 private:
  bool start_delivery(const MotorCommand& command) noexcept override;
  std::optional<RobotClock::time_point> delivered_at() noexcept override;
  [[nodiscard]] std::size_t print(const MotorCommand& command, std::span<char> text) const;
  [[nodiscard]] bool drained() const;

  const std::string format_;
  const bool obeys_deadlines_;
  int fd_ = -1;
  bool is_pipe_ = false;
  RobotClock::time_point written_at_;
};

// Hands each command to a thread of its own, which may wait. Its controller must obey deadlines.
class CallbackBase final : public Base {
 public:
  // `deliver` returns true once the command has left.
  CallbackBase(std::function<bool(const MotorCommand&)> deliver, RestSpeeds rest);
  // Waits for the call that is under way.
  ~CallbackBase() override;

  [[nodiscard]] bool obeys_deadlines() const override { return true; }

 private:
  bool start_delivery(const MotorCommand& command) noexcept override;
  std::optional<RobotClock::time_point> delivered_at() noexcept override;
  void run();

  const std::function<bool(const MotorCommand&)> deliver_;
  sem_t wake_{};
  std::atomic<bool> busy_ = false;  // While it is set, the next two belong to `thread_`.
  MotorCommand command_;
  std::optional<RobotClock::time_point> delivered_at_;
  std::thread thread_;
};

}  // namespace leash::python
