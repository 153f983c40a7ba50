// Adds the robots' figures up into a report.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "lab/audit/fault_costs.h"
#include "lab/audit/figures.h"
#include "lab/audit/report.h"

namespace leash::audit {

class FleetSums {
 public:
  explicit FleetSums(const Run& run);

  // The result is the same in any order.
  void add(lab::NodeIndex robot, const Verdict& verdict, const Progress& progress,
           const PoolUse& use);
  Report finish() &&;

 private:
  struct Robot {
    std::int64_t progress_um = 0;
    Duration longest_wait{};
    Service service;
    std::map<std::string, Service> by_relay;
  };

  void finish_shares();
  void finish_costs();

  const Run& run_;
  const lab::Scenario& scenario_;
  Report report_;
  std::vector<Robot> robots_;
  Second total_;
  std::vector<Second> seconds_;
  std::vector<Duration> busy_by_second_;
  FaultCosts faults_;
  Duration busy_{};
  Duration wasted_{};
};

}  // namespace leash::audit
