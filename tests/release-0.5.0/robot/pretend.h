// Pretend hardware: a base that does just what it is told, and a camera that sees only grey.
#pragma once

#include <leash/robot.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <string>
#include <vector>

// The 50 Hz thread calls it and the main thread reads it, so it shares through atomics, not locks.
// Derive yours from leash::MotorBase, unless its controller too obeys each command's deadlines.
class Wheels final : public leash::DeadlineMotorBase {
 public:
  // A real base asks its encoders. This one's watchdog stops it within 260 ms of a deadline.
  bool at_rest() noexcept override {
    return leash::RobotClock::now() > valid_until_.load() + std::chrono::milliseconds(260);
  }

  // A real base passes the speeds and the time left to its motor controller.
  void send(const leash::MotorCommand& command) noexcept override {
    if (leash::RobotClock::now() > command.accept_by) return;
    valid_until_ = command.valid_until;
    constexpr double kTickS = 0.02;
    v_ = command.linear_m_s;
    w_ = command.angular_rad_s;
    yaw_ = yaw_ + w_ * kTickS;
    x_ = x_ + v_ * std::cos(yaw_) * kTickS;
    y_ = y_ + v_ * std::sin(yaw_) * kTickS;
  }

  [[nodiscard]] std::vector<float> odometry() const {
    // Once the last command has lapsed, its watchdog brakes.
    const std::chrono::duration<double> lapsed = leash::RobotClock::now() - valid_until_.load();
    const double left = std::clamp(1 - lapsed.count() / 0.25, 0.0, 1.0);
    return {static_cast<float>(x_), static_cast<float>(y_), static_cast<float>(yaw_),
            static_cast<float>(v_ * left), static_cast<float>(w_ * left)};
  }

 private:
  std::atomic<leash::RobotClock::time_point> valid_until_;
  std::atomic<double> x_ = 0, y_ = 0, yaw_ = 0, v_ = 0, w_ = 0;
};

// A JPEG of eight by eight grey pixels.
inline std::string take_picture() {
  using namespace std::string_literals;
  const std::string one_code = "\x01"s + std::string(16, '\0');
  return "\xff\xd8\xff\xdb\x00\x43\x00"s + std::string(64, '\x01') +
         "\xff\xc0\x00\x0b\x08\x00\x08\x00\x08\x01\x01\x11\x00\xff\xc4\x00\x26\x00"s + one_code +
         "\x10" + one_code + "\xff\xda\x00\x08\x01\x01\x00\x00\x3f\x00\x3f\xff\xd9"s;
}
