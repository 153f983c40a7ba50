#include "host/robot/motors/checked_base.h"

#include <utility>

namespace leash::host {

CheckedBase::CheckedBase(const io::Clock& clock, MotorBase& base, OdometryTolerance tolerance,
                         Restraints& restraints, const std::string& how_to_clear_fault)
    : clock_(clock),
      base_(base),
      restraints_(restraints),
      overran_(restraints.add_flag(
          "base_overran",
          "the base's fault stands from before the restart; to clear it: " + how_to_clear_fault)),
      stops_slowly_(restraints.add_flag(
          "base_stops_slowly",
          "the base stopped too slowly before the restart; to clear that: " + how_to_clear_fault)),
      check_(tolerance) {}

void CheckedBase::add_odometry(Instant measured, double linear_m_s, double angular_rad_s) {
  const std::lock_guard lock(adding_);
  readings_.push({clock_.now(), measured, linear_m_s, angular_rad_s});
}

guard::Senses CheckedBase::sense() {
  readings_.consume_all([this](const Reading& reading) {
    check_.on_odometry(reading.arrived, reading.stamp, reading.linear_m_s, reading.angular_rad_s);
  });
  if (check_.take_overrun()) overran_.set(true);
  if (check_.take_slow_stops()) stops_slowly_.set(true);
  if (const auto stop = check_.take_stop()) timed_stops_.push(*stop);
  guard::Senses senses = base_.sense();
  seen_at_rest_ = senses.base_at_rest ? clock_.now() : kNever;
  const Restraints::InForce restraints = restraints_.take();
  senses.speed_limit_um_s = restraints.limit_um_s;
  senses.rim = restraints.rim;
  senses.pins = pins_;
  senses.local_stop |= restraints.awaits_stop_node;
  const bool overran = overran_.is_set();
  log::Reasons stops = senses.local_stop ? log::as_set(base_.stop_reason()) : 0;
  stops |= log::as_set(base_.other_reason());
  if (overran) stops |= log::as_set(log::Hindrance::BASE_OVERRAN);
  if (stops_slowly_.is_set()) stops |= log::as_set(log::Hindrance::BASE_STOPS_SLOWLY);
  if (restraints.stopped) stops |= log::as_set(log::Hindrance::LOCAL_STOP);
  if (restraints.held) stops |= log::as_set(log::Hindrance::HELD);
  stops_ = stops;
  stops_since_ |= stops;
  check_.set_may_be_moved(parked_ || (stops & log::as_set(log::Hindrance::LOCAL_STOP)) != 0);
  // A stopped robot is often pushed, and the stop is then the better explanation.
  if (stops_slowly_.is_set() && !overran) {
    senses.local_stop = true;
    stop_reason_ = log::Hindrance::BASE_STOPS_SLOWLY;
  } else if (senses.local_stop && !overran) {
    stop_reason_ = base_.stop_reason();
  } else if (overran || check_.astray(clock_.now())) {
    senses.local_stop = true;
    stop_reason_ = overran ? log::Hindrance::BASE_OVERRAN : log::Hindrance::BASE_ASTRAY;
  } else if (check_.unwatched()) {
    senses.local_stop = true;
    stop_reason_ = log::Hindrance::BASE_UNWATCHED;
  }
  if (restraints.stopped && !std::exchange(senses.local_stop, true)) {
    stop_reason_ = log::Hindrance::LOCAL_STOP;
  }
  if (restraints.unsaved) {
    senses.local_stop = true;
    stop_reason_ = log::Hindrance::RESTRAINT_UNSAVED;
  }
  senses.only_held = restraints.held && !senses.local_stop;
  senses.local_stop |= senses.only_held;
  return senses;
}

log::Hindrance::Reason CheckedBase::restrained_by() const {
  if (overran_.is_set()) return log::Hindrance::BASE_OVERRAN;
  if (stops_slowly_.is_set()) return log::Hindrance::BASE_STOPS_SLOWLY;
  const orders::Strictest strictest = restraints_.strictest();
  if (strictest.stopped) return log::Hindrance::LOCAL_STOP;
  if (strictest.limit_um_s == 0) return log::Hindrance::ZERO_SPEED_LIMIT;
  return strictest.held ? log::Hindrance::HELD : log::Hindrance::NONE;
}

void CheckedBase::send(const guard::Command& command) {
  base_.send(command);
  rested_at_ = command.velocity == Velocity{} ? seen_at_rest_ : kNever;
  if (command.velocity != Velocity{}) driven_at_ = clock_.now();
  if (!command.between_ticks) check_.on_command(clock_.now(), command.velocity, command.source);
}

}  // namespace leash::host
