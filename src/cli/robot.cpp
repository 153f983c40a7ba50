#include "cli/robot.h"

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
  const bool answers = robot.save_restraints() && robot.await_log();
  if (answers && robot.has_saved_all()) return Exit::kWell;
  host::warn(fmt::format(
      "the robot has stopped, but its disk {}; its last restraints and records may be lost",
      answers ? "has failed or is too slow" : "does not answer"));
  if (answers) return Exit::kNotKnown;
  robot.custodian().finish();
  std::exit(static_cast<int>(Exit::kNotKnown));
}

Result<Exit> show_any_robot(const host::RobotConfig& robot) {
  TRY(check_key_against_service("/var/lib/leash-robot.restraints", robot.membership));
  TRY(check_may_be_folder(robot.log_folder));
  TRY(host::check_folder(robot.log_folder, robot.options.declared.pretend_hardware));
  fmt::print("{}", host::describe(robot));
  return Exit::kWell;
}

Result<Exit> show_robot(const ros::BridgeConfig& config) {
  TRY(show_any_robot(config.robot));
  fmt::print("{}", ros::describe(config.ros, config.keeper));
  return Exit::kWell;
}

// A file does not say which kind of robot it is for.
Result<Exit> check_robot(const std::filesystem::path& file, bool obeys_deadlines) {
  const auto as_library = [&] { return host::load_config(file, host::read_deadline_robot_config); };
  if (obeys_deadlines) return as_library().and_then(show_any_robot);
  const Result<ros::BridgeConfig> bridge = host::load_config(file, ros::read_config);
  if (bridge) return show_robot(*bridge);
  const Result<host::RobotConfig> library = as_library();
  if (!library) return tl::unexpected(bridge.error());
  fmt::print("{}", host::describe(*library));
  return fail("{}. For a C++ or Python robot whose base obeys deadlines, add --obeys-deadlines",
              bridge.error().message);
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

host::RobotConfig read_bridged_robot(config::Table root) { return ros::read_config(root).robot; }

void add_robot(CLI::App& app) {
  add_base_test(app);
  const auto obeys = std::make_shared<bool>();
  add_node_command(app, "robot",
                   "Run a robot over ROS 2. SIGTERM brakes it to rest, and SIGHUP reloads its key.",
                   ros::read_config, run_robot,
                   [obeys](const std::filesystem::path& file) { return check_robot(file, *obeys); })
      .add_flag("--obeys-deadlines", *obeys,
                "Check the config for a C++ or Python robot whose base obeys deadlines")
      ->needs("--check");
}

}  // namespace leash::cli
