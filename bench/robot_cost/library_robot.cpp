// The least program that drives on the library, with 15 frames of 24 kB a second.
#include <atomic>
#include <thread>

#include "lab/world/camera.h"
#include "leash/robot.h"

namespace {

struct Wheels final : leash::MotorBase {
  bool at_rest() noexcept override { return true; }
  void send(const leash::MotorCommand& command) noexcept override { v = command.linear_m_s; }

  std::atomic<double> v = 0;
};

}  // namespace

int main(int argc, char** argv) {
  using namespace std::chrono_literals;
  if (argc != 2) return 2;
  Wheels wheels;
  leash::Robot robot(argv[1], wheels);
  robot.set_instruction("drive to x=1000 y=0");
  leash::lab::Picture picture(24 * 1024);
  for (auto shutter = std::chrono::steady_clock::now();; shutter += 1'000'000us / 15) {
    std::this_thread::sleep_until(shutter);
    robot.add_frame(leash::RobotClock::now(), picture.take({}, {}),
                    {0, 0, 0, static_cast<float>(wheels.v), 0});
  }
}
