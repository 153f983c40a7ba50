// When a node on this computer wrote a message, at the earliest. Such a node shares the bridge's
// wall clock, which may step. No other computer's stamps are read.
#pragma once

#include <cstdint>

#include "base/time.h"
#include "ros/dds/publishers.h"

namespace leash::ros {

class LocalStamps {
 public:
  struct Now {
    Instant own;
    WallTime wall;
  };
  // A publisher's start, by the wall clock, and when the bridge learned of it.
  struct Birth {
    std::int64_t stamp_ns = 0;
    Instant known_at = kLongAgo;
  };

  // A node has announced itself, for the first time or again.
  void on_node(Now now, PublisherId id);
  // Fills in its times. A message is `live` if its reader is sent no history.
  [[nodiscard]] Origin read(Now now, Origin origin, Birth birth, bool live);

 private:
  // How far the wall clock has been ahead of `Now::own`, and when that last fell.
  struct Wall {
    Duration lead = Duration::min();
    Duration most_lead = Duration::min();
    Instant stepped_back_at = kLongAgo;

    void see(Now now);
    // After a step back, a stamp may stand for either of two times.
    [[nodiscard]] Instant earliest(std::int64_t stamp_ns) const;
    [[nodiscard]] Instant sent(Instant now, const Origin& origin, bool live) const;
  };
  struct Node {
    Instant heard_at = kLongAgo;
    Instant found_at = kLongAgo;
    Wall wall;  // Since it may have started.
  };

  Node& find(Instant now, PublisherId id);

  Wall wall_;
  Publishers<Node> nodes_;
};

}  // namespace leash::ros
