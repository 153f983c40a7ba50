#include "host/robot/robot_host.h"

#include "host/entropy.h"

namespace leash::host {

RobotHost::RobotHost(io::Loop& loop, wire::Network& network, io::Disk& disk, MotorBase& base,
                     RobotOptions options, Warn warn)
    : loop_(loop),
      base_(base),
      timer_(loop, [this] { enter()->on_timer(now()); }),
      doorbell_(loop, [this] { enter()->on_doorbell(); }),
      log_(loop, disk, [this](const LogLoop::Outcome& outcome) { enter()->on_log_done(outcome); }),
      control_(*this, network, std::move(options), BootId{entropy()}, entropy(), std::move(warn)) {
  leave();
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

}  // namespace leash::host
