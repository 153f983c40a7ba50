// Which of one relay's robots go to the model alone, so that their frames spoil nobody's batch.
#pragma once

#include <algorithm>
#include <string>
#include <unordered_map>
#include <utility>

#include "units/units.h"

namespace leash::server {

class Suspects {
 public:
  [[nodiscard]] bool goes_alone(Instant now, const std::string& robot) const {
    const auto known = robots_.find(robot);
    if (known == robots_.end()) return now < wary_until_;
    return known->second.answers_owed > 0 || now < known->second.guilty_until;
  }
  // Its frames' failures say nothing of a GPU.
  [[nodiscard]] bool is_guilty(Instant now, const std::string& robot) const {
    const auto known = robots_.find(robot);
    return known != robots_.end() && now < known->second.guilty_until;
  }

  void on_answered(const std::string& robot) {
    int& owed = of(robot).answers_owed;
    owed = std::max(0, owed - 1);
  }
  // Its call failed, perhaps for the GPU or for another row.
  void on_failed(const std::string& robot) { of(robot).answers_owed = kAnswersToExcuse; }
  // By a GPU that answers other frames. Robots that are new here may well send such frames too.
  void on_rejected(Instant now, const std::string& robot) {
    on_failed(robot);
    if (std::exchange(of(robot).was_rejected, true)) of(robot).guilty_until = now + kWaryFor;
    wary_until_ = now + kWaryFor;
  }

 private:
  static constexpr int kAnswersToExcuse = 2;
  static constexpr Duration kWaryFor = 5s;
  static constexpr std::size_t kMostRobots = 8192;

  struct Robot {
    int answers_owed = 0;
    bool was_rejected = false;
    Instant guilty_until = Instant::min();
  };

  Robot& of(const std::string& robot) {
    if (robots_.size() > kMostRobots) robots_.clear();
    return robots_[robot];
  }

  std::unordered_map<std::string, Robot> robots_;
  Instant wary_until_ = Instant::min();
};

}  // namespace leash::server
