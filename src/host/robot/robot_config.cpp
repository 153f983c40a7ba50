#include "host/robot/robot_config.h"

#include "config/limits.h"

namespace leash::host {

RobotConfig read_robot_config(config::Table root) {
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

  // No default is safe: only the robot's builder knows what its base does when commands cease.
  config::Table limits = root.table("limits");
  limits.require("base_timeout_ms", "40");
  options.limits =
      config::read_limits(limits, limits.duration("base_timeout_ms", 0ms, {0, 60'000}));

  config::Table log = root.table("log");
  log.require("folder", R"("/var/lib/leash-robot")");
  config.log_folder = log.path("folder");
  return config;
}

}  // namespace leash::host
