// What the robots were seen to do around a scenario's faults. docs/audit.md defines the figures.
#pragma once

#include <optional>
#include <vector>

#include "lab/audit/figures/figures.h"

namespace leash::audit {

class FaultCosts {
 public:
  explicit FaultCosts(const lab::Scenario& scenario);

  // The result is the same in any order.
  void add(lab::NodeIndex robot, const Progress& progress, const PoolUse& use);
  // Sums over the robots, for each second of the run.
  [[nodiscard]] const std::vector<Second>& fleet_seconds() const { return seconds_; }
  // Sets the report's faults, orders, spells and failovers, but for their metres lost.
  void finish(Report& report) &&;

 private:
  struct Charge {
    FaultMark mark;
    const lab::Fault* fault = nullptr;
    lab::NodeRange robots;                 // Those that it can touch.
    std::optional<lab::NodeRange> relays;  // For a failover: those that are lost.
    Failover failover;
  };

  // Returns the fault with which the lapse begins and ends, if there is one.
  const Charge* charge(lab::NodeIndex robot, Span lapse);
  void add_failover(Charge& charge, const Progress& progress, const std::vector<Lapse>& lapses,
                    const PoolUse& use) const;
  void add_to_spells(lab::NodeIndex robot, Span lapse, const Charge* cause);
  // Over those of the run's whole seconds. None if there are none.
  [[nodiscard]] std::optional<double> pace(std::int64_t from_s, std::int64_t to_s) const;
  [[nodiscard]] std::optional<double> pace_before(const SpellMark& spell) const;

  const lab::Scenario& scenario_;
  std::vector<Charge> charges_;  // In order of time.
  std::vector<SpellMark> spells_;
  std::vector<Second> seconds_;
};

}  // namespace leash::audit
