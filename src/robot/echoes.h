// What the echoes of heartbeats say about one link. All times are those at which heartbeats left.
#pragma once

#include <algorithm>
#include <array>

#include "guard/units.h"

namespace leash::robot {

class Echoes {
 public:
  void on_sent(Instant now) {
    sent_ = now;
    unanswered_since_ = std::min(unanswered_since_, now);
  }

  void on_echo(Instant now, Instant sent) {
    if (sent <= echoed_[0] || sent > sent_) return;
    // TCP's estimator (RFC 6298). An echo that a paused relay sat on says little about the path.
    if (echoed_[0] == Instant::min()) {
      round_trip_ = std::min(now - sent, kLongestRoundTrip);
      deviation_ = round_trip_ / 2;
    } else if (const Duration fall = round_trip_ - (now - sent);
               fall > std::max(round_trip_ / 2, kMostJitter)) {
      // A slow spell is over. Relays give no slots while the round trip looks hopeless, so it may
      // not take seconds to sink. The patience stays as it was.
      round_trip_ -= fall;
      deviation_ += fall / 4;
    } else {
      const Duration sample = std::min(now - sent, 2 * patience());
      deviation_ += (std::chrono::abs(sample - round_trip_) - deviation_) / 4;
      round_trip_ += (sample - round_trip_) / 8;
    }
    echoed_ = {sent, echoed_[0], echoed_[1]};
    unanswered_since_ = sent == sent_ ? kNever : sent_;
  }

  [[nodiscard]] Instant last_sent() const { return sent_; }
  // The newest three that were echoed, newest first.
  [[nodiscard]] const std::array<Instant, 3>& echoed() const { return echoed_; }
  [[nodiscard]] Duration round_trip() const { return round_trip_; }
  [[nodiscard]] Duration deviation() const { return deviation_; }
  // How long an echo may take before it counts as missing.
  [[nodiscard]] Duration patience() const { return round_trip_ + 4 * deviation_ + 10ms; }

  // When an echo will have been missing, unless one comes.
  [[nodiscard]] Instant overdue_at() const {
    return unanswered_since_ == kNever ? kNever : unanswered_since_ + patience();
  }

 private:
  static constexpr Duration kLongestRoundTrip = 500ms;
  static constexpr Duration kMostJitter = 40ms;

  Instant sent_ = Instant::min();
  Instant unanswered_since_ = kNever;
  std::array<Instant, 3> echoed_{Instant::min(), Instant::min(), Instant::min()};
  Duration round_trip_{};
  Duration deviation_{};
};

}  // namespace leash::robot
