// When each relay is sent a heartbeat, and when a relay's silence means that it is dead.
#pragma once

#include <functional>
#include <span>

#include "guard/units.h"

namespace leash::robot {

struct RelayLink;

// A standby that has missed two heartbeats is no refuge.
bool has_lapsed(Instant now, const RelayLink& relay);

class Heartbeats {
 public:
  // A robot in its turn has a lease to lose, so it watches its relay more closely.
  void set_in_turn(bool in_turn) { in_turn_ = in_turn; }
  [[nodiscard]] bool in_turn() const { return in_turn_; }

  // Calls `send` for each relay whose heartbeat is due. `primary` may be null.
  void send(Instant now, std::span<RelayLink> links, RelayLink* primary,
            const std::function<void(RelayLink&)>& send);
  [[nodiscard]] Instant next(const RelayLink& relay, const RelayLink* primary) const;

  // The primary has been silent while the witness answered.
  [[nodiscard]] bool has_failed(Instant now, const RelayLink& primary,
                                const RelayLink& witness) const;
  // The share of heartbeats to standbys that get no echo.
  [[nodiscard]] double radio_loss() const { return radio_loss_; }

 private:
  void measure_radio(Instant now, RelayLink& standby);

  double radio_loss_ = 0;
  bool in_turn_ = false;
};

}  // namespace leash::robot
