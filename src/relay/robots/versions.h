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

  void forgive() {
    for (Version& version : known_) {
      version.breaker.forgive();
      version.slip = {};
    }
  }

 private:
  static constexpr std::size_t kRemembered = 8;

  std::vector<Version> known_;
};

}  // namespace leash::relay
