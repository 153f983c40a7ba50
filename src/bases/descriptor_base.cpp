#include "bases/descriptor_base.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <stdexcept>
#include <thread>
#include <utility>

#include "guard/limiter.h"
#include "host/robot/threads/real_time.h"

namespace leash::bases {
namespace {

using namespace std::chrono_literals;

// Odometry comes ten times a second or more, and a little late.
constexpr RobotClock::duration kRestLasts = 250ms;
constexpr RobotClock::duration kLookEvery = 500us;
// Deadlines gain digits as the computer runs.
constexpr RobotClock::duration kLongUptime = std::chrono::years(3);
// In millionths. The default rates change a speed by more in the 1 ms that P4 gives or takes.
constexpr std::int64_t kCoarsestResolution = 1000;

Instant instant_of(RobotClock::time_point time) { return Instant(time.time_since_epoch()); }

std::int32_t toward_zero(double speed, std::int64_t resolution) {
  return static_cast<std::int32_t>(std::llround(speed * 1e6) / resolution * resolution);
}

}  // namespace

DescriptorBase::DescriptorBase(int fd, std::string format, DescriptorOptions options)
    : format_(std::move(format)), options_(options), port_(fd), watcher_("leash-watch", [this] {
        while (!look() && RobotClock::now() < due_by_.load())
          std::this_thread::sleep_for(kLookEvery);
      }) {
  for (const double speed : {options.rest_speed, options.rest_turn_rate}) {
    if (!std::isfinite(speed) || speed < 0) {
      throw std::invalid_argument("rest_speed and rest_turn_rate must be finite, and 0 or more");
    }
  }
  check_format();
  check_rate();
  if (options.obeys_deadlines && !is_sent_deadlines()) {
    throw std::invalid_argument(
        "a controller that obeys deadlines needs valid_until_us and accept_by_us in the format");
  }
  linear_resolution_ = find_resolution(&MotorCommand::linear_m_s);
  angular_resolution_ = find_resolution(&MotorCommand::angular_rad_s);
  if (!options.obeys_deadlines && !port_.shows_delivery()) {
    throw std::invalid_argument(
        "stale commands could pile up unseen behind this descriptor, as on any pty, UDP or TCP; "
        "use a keeper, a serial port, a pipe or a Unix socket, or have the controller obey "
        "valid_until_us and accept_by_us, and set obeys_deadlines");
  }
  host::run_urgently(watcher_.handle());  // If that is refused, the motor loop says so.
}

void DescriptorBase::check_format() const {
  std::size_t longest = 0;
  try {
    const RobotClock::time_point far = RobotClock::time_point::max();
    longest = print({-1000.0 / 3, -1000.0 / 3, far, far}, {});
  } catch (const fmt::format_error& error) {
    throw std::invalid_argument(
        fmt::format("format is wrong ({}); its fields are linear_m_s, angular_rad_s, valid_for_us, "
                    "valid_until_us and accept_by_us",
                    error.what()));
  }
  if (longest == 0 || longest > Port::kMaxBytes) {
    throw std::invalid_argument(fmt::format("format must give 1 to {} bytes", Port::kMaxBytes));
  }
}

std::int64_t DescriptorBase::find_resolution(double MotorCommand::*speed) const {
  const auto line_for = [&](double value) {
    MotorCommand command;
    command.*speed = value;
    std::array<char, Port::kMaxBytes> text{};
    return std::string(text.data(), std::min(print(command, text, {}), text.size()));
  };
  for (std::int64_t digit = 1; digit <= kCoarsestResolution; digit *= 10) {
    if (line_for(1 + static_cast<double>(digit) / 1e6) != line_for(1)) return digit;
  }
  throw std::invalid_argument(
      "format must give both speeds to three decimals or more, or its steps would be too hard; "
      "write {linear_m_s:.3f} and {angular_rad_s:.3f}");
}

// Linux does not count what an adapter's own buffer holds, so a backlog there cannot be seen.
void DescriptorBase::check_rate() const {
  const std::optional<SerialRate> rate = port_.serial_rate();
  if (!rate) return;
  const RobotClock::time_point now(kLongUptime);
  const RobotClock::time_point until = now + guard::kCommandLife;
  const std::size_t bytes = print({-1.234567, -1.234567, until, until}, {}, now);
  const std::int64_t needed = rate->needed_for(bytes, guard::kLongestStall);
  if (rate->baud >= needed) return;
  throw std::invalid_argument(fmt::format(
      "at {} baud, a command of {} bytes cannot reach the controller within {} ms, and stale ones "
      "could pile up; set the port and the controller to {} baud or more, or shorten the format",
      rate->baud, bytes, guard::kLongestStall / 1ms, needed));
}

void DescriptorBase::add_odometry(RobotClock::time_point measured, double linear_m_s,
                                  double angular_rad_s) {
  const bool still = std::abs(linear_m_s) <= options_.rest_speed &&
                     std::abs(angular_rad_s) <= options_.rest_turn_rate;
  const std::lock_guard lock(adding_);
  const Instant now = instant_of(RobotClock::now());
  const auto admitted = gate_.admit(now, instant_of(measured), linear_m_s, angular_rad_s);
  if (!still) seen_at_rest_ = RobotClock::time_point::min();
  if (!admitted) return;
  odometry_.beat(now);
  if (still) seen_at_rest_ = RobotClock::time_point(admitted->time_since_epoch());
}

bool DescriptorBase::at_rest() noexcept {
  return seen_at_rest_.load() > std::max(told_to_move_, RobotClock::now() - kRestLasts);
}

void DescriptorBase::send(const MotorCommand& command) noexcept {
  if (command.linear_m_s != 0 || command.angular_rad_s != 0) told_to_move_ = RobotClock::now();
  accept_by_ = command.accept_by;
  started_ = start_delivery(command);
}

std::optional<RobotClock::time_point> DescriptorBase::left_at() noexcept {
  const auto delivered = started_ ? delivered_at() : std::nullopt;
  return delivered.value_or(std::max(RobotClock::now(), accept_by_ + 1us));
}

void DescriptorBase::cancel_stale(const guard::Limits& limits) noexcept {
  const Duration until_rest = limits.base.timeout + guard::time_to_stop(limits, written_);
  if (RobotClock::now() > written_at_.load() + until_rest && may_be_queued()) queue_zero();
}

Duration DescriptorBase::unseen_wait() const noexcept {
  return options_.obeys_deadlines ? 0us : usual_wait() + kLookEvery;
}

bool DescriptorBase::may_be_cut_off() const noexcept {
  return !port_.shows_reader() && odometry_.overdue(instant_of(RobotClock::now()));
}

bool DescriptorBase::is_sent_deadlines() const {
  return format_.find("{valid_until_us") != std::string::npos &&
         format_.find("{accept_by_us") != std::string::npos;
}

std::size_t DescriptorBase::print(const MotorCommand& command, std::span<char> text,
                                  RobotClock::time_point now) const {
  const auto valid_for_us = (command.valid_until - now).count();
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

// The format would round to the nearest, and so could pass a limit.
// NOLINTNEXTLINE(bugprone-exception-escape): the constructor has tried the format.
bool DescriptorBase::write(MotorCommand command) noexcept {
  const Velocity speeds{toward_zero(command.linear_m_s, linear_resolution_),
                        toward_zero(command.angular_rad_s, angular_resolution_)};
  command.linear_m_s = speeds.linear_um_s / 1e6;
  command.angular_rad_s = speeds.angular_urad_s / 1e6;
  std::array<char, Port::kMaxBytes> text{};
  const std::size_t size = print(command, text);
  if (size > text.size() || RobotClock::now() > command.accept_by) return false;
  if (!port_.write({text.data(), size})) return false;
  written_ = speeds;
  return true;
}

// A flush could cut the stale command in mid-number, and would drop the program's own bytes.
void DescriptorBase::queue_zero() noexcept {
  if (options_.obeys_deadlines || written_ == Velocity{}) return;
  const RobotClock::time_point until = RobotClock::now() + guard::kCommandLife;
  write({0, 0, until, until});
}

// The queue may also hold what the program itself wrote.
bool DescriptorBase::may_be_queued() noexcept {
  return port_.shows_delivery() && !look() && !port_.drained();
}

// Commands that piled up behind a stalled reader would reach it stale, so only a zero is ever
// queued behind one. Where the queue cannot be seen, the controller discards them.
bool DescriptorBase::start_delivery(const MotorCommand& command) noexcept {
  if (may_be_queued()) {
    if (command.linear_m_s == 0 && command.angular_rad_s == 0) queue_zero();
    return false;
  }
  if (!write(command)) return false;
  due_by_ = command.accept_by;
  written_at_ = RobotClock::now();
  if (port_.shows_delivery() && !look()) watcher_.wake();
  return true;
}

std::optional<RobotClock::time_point> DescriptorBase::delivered_at() noexcept {
  if (port_.holds_back()) return std::nullopt;
  if (!port_.shows_delivery()) return written_at_;
  if (!look()) return std::nullopt;
  // A controller that polls always takes a while, and no ramp could make up for that. So only what
  // exceeds the usual wait counts.
  const RobotClock::duration usual = usual_wait();
  const RobotClock::time_point written_at = written_at_;
  const RobotClock::duration wait = seen_empty_.load() - written_at;
  waits_[deliveries_++ % waits_.size()] = wait;
  return written_at + std::max(wait - usual, RobotClock::duration::zero());
}

// The second longest of the last.
RobotClock::duration DescriptorBase::usual_wait() const noexcept {
  auto longest = waits_;
  std::ranges::nth_element(longest, longest.begin() + 1, std::greater());
  return longest[1];
}

// True once the last command has been seen to leave in time. Either thread may call it. The next
// is written only after `due_by`, so it is never taken for this one.
bool DescriptorBase::look() noexcept {
  const RobotClock::time_point due_by = due_by_;
  const RobotClock::time_point written_at = written_at_;
  RobotClock::time_point known = seen_empty_;
  if (known < written_at && port_.drained()) {
    const RobotClock::time_point now = RobotClock::now();
    if (now <= due_by) seen_empty_.compare_exchange_strong(known, now);
  }
  return seen_empty_.load() >= written_at;
}

}  // namespace leash::bases
