#include "ros/base.h"

#include "ros/track.h"

namespace leash::ros {

Base::Base(const io::Clock& clock, const Participant& participant, const Settings& settings,
           Duration timeout)
    : clock_(clock),
      settings_(settings),
      timeout_(timeout),
      stops_(settings.stops.size()),
      driven_until_(clock.now() + timeout),
      writer_(participant, settings.command,
              settings.stamped ? geometry_msgs_msg_dds__TwistStamped__desc
                               : geometry_msgs_msg_dds__Twist__desc,
              guard::kCommandLife),
      publisher_(clock, [this](const guard::Command& command) { return write(command); }) {
  for (host::StopLatch& stop : stops_) stop.set(true);
}

void Base::set_odometry(Instant measured, bool at_rest) {
  seen_at_rest_ = at_rest ? measured : Instant::min();
}

guard::Senses Base::sense() {
  const Instant seen = seen_at_rest_;
  guard::Senses senses{.base_at_rest =
                           seen > driven_until_ && seen > clock_.now() - kOdometryReach};
  for (host::StopLatch& stop : stops_) senses.local_stop |= stop.take();
  return senses;
}

void Base::send(const guard::Command& command) {
  if (command.velocity != Velocity{}) driven_until_ = command.valid_until + timeout_;
  publisher_.send(command);
}

// The wall clock is read before the deadline is checked, so a command that is held up after the
// check shows its age in its stamp.
bool Base::write(const guard::Command& command) const {
  const WallTime wall = clock_.wall();
  if (clock_.now() > command.accept_by) return false;
  const auto seconds = std::chrono::floor<std::chrono::seconds>(wall);
  geometry_msgs_msg_dds__TwistStamped_ message{};
  message.header.stamp = {static_cast<std::int32_t>(seconds.time_since_epoch().count()),
                          static_cast<std::uint32_t>((wall - seconds) / 1ns)};
  message.header.frame_id = const_cast<char*>(settings_.frame_id.c_str());
  message.twist.linear.x = command.velocity.linear_um_s / 1e6;
  message.twist.angular.z = command.velocity.angular_urad_s / 1e6;
  return writer_.write(settings_.stamped ? static_cast<void*>(&message) : &message.twist);
}

}  // namespace leash::ros
