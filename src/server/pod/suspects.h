// Which of one relay's robots go to the model alone, so that their frames spoil nobody's batch.
#pragma once

#include <algorithm>
#include <string>
#include <unordered_map>

#include "units/units.h"

namespace leash::server {

class Suspects {
 public:
  [[nodiscard]] bool goes_alone(Instant now, const std::string& robot) const {
    const auto known = answers_owed_.find(robot);
    return known == answers_owed_.end() ? now < wary_until_ : known->second > 0;
  }

  void on_answered(const std::string& robot) {
    int& owed = owed_by(robot);
    owed = std::max(0, owed - 1);
  }
  // Its call failed, perhaps for the GPU or for another row.
  void on_failed(const std::string& robot) {
    int& owed = owed_by(robot);
    owed = std::max(owed, kAnswersToExcuse);
  }
  // The frame was at fault. Robots that are new here may well send such frames too.
  void on_rejected(Instant now, const std::string& robot) {
    owed_by(robot) = kAnswersToClear;
    wary_until_ = now + kWaryFor;
  }

 private:
  static constexpr int kAnswersToExcuse = 2;
  static constexpr int kAnswersToClear = 32;
  static constexpr Duration kWaryFor = 10s;
  static constexpr std::size_t kMostRobots = 8192;

  int& owed_by(const std::string& robot) {
    if (answers_owed_.size() > kMostRobots) answers_owed_.clear();
    return answers_owed_[robot];
  }

  std::unordered_map<std::string, int> answers_owed_;
  Instant wary_until_ = Instant::min();
};

}  // namespace leash::server
