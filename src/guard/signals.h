// What goes into the guard on each tick, and what comes out.
#pragma once

#include <cstdint>
#include <optional>
#include <type_traits>

#include "guard/limits.h"
#include "guard/refusal.h"
#include "guard/schedule.h"
#include "guard/ticks.h"
#include "units/units.h"

namespace leash::guard {

// From the control thread. Each carries the whole state, so any order makes up for a lost one.
struct Order {
  Epoch epoch{};                     // A change stops schedules from starting. A lease runs on.
  InstructionId instruction{};       // A change also ends the lease,
  std::uint32_t chained = 0;         // unless that is of one of this many instructions before it.
  bool shut_down = false;            // Brake to rest, then command nothing ever again.
  std::optional<Schedule> durable;   // Only once the log has synced it.
  std::optional<Schedule> fallback;  // Likewise. It is for the same tick, if that cannot start.
  std::uint64_t cuts = 0;            // Of host::Tasks, as far as `instruction` has followed them.
};

struct Senses {
  bool base_at_rest = false;
  bool local_stop = false;
  std::int32_t speed_limit_um_s = kNoSpeedLimit;  // Not negative. Zero holds the robot still.
  bool only_held = false;  // The local stop is only a hold in traffic. It brakes just the same.
  bool replaced = false;   // The robot's software ended the instruction; no order says so yet.
  std::uint32_t pins = 0;  // How often the robot's software has changed which models may plan.
  bool takes_renewals = false;  // Between two ticks, the base can be given a later deadline.
  Duration wheels_behind{};     // A keeper's needed this long to reach the last plan's command.
  Duration unseen_wait{};       // A command may reach the base this much later than the base says.
  RimLimit rim;
};

enum class Source : std::uint8_t { kPlan, kBrake, kStop };

struct Command {
  Tick tick = 0;
  Velocity velocity;
  Source source = Source::kStop;
  FrameNumber frame{};  // Of the plan that drives, or whose tail this is. None for kStop.
  Instant valid_until;  // The base brakes from then, unless another command has come.
  // The base discards the command if it comes after this. Never past `valid_until`.
  Instant accept_by = valid_until;
  bool eases = false;          // It is not the full brake, yet no keeper may speed up for it.
  bool between_ticks = false;  // It comes before `tick`, which has a command of its own.
  bool runs_out = false;       // A keeper keeps to the last plan's command until its deadline.
};

// Why a lease, or its eased tail, gave way to the full brake.
enum class Cut : std::uint8_t { kNone, kLocalStop, kNewInstruction, kShutdown, kSpeedLimit, kLate };

// What one tick did.
struct Report {
  Tick tick = 0;
  Tick skipped = 0;  // Ticks just before this one that never ran.
  // The last command left after its `accept_by`, so the base may or may not have taken it.
  bool sent_late = false;
  bool local_stop = false;
  bool only_held = false;
  std::int32_t speed_limit_um_s = kNoSpeedLimit;
  RimLimit rim;
  // After a start, or a freeze that the base did not sit out, until it is at rest. No plan starts.
  bool awaits_rest = false;
  std::optional<Command> command;  // Meanwhile absent, or zero.
  Duration step{};                 // The least time that the limits allow since the last command.
  Instant not_before = Instant::min();  // When that has passed.
  Instant send_by = Instant::min();     // After this the command is void, and must not be sent.
  bool shortened = false;          // It is a step of the brake, less what there was no time for.
  Duration time_for_step{};        // If so, the most that it could have had.
  Duration slack{};                // That schedules should leave.
  bool takes_renewals = false;     // So a schedule may count on one.
  Duration wheels_behind{};        // As sensed.
  ScheduleId schedule{};           // The one that `command` comes from. None for kStop.
  bool started = false;            // This is that schedule's first tick.
  Cut cut = Cut::kNone;            // This is the first tick of an early brake.
  std::optional<Refusal> refused;  // Why a schedule that was due did not start.
  bool ended = false;              // Shut down: neither this tick nor a later one commands.
  bool notable = false;            // The control thread has something to do at once.
  bool dispensable = false;        // It stood still as before, so the log can do without this.
  // The caller has no room for the next freezes at rest, and a later report will only count them.
  bool more_unlisted = false;
  Tick unlisted_misses = 0;

  [[nodiscard]] bool froze() const { return skipped > 0 || sent_late; }
  [[nodiscard]] Tick misses() const { return skipped + (sent_late ? 1 : 0) + unlisted_misses; }
};

static_assert(std::is_trivially_copyable_v<Order> && std::is_trivially_copyable_v<Report>);

}  // namespace leash::guard
