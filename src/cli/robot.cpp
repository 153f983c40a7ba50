#include "base/try.h"
#include "cli/node_command.h"
#include "host/signals.h"
#include "io/thread.h"
#include "ros/bench_base.h"
#include "ros/bridge.h"

namespace leash::cli {
namespace {

Result<Exit> run_robot(const ros::BridgeConfig& config) {
  io::run_ordinarily();  // DDS's threads would inherit a priority.
  io::Loop loop;
  ros::Bridge bridge(loop, config, {});
  const host::Signals signals(
      loop, [&] { bridge.robot().shut_down(); }, [&] { return bridge.robot().reload_key(); });
  host::inform(fmt::format("robot {} started, in ROS 2 domain {}", config.robot.options.name,
                           config.ros.domain));
  loop.run();
  host::DeployedRobot& robot = bridge.robot();
  robot.custodian().begin_last_call();
  bridge.finish();
  robot.close_fleet_link();
  if (robot.save_restraints() && robot.await_log()) return Exit::kWell;
  host::warn(
      "the robot has stopped, but its disk does not answer; its last restraints and records may be "
      "lost");
  robot.custodian().finish();
  std::exit(static_cast<int>(Exit::kWell));
}

Result<Exit> show_robot(const ros::BridgeConfig& config) {
  const host::RobotConfig& robot = config.robot;
  TRY(check_may_be_folder(robot.log_folder));
  TRY(host::check_folder(robot.log_folder, robot.options.declared.pretend_hardware));
  fmt::print("{}{}", host::describe(config.robot), ros::describe(config.ros, config.keeper));
  return Exit::kWell;
}

// A file does not say which kind of robot it is for.
Error show_library_robot(const std::filesystem::path& file, Error refusal) {
  if (const auto config = host::load_config(file, host::read_deadline_robot_config)) {
    fmt::print("{}", host::describe(*config));
    refusal.message += ". A C++ or Python robot whose base obeys deadlines takes the file as it is";
  }
  return refusal;
}

struct BaseTestFlags {
  std::filesystem::path config;
  int trials = 10;
};

Result<Exit> test_base(const BaseTestFlags& flags) {
  const ros::BridgeConfig config = TRY(host::load_config(flags.config, ros::read_config_to_test));
  io::run_ordinarily();
  fmt::print("{}", TRY(ros::test_base(config, flags.trials)));
  return Exit::kWell;
}

void add_base_test(CLI::App& app) {
  const auto flags = std::make_shared<BaseTestFlags>();
  CLI::App& command = add_command(
      app, "base-test", "Drive the wheels while you hold a key, and measure how the base stops",
      app.get_name() + " base-test /etc/leash/robot.toml", [flags] { return test_base(*flags); });
  command.add_option("CONFIG", flags->config, "The robot's config file")->required();
  command.add_option("--trials", flags->trials, "Stops from top speed, on each axis")
      ->capture_default_str();
}

}  // namespace

void add_robot(CLI::App& app) {
  add_base_test(app);
  add_node_command(app, "robot",
                   "Run a robot over ROS 2. SIGTERM brakes it to rest, and SIGHUP reloads its key.",
                   ros::read_config, run_robot, show_robot, "Show what the config says, and exit",
                   show_library_robot);
}

}  // namespace leash::cli
