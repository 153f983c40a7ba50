// A large program that forks for each line of its input, while its robot drives slowly.
//   forker CONFIG PORT FRAME
#include <arpa/inet.h>
#include <leash/robot.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <iostream>
#include <thread>

using namespace std::chrono_literals;

namespace {

leash::NativeBase on_udp(int port) {
  const sockaddr_in to{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  const int fd = socket(AF_INET, SOCK_DGRAM, 0);
  if (connect(fd, reinterpret_cast<const sockaddr*>(&to), sizeof to) != 0) std::abort();
  return leash::descriptor_base(fd, leash::kDescriptorFormat, {.obeys_deadlines = true});
}

}  // namespace

int main(int, char** argv) {
  const std::vector<std::string> maps(20'000, std::string(100'000, 'm'));
  std::ifstream file(argv[3], std::ios::binary);
  const std::string jpeg{std::istreambuf_iterator<char>(file), {}};
  leash::Robot robot(argv[1], on_udp(std::stoi(argv[2])));
  robot.set_instruction("go");
  const std::jthread camera([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(66'667us)) {
      robot.add_frame(leash::RobotClock::now(), jpeg, {0, 0, 0, 0, 0});
      robot.add_odometry(leash::RobotClock::now(), 0, 0);
    }
  });
  for (std::string line; std::getline(std::cin, line);) {
    const pid_t child = fork();
    if (child == 0) _exit(execl("/bin/true", "true", nullptr));
    waitpid(child, nullptr, 0);
    std::cout << "forked" << std::endl;
  }
}
