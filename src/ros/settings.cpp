#include "ros/settings.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstdlib>
#include <regex>
#include <string_view>

namespace leash::ros {
namespace {

// Above this, DDS's port numbers pass 65,535.
constexpr std::uint32_t kMaxDomain = 232;
constexpr std::size_t kMaxTopicBytes = 247;

bool is_full_name(const std::string& name) {
  static const std::regex form("(/[A-Za-z_][A-Za-z_0-9]*)+");
  return name.size() <= kMaxTopicBytes && std::regex_match(name, form);
}

class TopicNames {
 public:
  explicit TopicNames(config::Table table) : table_(table) {
    std::string space = table.text("namespace");
    if (space.ends_with('/')) space.pop_back();
    if (!space.empty()) prefix_ = resolve("namespace", space) + "/";
  }

  std::string read(std::string_view key, std::string_view fallback) {
    return resolve(key, table_.text(key, fallback));
  }

  std::string resolve(std::string_view key, const std::string& name) {
    std::string full = name.starts_with('/') ? name : prefix_ + name;
    if (!is_full_name(full)) {
      table_.refuse(key, fmt::format("\"{:.100}\" is not a ROS name: write letters, digits and _, "
                                     "in parts split by /, none starting with a digit",
                                     name));
    }
    return full;
  }

  [[nodiscard]] bool is_in_own_space(const std::string& full) const {
    return prefix_ != "/" && full.starts_with(prefix_);
  }

 private:
  config::Table table_;
  std::string prefix_ = "/";
};

std::uint32_t read_domain(config::Table table) {
  if (table.has("domain_id")) return table.integer("domain_id", 0, {0, kMaxDomain});
  const char* variable = std::getenv("ROS_DOMAIN_ID");
  const std::string_view text = variable != nullptr && *variable != '\0' ? variable : "0";
  std::uint32_t domain = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), domain);
  if (error != std::errc() || end != text.end() || domain > kMaxDomain) {
    table.refuse("domain_id", fmt::format("is absent, and ROS_DOMAIN_ID=\"{:.100}\" is not a whole "
                                          "number from 0 to {}",
                                          text, kMaxDomain));
  }
  return domain;
}

Settings read_settings(config::Table table, const std::vector<std::string>& cameras) {
  Settings settings{.domain = read_domain(table)};
  settings.discovery = table.choice("discovery", settings.discovery,
                                    {{"loopback", Discovery::kLoopback},
                                     {"localhost", Discovery::kLocalhost},
                                     {"subnet", Discovery::kSubnet}});
  TopicNames names(table);
  settings.raw_images =
      table.choice("image_type", false, {{"CompressedImage", false}, {"Image", true}});
  const std::string image = settings.raw_images ? "image_raw" : "image_raw/compressed";
  settings.image = names.read("image_topic", image);
  for (const std::string& camera : cameras) {
    std::string usual = fmt::format("{}/{}", camera, image);
    std::ranges::replace(usual, '-', '_');
    settings.views[camera] =
        names.resolve("camera_topics", table.table("camera_topics").text(camera, usual));
  }
  settings.image_stamp_lag =
      table.duration("image_stamp_lag_ms", settings.image_stamp_lag, {0, 400});
  settings.odometry = names.read("odometry_topic", "odom");
  settings.instruction = names.read("instruction_topic", "leash/instruction");
  settings.task = names.read("task_topic", "leash/task");
  settings.task_status = names.read("task_status_topic", "leash/task_status");
  settings.task_list = names.read("task_list_topic", "leash/task_list");
  settings.answer = names.read("answer_topic", "leash/answer");
  settings.model = names.read("model_topic", "leash/model");
  settings.radio = names.read("radio_topic", "leash/radio");
  settings.battery = names.read("battery_topic", "battery_state");
  settings.mark = names.read("mark_topic", "leash/mark");
  settings.help = names.read("help_topic", "leash/ask_for_help");
  settings.speed_limit = names.read("speed_limit_topic", "speed_limit");
  settings.command = names.read("command_topic", "cmd_vel");
  const bool apart =
      table.has("domain_id") || settings.domain != 0 || names.is_in_own_space(settings.command);
  if (settings.discovery == Discovery::kSubnet && !apart) {
    table.refuse("discovery",
                 "is \"subnet\", on which robots that share a domain and topics drive each other's "
                 "motors; give this one its own domain_id or namespace, or write domain_id = 0 if "
                 "no other robot can be on its network");
  }
  settings.stops = table.has("stop_topics") ? table.texts("stop_topics")
                                            : std::vector<std::string>{"leash/stop"};
  for (std::string& stop : settings.stops) stop = names.resolve("stop_topics", stop);
  settings.release = names.read("release_topic", "leash/release");
  settings.hold = names.read("hold_topic", "leash/hold");
  settings.state = names.read("state_topic", "leash/state");
  settings.stamped = table.choice("command_type", true, {{"TwistStamped", true}, {"Twist", false}});
  settings.frame_id = table.text("frame_id", settings.frame_id);
  settings.rest_m_s = table.number("rest_speed", settings.rest_m_s, {0, 0.05});
  settings.rest_rad_s = table.number("rest_turn_rate", settings.rest_rad_s, {0, 0.1});
  return settings;
}

// What the bench test measures beyond the controller's own timeout is how late the base acts.
void read_stamp_timeout(config::Table table, BridgeConfig& config) {
  constexpr std::string_view kKey = "cmd_vel_timeout_ms";
  const bool has_limiter = table.boolean("base_limiter", false);
  if (!table.has(kKey)) return;
  const Duration timeout = table.duration(kKey, guard::kCommandLife, {40, 280});
  guard::Limits& limits = config.robot.options.limits;
  if (config.keeper) return table.refuse(kKey, "does not apply to a keeper; remove it");
  if (!config.ros.stamped) {
    return table.refuse(kKey, R"(needs command_type = "TwistStamped"; set that, or remove it)");
  }
  config.ros.stamp_timeout = timeout;
  if (limits.base.timeout == 0ms) return;  // That has been refused, or is yet to be measured.
  if (limits.base.timeout <= timeout) {
    return table.refuse(kKey,
                        "must be below base_timeout_ms, which also counts the controller's period "
                        "and the motor driver; measure that with `leash base-test`");
  }
  // A stamp is one deadline, so the controller takes a command that comes after it began to brake.
  if (!has_limiter) {
    return table.refuse(
        kKey, fmt::format("needs the controller's own limiter, or a late command jerks the wheels; "
                          "have it speed up by {:g} m/s^2 and {:g} rad/s^2, and brake by {:g} and "
                          "{:g}, as docs/ros.md shows, and then write base_limiter = true in [ros]",
                          limits.linear.accel_per_s2 / 1e6, limits.angular.accel_per_s2 / 1e6,
                          limits.linear.brake_per_s2 / 1e6, limits.angular.brake_per_s2 / 1e6));
  }
  limits = guard::with_stamped_deadlines(limits, limits.base.timeout - timeout);
}

std::string publish_once(const std::string& topic, std::string_view type, std::string_view yaml) {
  return fmt::format("ros2 topic pub --once --keep-alive 4 {} {} '{{{}}}'", topic, type, yaml);
}

}  // namespace

std::string release_command(const Settings& settings, std::string_view what) {
  return publish_once(settings.release, "std_msgs/msg/String", fmt::format("data: {}", what));
}

std::string how_to_lift_by_name(const Settings& settings) {
  return fmt::format("read its \"release\" on {}, and send that on {}", settings.state,
                     settings.release);
}

namespace {

BridgeConfig read_config_with(config::Table root, host::RobotConfig (*read_robot)(config::Table)) {
  BridgeConfig config;
  if (root.has("keeper")) {
    std::tie(config.robot, config.keeper) = bases::read_keeper_robot_config(root);
  } else {
    config.robot = read_robot(root);
  }
  config.ros = read_settings(root.table("ros"), config.robot.options.cameras);
  read_stamp_timeout(root.table("ros"), config);
  if (config.keeper && !root.table("ros").has("odometry_topic")) config.ros.odometry.clear();
  if (config.robot.pose_on_map && config.ros.odometry.empty()) {
    root.refuse("pose_on_map",
                "cannot be true of a pose that is reckoned from a keeper's speeds; set "
                "odometry_topic in [ros] to a localised source, or remove this");
  }
  config.robot.how_to = {
      .lift_limit =
          publish_once(config.ros.speed_limit, "nav2_msgs/msg/SpeedLimit", "speed_limit: 0"),
      .lift_hold = publish_once(config.ros.hold, "std_msgs/msg/Bool", "data: false"),
      .clear_fault = release_command(config.ros, "fault"),
      .lift_others = how_to_lift_by_name(config.ros)};
  return config;
}

}  // namespace

BridgeConfig read_config(config::Table root) {
  return read_config_with(root, host::read_robot_config);
}

BridgeConfig read_config_to_test(config::Table root) {
  return read_config_with(root, host::read_deadline_robot_config);
}

std::string describe(const Settings& settings, const std::optional<bases::KeeperSettings>& keeper) {
  constexpr std::array kRanges{"loopback", "this computer", "the subnet"};
  std::string text =
      fmt::format("ROS 2 domain {}, on {}\n  images from {}, taken {} ms before their stamps\n",
                  settings.domain, kRanges.at(static_cast<std::size_t>(settings.discovery)),
                  settings.image, settings.image_stamp_lag / 1ms);
  for (const auto& [camera, topic] : settings.views) {
    text += fmt::format("  images of {} from {}\n", camera, topic);
  }
  const std::initializer_list<std::pair<std::string_view, std::string>> topics{
      {"odometry from", settings.odometry},
      {"instructions from", settings.instruction},
      {"tasks from", settings.task + ", and their states to " + settings.task_status},
      {"the list of tasks to", settings.task_list},
      {"answers to", settings.answer},
      {"model pins from", settings.model},
      {"its radio cell from", settings.radio},
      {"marks from", settings.mark},
      {"calls for help from", settings.help},
      {"speed limits from", settings.speed_limit},
      {"holds from", settings.hold},
      {"stops from", fmt::format("[{}]", fmt::join(settings.stops, ", "))},
      {"releases from", settings.release},
      {"what stands to", settings.state},
      {settings.stamped ? "TwistStamped to" : "Twist to", keeper ? "" : settings.command},
      {"commands to", keeper ? bases::describe(*keeper) : ""}};
  for (const auto& [what, topic] : topics) {
    if (!topic.empty()) text += fmt::format("  {} {}\n", what, topic);
  }
  return text;
}

}  // namespace leash::ros
