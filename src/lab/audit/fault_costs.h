// What each of a scenario's faults cost the robots. docs/audit.md defines the figures.
#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "lab/audit/figures.h"

namespace leash::audit {

using Seconds = std::vector<Second>;  // Sums over some robots, for each second of a run.

struct Comparison {
  std::vector<std::size_t> usual;
  Span struck;  // Whole seconds.
};

// In metres of the whole fleet's route. `part` is of the robots that were struck.
double shortfall_m(const Comparison& comparison, const Seconds& part, const Seconds& fleet);
// Whether robots took turns in the usual seconds.
bool pool_was_short(const Comparison& comparison, const Seconds& fleet);
// Whether they did so in nearly each of those and of the seconds after the fault, which are many.
bool pool_stayed_short(const Comparison& comparison, const Seconds& fleet);

// A robot that was held up does everything later, so it has lost only what it would drive in as
// much time after the run's end.
struct Delay {
  Duration whole{};
  Duration driving{};  // The part in which it would not rest.
};
Delay delay_of(const Comparison& comparison, const Progress& progress, const lab::RobotGroup& group,
               Duration end);

class FaultCosts {
 public:
  explicit FaultCosts(const lab::Scenario& scenario);

  // The result is the same in any order.
  void add(lab::NodeIndex robot, const Progress& progress, const PoolUse& use);
  [[nodiscard]] const Seconds& fleet_seconds() const { return parts_.front().seconds; }
  // Sets the report's faults and failovers.
  void finish(Report& report) &&;

 private:
  // Robots that some fault can touch. The first part is the whole fleet.
  struct Part {
    lab::NodeRange robots;
    Seconds seconds;
  };
  struct Charge {
    FaultMark mark;
    const lab::Fault* fault = nullptr;
    std::size_t part = 0;
    std::optional<lab::NodeRange> relays;  // For a failover: those that are lost.
    Failover failover;
    // Later faults that began while it was in force, and bear their own cost.
    std::vector<std::size_t> inner;
    std::vector<std::size_t> rivals;  // Others whose cost its own takes in.
    Duration usual_from{};
    Comparison comparison;
    Delay delay;                 // Summed over its robots.
    std::vector<double> lost_m;  // For each part that lies within its own.
  };

  void open_charge(const lab::Fault& fault, Duration at);
  // Returns the lapses that no fault of the robot itself accounts for.
  std::vector<Lapse> charge_lapses(lab::NodeIndex robot, const std::vector<Lapse>& lapses);
  void add_failover(Charge& charge, const Progress& progress, const std::vector<Lapse>& lapses,
                    const PoolUse& use) const;
  // Those of its inner faults must be known.
  [[nodiscard]] double metres_lost(const Charge& charge, std::size_t part) const;
  // Of its shortfall, what is still lost at the run's end.
  [[nodiscard]] double lasting_share(const Charge& charge) const;
  [[nodiscard]] bool has_basis(const Charge& charge) const;
  [[nodiscard]] bool is_sure(const Charge& charge, double luck_m) const;
  [[nodiscard]] bool lies_in(std::size_t part, std::size_t whole) const;

  const lab::Scenario& scenario_;
  std::vector<Part> parts_;
  std::vector<Charge> charges_;  // In order of time.
};

}  // namespace leash::audit
