// When the kernel drops packets, or the bridge is paused for so long that nodes give it up, any
// publisher of holds, limits or parks may have said one unheard. A reliable one that stays says it
// again. For any other, the robot stops, until that publisher speaks or somebody lifts the stop.
#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "orders/set.h"
#include "ros/dds/publishers.h"

namespace leash::ros {

// `now` never falls.
class Doubts {
 public:
  // `set` must outlive it.
  explicit Doubts(orders::Set& set) : set_(&set) {}

  // A reader of that kind has found it, or seen it leave.
  void on_presence(Instant now, PublisherId id, const std::string& topic, QosLevel reader,
                   bool there);
  void on_word(Instant now, const Origin& origin);
  // Messages to the reliable readers, or to the others, may have just been lost.
  void on_loss(Instant now, bool reliable);
  // The readers are gone, and may not see who leaves.
  void forget_publishers();
  void review(Instant now);

 private:
  struct Publisher {
    std::string topic;
    bool reliable = false;
    Instant left_at = kNever;
    std::uint64_t number = 0;  // Of its last message.
    // For the reliable, the last loss that it may have had a part in. For the others, the first.
    Instant doubted_at = kNever;
    bool imposed = false;
  };

  [[nodiscard]] static orders::Key key_of(PublisherId id);

  orders::Set* set_;
  Publishers<Publisher> publishers_;
  std::array<Instant, 2> lost_at_{kLongAgo, kLongAgo};  // By whether the readers are reliable.
};

}  // namespace leash::ros
