// A robot on the library, whose base is another process. tags.py describes what it sends there.
//
//   field-robot CONFIG INDEX BASE_PORT TIMEOUT_MS SYNC_MS     a timeout of 0: it obeys deadlines
#include <arpa/inet.h>
#include <leash/robot.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <optional>
#include <random>
#include <string>
#include <thread>

#include "pretend.h"

namespace {

using namespace std::chrono_literals;
using leash::RobotClock;

constexpr int kRobots = 64;
constexpr int kSlots = 1500;
constexpr auto kSlot = 50ms;
constexpr double kTagUnit = 2e-6;

enum Kind { kCommand, kFrame, kStopped, kReleasing, kReplaced };

volatile std::sig_atomic_t interrupted = 0;
std::chrono::milliseconds sync_delay{};

class RemoteBase final : public leash::DeadlineMotorBase {
 public:
  RemoteBase(int robot, int port, std::chrono::milliseconds timeout)
      : robot_(robot), timeout_(timeout) {
    address_.sin_family = AF_INET;
    address_.sin_port = htons(port);
    address_.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
  }

  bool at_rest() noexcept override { return RobotClock::now() > rests_at_; }

  void send(const leash::MotorCommand& command) noexcept override {
    tell(kCommand, command.linear_m_s, command.angular_rad_s, command.valid_until,
         command.accept_by);
    if (command.linear_m_s == 0 && command.angular_rad_s == 0) return;
    rests_at_ = (timeout_ > 0ms ? RobotClock::now() + timeout_ : command.valid_until) + 250ms;
  }

  void tell(Kind kind, double v = 0, double w = 0, RobotClock::time_point time = {},
            RobotClock::time_point accept_by = {}) const {
    std::array<char, 128> text{};
    const int size =
        std::snprintf(text.data(), text.size(), "%d %d %.6f %.6f %ld %ld", robot_, kind, v, w,
                      time.time_since_epoch().count(), accept_by.time_since_epoch().count());
    sendto(socket_, text.data(), size, MSG_DONTWAIT, reinterpret_cast<const sockaddr*>(&address_),
           sizeof address_);
  }

 private:
  int robot_;
  std::chrono::milliseconds timeout_;
  int socket_ = socket(AF_INET, SOCK_DGRAM, 0);
  sockaddr_in address_{};
  RobotClock::time_point rests_at_ = RobotClock::now() + 300ms;  // The last boot may have moved it.
};

}  // namespace

// A board's slow disk. The library calls this in place of libc's.
extern "C" int fdatasync(int file) {
  std::this_thread::sleep_for(sync_delay);
  return static_cast<int>(syscall(SYS_fdatasync, file));
}

int main(int argc, char** argv) {
  if (argc != 6) return 2;
  const int index = std::stoi(argv[2]);
  const std::chrono::milliseconds timeout(std::stoi(argv[4]));
  sync_delay = std::chrono::milliseconds(std::stoi(argv[5]));
  std::signal(SIGTERM, [](int) { interrupted = 1; });

  RemoteBase base(index, std::stoi(argv[3]), timeout);
  std::optional<leash::Robot> robot;
  if (timeout > 0ms) {
    robot.emplace(argv[1], static_cast<leash::MotorBase&>(base));
  } else {
    robot.emplace(argv[1], base);
  }
  robot->set_instruction("tagged");

  std::mt19937 random(index);
  std::uniform_real_distribution<float> speeds(-0.6F, 1);
  float speed = speeds(random);
  auto shutter = std::chrono::steady_clock::now();
  while (interrupted == 0) {
    shutter = std::max(shutter + 66'711us, std::chrono::steady_clock::now() + kSlot + 1ms);
    std::this_thread::sleep_until(shutter);
    const RobotClock::time_point captured = RobotClock::now();
    const auto tag = (captured.time_since_epoch() / kSlot % kSlots + 1) * kRobots + index;
    if (random() % 20 == 0) speed = speeds(random);
    const auto turn = static_cast<float>(static_cast<double>(tag) * kTagUnit);
    base.tell(kFrame, speed, turn, captured);
    robot->add_frame(captured, take_picture(), {speed, turn, 0, 0, 0});

    std::this_thread::sleep_for(1us * (random() % 14'000));
    if (const auto draw = random() % 150; draw == 0) {
      robot->set_local_stop(true);
      base.tell(kStopped);
      std::this_thread::sleep_for(1ms * (random() % 200));
      base.tell(kReleasing);
      robot->set_local_stop(false);
    } else if (draw == 1) {
      robot->set_instruction("tagged");
      base.tell(kReplaced);
    }
  }
}
