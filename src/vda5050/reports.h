// What a vehicle publishes.
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "base/time.h"
#include "vda5050/vehicle.h"

namespace leash::vda5050 {

struct Report {
  std::string topic;
  std::string text;
  int qos = 0;
  bool retained = false;
};

enum class Connection : std::uint8_t { kOnline, kOffline, kBroken };

// Of a message on `connection`.
bool says_broken(std::string_view text);

// It numbers each topic's messages.
class Reports {
 public:
  explicit Reports(const Settings& settings) : settings_(settings) {}

  Report state(WallTime time, const Vehicle& vehicle, const Facts& facts);
  Report factsheet(WallTime time);
  Report connection(WallTime time, Connection state);

 private:
  Report finish(const std::string& topic, WallTime time, nlohmann::json& body);

  const Settings& settings_;
  std::map<std::string, std::uint32_t> sent_;
};

}  // namespace leash::vda5050
