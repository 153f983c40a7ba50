#include "host/robot/robot_config.h"

#include <fmt/format.h>
#include <net/if.h>

#include <algorithm>
#include <cctype>
#include <cmath>

#include "base/quotes.h"
#include "config/limits.h"
#include "io/net/address.h"
#include "wire/routes/sessions.h"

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

PixelOptions read_pixels(config::Table table) {
  const auto read = [&](std::string_view key, int& value, config::Range range) {
    value = static_cast<int>(table.integer(key, value, range));
  };
  jpeg::Encoding best;
  read("width", best.width, {16, 4096});
  read("height", best.height, {16, 4096});
  read("quality", best.quality, {10, 100});
  PixelOptions options{best};
  read("least_quality", options.least_quality, {10, static_cast<double>(best.quality)});
  return options;
}

std::vector<std::string> read_cameras(config::Table root) {
  std::vector<std::string> cameras = root.texts("cameras");
  if (cameras.size() > Cameras::kMaxOthers) {
    root.refuse("cameras", fmt::format("may name at most {}", Cameras::kMaxOthers));
    return {};
  }
  const auto plain = [](unsigned char c) { return std::isalnum(c) != 0 || c == '_' || c == '-'; };
  for (const std::string& name : cameras) {
    if (name.empty() || name.size() > 64 || !std::ranges::all_of(name, plain) ||
        std::ranges::count(cameras, name) > 1) {
      root.refuse(
          "cameras",
          R"(must be different names, each 1 to 64 of A-Z, a-z, 0-9, _ and -, like ["wrist"])");
    }
  }
  return cameras;
}

// Either word lets a robot start, or drive, where a real one must not. So neither is the default.
// They are for simulators and tests (journal/whole-pictures.md, journal/pretend-hardware.md).
robot::Declared read_declared(config::Table root, const std::vector<std::string>& cameras) {
  const bool pretend = read_is_pretend(root);
  std::vector<std::string> rendered = root.texts("rendered_cameras");
  for (const std::string& name : rendered) {
    if (std::ranges::count(cameras, name) == 0) {
      root.refuse("rendered_cameras",
                  fmt::format("names {}, which is not in `cameras`", in_quotes(name)));
    }
  }
  if (root.choice("camera", pretend, {{"sensor", false}, {"rendered", true}})) {
    rendered = cameras;
    rendered.emplace(rendered.begin());
  }
  return {pretend, std::move(rendered)};
}

robot::Pin read_pin(config::Table root) {
  const auto version = [&](std::string_view key) {
    std::string name = root.text(key);
    if (name.size() > wire::kMaxNameBytes) {
      root.refuse(key, fmt::format("must be at most {} bytes", wire::kMaxNameBytes));
    }
    return name;
  };
  robot::Pin pin{version("model_version"), version("fallback_version")};
  if (pin.version.empty() && !pin.fallback.empty()) {
    root.refuse("fallback_version", "has no effect without model_version; set that, or remove it");
  }
  return pin;
}

std::string describe_base(const guard::BaseContract& base) {
  if (base.reads_stamps()) {
    return fmt::format("reads deadlines from stamps, and acts within {} ms", base.lag / 1ms);
  }
  if (base.timeout == 0ms) return "obeys deadlines";
  return fmt::format("times out after {} ms", base.timeout / 1ms);
}

std::string describe_tasks(const RobotConfig& config) {
  const RobotOptions& options = config.options;
  const wire::Identity& key = config.membership.key.claim.identity;
  const double most = key.site.empty() ? key.weight : std::max(1.0, key.weight);
  std::string text =
      fmt::format("  asks for a weight of {:g}, and its key allows {:g}\n",
                  options.priority > 0 ? std::min(options.priority, most) : most, most);
  if (options.declared.pretend_hardware) text += "  its hardware is pretend\n";
  for (const std::string& camera : options.declared.rendered_cameras) {
    text += fmt::format("  its {} camera is rendered, so a stuck picture would go unseen\n",
                        camera.empty() ? "main" : camera);
  }
  if (!config.pose_on_map) text += "  has no position, so an order for any area binds it\n";
  if (!config.require_real_time) text += "  runs even with no real-time priority\n";
  if (!options.pin.version.empty()) {
    text += fmt::format("  takes plans from model {}{}{}\n", options.pin.version,
                        options.pin.fallback.empty() ? " alone" : ", or else from ",
                        options.pin.fallback);
  }
  if (!options.cameras.empty()) {
    text += fmt::format("  each frame waits for the cameras {} too\n",
                        fmt::join(options.cameras, ", "));
  }
  return config.vda5050 ? text + describe(*config.vda5050) : text;
}

std::vector<std::string> read_interfaces(config::Table& root) {
  std::vector<std::string> names = root.texts("interfaces");
  if (names.size() > wire::kMaxInterfaces) {
    root.refuse("interfaces",
                fmt::format("lists {}; keep at most {}", names.size(), wire::kMaxInterfaces));
  }
  for (const std::string& name : names) {
    if (name.empty() || name.size() >= IF_NAMESIZE ||
        name.find_first_of(" /:,") != std::string::npos || io::parse_address(name + ":1")) {
      root.refuse(
          "interfaces",
          fmt::format(
              R"(has "{}", which is no name of an interface; write those that `ip link` shows, like ["wlan0", "wwan0"])",
              name));
    } else if (std::ranges::count(names, name) > 1) {
      root.refuse("interfaces", fmt::format(R"(lists "{}" twice; remove one)", name));
    }
  }
  return names;
}

}  // namespace

RobotConfig read_robot_config(config::Table root) {
  RobotConfig config = read_deadline_robot_config(root);
  // No default is safe: only the robot's builder knows what its base does when commands cease.
  config::Table limits = root.table("limits");
  limits.require("base_timeout_ms", "40");
  if (limits.has("base_timeout_ms") && config.options.limits.base.timeout == 0ms) {
    limits.refuse(
        "base_timeout_ms",
        "cannot be 0, since a command to this base carries no deadline that the base is said to "
        "obey; set the base's own timeout (on ROS, often cmd_vel_timeout) to about 40 ms, and "
        "write that here. If a program's base does obey deadlines, set obeys_deadlines, or derive "
        "it from DeadlineMotorBase");
  }
  config.options.limits = guard::without_deadlines(config.options.limits);
  if (config.vda5050) config.vda5050->limits = config.options.limits;
  return config;
}

RobotConfig read_deadline_robot_config(config::Table root) {
  RobotConfig config{.membership = read_membership(root, wire::Role::kRobot)};
  RobotOptions& options = config.options;
  options.name = config.membership.key.claim.identity.name;
  options.relays = config.membership.relays;
  config.interfaces = read_interfaces(root);

  options.pin = read_pin(root);
  options.priority = root.number("priority", 0, {0.01, 1'000});
  options.cameras = read_cameras(root);
  options.pixels = read_pixels(root.table("pixels"));
  if (root.has("wifi")) config.wifi = root.text("wifi");
  if (config.wifi.empty() || config.wifi.size() >= IFNAMSIZ) {
    root.refuse("wifi", R"(must be "auto", "off" or an interface's name, like "wlan0")");
  }
  if (!config.interfaces.empty() && config.wifi != "off") {
    const std::string& first = config.interfaces.front();
    if (config.wifi != "auto" && config.wifi != first) {
      root.refuse("wifi",
                  fmt::format(R"(must be the first of `interfaces`, "{}"; leave it out)", first));
    }
    config.wifi = first;
  }
  options.declared = read_declared(root, options.cameras);
  config.require_real_time = root.boolean("require_real_time", !options.declared.pretend_hardware);
  options.past_frames = {.count = static_cast<int>(root.integer("past_frames", 0, {0, 15})),
                         .apart = root.duration("past_frames_apart_ms", 0ms, {0, 1000})};

  options.limits = config::read_limits(root.table("limits"));
  config.odometry = read_odometry(root.table("odometry"));

  config::Table log = root.table("log");
  config.log_folder = log.folder("folder", R"("/var/lib/leash-robot")");
  config.custody = retention::read_custody_settings(log);
  config.custody.interfaces = config.interfaces;
  config.custody.clips.encoding = options.pixels.best;
  if (root.has("vda5050")) {
    config.vda5050 = vda5050::read_settings(root.table("vda5050"), options.name, options.limits);
  }
  config.pose_on_map = root.boolean("pose_on_map", config.pose_on_map);
  if (config.vda5050 && !config.pose_on_map) {
    root.refuse("vda5050",
                "needs a position on the fleet manager's map; give the robot a localised pose (on "
                "ROS, with odometry_topic), and write pose_on_map = true at the config's top");
  }
  return config;
}

std::optional<std::string> describe_top(const guard::Limits& limits) {
  if (limits.top == guard::Limits().top) return std::nullopt;
  return fmt::format(
      "plans are slowed to {:g} m/s and {:g} rad/s, so that the base's timeout and the brake leave "
      "20 ms of the 300 for late commands; to go faster, shorten the timeout or use a keeper",
      std::min(limits.top.linear_um_s, limits.linear.max_per_s) / 1e6,
      std::min(limits.top.angular_urad_s, limits.angular.max_per_s) / 1e6);
}

std::string describe(const RobotConfig& config) {
  const guard::Limits& limits = config.options.limits;
  const std::optional<std::string> top = describe_top(limits);
  const auto axis = [](const guard::AxisLimits& of, std::string_view unit) {
    return fmt::format("up to {1} {0}/s, rising by {2} and falling by {3} {0}/s^2", unit,
                       of.max_per_s / 1e6, of.accel_per_s2 / 1e6, of.brake_per_s2 / 1e6);
  };
  return fmt::format(
      "robot {}, joining at {}\n  plans start within {} ms of their frame, and expire after {} ms\n"
      "  drives {}\n  turns {}\n  the base {}\n{}  a lease that runs out {}\n{} "
      " "
      "{}\n",
      config.options.name, fmt::join(config.options.relays, ", "), limits.accept_within / 1ms,
      limits.expire_after / 1ms, axis(limits.linear, "m"), axis(limits.angular, "rad"),
      describe_base(limits.base), top ? "  " + *top + "\n" : "",
      limits.stop_within_um > 0
          ? fmt::format("may ease to a stop within {} m", limits.stop_within_um / 1e6)
          : "ends in the full brake",
      describe_tasks(config), describe(config.custody));
}

}  // namespace leash::host
