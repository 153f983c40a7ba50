// What the motors are told, tick by tick, until a record says otherwise. This follows the log's
// format alone and shares no code with the guard, so that an audit can rest on it.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "log/record.pb.h"
#include "units/units.h"

namespace leash::log {

enum class Source : std::uint8_t {
  kPlan,   // A leased tick.
  kBrake,  // No lease, and not yet zero.
  kStop,   // No lease, and zero.
};

// "plan", "brake" or "stop".
const char* name(Source source);

struct Row {
  Tick tick = 0;
  Velocity command;
  Source source = Source::kStop;
  const Schedule* schedule = nullptr;  // Null for kStop. Valid only during the call.
  // False: the log cannot tell what this tick did, or whether it ran. This is one candidate.
  bool confirmed = false;

  friend bool operator==(const Row&, const Row&) = default;
};

class Course {
 public:
  // At rest.
  Course() = default;
  explicit Course(const Schedule& schedule);

  // This course, left for a braking ramp at `tick`. Nothing if `boot` has lost its limits.
  // Its first step leaves out that many quarters. Four take two steps, and it begins with the
  // second.
  [[nodiscard]] std::optional<Course> braking_from(Tick tick, const Boot& boot,
                                                   int quarters = 0) const;
  // A ramp that begins with that command.
  [[nodiscard]] std::optional<Course> braking_with(Velocity first, Tick tick,
                                                   const Boot& boot) const;

  // For ticks from first_tick() on.
  [[nodiscard]] Row at(Tick tick) const;
  [[nodiscard]] Tick first_tick() const { return first_tick_; }
  [[nodiscard]] Tick lease_end() const { return first_tick_ + leased_ticks_; }
  [[nodiscard]] Tick at_rest_by() const { return first_tick_ + std::ssize(commands_); }

 private:
  std::shared_ptr<const Schedule> schedule_;
  Tick first_tick_ = 0;
  Tick leased_ticks_ = 0;
  std::vector<Velocity> commands_;
};

}  // namespace leash::log
