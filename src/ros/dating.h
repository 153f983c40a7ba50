// When a message was sent, at the earliest. Its arrival shows nothing: a radio can hold it back.
#pragma once

#include <cstdint>
#include <map>

#include "base/time.h"
#include "ros/publishers.h"

namespace leash::ros {

// A message's stamp dates it, but another computer's clock may be ahead by any amount. So its stamp
// counts only as far as a round trip bears it out: what a node sends behind its answer to a ping,
// it sent after that ping. A clock that is behind only makes a message seem older.
class Dating {
 public:
  // With a ping this often, a message that was not held back is as old as its stamp.
  static constexpr Duration kPingPeriod = 200ms;
  // No wrong clock makes a message seem younger by more than this.
  static constexpr Duration kMostDoubt = 400ms;

  struct Now {
    Instant own;
    WallTime wall;
  };
  // A publisher's start, by its node's clock, and when the bridge learned of it.
  struct Birth {
    std::int64_t stamp_ns = 0;
    Instant known_at = kLongAgo;
  };

  // A node has announced itself, for the first time or again.
  void on_node(Now now, PublisherId id);
  // It is on this computer, so it shares the clock, and no radio lies between.
  void on_local(Instant now, PublisherId id);
  // Nodes with one address share a clock, as a rule.
  void on_remote(Instant now, PublisherId id, std::uint32_t address);
  void on_echo(Instant now, PublisherId id, Instant pinged);
  // It has had a packet that was sent once it was found.
  void on_met(Instant now, PublisherId id);
  // These two are told of each packet, before DDS puts them in order.
  void on_count(Instant now, PublisherId id, std::uint64_t written);
  void on_message(Instant now, PublisherId id, std::uint64_t number, bool best_effort);

  [[nodiscard]] bool is_local(PublisherId id) const;

  // Fills in its times.
  [[nodiscard]] Origin date(Now now, Origin origin, Birth birth);

 private:
  // How far this computer's wall clock has been ahead of `Now::own`, and when that last fell.
  struct Wall {
    Duration lead = Duration::min();
    Duration most_lead = Duration::min();
    Instant stepped_back_at = kLongAgo;

    void see(Now now);
    // After a step back, a stamp may stand for either of two times.
    [[nodiscard]] Instant earliest(std::int64_t stamp_ns) const;
    [[nodiscard]] Instant date(Instant now, const Origin& origin) const;
  };
  struct Node {
    Instant heard_at = kLongAgo;
    Instant found_at = kLongAgo;
    bool met = false;
    bool local = false;
    std::uint32_t address = 0;
    // The last ping that it has answered, when that answer came, and an earlier such ping.
    Instant pinged = kLongAgo;
    Instant echoed_at = kLongAgo;
    Instant pinged_before = kLongAgo;
    Instant may_have_lost_bridge_at = kLongAgo;
    Wall wall;                        // Since it may have started.
    Duration lead = Duration::min();  // Of its stamps over `Now::own`, if it has been timed.
    Duration last_lead{};             // What that would be, had the last message taken no time.
    // The least that its messages prove. Unlike `lead`, no slow ping or late message moves it.
    Duration shown_lead = Duration::min();

    // What arrives now left it after this.
    [[nodiscard]] Instant in_touch_at(Instant now) const;
    // As in Origin. The message was written `after` that time.
    Instant current_at(Instant now, Duration stamp, Instant after);
  };
  // The message with that number, and so each later one, was written after that time.
  struct Bounds {
    std::map<std::uint64_t, Instant> from;

    void add(std::uint64_t number, Instant after);
    [[nodiscard]] Instant written_after(std::uint64_t number) const;
  };
  struct Publisher {
    Instant heard_at = kLongAgo;
    Instant counted_at = kLongAgo;
    std::uint64_t highest = 0;  // That any packet has named.
    Bounds any;
    Bounds live;  // For messages that cannot be from a history.
  };

  // Of the stamps of that node's computer, as last seen, or as if its clock were true.
  [[nodiscard]] Duration lead_of_computer(const Node& node) const;

  Wall wall_;
  Publishers<Node> nodes_;
  Publishers<Publisher> publishers_;
};

}  // namespace leash::ros
