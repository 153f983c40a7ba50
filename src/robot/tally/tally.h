// What the motors have been told, and what kept them still, summed for heartbeats.
#pragma once

#include <complex>
#include <cstdint>
#include <optional>

#include "guard/signals.h"
#include "log/record.pb.h"
#include "robot/tally/timesheet.h"
#include "robot/tally/version_tally.h"

namespace leash::robot {

// Distances are commanded ones, forward or back, less those that the wheels are known not to
// follow. Counts run from the boot.
//
// The robot does not know where its instruction leads, so it takes its present heading for the way
// there. Its advance is the distance made good along that heading, taken a metre at a time.
struct Tally {
  using Reason = log::Hindrance::Reason;

  Velocity top;               // The fastest that the robot is ever commanded.
  bool gets_nowhere = false;  // By its position, whatever the wheels do.
  std::uint64_t driven_um = 0;
  std::uint64_t advanced_um = 0;  // Under this instruction.
  // For its next metre. Only time in which it has a task and is free to move counts. Parking ends
  // the wait, and a new instruction ends the part of it before the robot last moved.
  Duration waited{};
  Duration unplanned{};  // For which it has been free to move, and no plan has driven it.
  Duration halted{};
  // Troubles that come and go. Each stands until there is progress, or the robot parks.
  Reason recurring_halt = log::Hindrance::NONE;  // A jam, or any that has come twice.
  Reason last_failure = log::Hindrance::NONE;    // Why its last try brought no plan.
  std::optional<Instant> held_since;
  std::uint64_t ticks = 0;
  std::uint64_t wanting_ticks = 0;
  std::uint64_t fresh_ticks = 0;
  std::uint64_t missed_ticks = 0;
  std::uint64_t plans = 0;
  FrameNumber last_plan{};
  Timesheet timesheet;
  VersionTally versions;
  std::uint64_t timed_stops = 0;  // From odometry.
  Duration last_stop{};
  Duration slowest_stop{};

  void begin_instruction();
  // What keeps plans away from now on: a reason of its own, or else its relay's.
  void on_hindrance(Reason own, Reason relays);
  // `relays` is the reason that its relay gives at this moment.
  void add(Instant tick_start, const guard::Report& report, bool wanting, Reason relays,
           std::int32_t overstated_um_s = 0);

 private:
  void pass(Duration time, const guard::Report& report, bool wanting);
  void advance(Velocity velocity);
  void end_wait();

  std::complex<double> since_metre_m_;  // Ahead and to the left, as the robot now faces.
  std::uint64_t unproven_um_ = 0;       // Commanded since the wheels last failed to follow.
  std::uint64_t driven_at_fault_um_ = 0;
  Duration stood_{};  // The part of the wait since it last moved.
  Duration parked_{};
  Reason halt_ = log::Hindrance::NONE;
  Reason last_fault_ = log::Hindrance::NONE;  // Since its last metre.
};

}  // namespace leash::robot
