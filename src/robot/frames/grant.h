// Which frames the relay has allowed the robot to send.
//
// A grant is for one frame, and the relay's answer to that frame brings the next grant. So a late
// frame, or a late relay, brings no more frames than a prompt one.
#pragma once

#include <boost/circular_buffer.hpp>
#include <cstddef>

#include "wire/robot.pb.h"
#include "wire/transport/path.h"

namespace leash::robot {

class Grant {
 public:
  // No frame that was captured before this is sent.
  [[nodiscard]] Instant from() const { return from_; }
  // While the robot is `deaf`, a frame in place of a lost one would be lost too.
  [[nodiscard]] bool allows(Instant now, Instant captured, bool deaf = false) const;

  void on_sent(Instant now, FrameNumber frame, Instant captured, std::size_t bytes,
               const wire::Path& path);
  // True if the echo answers a frame.
  bool on_echo(Instant now, const wire::Echo& echo, wire::Path& path);
  // The first time after `since` at which a frame's answer will be missing, if any.
  [[nodiscard]] Instant overdue_after(Instant since) const;
  // The grant moves with the robot, but the next relay will answer none of its earlier frames.
  void on_attached() { unanswered_.clear(); }
  // A robot in mid-turn that has news offers its next frame unasked, which saves a round trip.
  void hasten();
  [[nodiscard]] Instant unanswered_since() const {
    return unanswered_.empty() ? kNever : unanswered_.front().at;
  }

 private:
  struct Sent {
    FrameNumber frame;
    Instant captured;
    Instant at;
    Instant overdue;
    std::size_t bytes = 0;
  };
  static constexpr std::size_t kMostRemembered = 16;

  Instant from_ = kNever;
  Instant echoed_ = Instant::min();  // When the heartbeat left that was last echoed.
  std::size_t frames_ = 0;
  Duration apart_{};
  boost::circular_buffer<Sent> unanswered_{kMostRemembered};
};

}  // namespace leash::robot
