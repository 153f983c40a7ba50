// What became of each tick on which the robot wanted to move, and whether it creeps.
#pragma once

#include <array>
#include <cstdint>

#include "base/hysteresis.h"
#include "log/record.pb.h"
#include "wire/robot.pb.h"

namespace leash::robot {

// A robot brakes faster than it speeds up, so it holds its speed only while plans drive about three
// quarters of the time in which it has its turn. It creeps once it has fallen well behind that, and
// until it has made most of that up. The worse a crawl is, the sooner it shows.
// journal/green-needs-evidence.md has the measurements.
class Timesheet {
 public:
  using Reason = log::Hindrance::Reason;

  // It could not have had a plan until now, so its next one may take a second to come.
  void start_afresh();
  // Its last troubles are too long ago to say anything of its next task.
  void forget();

  void add_driven(bool new_plan);
  void add_halted();
  // `relays` is the reason that its relay gives at this moment, if any.
  void add_unplanned(Reason relays, bool came_to_rest);

  void fill(wire::Telemetry& telemetry) const;

 private:
  using Ticks = std::array<std::uint64_t, wire::Spent::Use_ARRAYSIZE>;

  // In ticks.
  static constexpr double kCreepsAt = 75;
  static constexpr double kRecoversAt = 15;

  void judge(wire::Spent::Use use, double worth);

  Ticks spent_{};  // Since the boot.
  int excused_ = 0;
  int gap_ = 0;              // The ticks of its turn since a plan last drove.
  int queued_ = 0;           // Those for which it has waited for its next turn.
  int shares_pool_for_ = 0;  // Of its turns, after such a wait.
  double behind_ = 0;
  Hysteresis creeping_{kCreepsAt, kRecoversAt};
  Ticks spell_{};  // The last of those that were judged since it fell behind.
  std::uint64_t spell_plans_ = 0;
  // The last failure that its relay gave, until plans have driven for long enough since.
  wire::Spent::Use failure_ = wire::Spent::DROVE;
  int owed_ = 0;
};

}  // namespace leash::robot
