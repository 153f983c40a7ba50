// A Robot's life inside an interpreter. The robot's threads call Python, so it has to end before
// the interpreter does, and never on one of those threads.
#pragma once

#include <pybind11/pybind11.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>

#include "host/console.h"
#include "leash/robot.h"

namespace leash::python {

// Encoders give bytes, arrays or views.
std::string bytes_of(const pybind11::buffer& buffer);

// A Python function that any thread may copy, call and destroy. It takes the interpreter's lock.
class Callback {
 public:
  explicit Callback(pybind11::function function);

  // Runs `use` on the function. An exception that it raises is printed.
  void run(const std::function<void(const pybind11::function&)>& use) const;
  // How `use` must call it. An interpreter that is ending unwinds a thread that wakes in the call,
  // and no destructor may then touch Python.
  static void call(const pybind11::function& function, const pybind11::object& argument);

 private:
  std::shared_ptr<pybind11::function> function_;
};

// Every call needs the interpreter's lock, which also keeps close() apart from the others.
class RunningRobot {
 public:
  // It runs until close(), even if Python drops it.
  static std::shared_ptr<RunningRobot> start(const std::filesystem::path& config,
                                             const NativeBase& base, const Robot::Notice& notice);
  // For the interpreter's exit. No robot starts after it.
  static void close_all();
  // For a forked child, which has none of the robots' threads.
  static void forget_all();

  // Every caller waits until the robot has ended, and its callbacks. A signal's exception ends the
  // second wait, and the exit gives up on a call that lasts 3 s.
  void close();
  // Throws std::runtime_error once it is closed, but not yet for callbacks while it brakes.
  [[nodiscard]] Robot& robot();
  // It lets go of the lock, so that no other thread's stop waits for the disk.
  void reload_key();
  // A sensor's thread often outlives the robot by a moment, so these four then do nothing.
  void add_frame(RobotClock::time_point captured, const pybind11::buffer& picture,
                 std::vector<float> state, const std::optional<std::string>& format);
  void add_view(std::string camera, RobotClock::time_point captured,
                const pybind11::buffer& picture, const std::optional<std::string>& format);
  [[nodiscard]] std::optional<Odometry> odometry() const;
  void add_odometry(RobotClock::time_point measured, double linear_m_s, double angular_rad_s);

  template <typename News>
  static std::function<void(const News&)> listener(std::optional<pybind11::function> function) {
    if (!function) return {};
    return [callback = Callback(*std::move(function))](const News& news) {
      callback.run([&](const pybind11::function& call) {
        Callback::call(call, pybind11::cast(News(news)));
      });
    };
  }

 private:
  void end_notices();

  // The library waits for its Notice for as long as that takes. Python's can safely be left behind.
  std::unique_ptr<host::Notices> notices_;
  std::unique_ptr<Robot> owned_;  // Null once close() has begun.
  Robot* robot_ = nullptr;
  bool closing_ = false;
  int reloads_ = 0;  // Under way.
};

}  // namespace leash::python
