// What one end knows of the way to the other: its round trip, its loss, and how long a large
// message takes. Small messages are marked and pass queues that large ones wait in, so the two are
// timed apart. Nothing here depends on how often either is sent.
#pragma once

#include <array>
#include <cstddef>

#include "base/fading_mean.h"
#include "units/units.h"
#include "wire/transport/round_trip.h"

namespace leash::wire {

class Path {
 public:
  // A small message that the far end echoes has left: a heartbeat or an offer.
  void on_sent(Instant now);
  // Of the one that left at `sent`. An echo that is repeated or overtaken is ignored.
  void on_echo(Instant now, Instant sent);
  // The far end is still taking a large message, which small ones may be waiting behind.
  void on_progress(Instant now) {
    if (unanswered_since_ != kNever) unanswered_since_ = now;
  }
  // The far end has said at once that it has the whole of a large message.
  void on_delivered(Instant now, Instant sent, std::size_t bytes);
  void set_loss(double share) { loss_ = share; }

  [[nodiscard]] Instant last_sent() const { return sent_; }
  // When the newest three that were echoed had left, newest first.
  [[nodiscard]] const std::array<Instant, 3>& echoed() const { return echoed_; }
  // When an echo will have been missing, unless one comes.
  [[nodiscard]] Instant overdue_at() const {
    return unanswered_since_ == kNever ? kNever : unanswered_since_ + patience();
  }

  // These are of small messages, and zero until one has been echoed.
  [[nodiscard]] Duration round_trip() const { return round_trip_.mean(); }
  [[nodiscard]] Duration deviation() const { return round_trip_.deviation(); }
  // With no queue. It follows a path that grows longer, by 5 ms a second.
  [[nodiscard]] Duration least_round_trip() const { return least_round_trip_; }
  [[nodiscard]] Duration patience() const { return round_trip_.patience(); }

  // The share of this end's datagrams that the far end has lately missed, outages aside. Zero means
  // none of the last several thousand.
  [[nodiscard]] double loss() const { return loss_; }

  // When the newest large message that was delivered had left. Instant::min() if none was.
  [[nodiscard]] Instant delivered() const { return delivered_; }
  // At which those have lately crossed, with their waits in queues. Infinite until one has.
  [[nodiscard]] double bytes_per_s() const;
  // One way: half of the least round trip, and the bytes at that rate.
  [[nodiscard]] Duration time_to_deliver(std::size_t bytes) const;
  // How long word of its delivery may take before it counts as missing.
  [[nodiscard]] Duration patience_for(std::size_t bytes) const;

 private:
  Instant sent_ = Instant::min();
  Instant unanswered_since_ = kNever;
  std::array<Instant, 3> echoed_{Instant::min(), Instant::min(), Instant::min()};
  RoundTrip round_trip_;
  Duration least_round_trip_{};
  double loss_ = 0;
  Instant delivered_ = Instant::min();
  FadingMean<> byte_s_;
  FadingMean<> byte_deviation_s_;
};

}  // namespace leash::wire
