// Holds the Guard's steps, which count ticks, to real time.
#pragma once

#include <algorithm>
#include <utility>

#include "guard/guard.h"

namespace leash::host {

// No command may follow any earlier one sooner than the steps between them need, however late that
// one left. So after a late command the rest of a ramp runs late, until slack or a shorter step
// wins the time back.
class Beat {
 public:
  // P4 gives or takes 1 ms.
  static constexpr Duration kJitter = 900us;

  // When a command may be sent whose step needs that long.
  [[nodiscard]] Instant allows(Duration step) const { return last_ + step; }

  // A command took that long from send() until it left.
  void note_link(Duration took) {
    if (++ticks_ % kTicksRemembered == 0) quickest_before_ = std::exchange(quickest_, took);
    quickest_ = std::min(quickest_, took);
  }

  // The command of a tick that began at `start` was sent, and left the board.
  void note(const guard::Report& report, Instant start, Instant sent, Instant left) {
    // The next command will be on its way for at least as long as the quickest was.
    const bool late = left > report.command->accept_by;
    const Instant counts_from = std::max(late ? left : left - quickest(), sent) - kJitter;
    const Instant due = std::max(report.not_before, start);
    last_ = std::max(allows(report.step), counts_from);
    // No slack makes up for a freeze.
    if (report.froze() || late) return;
    const Duration lost = std::max<Duration>(counts_from - due, 0ms);
    mean_lost_ = (mean_lost_ * (kTicksWeighed - 1) + lost) / kTicksWeighed;
  }

  // The base says that a command is late, so it may be leaving just `now`. Or it is still on its
  // way, if send() has only just `returned`.
  void note_lost(Duration step, Instant returned, Instant now) {
    last_ = std::max(allows(step), std::max(now - quickest(), returned) - kJitter);
  }

  // That command did leave in the end.
  void note_left(Instant left) { last_ = std::max(last_, left - quickest() - kJitter); }

  // The next step is measured from that command, so it needs this one's time too.
  void note_unsent(Duration step) { last_ += step; }

  // What each step of a ramp should leave unused: three times what a tick has lately lost, and
  // what the margin costs.
  [[nodiscard]] Duration slack() const {
    const Duration for_margin = std::max<Duration>(rise_margin() - kJitter, 0ms);
    return std::min(3 * mean_lost_ / kSlackStep * kSlackStep + for_margin, guard::kMaxSlack);
  }

  // A link may yet be quicker than it ever was. A rise can afford to allow for that; a stop would
  // grow longer.
  [[nodiscard]] Duration rise_margin() const { return std::min(quickest(), kMostMargin); }

  // The least time that a command is on its way.
  [[nodiscard]] Duration time_on_link() const { return quickest(); }

  // How long a command must be given to reach the base.
  [[nodiscard]] Duration time_to_send() const {
    return std::max(guard::kLongestStall, quickest() + guard::kMaxSlack);
  }

 private:
  static constexpr int kTicksWeighed = 16;
  static constexpr Duration kMostMargin = 4ms;
  static constexpr Duration kSlackStep = 100us;
  static constexpr int kTicksRemembered = 30 * kTicksPerSecond;

  // Of the last half minute to a minute, since a link can slow for good.
  [[nodiscard]] Duration quickest() const {
    return ticks_ == 0 ? 0ms : std::min(quickest_, quickest_before_);
  }

  Instant last_ = Instant::min();
  Duration mean_lost_{};
  Duration quickest_ = kTickPeriod;
  Duration quickest_before_ = kTickPeriod;
  Tick ticks_ = 0;
};

}  // namespace leash::host
