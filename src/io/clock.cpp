#include "io/clock.h"

#include <cerrno>
#include <ctime>
#include <fstream>

namespace leash::io {
namespace {

Duration read(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) +
         std::chrono::floor<Duration>(std::chrono::nanoseconds(time.tv_nsec));
}

class SystemClock final : public Clock {
 public:
  [[nodiscard]] Instant now() const override { return Instant(read(CLOCK_BOOTTIME)); }
  [[nodiscard]] WallTime wall() const override { return WallTime(read(CLOCK_REALTIME)); }

  void sleep_until(Instant time) const override {
    const auto seconds = std::chrono::floor<std::chrono::seconds>(time.time_since_epoch());
    const std::chrono::nanoseconds rest = time.time_since_epoch() - seconds;
    const timespec until{.tv_sec = seconds.count(), .tv_nsec = rest.count()};
    while (clock_nanosleep(CLOCK_BOOTTIME, TIMER_ABSTIME, &until, nullptr) == EINTR) {
    }
  }
};

}  // namespace

const Clock& system_clock() {
  static const Clock& clock = *new SystemClock;  // A robot may outlive the statics.
  return clock;
}

std::string kernel_boot() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  // A time namespace can set the clock back under one id. That shows against the monotonic one.
  const auto ahead =
      system_clock().now().time_since_epoch() - std::chrono::steady_clock::now().time_since_epoch();
  return id.empty()
             ? id
             : id + " " + std::to_string(std::chrono::round<std::chrono::seconds>(ahead).count());
}

}  // namespace leash::io
