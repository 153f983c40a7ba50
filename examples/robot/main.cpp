// A robot on the Leash library, with pretend hardware. Replace Wheels and take_picture() with
// yours.
//
//   pretend-robot robot.toml 3 2     drives to x = 3 m, y = 2 m
#include <leash/robot.h>

#include <atomic>
#include <cmath>
#include <csignal>
#include <cstdio>
#include <exception>
#include <string>
#include <thread>

namespace {

using namespace std::chrono_literals;
using leash::RobotClock;

// The 50 Hz thread calls it and the main thread reads it, so it shares through atomics, not locks.
// Derive yours from leash::MotorBase, unless its controller too obeys each command's deadlines.
class Wheels final : public leash::DeadlineMotorBase {
 public:
  // A real base asks its encoders. This one's watchdog stops it within 260 ms of a deadline.
  bool at_rest() noexcept override { return RobotClock::now() > valid_until_ + 260ms; }

  // A real base passes the speeds and the time left to its motor controller.
  void send(const leash::MotorCommand& command) noexcept override {
    if (RobotClock::now() > command.accept_by) return;
    valid_until_ = command.valid_until;
    constexpr double kTickS = 0.02;
    v_ = command.linear_m_s;
    w_ = command.angular_rad_s;
    yaw_ = yaw_ + w_ * kTickS;
    x_ = x_ + v_ * std::cos(yaw_) * kTickS;
    y_ = y_ + v_ * std::sin(yaw_) * kTickS;
  }

  [[nodiscard]] std::vector<float> odometry() const {
    return {static_cast<float>(x_), static_cast<float>(y_), static_cast<float>(yaw_),
            static_cast<float>(v_), static_cast<float>(w_)};
  }

 private:
  RobotClock::time_point valid_until_;
  std::atomic<double> x_ = 0, y_ = 0, yaw_ = 0, v_ = 0, w_ = 0;
};

// A JPEG of eight by eight grey pixels.
std::string take_picture() {
  using namespace std::string_literals;
  const std::string one_code = "\x01"s + std::string(16, '\0');
  return "\xff\xd8\xff\xdb\x00\x43\x00"s + std::string(64, '\x01') +
         "\xff\xc0\x00\x0b\x08\x00\x08\x00\x08\x01\x01\x11\x00\xff\xc4\x00\x26\x00"s + one_code +
         "\x10" + one_code + "\xff\xda\x00\x08\x01\x01\x00\x00\x3f\x00\x3f\xff\xd9"s;
}

volatile std::sig_atomic_t interrupted = 0;

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 4) {
    std::fprintf(stderr, "usage: pretend-robot CONFIG X Y\n");
    return 2;
  }
  const double goal_x = std::stod(argv[2]);
  const double goal_y = std::stod(argv[3]);
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, [](int) { interrupted = 1; });

  Wheels wheels;
  leash::Robot robot(argv[1], wheels);  // Its destructor brakes to rest.
  robot.set_instruction("drive to x=" + std::to_string(goal_x) + " y=" + std::to_string(goal_y));

  auto shutter = std::chrono::steady_clock::now();
  for (int frame = 0; interrupted == 0; ++frame) {
    std::this_thread::sleep_until(shutter += 1'000'000us / 15);
    const RobotClock::time_point captured = RobotClock::now();
    const std::vector<float> state = wheels.odometry();
    robot.add_frame(captured, take_picture(), state);
    robot.add_odometry(captured, state[3], state[4]);  // It halts if the wheels do not follow.

    const double to_go = std::hypot(goal_x - state[0], goal_y - state[1]);
    if (frame % 15 == 0) std::printf("%.2f m to go, at %.2f m/s\n", to_go, state[3]);
    if (to_go < 0.5) {
      std::printf("arrived\n");
      return 0;
    }
  }
  return 1;
} catch (const std::exception& error) {
  std::fprintf(stderr, "pretend-robot: %s\n", error.what());
  return 2;
}
