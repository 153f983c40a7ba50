// What each model version has done for one robot. A version may fail some robots and suit others.
#pragma once

#include <algorithm>
#include <cmath>
#include <string>
#include <utility>
#include <vector>

#include "relay/breaker.h"
#include "relay/plans/slip.h"

namespace leash::relay {

class Versions {
 public:
  struct Version {
    std::string name;
    Breaker breaker;
    Slip slip;
    Instant tried = Instant::min();  // By a trial.
    // The longer of its last two plans that could start. One short plan may only end a task.
    double plan_s = INFINITY;
    double last_plan_s = 0;

    void add_plan(double lasts_s) {
      plan_s = std::max(lasts_s, std::exchange(last_plan_s, lasts_s));
    }
  };

  [[nodiscard]] const Version& of(const std::string& name) const {
    static const Version* const kUntried = new Version;
    const auto found = std::ranges::find(known_, name, &Version::name);
    return found != known_.end() ? *found : *kUntried;
  }

  Version& operator[](const std::string& name) {
    const auto found = std::ranges::find(known_, name, &Version::name);
    if (found != known_.end()) return *found;
    if (known_.size() == kRemembered) {
      known_.erase(std::ranges::min_element(
          known_, {}, [](const Version& version) { return version.breaker.out(); }));
    }
    return known_.emplace_back(Version{.name = name});
  }

  [[nodiscard]] bool fails(const std::string& name) const { return of(name).breaker.out(); }

  // For that version's next path. The robot is where the last version's paths have left it, so the
  // count goes on from theirs, unless this version's own path is lost.
  Slip& slip_for(const std::string& name) {
    const Slip last = of(last_planner_).slip;
    Slip& slip = (*this)[name].slip;
    if (!slip.is_lost()) slip = last;
    return slip;
  }

  void on_plan_sent(const std::string& name) { last_planner_ = name; }

  void forget_paths() {
    for (Version& version : known_) version.slip = {};
  }

  void forgive() {
    for (Version& version : known_) version.breaker.forgive();
  }

 private:
  static constexpr std::size_t kRemembered = 8;

  std::vector<Version> known_;
  std::string last_planner_;
};

}  // namespace leash::relay
