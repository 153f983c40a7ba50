// A relay that is short of processor time asks for less. One number, its pressure, says by how
// much, and all that it does about overload is read from that (journal/overload.md).
//
// Up to a pressure of 1 it only throttles heartbeats and offers, which costs no metres. Above that,
// it divides those and its turns by the pressure.
#pragma once

#include <algorithm>
#include <string>

#include "units/units.h"

namespace leash::relay {

class Overload {
 public:
  // As Relay::on_load(). While most robots are `held` by an order, time to spare wins no turns
  // back: all of those robots will return at once.
  void on_load(Instant now, double busy_share, bool held);

  // The most time that it asks for, beyond the usual, between one node's heartbeats or offers.
  [[nodiscard]] Duration throttle() const;
  [[nodiscard]] Duration throttle_for(LinkId link, bool in_turn = false) const;
  // The period that the relay can afford for routine work of its own.
  [[nodiscard]] Duration stretch(Duration usual) const;
  // A light throttle has not been enough, so the site should use more of its relays. A relay that
  // `fills_batches` for a smooth ride would lose more by that than by shedding a fifth of its
  // turns.
  [[nodiscard]] bool strained(bool fills_batches) const;
  // The share of its turns that the relay can keep up with.
  [[nodiscard]] double usable() const { return 1 / std::max(1.0, pressure_); }
  [[nodiscard]] bool busy() const { return pressure_ > 0; }
  [[nodiscard]] bool sheds() const { return pressure_ > 1; }
  // Always the same robots, so the others are left in peace.
  [[nodiscard]] bool turns_away(const std::string& robot) const;
  // What it reads now may have waited for it, and so says nothing of the way here.
  [[nodiscard]] bool is_late(Instant now) const;
  // The round trip to go by, where a node has `stated` one and another is `known`, or zero. What
  // nodes time during an overload is this relay's own queue, and would outlast it.
  [[nodiscard]] Duration round_trip(Instant now, Duration stated, Duration known) const;

 private:
  double pressure_ = 0;
  bool uncomfortable_ = false;
  bool throttles_all_ = false;  // It has been overloaded since its pressure was last zero.
  Instant overloaded_ = Instant::min();
  // It last tried with no pressure then, after so much.
  Instant let_go_ = Instant::min();
  double let_go_of_ = 0;
  Instant relapsed_ = Instant::min();  // Such a try last failed.
};

}  // namespace leash::relay
