// What each of a scenario's faults cost the robots. docs/audit.md defines the figures.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "lab/audit/figures.h"
#include "lab/audit/report.h"

namespace leash::audit {

class FaultCosts {
 public:
  explicit FaultCosts(const lab::Scenario& scenario);

  // The result is the same in any order.
  void add(lab::NodeIndex robot, const Progress& progress, const PoolUse& use);
  // Sets the report's faults and failovers.
  void finish(Report& report) &&;

 private:
  struct Account {
    FaultMark mark;
    lab::NodeRange robots;                 // Those that it can touch.
    std::optional<lab::NodeRange> relays;  // For a failover: those that are lost.
    const lab::Fault* fault = nullptr;
    Failover failover;
    // Faults that began while it was in force and had settled. They bear their own cost.
    std::vector<std::size_t> inner;
    Duration usual_from{};
    std::vector<std::size_t> usual_seconds;  // What its seconds are compared with.
    std::int64_t usual_um = 0;
    std::int64_t progress_um = 0;
  };

  void open_account(const lab::Fault& fault, Duration at);
  void add_failover(Account& account, const Progress& progress, const PoolUse& use) const;
  // Those of its inner faults must be known.
  [[nodiscard]] std::optional<double> metres_lost(const Account& account) const;
  // The whole seconds from the fault until the fleet has had time to recover.
  [[nodiscard]] Span seconds_of(const FaultMark& fault) const;

  const lab::Scenario& scenario_;
  std::vector<Account> accounts_;  // In order of time.
};

}  // namespace leash::audit
