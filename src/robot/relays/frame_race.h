// Whether the way to the primary treats frames clearly worse than the way to one other relay.
//
// Heartbeats are small and marked, so they pass where frames wait or are lost. While frames do, a
// stand-in for one leaves for both relays at the same instant. A full or lossy radio costs both the
// same, so only a long run of losses on one side is evidence. Where each flow has a queue of
// its own, a stand-in would wait behind the robot's frames, so none are sent during a run.
#pragma once

#include <vector>

#include "robot/relays/race.h"

namespace leash::robot {

class FrameRace {
 public:
  // `suspected`: frames reach the primary late, or not at all.
  [[nodiscard]] Instant next_round(bool suspected) const;
  void start_round(Instant now);
  void on_answer(Instant now, Race::Side side, Instant sent);
  // The primary loses a round by `margin`. The other may be later by `further` than that, since the
  // race of heartbeats judges its distance.
  void judge(Instant now, Duration margin, Duration further);

  // The other relay was the primary, and lost. It is barred until a run of stand-ins has passed.
  void bar();
  // Keeps only a bar.
  void start_afresh();

  [[nodiscard]] bool primary_has_lost() const;
  // The primary has lost the last round.
  [[nodiscard]] bool in_doubt() const { return lost_last_ && !primary_has_lost(); }
  [[nodiscard]] bool is_barred() const { return passes_owed_ > 0; }

 private:
  std::vector<Race::Round> rounds_;  // Not yet judged.
  Instant last_round_ = Instant::min();
  double primary_losses_ = 0;
  bool lost_last_ = false;
  int passes_owed_ = 0;
};

}  // namespace leash::robot
