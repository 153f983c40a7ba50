#include "robot/frames/frame_sender.h"

#include <algorithm>

#include "robot/reporter.h"
#include "wire/stamp.h"

namespace leash::robot {
namespace {

constexpr Duration kResendWithin = 70ms;
// So the gate remembers each frame for as long as a plan for it could start.
constexpr Duration kLeastFrameGap = 4ms;
static_assert(kLeastFrameGap * guard::Gate::kFrames > guard::kMaxAcceptWithin);
// A frame in parts gives way to a newer one if none of them has arrived for this long.
constexpr Duration kFrameStuckAfter = 400ms;
// At least this often, while parts pass at 0.8 Mbit/s.
constexpr Duration kReceiptsCome = 60ms;
// A path that delivers nothing, or nothing in time, is still tried this often.
constexpr Duration kLongestFrameGap = 400ms;
constexpr Duration kAnswersCome = 250ms;
constexpr Duration kRestAfter = 1500ms;

void carry_goal(Instant now, const Pilot& pilot, RelayLink& to) {
  wire::Envelope message;
  message.mutable_goal()->set_image(pilot.goal_image());
  to.courier.drop_all();
  to.courier.send_surely(now, to.channel, message);
}

}  // namespace

bool FrameSender::offer(Instant now, RelayLink& primary, const CameraFrame& frame,
                        Duration least_gap) {
  if (frame.captured - std::max(kLeastFrameGap, least_gap) < sent_capture_) return false;
  goal_waits_ = false;
  send_goal(now, &primary);
  if (!has_room(now, primary) || !can_arrive_in_time(now, primary.path(), frame.captured))
    return false;
  sent_capture_ = frame.captured;
  send_frame(now, primary, frame);
  return true;
}

void FrameSender::on_attached(const RelayLink& primary) {
  goal_sender_.on_attached(primary.goal_digest);
  carried_goal_ = 0;
  goal_waits_ = true;
  losses_ = {};
}

void FrameSender::resend(Instant now, const RelayLink& left, RelayLink& primary) {
  if (frame_sent_ <= left.path().echoed()[0] || now - kResendWithin >= frame_sent_) return;
  goal_waits_ = false;
  send_goal(now, &primary);
  wire::Frame& frame = *last_frame_.mutable_frame();
  frame.set_epoch(static_cast<std::uint32_t>(pilot_.epoch()));
  frame.set_resent_after_us(wire::to_wire(now - frame_sent_));
  if (!primary.courier.backed_up()) send_last_frame(now, primary);
}

void FrameSender::send_sample(Instant now, const RelayLink& primary, RelayLink& standby) const {
  if (standby.courier.busy()) return;
  if (!std::exchange(standby.wants_sample, false) || standby.servers == primary.servers) return;
  if (pilot_.goal_digest() != 0 && pilot_.goal_digest() != standby.goal_digest)
    return carry_goal(now, pilot_, standby);
  wire::Envelope sample = last_frame_;
  sample.mutable_frame()->clear_epoch();
  standby.courier.send(now, standby.channel, sample, now + kFrameStuckAfter);
}

void FrameSender::on_echo(Instant now, RelayLink& from, const wire::Echo& echo, bool is_primary) {
  from.goal_digest = echo.goal_digest();
  if (echo.has_intake()) from.courier.on_intake(now, echo.intake());
  if (!is_primary) return;
  if (losses_.on_echo(now, echo, from.courier.busy())) unanswered_since_ = kNever;
  if (losses_.loses_bursts()) from.courier.distrust();
}

void FrameSender::on_current_echo(const wire::Echo& echo) {
  goal_waits_ = echo.short_of_air() && !echo.has_send_from_us();
  if (carried_goal_ != 0) return;
  goal_sender_.on_echo(wire::to_instant(echo.heartbeat_sent_us()), echo.goal_digest());
}

void FrameSender::on_receipt(Instant now, RelayLink& from, const wire::Receipt& receipt,
                             bool is_primary) {
  if (!from.courier.on_receipt(now, from.channel, receipt)) {
    if (losses_.awaits_a_frame() && !from.courier.busy())
      from.filled_until = from.burst_until = now + kReceiptsCome;
    return;
  }
  if (!is_primary) return;
  if (!from.courier.trickles()) losses_.on_progress();
  from.filled_until = now + (from.courier.busy() ? kReceiptsCome : 0s);
  if (carried_goal_ == 0 || from.courier.busy()) return;
  carried_goal_ = 0;
  goal_sender_.on_carried(now);
}

void FrameSender::on_timer(Instant now, RelayLink* primary) {
  if (primary != nullptr && primary->courier.busy()) {
    if (carried_goal_ == 0 && now - primary->courier.progressed() > kFrameStuckAfter) {
      primary->courier.drop_all();
    }
    primary->courier.on_timer(now, primary->channel);
  }
  send_goal(now, primary);
}

// It goes as soon as it is due, and so seldom just before a frame. A link forgets a packet that 64
// others have overtaken, and a large frame would do that to it again and again.
void FrameSender::send_goal(Instant now, RelayLink* primary) {
  if (primary == nullptr) return;
  const std::uint64_t digest = pilot_.goal_digest();
  if (carried_goal_ != 0 && carried_goal_ != digest) {
    carried_goal_ = 0;
    primary->courier.drop_all();
  }
  if (goal_waits_ || !goal_sender_.take_turn(now, digest, pilot_.goal_image().size())) return;
  carry_goal(now, pilot_, *primary);
  if (primary->courier.busy()) carried_goal_ = digest;
}

bool FrameSender::has_room(Instant now, const RelayLink& relay) const {
  // One frame may follow the last parts of a goal image.
  if (relay.courier.busy() && (relay.courier.backed_up() || losses_.awaits_a_frame())) return false;
  if (!losses_.awaits_a_frame()) return true;
  if (now < relay.burst_until) return false;
  // A relay may ask for every frame. So while none arrives, their gaps double.
  const Duration overdue = frame_sent_ - std::min(unanswered_since_, frame_sent_) -
                           relay.path().least_round_trip() - kAnswersCome;
  return now >= frame_sent_ + std::max(2 * losses_.spread(), std::min(overdue, kLongestFrameGap));
}

bool FrameSender::can_arrive_in_time(Instant now, const wire::Path& path, Instant captured) const {
  const Duration there_and_back =
      path.time_to_deliver(last_frame_.frame().observation().size()) + path.least_round_trip() / 2;
  return now + there_and_back < captured + pilot_.settings().limits.accept_within ||
         now - kLongestFrameGap >= frame_sent_;
}

void FrameSender::send_last_frame(Instant now, RelayLink& to) {
  losses_.on_frame_sent(now, FrameNumber{last_frame_.frame().id().number()});
  to.courier.send(now, to.channel, last_frame_);
  const Duration fills = to.courier.busy() ? kReceiptsCome : losses_.spread();
  to.filled_until = std::max(to.filled_until, now + fills);
}

void FrameSender::send_frame(Instant now, RelayLink& to, const CameraFrame& frame) {
  wire::Observation observation;
  observation.set_instruction(pilot_.instruction_text());
  observation.mutable_state()->Add(frame.state.begin(), frame.state.end());
  for (const std::string_view past : frame.past_images) {
    observation.add_images(past.data(), past.size());
  }
  observation.add_images(frame.image.data(), frame.image.size());
  for (const auto& [camera, image] : frame.views) {
    wire::View& view = *observation.add_views();
    view.set_camera(camera.data(), camera.size());
    view.set_image(image.data(), image.size());
  }
  observation.set_goal_digest(pilot_.goal_digest());
  if (Commitment& commitment = pilot_.commitment(); commitment.wanted()) {
    *observation.mutable_running() = commitment.tell(
        frame.number, frame.captured, pilot_.settings().limits, pilot_.speed_limit_um_s());
  }

  wire::Frame& sent = *last_frame_.mutable_frame();
  sent.Clear();
  sent.mutable_id()->set_boot(static_cast<std::uint64_t>(pilot_.settings().boot));
  sent.mutable_id()->set_number(static_cast<std::uint64_t>(frame.number));
  sent.mutable_id()->set_instruction(static_cast<std::uint32_t>(pilot_.instruction()));
  sent.set_epoch(static_cast<std::uint32_t>(pilot_.epoch()));
  sent.set_captured_us(wire::to_wire(frame.captured));
  sent.set_goal_digest(pilot_.goal_digest());
  *sent.mutable_progress() = progress_of(now, pilot_);
  sent.set_age_us(wire::to_wire(now - frame.captured));
  observation.SerializeToString(sent.mutable_observation());
  pilot_.note_sent(frame.number, wire::checksum(sent.observation()));
  sent.set_lease_us(wire::to_wire(pilot_.lease_end(frame.captured) - frame.captured));
  if (unanswered_since_ == kNever || frame_sent_ < now - kRestAfter) unanswered_since_ = now;
  frame_sent_ = now;
  send_last_frame(now, to);
}

}  // namespace leash::robot
