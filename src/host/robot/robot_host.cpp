#include "host/robot/robot_host.h"

#include <utility>

#include "host/entropy.h"

namespace leash::host {
namespace {

constexpr Duration kDiskLookPeriod = 5s;

}  // namespace

RobotHost::RobotHost(io::Loop& loop, wire::Network& network, io::Disk& disk, MotorBase& base,
                     RobotOptions options, io::Warn warn)
    : loop_(loop),
      base_(base),
      timer_(loop, [this] { control()->on_timer(now()); }),
      doorbell_(loop, [this] { control()->on_doorbell(); }),
      control_(*this, network, std::move(options), BootId{entropy()}, entropy(), std::move(warn)) {
  log_thread_.insist([this, &disk] { log_.emplace(disk, io::kernel_boot()); });
  disk_timer_.set(loop_.clock().now() + kDiskLookPeriod);
  leave();
}

void RobotHost::look_at_disk() {
  log_thread_.insist([this] {
    loop_.post([this, outcome = log_->look()] {
      control_.on_log_space(outcome);
      disk_timer_.set(now() + kDiskLookPeriod);
    });
  });
}

void RobotHost::leave() {
  timer_.set(control_.next_timer());
  if (control_.done()) loop_.stop();
}

guard::TickGrid RobotHost::start_ticks(const guard::Limits& limits,
                                       std::optional<Instant> a_capture,
                                       const MotorLoop::Cuts& cuts) {
  return ticks_.emplace(loop_.clock(), limits, a_capture, base_, cuts, doorbell_).grid();
}

void RobotHost::append(log::Batch batch) {
  log_thread_.insist([this, batch = std::move(batch)]() mutable {
    log_->append(std::move(batch), [this](const LogLoop::Outcome& outcome) {
      loop_.post([this, outcome] { control()->on_log_done(outcome); });
    });
  });
}

}  // namespace leash::host
