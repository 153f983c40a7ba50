// How long a robot has waited, and what its past turns have left it owing or owed.
//
// The robot's count of metres and the true one differ by an unknown part of a metre, so a wait is
// surely over only once a turn has driven a whole one.
#pragma once

#include <cstdint>

#include "guard/units.h"
#include "wire/messages.pb.h"

namespace leash::relay {

class Account {
 public:
  void on_heartbeat(Instant now, const wire::Heartbeat& beat);
  // The robot has come from another relay.
  void take_over(Instant now, const wire::Ticket& ticket);
  void describe(Instant now, wire::Ticket& ticket) const;

  // A turn begins, and is to take the robot a metre further.
  void owe_a_metre();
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
  [[nodiscard]] Instant waiting_since() const { return waiting_since_; }
  [[nodiscard]] Instant last_turn_ended() const { return ended_; }
  // In usual turns. It shortens the next ones.
  [[nodiscard]] double debt() const { return debt_; }
  // The turns that it must sit out, since its debt was more than short ones could repay. Or if
  // negative, the part of a gap that it may skip.
  [[nodiscard]] double forfeit() const { return forfeit_; }

 private:
  std::uint64_t boot_ = 0;
  std::uint32_t instruction_ = 0;
  bool restarted_ = false;      // In mid-trip, and it has had no second task since.
  bool was_under_way_ = false;  // Under an earlier instruction, and it has not parked since.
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
