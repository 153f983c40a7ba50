#include "ros/base.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "ros/track.h"

namespace leash::ros {
namespace {

// The config's base_timeout_ms.
Duration longest_hold(const BridgeConfig& config) {
  const guard::BaseContract& base = config.robot.options.limits.base;
  return base.timeout + config.ros.stamp_timeout + base.lag;
}

}  // namespace

// The driver may have died just after the reading, and left the wheels to time out and brake.
bool surely_agree(Speeds told, Speeds read, Duration age, const host::RobotConfig& config) {
  const guard::Limits& limits = config.options.limits;
  const double braking_s = to_seconds(std::max(age + kTickPeriod - limits.base.timeout, 0us));
  const auto agree = [&](double Speeds::*axis, const guard::AxisLimits& most, double noise) {
    const double lost = std::min(std::abs(read.*axis), braking_s * most.brake_per_s2 / 1e6);
    return std::abs(told.*axis - read.*axis) + lost <= noise / 1e6;
  };
  return agree(&Speeds::linear_m_s, limits.linear, config.odometry.noise.linear_um_s) &&
         agree(&Speeds::angular_rad_s, limits.angular, config.odometry.noise.angular_urad_s);
}

Base::Base(const io::Clock& clock, const BridgeConfig& config, host::MotorBase* keeper)
    : clock_(clock),
      config_(config),
      keeper_(keeper),
      told_(config.robot.odometry.lag / kTickPeriod + 1, Velocity{}),
      driven_until_(clock.now() + longest_hold(config)),
      publisher_(clock, [this](const guard::Command& command) { return write(command); }) {
  stop_.set(true);
}

void Base::set_writer(const TopicWriter* writer) {
  const std::lock_guard lock(writing_);
  writer_ = writer;
  subscribers_met_ = 0;
}

void Base::stop(log::Hindrance::Reason reason) {
  stop_reason_ = reason;
  stop_.set(true);
}

void Base::allow_until(Instant until) {
  allowed_until_ = until;
  stop_.set(false);
}

void Base::set_odometry(Instant measured, Speeds speeds, bool at_rest) {
  linear_m_s_ = speeds.linear_m_s;
  angular_rad_s_ = speeds.angular_rad_s;
  seen_at_rest_ = at_rest ? measured : Instant::min();
  seen_moving_ = at_rest ? Instant::min() : measured;
}

// One that takes its dead self's port gets commands before it is known to subscribe. That death
// shows in odometry, which falls silent, or if another node gives it, falls behind.
void Base::on_node() {
  const auto lags = [](double read_per_s, std::int32_t told, std::int32_t noise) {
    return std::abs(read_per_s) * 1e6 < 0.5 * told - noise;  // As in FollowingCheck.
  };
  const Velocity told = slowest_told_;
  const Velocity noise = config_.robot.odometry.noise;
  if (odometry_.has_skipped(clock_.now()) ||
      lags(linear_m_s_, told.linear_um_s, noise.linear_um_s) ||
      lags(angular_rad_s_, told.angular_urad_s, noise.angular_urad_s)) {
    ++newcomers_;
  }
}

guard::Senses Base::sense() {
  const Instant now = clock_.now();
  const bool stopped = stop_.take();
  const bool lapsed = !stopped && now > allowed_until_.load();
  if (lapsed) stop_reason_ = log::Hindrance::STOP_SOURCE_LOST;
  if (keeper_) {
    guard::Senses senses = keeper_->sense();
    if (senses.local_stop && !stopped && !lapsed) stop_reason_ = keeper_->stop_reason();
    senses.local_stop |= stopped || lapsed;
    return senses;
  }
  // Commands wait for a base that is paused, and nothing in a Twist shows it how old they are.
  const bool silent = !config_.ros.stamped && odometry_.overdue(now);
  if (silent && !stopped && !lapsed) stop_reason_ = log::Hindrance::BASE_UNWATCHED;
  const Instant seen = seen_at_rest_;
  return {.base_at_rest =
              seen > driven_until_ && seen > now - kOdometryReach && now >= matched_by_.load(),
          .local_stop = stopped || lapsed || silent,
          .takes_renewals = config_.ros.stamp_timeout > 0ms};
}

void Base::send(const guard::Command& command) {
  if (keeper_) return keeper_->send(command);
  if (command.velocity != Velocity{}) {
    driven_until_ = command.valid_until + longest_hold(config_);
  }
  publisher_.send(command);
  if (command.between_ticks) return;
  told_.push_back(command.velocity);
  Velocity slowest{INT32_MAX, INT32_MAX};
  for (const auto [linear, angular] : told_) {
    slowest = {std::min(slowest.linear_um_s, std::abs(linear)),
               std::min(slowest.angular_urad_s, std::abs(angular))};
  }
  slowest_told_ = slowest;
}

bool Base::write(const guard::Command& command) {
  const std::lock_guard lock(writing_);
  if (writer_ == nullptr) return false;
  const Speeds speeds{command.velocity.linear_um_s / 1e6, command.velocity.angular_urad_s / 1e6};
  // A new subscriber may be the base itself, where only a recorder was listening. If the command
  // would be a jump for it, it counts as late, and so does each of the brake that follows.
  const std::uint32_t met = writer_->subscribers().total_count + newcomers_;
  const bool moves = command.velocity != Velocity{};
  if (moves &&
      (clock_.now() < matched_by_.load() || (met != subscribers_met_ && !moves_at(speeds))))
    return false;
  constexpr Duration kTimeToMatch = 500ms;
  if (std::exchange(subscribers_met_, met) != met && !moves)
    matched_by_ = clock_.now() + kTimeToMatch;

  // The wall clock is read before the deadline is checked, so a command that is held up after the
  // check shows its age in its stamp, and a stall between the two only makes the stamp older.
  WallTime wall = clock_.wall();
  const Instant now = clock_.now();
  if (now > command.accept_by) return false;
  const Duration timeout = config_.ros.stamp_timeout;
  if (timeout > 0ms) wall += command.valid_until - now - timeout;
  const auto seconds = std::chrono::floor<std::chrono::seconds>(wall);
  TwistStamped message{};
  message.header.stamp = {static_cast<std::int32_t>(seconds.time_since_epoch().count()),
                          static_cast<std::uint32_t>((wall - seconds) / 1ns)};
  message.header.frame_id = const_cast<char*>(config_.ros.frame_id.c_str());
  message.twist.linear.x = speeds.linear_m_s;
  message.twist.angular.z = speeds.angular_rad_s;
  return writer_->write(config_.ros.stamped ? static_cast<void*>(&message) : &message.twist);
}

bool Base::moves_at(Speeds speeds) const {
  const Instant now = clock_.now();
  if (seen_at_rest_.load() > now - kOdometryReach) {
    return speeds.linear_m_s == 0 && speeds.angular_rad_s == 0;
  }
  const Instant seen = seen_moving_;
  return seen > now - kOdometryReach &&
         surely_agree(speeds, {linear_m_s_, angular_rad_s_}, now - seen, config_.robot);
}

}  // namespace leash::ros
