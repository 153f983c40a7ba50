// Drives on the library with 15 frames a second from FILE: a JPEG, or rows of 1280 RGB pixels.
#include <fstream>
#include <sstream>
#include <thread>

#include "leash/robot.h"

namespace {

struct Wheels final : leash::DeadlineMotorBase {
  bool at_rest() noexcept override { return true; }
  void send(const leash::MotorCommand& /*command*/) noexcept override {}
};

}  // namespace

int main(int argc, char** argv) {
  using namespace std::chrono_literals;
  if (argc != 3) return 2;
  std::ostringstream file;
  file << std::ifstream(argv[2]).rdbuf();
  const std::string scene = file.str();
  Wheels wheels;
  leash::Robot robot(argv[1], wheels);
  robot.set_instruction("go");
  constexpr std::size_t kRow = 3840;
  std::size_t top = 0;
  for (auto shutter = std::chrono::steady_clock::now();; shutter += 1'000'000us / 15) {
    std::this_thread::sleep_until(shutter);
    if (scene.size() < 720 * kRow) {
      robot.add_frame(leash::RobotClock::now(), scene, {0, 0, 0, 0, 0});
      continue;
    }
    const leash::Pixels pixels(&scene[top++ % (scene.size() / kRow - 719) * kRow], 720 * kRow, 1280,
                               720, leash::PixelFormat::kRgb8);
    robot.add_frame(leash::RobotClock::now(), pixels, {0, 0, 0, 0, 0});
  }
}
