// What a robot knows of one relay.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>

#include "robot/relays/frame_race.h"
#include "robot/relays/race.h"
#include "wire/transport/courier.h"

namespace leash::robot {

// An echo that is later by a tick would cost each lease a tick.
inline constexpr Duration kRaceMargin = 20ms;

struct RelayLink {
  wire::Channel channel;
  std::string name;
  std::uint64_t rank = 0;
  Race race;         // Against the primary.
  Duration beat{};   // The silence that it allows.
  Duration slack{};  // By which its heartbeats are rarer than a small fleet's.
  std::uint64_t echo_sequence = 0;
  // A standby's heartbeats since they were last counted toward the radio's loss.
  struct Count {
    int sent = 0;
    int echoed = 0;
    bool was_silent = false;
  } count;
  // What it has witnessed since the primary was last heard.
  struct Witness {
    int echoes = 0;
    Instant proves_death = kNever;
  } witness;
  wire::Welcome welcome = wire::CLOSED;
  std::uint32_t reach = 0;    // Its slots that suit the robot, unless all are broken.
  std::uint32_t servers = 0;  // A digest of those that it hears. Zero before its first echo.
  bool wants_sample = false;
  Instant left_for_dead = Instant::min();
  bool too_late = false;  // It says that its servers cannot answer this robot in time.
  // Since when it has offered clearly more than the primary, and at least about as much.
  Instant better_since = kNever;
  Instant as_good_since = kNever;
  Duration throttle{};
  wire::Courier courier{wire::Courier::kRadioBurst};
  std::uint64_t goal_digest = 0;  // Of the image that it holds.
  // Until then heartbeats wait behind the robot's own frame or goal, which is no fault of the
  // relay.
  Instant filled_until = Instant::min();
  Instant burst_until = Instant::min();  // Likewise, by receipts for a burst that is not yet whole.
  FrameRace frame_race;                  // Against the primary.
  bool loses_frames = false;             // Only the primary is sent any.

  [[nodiscard]] LinkId link() const { return channel.link(); }
  [[nodiscard]] wire::Path& path() { return channel.path(); }
  [[nodiscard]] const wire::Path& path() const { return channel.path(); }
  // The share of heartbeats that chance leaves with no echo.
  [[nodiscard]] double loss() const { return channel.inbound_loss() + channel.outbound_loss(); }
};

// Jitter that both paths have is the radio's.
inline Duration radio_jitter(const RelayLink& one, const RelayLink& other) {
  return std::min(one.path().deviation(), other.path().deviation());
}

inline Duration race_margin(const RelayLink& one, const RelayLink& other) {
  return kRaceMargin + 2 * radio_jitter(one, other);
}

}  // namespace leash::robot
