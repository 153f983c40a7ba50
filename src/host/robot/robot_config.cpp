#include "host/robot/robot_config.h"

#include <fmt/format.h>

#include <cmath>

#include "config/limits.h"

namespace leash::host {
namespace {

OdometryTolerance read_odometry(config::Table table) {
  const auto noise = [&](std::string_view key, std::int32_t fallback) {
    return static_cast<std::int32_t>(
        std::lround(table.number(key, fallback / 1e6, {0.01, 100}) * 1e6));
  };
  const OdometryTolerance usual;
  return {table.duration("lag_ms", usual.lag, {20, FollowingCheck::kMaxLag / 1ms}),
          {noise("speed_noise", usual.noise.linear_um_s),
           noise("turn_rate_noise", usual.noise.angular_urad_s)}};
}

}  // namespace

RobotConfig read_robot_config(config::Table root) {
  RobotConfig config = read_deadline_robot_config(root);
  // No default is safe: only the robot's builder knows what its base does when commands cease.
  root.table("limits").require("base_timeout_ms", "40");
  return config;
}

RobotConfig read_deadline_robot_config(config::Table root) {
  RobotConfig config{.membership = read_membership(root, wire::Role::kRobot)};
  RobotOptions& options = config.options;
  options.name = config.membership.key.claim.identity.name;
  options.relays = config.membership.relays;

  options.model_version = root.text("model_version");
  if (options.model_version.size() > wire::kMaxNameBytes) {
    root.refuse("model_version", fmt::format("must be at most {} bytes", wire::kMaxNameBytes));
  }
  options.past_frames = {.count = static_cast<int>(root.integer("past_frames", 0, {0, 15})),
                         .apart = root.duration("past_frames_apart_ms", 0ms, {0, 1000})};

  config::Table limits = root.table("limits");
  options.limits =
      config::read_limits(limits, limits.duration("base_timeout_ms", 0ms, {0, 60'000}));
  config.odometry = read_odometry(root.table("odometry"));

  config::Table log = root.table("log");
  log.require("folder", R"("/var/lib/leash-robot")");
  config.log_folder = log.path("folder");
  config.keeper = retention::read_keeper_settings(log);
  return config;
}

std::string describe(const RobotConfig& config) {
  const guard::Limits& limits = config.options.limits;
  const auto axis = [](const guard::AxisLimits& of, std::string_view unit) {
    return fmt::format("up to {1} {0}/s, rising by {2} and falling by {3} {0}/s^2", unit,
                       of.max_per_s / 1e6, of.accel_per_s2 / 1e6, of.brake_per_s2 / 1e6);
  };
  return fmt::format(
      "robot {}, joining at {}\n  plans start within {} ms of their frame, and expire after {} ms\n"
      "  drives {}\n  turns {}\n  the base times out after {} ms\n  {}\n",
      config.options.name, fmt::join(config.options.relays, ", "), limits.accept_within / 1ms,
      limits.expire_after / 1ms, axis(limits.linear, "m"), axis(limits.angular, "rad"),
      limits.base_timeout / 1ms, describe(config.keeper));
}

}  // namespace leash::host
