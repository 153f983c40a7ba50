// Which schedule may drive, and what it commands. This half of the guard counts ticks, and knows
// nothing of clocks, stalls or links.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "guard/signals.h"

namespace leash::guard {

class Lease {
 public:
  // The log syncs one plan at a time, so more than two seldom wait, with two schedules each at
  // most. The oldest gives way.
  static constexpr std::size_t kMaxPending = 4;
  using Pending = std::array<std::optional<Schedule>, kMaxPending>;  // Newest first.

  explicit Lease(const Limits& limits) : limits_(limits) {}

  void take(const Order& order);
  // Until the next order, no plan counts.
  void drop_instruction();

  [[nodiscard]] const Pending& pending() const { return pending_; }
  // Why that schedule may not drive, on any tick. `superseded`: another has just started.
  [[nodiscard]] std::optional<Refusal> objection(const Schedule& schedule, const Senses& senses,
                                                 bool superseded) const;
  void start(const Schedule& schedule);
  void forget_due(Tick tick);

  // False once the brake is full on.
  [[nodiscard]] bool follows_schedule(Tick tick) const;
  // For a tick that would follow the schedule. Begins the full brake if there is a reason to.
  Cut cut(Tick tick, const Senses& senses, bool late);

  // With no deadlines yet. `braked` is what the full brake leaves of `last`.
  [[nodiscard]] Command command(Tick tick, Velocity last, Velocity braked) const;
  // Whether the full brake may leave that much speed on that tick.
  [[nodiscard]] bool has_room_for(Tick tick, Velocity speed) const;
  // The first tick without a lease, if no plan drives after that one.
  [[nodiscard]] Tick end_after(Tick tick) const;
  // How far into that first tick the lease has lasted, if a blend has been commanded by this one.
  [[nodiscard]] Duration blend_by(Tick tick) const;
  [[nodiscard]] bool blends_on(Tick tick) const;

  // The last one to start.
  [[nodiscard]] const Schedule& running() const { return running_; }
  [[nodiscard]] bool shutting_down() const { return shut_down_; }

 private:
  [[nodiscard]] bool breaks_speed_limit(Tick tick, std::int32_t limit) const;

  Limits limits_;
  Epoch epoch_{};
  InstructionId instruction_{};
  std::uint32_t chained_ = 0;
  Pending pending_{};
  Schedule running_;
  Tick ramp_tick_ = 0;  // From this tick it gives no commands, and the brake is full on.
  bool shut_down_ = false;
};

}  // namespace leash::guard
