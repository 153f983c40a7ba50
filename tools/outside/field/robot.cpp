// A robot on the library, whose base is another process. tags.py describes what it sends there.
//
//   field-robot CONFIG INDEX BASE_PORT TIMEOUT_MS SYNC_MS     a timeout of 0: it obeys deadlines
//
// The signal SIGRTMIN + N gives it the order of kind N, as orders.py describes.
#include <arpa/inet.h>
#include <leash/robot.h>
#include <sys/epoll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <fstream>
#include <limits>
#include <optional>
#include <random>
#include <string>
#include <thread>
#include <utility>

#include "pretend.h"

namespace {

using namespace std::chrono_literals;
using leash::RobotClock;

constexpr int kRobots = 64;
constexpr int kSlots = 1500;
constexpr auto kSlot = 50ms;
constexpr double kTagUnit = 2e-6;
constexpr double kLimitMetresASecond = 0.15;

enum Kind {
  kCommand,
  kFrame,
  kStopped,
  kReleasing,
  kReplaced,
  kOverrun,
  kClear,
  kLimit,
  kLift,
  kHold,
  kResume,
  kHoldUp,
  kGrew
};

volatile std::sig_atomic_t interrupted = 0;
volatile std::sig_atomic_t order = 0;
std::atomic<bool> loop_held_up = false;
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

double resident_mb() {
  double size = 0;
  double resident = 0;
  std::ifstream("/proc/self/statm") >> size >> resident;
  return resident * getpagesize() / 1e6;
}

void report_speed(leash::Robot& robot, double m_s, int readings) {
  for (int reading = 0; reading < readings; ++reading) {
    robot.add_odometry(RobotClock::now(), m_s, 0);
    std::this_thread::sleep_for(20ms);
  }
}

void flood_with_frames(leash::Robot& robot, const RemoteBase& base) {
  const double before_mb = resident_mb();
  loop_held_up = true;
  base.tell(kHoldUp);
  for (int frame = 0; frame < 300; ++frame) {
    robot.add_frame(RobotClock::now(), take_picture() + std::string(400'000, 'x'), {0, 0, 0, 0, 0});
    std::this_thread::sleep_for(10ms);
  }
  base.tell(kGrew, resident_mb() - before_mb);
  loop_held_up = false;
}

// The base hears of a restraint once it is set, and of its end just before.
void obey(Kind kind, leash::Robot& robot, const RemoteBase& base) {
  if (kind == kHoldUp) return flood_with_frames(robot, base);
  if (kind == kOverrun) report_speed(robot, 1.8, 35);
  if (kind == kLimit) robot.set_speed_limit(kLimitMetresASecond);
  if (kind == kHold) robot.set_hold(true);
  base.tell(kind, kind == kLimit ? kLimitMetresASecond : 0);
  if (kind == kClear) robot.clear_fault();
  if (kind == kLift) robot.set_speed_limit(std::numeric_limits<double>::infinity());
  if (kind == kResume) robot.set_hold(false);
}

}  // namespace

// The control thread waits here for its events.
extern "C" int epoll_wait(int set, epoll_event* events, int most, int timeout_ms) {
  while (loop_held_up) std::this_thread::sleep_for(1ms);
  return epoll_pwait(set, events, most, timeout_ms, nullptr);
}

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
  for (int kind = kOverrun; kind <= kHoldUp; ++kind) {
    std::signal(SIGRTMIN + kind, [](int number) { order = number; });
  }

  RemoteBase base(index, std::stoi(argv[3]), timeout);
  std::optional<leash::Robot> robot;
  if (timeout > 0ms) {
    robot.emplace(argv[1], static_cast<leash::MotorBase&>(base));
  } else {
    robot.emplace(argv[1], base);
  }
  robot->set_instruction("tagged");

  std::mt19937 random(index);
  std::uniform_real_distribution<float> speeds(-0.6F, 0.9F);  // Slowing would spoil the tags.
  float speed = speeds(random);
  auto shutter = std::chrono::steady_clock::now();
  while (interrupted == 0) {
    if (const int number = std::exchange(order, 0)) obey(Kind(number - SIGRTMIN), *robot, base);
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
