// A vehicle in C++. Its program calls exit() once it is at speed, or after so many milliseconds.
#include <leash/robot.h>

#include <atomic>
#include <cstdlib>
#include <fstream>
#include <iterator>
#include <string>
#include <thread>

namespace {

struct Wheels final : leash::DeadlineMotorBase {
  // After a stall no command comes until they have braked by themselves.
  bool at_rest() noexcept override {
    return speed == 0 || leash::RobotClock::now() > until.load() + std::chrono::milliseconds(260);
  }
  void send(const leash::MotorCommand& command) noexcept override {
    until = command.valid_until;
    speed = command.linear_m_s;
  }
  std::atomic<double> speed = 0;
  std::atomic<leash::RobotClock::time_point> until;
};

}  // namespace

int main(int /*argc*/, char** argv) {
  using std::chrono::milliseconds;
  std::ifstream file(argv[2]);
  const std::string jpeg(std::istreambuf_iterator<char>(file), {});
  Wheels wheels;
  leash::Robot robot(argv[1], wheels);
  const auto end = leash::RobotClock::now() + milliseconds(std::stoi(argv[3]));
  for (int ms = 0; wheels.speed < 0.7 && leash::RobotClock::now() < end; ++ms) {
    if (ms % 60 == 0) robot.add_frame(leash::RobotClock::now(), jpeg, {0, 0, 0, 0, 0});
    std::this_thread::sleep_for(milliseconds(1));
  }
  std::exit(0);
}
