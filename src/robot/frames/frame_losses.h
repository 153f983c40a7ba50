// Whether the frames that a robot sends to one relay arrive, by what that relay's echoes say.
#pragma once

#include <cstdint>
#include <vector>

#include "units/units.h"
#include "wire/messages.pb.h"

namespace leash::robot {

class FrameLosses {
 public:
  void on_frame_sent(Instant now, FrameNumber frame) { unanswered_.push_back({frame, now}); }
  // True if it names a new frame. `in_parts`: a frame or goal is on its way in parts.
  bool on_echo(Instant now, const wire::Echo& echo, bool in_parts);
  // One of those parts has arrived.
  void on_progress() { fruitless_ = 0s; }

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
  Duration spread_{};
  Duration fruitless_{};  // For which it has tried, and nothing has arrived.
  Instant tried_ = Instant::min();
  Instant echoed_ = Instant::min();  // When the last heartbeat that its relay echoed had left.
};

}  // namespace leash::robot
