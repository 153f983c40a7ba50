// Limits and holds its robot on a slow card, and calls exit().
#include <leash/robot.h>

#include <atomic>
#include <cstdlib>
#include <fstream>
#include <thread>

namespace {

struct Wheels final : leash::DeadlineMotorBase {
  bool at_rest() noexcept override { return true; }
  void send(const leash::MotorCommand& /*command*/) noexcept override { ++ticks; }
  std::atomic<int> ticks = 0;
};

}  // namespace

int main(int /*argc*/, char** argv) {
  Wheels wheels;
  leash::Robot robot(argv[1], wheels);
  while (wheels.ticks < 25) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  std::ofstream("slow").close();
  robot.set_model("nav/2");
  robot.set_speed_limit(0.3);
  robot.set_hold(true);
  std::exit(0);
}
