// What became of each tick on which the robot wanted to move, and whether it creeps.
#pragma once

#include <array>
#include <cstdint>

#include "base/hysteresis.h"
#include "log/record.pb.h"
#include "robot/tally/pace.h"
#include "wire/robot.pb.h"

namespace leash::robot {

// A robot creeps once it has fallen well behind a share of the speed that its plans ask for, over
// the time in which it has its turn, and until it has made most of that up. The worse a crawl is,
// the sooner it shows. journal/green-needs-evidence.md has the measurements.
class Timesheet {
 public:
  using Reason = log::Hindrance::Reason;

  // It could not have had a plan until now, so its next one may take a second to come.
  void start_afresh();
  // Its last troubles are too long ago to say anything of its next task.
  void forget();

  // Each takes one tick. `speed` is the one commanded, as a share of the robot's top speed.
  void add_driven(bool new_plan, double speed);
  void add_idle(double speed);  // It is parked or held.
  void add_halted(double speed);
  // `relays` is the reason that its relay gives at this moment, if any.
  void add_unplanned(Reason relays, double speed);

  // Whether fill() would tell of a crawl or a failure.
  [[nodiscard]] bool troubled() const { return creeping_.on() || owed_ > 0; }
  void fill(wire::Telemetry& telemetry) const;

 private:
  using Ticks = std::array<std::uint64_t, wire::Spent::Use_ARRAYSIZE>;

  // In ticks at the speed that plans ask for.
  static constexpr double kCreepsAt = 45;
  static constexpr double kRecoversAt = 10;

  void judge(wire::Spent::Use use, double speed);

  Ticks spent_{};  // Since the boot.
  Pace pace_;
  int starting_ = 0;          // The ticks that its first plan may still take.
  bool interrupted_ = false;  // It has not tried for a plan since.
  int settling_ = 0;          // Until this is over, another start is hurried.
  bool hurried_ = false;      // This start is not excused.
  int gap_ = 0;               // The ticks of its turn since a plan last drove.
  int queued_ = 0;            // Those for which it has waited for its next turn.
  wire::Spent::Use outage_ = wire::Spent::DROVE;  // The last cause in this gap.
  double behind_ = 0;
  Hysteresis creeping_{kCreepsAt, kRecoversAt};
  Ticks spell_{};  // The last of those that were judged since it fell behind.
  std::uint64_t spell_plans_ = 0;
  double spell_speed_ = 0;  // Summed over those ticks.
  // The last failure that its relay gave, until plans have driven for long enough since.
  wire::Spent::Use failure_ = wire::Spent::DROVE;
  int owed_ = 0;
};

}  // namespace leash::robot
