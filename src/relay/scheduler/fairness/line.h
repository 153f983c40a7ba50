// The robots that wait for a turn, by when each is due.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <tuple>
#include <vector>

#include "relay/scheduler/fairness/shares.h"

namespace leash::relay {

class Line {
 public:
  struct Place {
    bool fresh = true;  // False if it only has its last turn's metre to finish. Those go first.
    Instant due;
    double turn_s = 0;
    double cut = 0;  // The share by which its turn could be cut.
    RobotLink* robot = nullptr;
  };

  // How hard the line presses on one turn.
  struct Pressure {
    Instant first_due = kNever;
    double stretch = 1;  // Of a turn: less while the line runs late, and more while it is early.
  };

  void clear() { places_.clear(); }
  void add(RobotLink& robot, const Rhythm& rhythm);
  // Sorts the line, and works out how late it will run behind these turns.
  void order(Instant now, std::span<RobotLink* const> driving);

  [[nodiscard]] Pressure pressure_on(const RobotLink& robot) const;
  [[nodiscard]] const std::vector<Place>& places() const { return places_; }
  // It would only creep, on servers for which a robot that can drive is overdue.
  [[nodiscard]] bool passes_over(const RobotLink& robot) const;

 private:
  // Those who wait for the same thing: Prospect::peers, and the site if that is over its plan, or
  // else the radio cell if that is full.
  using Rivals = std::tuple<std::uint64_t, const CustomerSite*, const RadioCell*>;
  static Rivals rivals_of(const RobotLink& robot) {
    const OnAir& air = robot.air;
    if (air.over_plan) return {robot.prospect.peers, air.site.get(), nullptr};
    return {robot.prospect.peers, nullptr, air.rationed ? air.cell.get() : nullptr};
  }

  std::vector<Place> places_;
  std::map<Rivals, Pressure> pressures_;
  std::uint64_t awaited_tiers_ = 0;
};

}  // namespace leash::relay
