// Sends a link's small and urgent messages, plans and answers, again until a receipt shows that
// they have arrived, or they are of no more use. See journal/sending-again.md.
#pragma once

#include <vector>

#include "wire/transport/channel.h"

namespace leash::wire {

// Above this share of lost packets, what is urgent and small is sent twice.
inline constexpr double kLossWorthRepeating = 0.002;

// Every call takes the same link's channel, whose far end calls Channel::acknowledge(). One that
// has never done so may not know how, and is sent nothing again.
class Repeater {
 public:
  // It goes `twice` at once if asked to, or to save a lossy link the wait for a receipt.
  void send(Instant now, Channel& channel, const Envelope& message, Instant useless,
            bool twice = false);
  void drop_all() { letters_.clear(); }

  void on_receipt(Instant now, const Receipt& receipt);
  void on_timer(Instant now, Channel& channel);
  // kNever once nothing is left to send again.
  [[nodiscard]] Instant next_timer() const;

 private:
  struct Copy {
    Sequence sequence = 0;
    Instant sent;
  };
  struct Letter {
    Envelope message;
    Instant useless;
    Instant again_at;
    std::vector<Copy> copies;
  };

  static void post(Instant now, Channel& channel, Letter& letter);

  std::vector<Letter> letters_;
  RoundTrip round_trip_;
};

}  // namespace leash::wire
