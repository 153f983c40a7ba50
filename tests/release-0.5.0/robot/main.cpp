// A robot on the Leash library, with pretend hardware. Replace Wheels and take_picture(), in
// pretend.h, with yours.
//
//   pretend-robot robot.toml 3 2     drives to x = 3 m, y = 2 m
#include <leash/robot.h>

#include <cmath>
#include <csignal>
#include <cstdio>
#include <exception>
#include <string>
#include <thread>

#include "pretend.h"

namespace {

using namespace std::chrono_literals;
using leash::RobotClock;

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
