// The plan that a model is told to continue. See "What the robot is running" in docs/serving.md.
#pragma once

#include "base/fading_mean.h"
#include "guard/limits.h"
#include "wire/messages.pb.h"

namespace leash::robot {

// Several frames are with the model at once. If each continued the newest plan, they would form as
// many separate lines of descent, and each line could keep to a choice of its own for ever. So one
// plan stands until a plan that continues it has started (journal/committed-steps.md).
class Commitment {
 public:
  // Only while a model takes it does it cost any work or airtime.
  void set_wanted(bool wanted) { wanted_ = wanted; }
  [[nodiscard]] bool wanted() const { return wanted_; }

  void on_start(Instant now, const wire::Plan& plan, Instant captured);
  void on_planned_tick(Instant now) { drove_at_ = now; }
  void forget() { plan_.Clear(); }

  // For a frame that is being sent.
  wire::Running tell(FrameNumber frame, Instant captured, const guard::Limits& limits,
                     std::int32_t speed_limit_um_s);

 private:
  // At the soonest, since a limit may slow it.
  [[nodiscard]] Instant ends() const {
    return played_to_ + plan_.linear_um_s_size() * Duration(plan_.step_us()) -
           Duration(plan_.passed_us());
  }

  wire::Running plan_;  // What is left of it at `played_to_`.
  Instant played_to_;
  Instant drove_at_;
  FadingMean<Duration> delay_;
  FrameNumber told_{};         // The newest frame that was sent.
  FrameNumber told_before_{};  // Likewise, as `plan_` started.
  bool wanted_ = false;
};

}  // namespace leash::robot
