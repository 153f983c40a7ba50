// How long a robot has waited, the slot time that it has had, and what its past turns have left it
// owing or owed.
//
// The robot's count of metres and the true one differ by an unknown part of a metre, so a wait is
// surely over only once a turn has driven a whole one.
#pragma once

#include <cstdint>

#include "units/units.h"
#include "wire/messages.pb.h"

namespace leash::relay {

// The slots that calls have lately held, in the mean.
struct Usage {
  double slots = 0;
  double overdue = 0;  // Those of them whose calls were long past being of use.
  double again = 0;    // Those of the overdue that were sent after another such call had ended.
};

class Account {
 public:
  void on_heartbeat(Instant now, const wire::Heartbeat& beat);
  // The robot has come from another relay.
  void take_over(Instant now, const wire::Ticket& ticket);
  void describe(Instant now, wire::Ticket& ticket) const;

  // Time has passed, in which the `calls` that it has now were running.
  void charge(Duration elapsed, const Usage& calls);
  void on_hang_ended(Instant now);
  // A pause hangs all the calls that are under way, but only once.
  [[nodiscard]] bool hangs_again(Instant sent) const;
  [[nodiscard]] const Usage& usage() const { return usage_; }

  // A turn begins, and is to take the robot a metre further, or that `part` of one.
  // One plan takes it `plan_m` at full speed.
  void owe_a_metre(double plan_m = 0, double part = 1);
  // It loses the rest of that metre, and any head start for turning round.
  void waive_metre() {
    owed_m_ = 0;
    was_under_way_ = true;
  }
  // Its turn has ended, having run over by so many usual turns, or under if that is negative.
  // Credit that a longer turn cannot repay brings the next one forward.
  void settle(Instant now, double over, double most_credit);
  // The plans that it has coming should finish its metre.
  void end_wait(Instant now) { waiting_since_ = now; }

  [[nodiscard]] double to_go_m() const { return owed_m_ - advanced_m_; }
  // It has moved on its trip, and so has no need to turn round.
  [[nodiscard]] bool under_way() const;
  // It may have to turn round, and so is due a little sooner. Not twice in a row, or its parks
  // between short trips would count as waits.
  [[nodiscard]] bool has_head_start() const { return !under_way() && !began_trip_; }
  [[nodiscard]] Instant waiting_since() const { return waiting_since_; }
  [[nodiscard]] Instant last_turn_ended() const { return ended_; }
  // In usual turns. It shortens the next ones.
  [[nodiscard]] double debt() const { return debt_; }
  // The turns that it must sit out, since its debt was more than short ones could repay. Or if
  // negative, the part of a gap that it may skip.
  [[nodiscard]] double forfeit() const { return forfeit_; }

  // scheduler/fairness/overdrafts.h keeps these.
  Usage running;
  double held_up = 0;      // The slots of those calls that have run longer than usual.
  bool overdrawn = false;  // It gets no turn.

 private:
  Usage usage_;
  // When overdue calls of its latest run of them ended.
  Instant first_hang_ = Instant::min();
  Instant last_hang_ = Instant::min();
  std::uint64_t boot_ = 0;
  std::uint32_t instruction_ = 0;
  bool restarted_ = false;      // In mid-trip, and it has had no second task since.
  bool was_under_way_ = false;  // Under an earlier instruction, and it has not parked since.
  bool began_trip_ = false;     // Its last turn did, and it has not parked while in line since.
  Instant heard_;
  Instant waiting_since_ = kNever;
  Instant ended_ = Instant::min();
  Duration parked_after_{};  // Of waiting in line.
  double advanced_m_ = 0;
  double owed_m_ = 0;
  double debt_ = 0;
  double forfeit_ = 0;
};

}  // namespace leash::relay
