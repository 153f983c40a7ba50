// Runs the race of frames (frame_race.h) between the primary and each other relay, while frames
// reach the primary late or not at all.
#pragma once

#include <cstddef>
#include <span>

#include "robot/relays/relay_link.h"

namespace leash::robot {

// How frames fare on the way to the primary.
struct FrameNews {
  bool lost = false;  // None has arrived for long.
  bool robot_crawls = false;
  std::size_t bytes = 0;
  Instant unanswered_since = kNever;
  Instant on_way_until = kNever;  // If one is on its way.
};

// `links` holds the primary too.
class StandIns {
 public:
  void review(Instant now, const FrameNews& news, RelayLink& primary);
  void send(Instant now, std::span<RelayLink> links, RelayLink& primary) const;
  static void on_answer(Instant now, std::span<RelayLink> links, const RelayLink& primary,
                        const RelayLink& from, const wire::StandIn& answer);

  [[nodiscard]] Instant next(const RelayLink& other, const RelayLink& primary) const;
  // A frame would spoil a round.
  [[nodiscard]] bool hold_frames(Instant now, std::span<const RelayLink> links,
                                 const RelayLink& primary) const;
  // When a frame was last late or missing.
  [[nodiscard]] Instant suffered() const { return suffered_; }

 private:
  [[nodiscard]] Instant due(const RelayLink& other, const RelayLink& primary) const;

  bool suspected_ = false;
  Instant frame_on_way_until_ = kNever;
  Instant suffered_ = Instant::min();
};

}  // namespace leash::robot
