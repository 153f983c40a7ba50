#include "library/motors.h"

#include <mutex>
#include <stdexcept>
#include <utility>

namespace leash {

// Each robot gets its base anew, so that the base's thread ends with it, and runs in the process
// that the robot does. A keeper needs no more than its config.
struct NativeBase::Recipe {
  bool is_keeper = true;
  io::Descriptor fd;  // The program may close its own.
  std::string format;
  DescriptorOptions options;
  std::mutex mutex;
  std::weak_ptr<bases::DescriptorBase> in_use;
};

NativeBase keeper_base() { return NativeBase(std::make_shared<NativeBase::Recipe>()); }

NativeBase descriptor_base(int fd, std::string format, DescriptorOptions options) {
  const bases::DescriptorBase trial(fd, format, options);
  auto recipe = std::make_shared<NativeBase::Recipe>();
  recipe->is_keeper = false;
  recipe->fd = io::Descriptor(fcntl(fd, F_DUPFD_CLOEXEC, STDERR_FILENO + 1));
  recipe->format = std::move(format);
  recipe->options = options;
  return NativeBase(std::move(recipe));
}

Setup set_up(const std::filesystem::path& config, MotorBase& base) {
  return {or_throw(host::load_config(config, host::read_robot_config)), &base};
}

Setup set_up(const std::filesystem::path& config, DeadlineMotorBase& base) {
  return {or_throw(host::load_config(config, host::read_deadline_robot_config)), &base};
}

guard::BaseContract::Kind kind_of(const NativeBase::Recipe& recipe) {
  using enum guard::BaseContract::Kind;
  if (recipe.is_keeper) return kKeeper;
  return recipe.options.obeys_deadlines ? kDeadlines : kTimeout;
}

Setup set_up(const std::filesystem::path& config, NativeBase::Recipe& recipe, bool is_measured) {
  if (recipe.is_keeper) {
    auto [robot, keeper] = or_throw(host::load_config(config, bases::read_keeper_robot_config));
    return {.config = std::move(robot), .keeper = std::move(keeper)};
  }
  const std::lock_guard lock(recipe.mutex);
  if (!recipe.in_use.expired()) throw std::invalid_argument("another robot is driving this base");
  // make_shared() would pass over the class's own `new`, which is what spares it from forks.
  const std::shared_ptr<bases::DescriptorBase> base =
      std::make_unique<bases::DescriptorBase>(recipe.fd.number(), recipe.format, recipe.options);
  recipe.in_use = base;
  const auto read = recipe.options.obeys_deadlines || !is_measured
                        ? host::read_deadline_robot_config
                        : host::read_robot_config;
  return {or_throw(host::load_config(config, read)), base.get(), base};
}

Motors::Motors(io::Loop& loop, const Setup& setup, const host::Voice& voice,
               std::function<void(const bases::Reckoning&)> on_odometry)
    : descriptor(setup.descriptor),
      keeper(setup.keeper ? std::make_unique<bases::DeployedKeeper>(loop, *setup.keeper,
                                                                    setup.config.options.limits,
                                                                    voice, std::move(on_odometry))
                          : nullptr),
      own_(setup.own),
      limits_(setup.config.options.limits),
      lost_(limits_) {}

guard::Senses Motors::sense() {
  guard::Senses senses = keeper ? keeper->base().sense()
                                : guard::Senses{.base_at_rest = own_->at_rest(),
                                                .takes_renewals = own_->takes_renewals()};
  log::Hindrance::Reason reason = stop_reason_;
  if (senses.local_stop) reason = keeper->base().stop_reason();
  if (descriptor) {
    descriptor->cancel_stale(limits_);
    senses.unseen_wait = descriptor->unseen_wait();
    senses.local_stop = descriptor->may_be_cut_off();
    if (senses.local_stop) reason = log::Hindrance::BASE_UNWATCHED;
  }
  if (stop.take()) {
    senses.local_stop = true;
    reason = log::Hindrance::LOCAL_STOP;
  }
  stop_reason_ = reason;
  return senses;
}

void Motors::send(const guard::Command& command) {
  if (keeper) return keeper->base().send(command);
  own_->send({.linear_m_s = command.velocity.linear_um_s / 1e6,
              .angular_rad_s = command.velocity.angular_urad_s / 1e6,
              .valid_until = RobotClock::time_point(command.valid_until.time_since_epoch()),
              .accept_by = RobotClock::time_point(command.accept_by.time_since_epoch()),
              .renewal = command.between_ticks});
  lost_.note_sent(command);
}

// A descriptor sees its own queue. A base that is at rest gets the guard's zeros.
void Motors::on_silent_tick() {
  const Instant now(RobotClock::now().time_since_epoch());
  if (descriptor || !lost_.needs_zero(now, *this) || own_->at_rest()) return;
  send({.valid_until = now + guard::kCommandLife});
}

std::optional<Instant> Motors::left_at() {
  if (keeper) return keeper->base().left_at();
  const auto left = own_->left_at();
  return left ? std::optional(Instant(left->time_since_epoch())) : std::nullopt;
}

}  // namespace leash
