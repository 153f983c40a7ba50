// Sends the robot's frames and goal images to its relay. A frame goes only if it can arrive in
// time.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "robot/frames/frame_losses.h"
#include "robot/frames/goal_sender.h"
#include "robot/pilot/pilot.h"
#include "robot/relays/relay_link.h"

namespace leash::robot {

// What a camera other than the main one sees.
struct View {
  std::string_view camera;
  std::string_view image;
};

// Valid only during Robot::on_frame.
struct CameraFrame {
  FrameNumber number{};
  Instant captured;        // Of `image` or a view, whichever is oldest.
  std::string_view image;  // JPEG.
  std::span<const float> state;
  std::span<const std::string_view> past_images;  // Oldest first.
  std::span<const View> views;
  // Above 0: some images were not encoded, and would take about so much. The frame is not sent.
  std::size_t unencoded_bytes = 0;
};

class FrameSender {
 public:
  explicit FrameSender(Pilot& pilot) : pilot_(pilot) {}

  // True if the frame was sent. Frames that are closer than `least_gap` count as one.
  bool offer(Instant now, RelayLink& primary, const CameraFrame& frame, Duration least_gap);
  // Sends the task's goal image, if the relay lacks it.
  void send_goal(Instant now, RelayLink* primary);

  void on_attached(const RelayLink& primary);
  // Repeats the last frame, if the relay that was left may have missed it.
  void resend(Instant now, const RelayLink& left, RelayLink& primary);
  // Copies the last frame to a standby that has asked for one. Only a call can show that its
  // servers are mended. A standby that lacks the frame's goal image gets that first.
  void send_sample(Instant now, const RelayLink& primary, RelayLink& standby) const;
  void on_echo(Instant now, RelayLink& from, const wire::Echo& echo, bool is_primary);
  // Likewise, once the echo is known to be of the present epoch.
  void on_current_echo(const wire::Echo& echo);
  void on_receipt(Instant now, RelayLink& from, const wire::Receipt& receipt, bool is_primary);
  void on_timer(Instant now, RelayLink* primary);

  // Heartbeats pass, and for some time nothing larger has.
  [[nodiscard]] bool loses_everything(Instant now) const { return losses_.loses_everything(now); }
  [[nodiscard]] const std::string& last_observation() const {
    return last_frame_.frame().observation();
  }
  [[nodiscard]] std::size_t last_bytes() const { return last_observation().size(); }

 private:
  [[nodiscard]] bool has_room(Instant now, const RelayLink& relay) const;
  [[nodiscard]] bool can_arrive_in_time(Instant now, const wire::Path& path,
                                        Instant captured) const;
  void send_frame(Instant now, RelayLink& to, const CameraFrame& frame);
  void send_last_frame(Instant now, RelayLink& to);

  Pilot& pilot_;
  wire::Envelope last_frame_;
  Instant frame_sent_ = Instant::min();
  Instant sent_capture_ = Instant::min();
  Instant unanswered_since_ = kNever;  // When the first left, since one reached any relay.
  FrameLosses losses_;
  GoalSender goal_sender_;
  // In a full cell, until the relay asks for a frame. All robots may have attached at once.
  bool goal_waits_ = false;
  std::uint64_t carried_goal_ = 0;  // The digest of the one that is on its way in parts, if any.
};

}  // namespace leash::robot
