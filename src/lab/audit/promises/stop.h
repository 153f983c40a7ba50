// Judges the commands of one stop: how soon they slow, and how far they travel.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "guard/limits.h"

namespace leash::audit {

// Whether an axis that was at `from` is, one tick later, as slow as its brake can make it.
bool brakes_fully(const guard::AxisLimits& axis, std::int32_t from, std::int32_t to);
// Whether `to` is no faster, on either axis, than what that long at the full brake leaves of
// `from`.
bool is_within_brake(const guard::Limits& limits, Velocity from, Duration braking, Velocity to);
// How many quarters of a full step this one leaves out, if that is exactly one to three, and `time`
// was too short for a quarter more. Else 0.
int quarters_short(const guard::Limits& limits, Velocity from, Velocity to, Duration time);

class StopJudge {
 public:
  // `from` is the lease's last command.
  StopJudge(const guard::Limits& limits, Velocity from)
      : limits_(limits), start_(from), last_(from) {}

  // Takes the command of each following tick. Says what is wrong with it, if anything.
  // `shortened`: it is the full brake, but for only a part of a tick.
  std::optional<std::string> see(Velocity command, bool may_ease, bool shortened = false);

 private:
  [[nodiscard]] bool eases(std::int32_t start, std::int32_t from, std::int32_t to) const;

  guard::Limits limits_;
  Velocity start_;
  Velocity last_;
  Tick ticks_ = 0;
  std::int64_t travelled_um_s_ = 0;  // The sum of the commands.
  bool eased_ = false;
};

}  // namespace leash::audit
