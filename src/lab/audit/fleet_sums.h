// Adds the robots' figures up into a report.
#pragma once

#include <map>
#include <string>
#include <vector>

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
  // Whose robots a failover concerns.
  struct Victims {
    lab::NodeRange relays;
    lab::NodeRange robots;
  };

  void add_fault(const lab::Fault& fault, Duration at);
  void add_failovers(lab::NodeIndex robot, const Progress& progress, const PoolUse& use);
  void finish_shares();
  void finish_costs();

  const Run& run_;
  const lab::Scenario& scenario_;
  Report report_;
  std::vector<Robot> robots_;
  std::vector<Victims> victims_;  // One for each of the report's failovers.
  Second total_;
  std::vector<Second> seconds_;
  std::vector<Duration> busy_by_second_;
  std::int64_t trips_ = 0;
  std::int64_t stops_ = 0;
  Ride ride_;
  Duration busy_{};
  Duration wasted_{};
};

}  // namespace leash::audit
