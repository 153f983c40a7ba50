// A large program that forks for each line of its input, while its robot drives.
//   forker CONFIG PORT FRAME
#include <arpa/inet.h>
#include <leash/robot.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <iostream>
#include <thread>

using namespace std::chrono_literals;

namespace {

int dial(int port) {
  const sockaddr_in to{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  const int fd = socket(AF_INET, SOCK_DGRAM, 0);
  if (connect(fd, reinterpret_cast<const sockaddr*>(&to), sizeof to) != 0) std::abort();
  return fd;
}

// The controller echoes each command. With none for a whole frame, it has braked.
double measured_speed(int fd, double last) {
  double speed = std::max(last - 0.27, 0.0);
  for (std::array<char, 256> echo{}; recv(fd, echo.data(), echo.size() - 1, MSG_DONTWAIT) > 0;) {
    speed = std::strtod(echo.data(), nullptr);
  }
  return speed;
}

}  // namespace

int main(int, char** argv) {
  const std::vector<std::string> maps(20'000, std::string(100'000, 'm'));
  std::ifstream file(argv[3], std::ios::binary);
  const std::string jpeg{std::istreambuf_iterator<char>(file), {}};
  const int fd = dial(std::stoi(argv[2]));
  leash::Robot robot(
      argv[1], leash::descriptor_base(fd, leash::kDescriptorFormat, {.obeys_deadlines = true}));
  robot.set_instruction("go");
  const std::jthread camera([&](const std::stop_token& stop) {
    for (double speed = 0; !stop.stop_requested(); std::this_thread::sleep_for(66'667us)) {
      robot.add_frame(leash::RobotClock::now(), jpeg, {0, 0, 0, 0, 0});
      speed = measured_speed(fd, speed);
      robot.add_odometry(leash::RobotClock::now(), speed, 0);
    }
  });
  for (std::string line; std::getline(std::cin, line);) {
    const pid_t child = fork();
    if (child == 0) _exit(execl("/bin/true", "true", nullptr));
    waitpid(child, nullptr, 0);
    std::cout << "forked" << std::endl;
  }
}
