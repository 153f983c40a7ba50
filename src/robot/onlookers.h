// The people who look through a robot's camera, or drive by it.
#pragma once

#include <cstdint>
#include <map>
#include <string_view>

#include "robot/frames/frame_sender.h"
#include "wire/messages.pb.h"

namespace leash::robot {

class Onlookers {
 public:
  explicit Onlookers(Pilot& pilot) : pilot_(pilot) {}

  // Logs who looks. Returns the answer, as far as the Pilot knows it.
  wire::Envelope on_gaze(Instant now, const wire::Gaze& gaze);
  [[nodiscard]] bool any(Instant now) const;
  // The last word from any desk that has taken the robot, even along with another.
  [[nodiscard]] Instant taker_heard() const { return taker_heard_; }

  // A frame that the person who has the robot can drive by.
  [[nodiscard]] bool wants_frame(Instant now, const RelayLink& relay, Instant captured) const;
  void send_frame(Instant now, RelayLink& relay, const CameraFrame& frame);

  // A picture that is only to look at. One is under way at a time, so that a model's frames
  // seldom wait behind it.
  [[nodiscard]] bool wants_still(Instant now, const RelayLink& relay, Instant captured) const;
  void send_still(Instant now, RelayLink& relay, Instant captured, std::string_view jpeg);

 private:
  struct Onlooker {
    Instant since;
    Instant heard;
    Instant logged = Instant::min();
    Instant seen;  // The capture of its newest picture.
    // The least time, lately, from a capture until the desk's word of it. A queue on the way adds
    // little to that, so it cannot call for more frames.
    Duration lag = 1s;
  };

  wire::Envelope begin_picture(Instant now, Instant captured, std::string_view jpeg);

  Pilot& pilot_;
  std::map<std::pair<std::string, std::uint64_t>, Onlooker> onlookers_;  // By name and desk.
  Instant taker_heard_ = Instant::min();
  Instant driver_heard_ = Instant::min();
  Instant sent_at_ = Instant::min();  // Of the last picture,
  Instant sent_ = Instant::min();     // and its capture.
  Instant frame_sent_ = Instant::min();
  Duration frame_gap_{};
};

}  // namespace leash::robot
