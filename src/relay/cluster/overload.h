// A relay that is short of processor time asks for less. It first throttles heartbeats and offers,
// which costs no metres. Only while that is not enough does it give fewer robots a turn
// (journal/overload.md).
#pragma once

#include <optional>
#include <string>

#include "guard/units.h"

namespace leash::relay {

class Overload {
 public:
  // As Relay::on_load(). While most robots are `held` by an order, time to spare wins no turns
  // back: all of those robots will return at once.
  void on_load(Instant now, double busy_share, bool held);

  // The most time that it asks for, beyond the usual, between one node's heartbeats or offers.
  [[nodiscard]] Duration throttle() const { return throttle_; }
  [[nodiscard]] Duration throttle_for(LinkId link, bool in_turn = false) const;
  // The period that the relay can afford for routine work of its own.
  [[nodiscard]] Duration stretch(Duration usual) const;
  // A light throttle has not been enough, so the site should use more of its relays.
  [[nodiscard]] bool strained() const { return strained_; }
  // The share of its turns that the relay can keep up with.
  [[nodiscard]] double usable() const { return usable_; }
  [[nodiscard]] bool busy() const { return throttle_ > 0s; }
  [[nodiscard]] bool sheds() const { return usable_ < 1; }
  // Always the same robots, so the others are left in peace.
  [[nodiscard]] bool turns_away(const std::string& robot) const;

 private:
  Duration throttle_{};
  double usable_ = 1;
  std::optional<Instant> shed_at_;  // Last, under the present throttle.
  bool strained_ = false;
};

}  // namespace leash::relay
