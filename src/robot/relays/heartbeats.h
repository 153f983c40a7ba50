// When each relay is sent a heartbeat, and when a relay's silence means that it is dead.
//
// Heartbeats take air, and most would only say that nothing has happened. So a frame stands for
// one, a plan is a sign of life, and the robots of a large fleet watch their relay for each other:
// one that misses an answer tells its standby, and a standby that hears so from many at once alarms
// the rest. See relay/robots/watch.h.
#pragma once

#include <functional>
#include <span>

#include "robot/relays/relay_link.h"

namespace leash::robot {

// A standby that has missed two heartbeats is no refuge.
bool has_lapsed(Instant now, const RelayLink& relay);
// The primary has been silent while the witness answered.
bool has_failed(Instant now, const RelayLink& primary, const RelayLink& witness);

class Heartbeats {
 public:
  // A robot in its turn has a lease to lose, so it watches its relay more closely.
  void set_in_turn(bool in_turn) { in_turn_ = in_turn; }
  [[nodiscard]] bool in_turn() const { return in_turn_; }

  // Zero: unknown.
  void set_radio_rate(std::uint32_t kbit_s);

  // Call it before the relay's Path takes the echo.
  void on_echo(Instant now, RelayLink& from, const wire::Echo& echo, const RelayLink* primary);
  // Call it after that, for a relay that is not the primary.
  void on_witness(const RelayLink& primary, RelayLink& other) const;
  // The primary has answered a frame, or sent a plan.
  void on_sign_of_life(Instant now) { heard_ = now; }
  // When a frame's answer will be missing, with no heartbeat since.
  void set_answer_due(Instant due) { answer_due_ = due; }
  // The primary has missed an answer. An alarm does not count, or it would feed itself.
  [[nodiscard]] bool doubts() const { return doubts_; }

  [[nodiscard]] bool deaf() const { return deaf_; }

  // Calls `send` for each relay whose heartbeat is due. `primary` may be null.
  void send(Instant now, std::span<RelayLink> links, RelayLink* primary,
            const std::function<void(RelayLink&)>& send);
  [[nodiscard]] Instant next(const RelayLink& relay, const RelayLink* primary) const;

  // The share of heartbeats that the robot's own radio costs an echo.
  [[nodiscard]] double radio_loss(const RelayLink& primary, const RelayLink& other) const {
    return std::max(radio_loss_, std::min(primary.loss(), other.loss()));
  }

 private:
  [[nodiscard]] Duration slack(const RelayLink* primary) const;
  [[nodiscard]] Instant next_usual(const RelayLink& relay, const RelayLink* primary) const;
  // When all relays are to be asked, because of a frame that got no answer or an alarm.
  [[nodiscard]] Instant next_check(const RelayLink& primary) const;
  void measure_radio(Instant now, RelayLink& standby);

  Instant heard_ = Instant::min();
  Instant answer_due_ = kNever;
  Instant alarmed_ = Instant::min();
  bool doubts_ = false;
  bool deaf_ = false;       // No relay answers, as in a roam.
  bool unsettled_ = false;  // The primary's last round trip was far from the usual.
  double radio_loss_ = 0;   // Of the last few heartbeats to standbys.
  Duration probe_gap_{};    // The least.
  Duration radio_gap_{};    // Likewise, for the air that probes take.
  bool in_turn_ = false;
};

}  // namespace leash::robot
