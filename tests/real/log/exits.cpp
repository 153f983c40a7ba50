// A robot whose program exits in mid-drive, and destroys nothing.
#include <leash/robot.h>

#include <atomic>
#include <cstdlib>
#include <fstream>
#include <iterator>
#include <thread>

namespace {

struct Wheels final : leash::DeadlineMotorBase {
  bool at_rest() noexcept override { return true; }
  void send(const leash::MotorCommand& command) noexcept override { speed = command.linear_m_s; }
  std::atomic<double> speed = 0;
};

}  // namespace

int main(int /*argc*/, char** argv) {
  std::ifstream file(argv[2]);
  const std::string jpeg(std::istreambuf_iterator<char>(file), {});
  Wheels wheels;
  leash::Robot robot(argv[1], wheels);
  robot.set_instruction("go");
  while (wheels.speed < 0.4) {
    robot.add_frame(leash::RobotClock::now(), jpeg, {0, 0, 0, 0, 0, 1});
    std::this_thread::sleep_for(std::chrono::milliseconds(66));
  }
  std::exit(0);
}
