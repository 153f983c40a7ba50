// The robots that wait for a person, from the reports of all relays.
#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "units/units.h"
#include "wire/desk.pb.h"

namespace leash::desk {

using RelaysBySite = std::map<std::string, std::vector<std::string>>;

struct Waiting {
  std::string robot;  // As Desk::watch() takes it.
  wire::Plea plea;
};

class Queue {
 public:
  static constexpr Duration kAskedEvery = 1s;

  void on_report(Instant now, const std::string& site, const std::string& relay,
                 const wire::GazeReport& report) {
    reports_[{site, relay}] = {now, report};
  }

  // The longest wait is first. In place of an empty list it gives none, unless every relay answers.
  [[nodiscard]] std::optional<std::vector<Waiting>> list(Instant now,
                                                         const RelaysBySite& relays) const {
    std::map<std::string, wire::Plea> pleas;
    bool is_whole = true;
    for (const auto& [site, names] : relays) {
      is_whole &= !names.empty();
      for (const std::string& relay : names) {
        const auto last = reports_.find({site, relay});
        if (last == reports_.end() || last->second.first < now - 3 * kAskedEvery) {
          is_whole = false;
          continue;
        }
        for (const auto& one : last->second.second.queue())
          pleas[(relays.size() > 1 ? site + '/' : "") + one.robot()] = one.plea();
      }
    }
    if (pleas.empty() && !is_whole) return {};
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
