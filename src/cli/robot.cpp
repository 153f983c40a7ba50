#include "base/try.h"
#include "cli/node_command.h"
#include "host/signals.h"
#include "ros/bridge.h"

namespace leash::cli {
namespace {

Result<Exit> run_robot(const ros::BridgeConfig& config) {
  io::Loop loop;
  ros::Bridge bridge(loop, config, {});
  const host::Signals signals(
      loop, [&] { bridge.robot().shut_down(); }, [&] { return bridge.robot().reload_key(); });
  host::inform(fmt::format("robot {} started, in ROS 2 domain {}", config.robot.options.name,
                           config.ros.domain));
  loop.run();
  return Exit::kWell;
}

Result<Exit> show_robot(const ros::BridgeConfig& config) {
  const host::RobotConfig& robot = config.robot;
  TRY(host::check_folder(robot.log_folder, robot.options.declared.pretend_hardware));
  fmt::print("{}{}", host::describe(config.robot), ros::describe(config.ros, config.keeper));
  return Exit::kWell;
}

}  // namespace

void add_robot(CLI::App& app) {
  add_node_command(app, "robot",
                   "Run a robot over ROS 2. SIGTERM brakes it to rest, and SIGHUP reloads its key.",
                   ros::read_config, run_robot, show_robot);
}

}  // namespace leash::cli
