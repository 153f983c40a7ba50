// Measures how a motor base stops by itself, as `leash base-test` does. See docs/bases.md.
#pragma once

#include "leash/robot.h"

namespace leash {

// It drives the wheels with no plan, while a person at the terminal holds a key.
class BaseTest {
 public:
  // They throw as Robot's do, but the config needs no base_timeout_ms. `base` must outlive it.
  BaseTest(const std::filesystem::path& config, MotorBase& base);
  BaseTest(const std::filesystem::path& config, DeadlineMotorBase& base);
  BaseTest(const std::filesystem::path& config, const NativeBase& base);
  BaseTest(const BaseTest&) = delete;
  BaseTest& operator=(const BaseTest&) = delete;
  ~BaseTest();

  // From another thread, at 50 Hz or more. A keeper gives its own, and this then does nothing.
  void add_odometry(RobotClock::time_point measured, double linear_m_s, double angular_rad_s);

  // Makes that many stops from top speed on each axis, and gives lines for the config. Throws
  // std::runtime_error, saying why, if the base fails or the test ends early.
  std::string run(int trials = 10);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace leash
