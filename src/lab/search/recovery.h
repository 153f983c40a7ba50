// Checks that a fleet drives again after its faults: one that stands still keeps every promise.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "lab/records/records.h"
#include "lab/scenario/scenario.h"

namespace leash::search {

inline constexpr Duration kFleetRecoversWithin = 2s;
inline constexpr Duration kEachRecoversWithin = 5s;

class Recovery {
 public:
  // `scenario` must outlive it, and each of its faults must end.
  Recovery(const lab::Scenario& scenario, const records::HostRecords& host);

  // Takes every robot, in order.
  void add(const records::RobotRecords& records);

  // A sentence, unless both of these hold. Within kFleetRecoversWithin, plans drive
  // at least half as many robots as want to move and the pool can keep going. If the pool can keep
  // all going, then within kEachRecoversWithin plans drive every robot that wants to move.
  [[nodiscard]] std::optional<std::string> shortfall() const;

 private:
  // From the end of the last fault on.
  struct Robot {
    Duration first_driven = Duration::max();
    Duration wants_until{};
  };

  const lab::Scenario& scenario_;
  Duration calm_from_;
  std::vector<Robot> robots_;
};

}  // namespace leash::search
