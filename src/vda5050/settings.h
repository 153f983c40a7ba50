// The [vda5050] table of a robot's config.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "config/document.h"
#include "guard/limits.h"
#include "vda5050/template.h"

namespace leash::vda5050 {

struct BrokerSettings {
  std::string url;
  std::string host;
  int port = 0;
  bool tls = false;
  std::filesystem::path ca_file;  // Empty: the system's authorities.
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
  std::string username;
  std::string password;
};

struct Settings {
  BrokerSettings broker;
  std::string interface = "uagv";
  std::string version = "2.1.0";
  std::string manufacturer = "leash";
  std::string serial_number;
  std::string map_id;

  Template instruction;
  Template instruction_with_theta;                       // Empty: a node's theta is refused.
  std::map<std::string, Template, std::less<>> actions;  // By their actionType.
  std::vector<std::string> ignored;  // Fields and parameters that would otherwise be refused.
  double node_tolerance_m = 0.5;
  double max_detour_m = 2;
  double theta_tolerance_rad = 0.2;

  double max_order_age_s = 5;  // Also of a stopPause.
  Duration state_every = 1s;
  double battery_percent = 0;  // Until the robot's software tells.
  std::string series = "leash";
  double length_m = 0;
  double width_m = 0;
  double height_m = 0;
  double max_load_kg = 0;
  guard::Limits limits;

  // Such as "uagv/v2/leash/picker-1/".
  [[nodiscard]] std::string topic_prefix() const;
  [[nodiscard]] double top_m_s() const;
};

Settings read_settings(config::Table table, const std::string& robot, const guard::Limits& limits);
// Lines for an operator to check.
std::string describe(const Settings& settings);

}  // namespace leash::vda5050
