// Decides whether the path to the robot's relay can take another frame, and whether it carries any.
//
// The relay asks for every frame from some time on, and asks no more once it has one. So without
// this, a path that is slow or loses frames would be sent more of them.
#pragma once

#include <cstdint>
#include <vector>

#include "guard/units.h"
#include "wire/messages.pb.h"

namespace leash::robot {

class Uplink {
 public:
  // What was under way is of no more use.
  void on_attached();
  void on_frame_sent(Instant now, FrameNumber frame);
  void on_heartbeat_sent(Instant now);
  // From any relay, of the heartbeat that left at `asked`.
  void on_any_echo(Instant now, Instant asked);
  // From its own relay. `in_parts`: a frame or goal is on its way in parts.
  void on_echo(Instant now, Instant asked, const wire::Echo& echo, bool in_parts);
  // One of those parts has arrived.
  void on_progress() { fruitless_ = 0s; }

  [[nodiscard]] bool has_room(Instant now) const;
  [[nodiscard]] bool awaits_a_frame() const { return !unanswered_.empty(); }
  // The time that the last burst took to pass the path's slowest link.
  [[nodiscard]] Duration spread() const { return spread_; }
  // Several frames in a row have not arrived.
  [[nodiscard]] bool loses_bursts() const;
  // Heartbeats pass, and for some time nothing larger has.
  [[nodiscard]] bool loses_everything(Instant now) const;

 private:
  struct Sent {
    FrameNumber frame{};
    Instant at;
  };

  std::vector<Sent> unanswered_;  // Oldest first.
  std::uint64_t arrived_ = 0;     // The newest frame that the relay has had.
  int losses_ = 0;                // Echoes that have shown one since.
  // Since a frame last arrived at any relay, or it rested: when the first and the last left.
  Instant first_sent_ = kNever;
  Instant last_sent_ = Instant::min();
  Duration spread_{};
  Duration fruitless_{};  // For which it has tried, and nothing has arrived.
  Instant tried_ = Instant::min();
  Instant echoed_ = Instant::min();  // When the last heartbeat that its relay echoed had left.

  // The first heartbeat behind a frame that no relay has echoed yet.
  Instant asked_ = kNever;
  Duration least_round_trip_ = Duration::max();
  Instant heard_;
};

}  // namespace leash::robot
