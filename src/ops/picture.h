// One picture of the whole fleet, from what its relays say round after round.
#pragma once

#include <deque>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "guard/units.h"
#include "ops/odometer.h"
#include "ops/survey.h"

namespace leash::ops {

using Json = nlohmann::ordered_json;

class Picture {
 public:
  // `now` rises from call to call, and `unix_s` only labels the history.
  void update(Instant now, double unix_s, Round round);

  [[nodiscard]] const Round& round() const { return round_; }
  // What `leash status --json` prints. docs/operating.md lists its keys.
  [[nodiscard]] Json status() const;
  // A list for each column, with the robots in the same order in each.
  [[nodiscard]] Json floor() const;
  [[nodiscard]] Json history() const;
  // Null if there is no such robot.
  [[nodiscard]] Json robot(const std::string& name) const;

 private:
  struct Robot {
    RobotState state;
    std::string relay;
    Instant heard;
    Instant listed;
  };
  struct Sample {
    Instant at;
    double unix_s = 0;
    Counts counts;
    double wait_max_s = 0;
    double wait_p50_s = 0;
    // Over the last few seconds. None until there are two samples, or nobody wants to move.
    std::optional<double> metres_per_s;
    std::optional<double> fresh_share;
  };

  void take_robot(Instant now, const std::string& relay, const RobotState& state);
  void add_sample(Instant now, double unix_s);
  [[nodiscard]] Json relays() const;
  [[nodiscard]] Json servers() const;
  [[nodiscard]] Json robots_in_trouble() const;

  Round round_;
  std::map<std::string, Robot> robots_;
  Odometer odometer_;
  std::deque<Sample> samples_;
};

}  // namespace leash::ops
