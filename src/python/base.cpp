#include "python/base.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cmath>
#include <stdexcept>
#include <utility>

#include "host/signals_blocked.h"

namespace leash::python {
namespace {

using namespace std::chrono_literals;

// Odometry comes ten times a second or more, and a little late.
constexpr RobotClock::duration kRestLasts = 250ms;
constexpr std::size_t kMaxCommandBytes = 256;

}  // namespace

Base::Base(RestSpeeds rest) : rest_(rest) {
  for (const double speed : {rest.linear_m_s, rest.angular_rad_s}) {
    if (!std::isfinite(speed) || speed < 0) {
      throw std::invalid_argument("rest_speed and rest_turn_rate must be finite, and 0 or more");
    }
  }
}

void Base::add_odometry(RobotClock::time_point measured, double linear_m_s, double angular_rad_s) {
  const bool still = std::abs(linear_m_s) <= rest_.linear_m_s &&
                     std::abs(angular_rad_s) <= rest_.angular_rad_s &&
                     measured <= RobotClock::now();
  seen_at_rest_ = still ? measured : RobotClock::time_point::min();
}

bool Base::at_rest() noexcept {
  return seen_at_rest_.load() > std::max(told_to_move_, RobotClock::now() - kRestLasts);
}

void Base::send(const MotorCommand& command) noexcept {
  if (command.linear_m_s != 0 || command.angular_rad_s != 0) told_to_move_ = RobotClock::now();
  accept_by_ = command.accept_by;
  started_ = start_delivery(command);
}

std::optional<RobotClock::time_point> Base::left_at() noexcept {
  const auto delivered = started_ ? delivered_at() : std::nullopt;
  return delivered.value_or(std::max(RobotClock::now(), accept_by_ + 1us));
}

DescriptorBase::DescriptorBase(int fd, std::string format, bool obeys_deadlines, RestSpeeds rest)
    : Base(rest), format_(std::move(format)), obeys_deadlines_(obeys_deadlines) {
  std::array<char, kMaxCommandBytes> text{};
  std::size_t longest = 0;
  try {
    const RobotClock::time_point far = RobotClock::time_point::max();
    longest = print({-1000.0 / 3, -1000.0 / 3, far, far}, text);
  } catch (const fmt::format_error& error) {
    throw std::invalid_argument(
        fmt::format("format is wrong ({}); its fields are linear_m_s, angular_rad_s, valid_for_us, "
                    "valid_until_us and accept_by_us",
                    error.what()));
  }
  if (longest == 0 || longest > text.size()) {
    throw std::invalid_argument(fmt::format("format must give 1 to {} bytes", text.size()));
  }
  if (obeys_deadlines && (format_.find("{valid_until_us") == std::string::npos ||
                          format_.find("{accept_by_us") == std::string::npos)) {
    throw std::invalid_argument(
        "a controller that obeys deadlines needs valid_until_us and accept_by_us in the format");
  }
  struct stat file {};
  if (fstat(fd, &file) != 0 || S_ISREG(file.st_mode) || S_ISBLK(file.st_mode) ||
      (fcntl(fd, F_GETFL) & O_ACCMODE) == O_RDONLY) {
    throw std::invalid_argument("fd must be a device, a socket or a pipe that is open for writing");
  }
  is_pipe_ = S_ISFIFO(file.st_mode);
  fd_ = fcntl(fd, F_DUPFD_CLOEXEC, 0);
  if (fd_ < 0) throw std::system_error(errno, std::generic_category(), "cannot duplicate fd");
}

DescriptorBase::~DescriptorBase() { close(fd_); }

std::size_t DescriptorBase::print(const MotorCommand& command, std::span<char> text) const {
  const auto valid_for_us = (command.valid_until - RobotClock::now()).count();
  const auto valid_until_us = command.valid_until.time_since_epoch().count();
  const auto accept_by_us = command.accept_by.time_since_epoch().count();
  return fmt::format_to_n(text.data(), text.size(), fmt::runtime(format_),
                          fmt::arg("linear_m_s", command.linear_m_s),
                          fmt::arg("angular_rad_s", command.angular_rad_s),
                          fmt::arg("valid_for_us", valid_for_us),
                          fmt::arg("valid_until_us", valid_until_us),
                          fmt::arg("accept_by_us", accept_by_us))
      .size;
}

// Commands that piled up behind a stalled reader would reach it stale, so only one is ever queued.
// O_NONBLOCK would also change the program's own descriptor, and a drained one has room.
// NOLINTNEXTLINE(bugprone-exception-escape): the constructor has tried the format.
bool DescriptorBase::start_delivery(const MotorCommand& command) noexcept {
  std::array<char, kMaxCommandBytes> text{};
  const std::size_t size = print(command, text);
  pollfd room{.fd = fd_, .events = POLLOUT};
  if (size > text.size() || !drained() || poll(&room, 1, 0) != 1) return false;
  if (RobotClock::now() > command.accept_by) return false;
  const bool whole = std::cmp_equal(write(fd_, text.data(), size), size);
  written_at_ = RobotClock::now();
  return whole;
}

std::optional<RobotClock::time_point> DescriptorBase::delivered_at() noexcept {
  return drained() ? std::optional(written_at_) : std::nullopt;
}

// A device that has no queue leaves the count at zero.
bool DescriptorBase::drained() const {
  int queued = 0;
  ioctl(fd_, is_pipe_ ? FIONREAD : TIOCOUTQ, &queued);
  return queued == 0;
}

CallbackBase::CallbackBase(std::function<bool(const MotorCommand&)> deliver, RestSpeeds rest)
    : Base(rest), deliver_(std::move(deliver)) {
  sem_init(&wake_, 0, 0);
  const host::SignalsBlocked blocked;
  thread_ = std::thread([this] { run(); });
}

CallbackBase::~CallbackBase() {
  sem_post(&wake_);
  thread_.join();
  sem_destroy(&wake_);
}

bool CallbackBase::start_delivery(const MotorCommand& command) noexcept {
  if (busy_) return false;
  command_ = command;
  busy_ = true;
  sem_post(&wake_);
  return true;
}

std::optional<RobotClock::time_point> CallbackBase::delivered_at() noexcept {
  return busy_ ? std::nullopt : delivered_at_;
}

// A wake-up with no command is the destructor's.
void CallbackBase::run() {
  pthread_setname_np(pthread_self(), "leash-send");
  while (true) {
    if (sem_wait(&wake_) != 0) continue;
    if (!busy_) return;
    delivered_at_ = deliver_(command_) ? std::optional(RobotClock::now()) : std::nullopt;
    busy_ = false;
  }
}

}  // namespace leash::python
