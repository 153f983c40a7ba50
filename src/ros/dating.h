// When a message was sent, at the earliest. Its arrival shows nothing: a radio can hold it back.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "base/time.h"
#include "ros/origin.h"

namespace leash::ros {

// A message's stamp dates it, but by a clock that may be ahead. One that is behind only makes it
// seem older. It serves one instance of DDS.
class Dating {
 public:
  struct Now {
    Instant own;
    WallTime wall;
  };
  // A publisher's start, by its node's clock, and when the bridge learned of it.
  struct Birth {
    std::int64_t stamp_ns = 0;
    Instant known_at = kLongAgo;
  };

  // With `one_computer`, no radio lies between a node and the bridge.
  explicit Dating(bool one_computer) : one_computer_(one_computer) {}

  // A node has announced itself, for the first time or again.
  void on_node(Now now, PublisherId id, std::int64_t stamp_ns);
  // Fills in its times.
  [[nodiscard]] Origin date(Now now, Origin origin, Birth birth);

 private:
  struct Node {
    Instant found_at = kLongAgo;
    Instant heard_at = kLongAgo;
    // How far its clock is ahead of `Now::own`, by the message that came quickest.
    std::optional<Duration> lead;
    Instant trusted_from = kLongAgo;
    Instant slower_since = kNever;  // No message has borne out that lead since.
  };

  Node& find(Instant now, PublisherId id);
  static void learn(Now now, Node& node, Duration stamp, bool live);

  bool one_computer_;
  std::map<PublisherId, Node> nodes_;
};

}  // namespace leash::ros
