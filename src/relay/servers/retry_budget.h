// The slot time that probes and trials may take from robots that could drive.
//
// Together they may use half of the slots that no turn needs, and 3% of the rest.
#pragma once

#include "relay/servers/tier.h"

namespace leash::relay {

class RetryBudget {
 public:
  // A retry there would take nothing from any turn.
  static bool has_spare_slot(const Tier& tier);
  // The relay has had so many `slots` for the time that has `elapsed`.
  void earn(Duration elapsed, double slots);
  // The spell's own probes have used the budget up, and each server's pace must be learnt anew.
  void on_spell_ended() { credit_s_ = most_s_; }
  // Whether a retry may go to the tier, for something that was last `tried` then. While time is
  // short, that which has waited longest goes first.
  bool allows(Instant now, const Tier& tier, Instant tried);
  // A retry has gone to the tier.
  void spend(Tier& tier, double calls = 1);
  // One is still running there. If it is `overdue`, it has not paid for the time that has
  // `elapsed`.
  void count_running(Tier& tier, const Job& job, Duration elapsed);

 private:
  double credit_s_ = 1;
  double most_s_ = 1;
  // Of those that ask: when the one that has waited longest was tried, and when it last asked.
  Instant first_tried_ = kNever;
  Instant first_asked_ = Instant::min();
};

}  // namespace leash::relay
