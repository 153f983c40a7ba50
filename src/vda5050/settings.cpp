#include "vda5050/settings.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <numbers>

#include "vda5050/broker.h"
#include "vda5050/messages.h"

namespace leash::vda5050 {
namespace {

// The characters that the standard allows in a topic's levels.
bool is_plain(std::string_view text) {
  return !text.empty() && text.size() <= kMaxIdBytes &&
         text.find_first_not_of(
             "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789_.:-") == text.npos;
}

bool parse_url(BrokerSettings& broker) {
  std::string_view rest = broker.url;
  broker.tls = rest.starts_with("mqtts://");
  if (!broker.tls && !rest.starts_with("mqtt://")) return false;
  rest.remove_prefix(rest.find("//") + 2);
  if (rest.ends_with('/')) rest.remove_suffix(1);
  std::uint16_t port = broker.tls ? 8883 : 1883;
  if (const auto colon = rest.rfind(':'); colon != std::string_view::npos && !rest.ends_with(']')) {
    const auto [end, error] = std::from_chars(rest.begin() + colon + 1, rest.end(), port);
    if (error != std::errc() || end != rest.end()) return false;
    rest = rest.substr(0, colon);
  }
  if (rest.starts_with('[') && rest.ends_with(']')) rest = rest.substr(1, rest.size() - 2);
  broker.host = rest;
  broker.port = port;
  return port != 0 && is_plain(rest);
}

BrokerSettings read_broker(config::Table table) {
  const auto file = [&](std::string_view key) {
    std::filesystem::path path = table.path(key);
    if (!path.empty() && std::ifstream(path).peek() == EOF) {
      table.refuse(key, fmt::format("{} is empty, or this user cannot read it", path.string()));
    }
    return path;
  };
  table.require("broker", R"("mqtts://broker.example")");
  BrokerSettings broker{.url = table.text("broker"),
                        .ca_file = file("ca_file"),
                        .certificate_file = file("certificate_file"),
                        .key_file = file("key_file"),
                        .username = table.text("username")};
  if (!Broker::is_built()) {
    table.refuse("broker", "this build has no MQTT; build with -DLEASH_MQTT=ON");
  }
  if (table.has("broker") && !parse_url(broker)) {
    table.refuse("broker", R"(must be like "mqtts://HOST:8883", or "mqtt://HOST" for no TLS)");
  }
  for (const std::string_view key : {"ca_file", "certificate_file", "key_file"}) {
    if (table.has(key) && !broker.tls)
      table.refuse(key, "needs a broker that begins with mqtts://");
  }
  if (table.has("certificate_file")) table.require("key_file", R"("mqtt.key")");
  if (table.has("key_file")) table.require("certificate_file", R"("mqtt.crt")");
  if (table.has("password_file")) table.require("username", R"("picker-1")");
  std::getline(std::ifstream(file("password_file")), broker.password);
  if (broker.password.starts_with("\xEF\xBB\xBF")) broker.password.erase(0, 3);
  if (broker.password.ends_with('\r')) broker.password.pop_back();
  return broker;
}

// With no `sample`, it may name any values.
Template read_template(config::Table table, std::string_view key, const Template::Values* sample) {
  Template given{table.text(key)};
  if (!table.has(key)) return given;
  if (const Result<> sound = sample ? given.fill(*sample).map([](auto&&) {}) : given.check();
      !sound) {
    table.refuse(key, sound.error().message);
  }
  return given;
}

void read_templates(config::Table table, Settings& settings) {
  table.require("instruction", R"("drive to x={x} y={y}")");
  Template::Values node{{"x", 0.0}, {"y", 0.0}, {"node", "n"}, {"description", "d"}};
  settings.instruction = read_template(table, "instruction", &node);
  node["theta"] = 0.0;
  settings.instruction_with_theta = read_template(table, "instruction_with_theta", &node);
  for (config::Table action : table.tables("actions")) {
    action.require("type", R"("pick")");
    action.require("instruction", R"("pick up the {loadType}")");
    if (!settings.actions
             .emplace(action.text("type"), read_template(action, "instruction", nullptr))
             .second) {
      action.refuse("type", "is that of another action; remove one");
    }
  }
}

}  // namespace

std::string Settings::topic_prefix() const {
  return fmt::format("{}/v2/{}/{}/", interface, manufacturer, serial_number);
}

double Settings::top_m_s() const {
  return std::min(limits.top.linear_um_s, limits.linear.max_per_s) / 1e6;
}

Settings read_settings(config::Table table, const std::string& robot, const guard::Limits& limits) {
  Settings settings{.broker = read_broker(table), .serial_number = robot, .limits = limits};
  const auto level = [&](std::string_view key, std::string& value) {
    value = table.text(key, value);
    if (!is_plain(value) && (table.has(key) || !value.empty())) {
      table.refuse(key, fmt::format("must be 1 to {} of A-Z, a-z, 0-9 and _.:-", kMaxIdBytes));
    }
  };
  level("interface", settings.interface);
  level("manufacturer", settings.manufacturer);
  level("serial_number", settings.serial_number);
  settings.version =
      table.choice<std::string_view>("version", "2.1.0", {{"2.0.0", "2.0.0"}, {"2.1.0", "2.1.0"}});
  table.require("map_id", R"("floor-1")");
  settings.map_id = table.text("map_id");
  read_templates(table, settings);
  settings.ignored = table.texts("ignore");
  settings.state_every = table.duration("state_every_ms", settings.state_every, {100, 30'000});
  settings.series = table.text("series", settings.series);

  const auto number = [&](std::string_view key, double& value, config::Range range) {
    value = table.number(key, value, range);
  };
  number("node_tolerance_m", settings.node_tolerance_m, {0.01, 100});
  number("max_detour_m", settings.max_detour_m, {0.1, 100'000});
  number("theta_tolerance_rad", settings.theta_tolerance_rad, {0.01, std::numbers::pi});
  number("max_order_age_s", settings.max_order_age_s, {1, 1e10});
  number("battery_percent", settings.battery_percent, {0, 100});
  number("max_load_kg", settings.max_load_kg, {0, 100'000});
  // A fleet manager keeps vehicles apart by their size, so no default is safe.
  for (const std::string_view key : {"length_m", "width_m", "height_m"}) table.require(key, "0.8");
  number("length_m", settings.length_m, {0.01, 100});
  number("width_m", settings.width_m, {0.01, 100});
  number("height_m", settings.height_m, {0.01, 100});
  return settings;
}

std::string describe(const Settings& settings) {
  std::string text = fmt::format("  takes VDA 5050 {} orders on {}order, from {}{}\n",
                                 settings.version, settings.topic_prefix(), settings.broker.url,
                                 settings.broker.tls ? "" : ", with no TLS");
  if (!settings.ignored.empty()) {
    text += fmt::format("  ignores their {}\n", fmt::join(settings.ignored, ", "));
  }
  return text;
}

}  // namespace leash::vda5050
