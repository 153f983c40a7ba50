// Measures when commands really leave, for the Pacer.
#pragma once

#include <optional>

#include "guard/limits.h"
#include "units/units.h"

namespace leash::guard {

// What a tick must allow for.
struct Timing {
  Instant steps_from = Instant::min();    // The time for its step counts from then.
  Duration rise_margin{};                 // A speed that rises needs this much more.
  Duration time_on_link{};                // The least that a command is on its way.
  Duration time_to_send = kLongestStall;  // That a command must have. More, for a slow link.
};

// No command may follow any earlier one sooner than the steps between them need, however late that
// one left. So after a late command the rest of a ramp runs late, until slack or a shorter step
// wins the time back. Each `step` below is the time that the command's own step needed.
class Beat {
 public:
  // P4 gives or takes 1 ms.
  static constexpr Duration kJitter = 900us;

  // A command took that long from send() until it left.
  void note_link(Duration took);
  // A command was sent, and left the board in time. One that follows a freeze was never `due`.
  void note(Duration step, std::optional<Instant> due, Instant sent, Instant left);
  // It left after its deadline.
  void note_late(Duration step, Instant left);
  // The base says that a command is late, so it may be leaving just `now`. Or it is still on its
  // way, if send() has only just `returned`.
  void note_lost(Duration step, Instant returned, Instant now);
  // That command did leave in the end.
  void note_left(Instant left);
  // The next step is measured from that command, so it needs this one's time too.
  void note_unsent(Duration step);

  [[nodiscard]] Timing timing() const;
  // What each step of a ramp should leave unused.
  [[nodiscard]] Duration slack() const;

 private:
  void count_from(Duration step, Instant time);
  [[nodiscard]] Duration quickest() const;

  Instant steps_from_ = Instant::min();
  Duration mean_lost_{};
  Duration quickest_ = kTickPeriod;
  Duration quickest_before_ = kTickPeriod;
  Tick ticks_ = 0;
};

}  // namespace leash::guard
