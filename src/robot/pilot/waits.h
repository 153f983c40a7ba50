// What stands between a robot and its next plan. It only goes into the log.
#pragma once

#include <deque>
#include <optional>
#include <utility>

#include "guard/signals.h"
#include "log/record.pb.h"

namespace leash::robot {

class Waits {
 public:
  explicit Waits(Duration accept_within) : accept_within_(accept_within) {}

  // A fresh frame has come, `age` after its capture and `gap` after the last.
  void on_frame(FrameNumber frame, Duration age, Duration gap);
  void on_oversized_frame() { oversized_after_ = last_frame_; }
  void on_sent(Instant now, FrameNumber frame);
  void on_answer(FrameNumber frame);
  // For every tick. `silence` has passed since the last fresh frame. Gives a record if a lease has
  // just run out.
  std::optional<log::Lapse> on_report(Instant now, const guard::Report& report, Duration silence,
                                      bool has_plan, bool syncs);

  // The last fresh frame's age, if that took most of the time that a plan has. Otherwise zero.
  [[nodiscard]] Duration camera_lag() const { return camera_lag_; }

 private:
  Duration accept_within_;
  Duration camera_lag_{};
  std::pair<FrameNumber, Duration> last_gap_;  // With the frame that ended it.
  FrameNumber last_frame_{};
  std::optional<FrameNumber> oversized_after_;
  FrameNumber last_sent_{};
  std::deque<std::pair<FrameNumber, Instant>> unanswered_;
  Duration synced_for_{};              // While a plan waited, since the last one started.
  std::optional<FrameNumber> leased_;  // On the last tick.
};

}  // namespace leash::robot
