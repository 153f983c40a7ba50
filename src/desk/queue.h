// The robots that wait for a person, from the reports of all relays.
#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "units/units.h"
#include "wire/desk.pb.h"

namespace leash::desk {

struct Waiting {
  std::string robot;  // As Desk::watch() takes it.
  wire::Plea plea;
};

class Queue {
 public:
  static constexpr Duration kAskedEvery = 1s;

  // `prefix` goes before each robot's name.
  void on_report(Instant now, const std::string& prefix, const std::string& relay,
                 const wire::GazeReport& report) {
    reports_[{prefix, relay}] = {now, report};
  }

  // The longest wait is first. Absent while no relay answers.
  [[nodiscard]] std::optional<std::vector<Waiting>> list(Instant now) const {
    std::map<std::string, wire::Plea> pleas;
    bool is_known = false;
    for (const auto& [from, last] : reports_) {
      if (last.first < now - 3 * kAskedEvery) continue;
      is_known = true;
      for (const auto& one : last.second.queue()) pleas[from.first + one.robot()] = one.plea();
    }
    if (!is_known) return {};
    std::vector<Waiting> all;
    all.reserve(pleas.size());
    for (const auto& [robot, plea] : pleas) all.push_back({robot, plea});
    std::ranges::stable_sort(all, std::greater(), [](auto& one) { return one.plea.waited_s(); });
    return all;
  }

 private:
  std::map<std::pair<std::string, std::string>, std::pair<Instant, wire::GazeReport>> reports_;
};

}  // namespace leash::desk
