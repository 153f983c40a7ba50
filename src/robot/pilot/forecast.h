// What the Guard will command on coming ticks, if nothing surprises it.
#pragma once

#include <optional>
#include <vector>

#include "guard/signals.h"

namespace leash::robot {

// One plan's commands from one first tick.
struct Start {
  guard::Schedule schedule;
  // If `schedule` counts on a renewal: the gentler one that suits a base which may have missed it.
  std::optional<guard::Schedule> fallback;
};

// A schedule must name the speed that it starts from. A wrong forecast costs time and nothing
// else, because the Guard checks that speed itself.
class CommandForecast {
 public:
  explicit CommandForecast(const guard::Limits& limits) : limits_(limits) {}

  // The Guard was given these schedules.
  void expect(const Start& start);
  void on_report(const guard::Report& report);

  // For the last reported tick or a later one, given that no schedule of another epoch starts.
  [[nodiscard]] Velocity at(Tick tick, Epoch epoch) const;
  // The schedule that such a tick follows, in its lease or after. Null if there is none.
  [[nodiscard]] const guard::Schedule* ruling(Tick tick, Epoch epoch) const;
  // Nothing while the Guard waits for the base to come to rest.
  [[nodiscard]] const std::optional<guard::Command>& last_command() const { return last_; }
  // The last schedule to start, unless it was cut short or dropped.
  [[nodiscard]] const std::optional<guard::Schedule>& running() const { return running_; }

 private:
  [[nodiscard]] Velocity under(const guard::Schedule* schedule, Tick tick) const;

  guard::Limits limits_;
  std::optional<guard::Command> last_;
  std::vector<Start> pending_;  // Oldest first.
  std::optional<guard::Schedule> running_;
};

}  // namespace leash::robot
