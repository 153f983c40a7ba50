// When the kernel drops packets, or the bridge is paused for so long that nodes give it up, any
// publisher of holds, limits or parks may have said one unheard. Unless DDS will send that again,
// the robot stops, until that publisher speaks or somebody lifts the stop.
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
  // Packets for the reliable readers, or for the others, have just been dropped.
  void on_drops(Instant now, bool reliable);
  // One of that length has just ended.
  void on_pause(Instant now, Duration pause);
  // The readers are gone, and may not see who leaves.
  void forget_publishers();
  void review(Instant now);

 private:
  struct Publisher {
    std::string topic;
    QosLevel offer = QosLevel::kBestEffort;  // By the best reader that has found it.
    Instant left_at = kNever;
    std::uint64_t number = 0;  // Of its last message.
    Instant doubted_at = kNever;
    bool sends_again = false;  // What it may have lost, so long as it stays.
    bool imposed = false;

    void doubt(Instant now, bool will_send_again);
    void trust();
  };

  [[nodiscard]] static orders::Key key_of(PublisherId id);

  orders::Set* set_;
  Publishers<Publisher> publishers_;
  std::array<Instant, 2> dropped_at_{kLongAgo, kLongAgo};  // By whether the readers are reliable.
};

}  // namespace leash::ros
