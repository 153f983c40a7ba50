#include "host/robot/checked_base.h"

#include <algorithm>
#include <cmath>

namespace leash::host {
namespace {

std::int32_t to_micro(double speed) {
  return static_cast<std::int32_t>(std::clamp(speed, -2000.0, 2000.0) * 1e6);
}

}  // namespace

void CheckedBase::add_odometry(Instant measured, double linear_m_s, double angular_rad_s) {
  if (std::isnan(linear_m_s) || std::isnan(angular_rad_s)) return;
  const std::lock_guard lock(adding_);
  readings_.push(
      {std::min(measured, clock_.now()), {to_micro(linear_m_s), to_micro(angular_rad_s)}});
}

guard::Senses CheckedBase::sense() {
  if (clear_.exchange(false)) check_.clear_fault();
  readings_.consume_all(
      [this](const Reading& reading) { check_.on_odometry(reading.measured, reading.velocity); });
  guard::Senses senses = base_.sense();
  const std::optional<log::Hindrance::Reason> fault = check_.fault(clock_.now());
  // A stopped robot is often pushed, and the stop is then the better explanation.
  if (senses.local_stop && fault != log::Hindrance::BASE_OVERRAN) {
    stop_reason_ = base_.stop_reason();
  } else if (fault) {
    senses.local_stop = true;
    stop_reason_ = *fault;
  }
  senses.only_held = hold_.take() && !senses.local_stop;
  senses.local_stop |= senses.only_held;
  return senses;
}

void CheckedBase::send(const guard::Command& command) {
  base_.send(command);
  check_.on_command(clock_.now(), command.velocity);
}

}  // namespace leash::host
