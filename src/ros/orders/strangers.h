// DDS drops a message whose publisher it has yet to match, or has just seen leave. Its packet still
// comes, and its shape shows whether it may stop, hold, park or slow the robot. That is a stop,
// until the message is heard or somebody lifts it.
#pragma once

#include <cstdint>
#include <vector>

#include "orders/set.h"
#include "ros/dds/publishers.h"

namespace leash::ros {

class Strangers {
 public:
  // DDS nearly always hands over what a known publisher sends, if only after a lost message.
  static constexpr Duration kPatience = 500ms;

  [[nodiscard]] static orders::Key key_of(PublisherId id) {
    return {orders::Source::kLostOrder, orders::Effect::kStop, to_hex(id)};
  }

  // A packet has brought that message. `found` is whether DDS knew of its publisher.
  void on_restraint(Instant now, PublisherId id, std::uint64_t number, bool found);
  // Its messages up to that one need no watching. Returns whether that ends a stop.
  bool on_known(Instant now, PublisherId id, std::uint64_t number);
  // Returns whether the robot must wait, since a word has just been heard and may be yet to take
  // effect.
  bool review(Instant now, orders::Set& set);

 private:
  struct Message {
    std::uint64_t number = 0;
    Instant at = kNever;
    bool imposed = false;
  };

  Publishers<Message> unheard_;  // Each publisher's last restraint, and from when it counts.
  Publishers<Message> known_;
  std::vector<PublisherId> heard_at_last_;
  Instant awaited_until_ = kLongAgo;
};

}  // namespace leash::ros
