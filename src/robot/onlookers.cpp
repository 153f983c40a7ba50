#include "robot/onlookers.h"

#include <algorithm>
#include <ranges>

#include "wire/stamp.h"

namespace leash::robot {
namespace {

constexpr Duration kGazeLasts = 1s;
constexpr Duration kLookIsLoggedEach = 1min;
// Every frame of a camera at 15 Hz, and every other at 30.
constexpr Duration kQuickFrameGap = 55ms;
// Half as many, which still show motion and follow a stick.
constexpr Duration kEasyFrameGap = 120ms;
// From a command's arrival until it drives, and what a camera's period adds to two gaps.
constexpr Duration kCommandMargin = 40ms;
constexpr Duration kLagRisesEachGaze = 2ms;
constexpr Duration kStillGap = 150ms;
constexpr Duration kStillIsLostAfter = 500ms;
constexpr std::size_t kSightTaskBytes = 200;

}  // namespace

wire::Envelope Onlookers::on_gaze(Instant now, const wire::Gaze& gaze) {
  std::erase_if(onlookers_, [&](const auto& one) { return one.second.heard < now - kGazeLasts; });
  const auto boot = static_cast<std::uint64_t>(pilot_.settings().boot);
  Onlooker& onlooker =
      onlookers_.try_emplace({gaze.by(), gaze.desk()}, Onlooker{now}).first->second;
  onlooker.heard = now;
  onlooker.seen = gaze.boot() == boot ? wire::to_instant(gaze.seen_us()) : Instant::min();
  if (onlooker.seen > now - kGazeLasts)
    onlooker.lag = std::min(onlooker.lag + kLagRisesEachGaze, now - onlooker.seen);
  if (onlooker.logged <= now - kLookIsLoggedEach) {
    onlooker.logged = now;
    pilot_.note_look(now, gaze.by());
  }
  if (gaze.takeover() != 0) taker_heard_ = now;
  const Driver& driver = pilot_.driver();
  if (driver.is_person() && driver == Driver{gaze.by(), gaze.takeover()}) {
    driver_heard_ = now;
    // So close that the lease outlasts the loss of one.
    const Duration spare = pilot_.settings().limits.accept_within - kCommandMargin - onlooker.lag;
    frame_gap_ = spare < 2 * kEasyFrameGap ? kQuickFrameGap : kEasyFrameGap;
  }

  wire::Envelope answer;
  wire::Sight& sight = *answer.mutable_sight();
  sight.set_boot(boot);
  sight.set_sent_us(wire::to_wire(now));
  sight.set_desk(gaze.desk());
  sight.set_gaze_sent_us(gaze.sent_us());
  sight.set_drivable(pilot_.person_has_it());
  sight.set_motion(pilot_.motion(now));
  sight.set_hindrance(pilot_.describe_own_hindrance(now));
  sight.set_task(pilot_.instruction_text().substr(0, kSightTaskBytes));
  return answer;
}

bool Onlookers::any(Instant now) const {
  return std::ranges::any_of(std::views::values(onlookers_),
                             [&](const Onlooker& one) { return one.heard >= now - kGazeLasts; });
}

bool Onlookers::wants_frame(Instant now, const RelayLink& relay, Instant captured) const {
  return pilot_.driver().is_person() && driver_heard_ >= now - kGazeLasts &&
         captured - frame_gap_ >= frame_sent_ && !relay.courier.backed_up();
}

void Onlookers::send_frame(Instant now, RelayLink& relay, const CameraFrame& frame) {
  frame_sent_ = frame.captured;
  wire::Envelope message = begin_picture(now, frame.captured, frame.image);
  wire::Sight::Picture& picture = *message.mutable_sight()->mutable_picture();
  picture.mutable_frame()->set_boot(message.sight().boot());
  picture.mutable_frame()->set_number(static_cast<std::uint64_t>(frame.number));
  picture.mutable_frame()->set_instruction(static_cast<std::uint32_t>(pilot_.instruction()));
  picture.set_epoch(static_cast<std::uint32_t>(pilot_.epoch()));
  picture.set_checksum(wire::checksum(frame.image));
  picture.set_takeover(pilot_.driver().takeover);
  pilot_.note_sent(frame.number, picture.checksum());
  relay.courier.send(now, relay.channel, message, pilot_.lease_end(frame.captured));
}

bool Onlookers::wants_still(Instant now, const RelayLink& relay, Instant captured) const {
  // A desk takes no frame that is older than a still, as one of several cameras can be.
  const bool is_driven = driver_heard_ >= now - kGazeLasts;
  const auto is_due = [&](const Onlooker& one) {
    const bool awaits_last = is_driven || (one.since <= sent_at_ && one.seen < sent_);
    return one.heard >= now - kGazeLasts && one.seen < captured &&
           now - (awaits_last ? kStillIsLostAfter : kStillGap) >= sent_at_;
  };
  return !relay.courier.busy() && std::ranges::any_of(std::views::values(onlookers_), is_due);
}

void Onlookers::send_still(Instant now, RelayLink& relay, Instant captured, std::string_view jpeg) {
  relay.courier.send(now, relay.channel, begin_picture(now, captured, jpeg));
}

wire::Envelope Onlookers::begin_picture(Instant now, Instant captured, std::string_view jpeg) {
  sent_at_ = now;
  sent_ = captured;
  wire::Envelope message;
  wire::Sight& sight = *message.mutable_sight();
  sight.set_boot(static_cast<std::uint64_t>(pilot_.settings().boot));
  sight.mutable_picture()->set_captured_us(wire::to_wire(captured));
  sight.mutable_picture()->set_jpeg(jpeg.data(), jpeg.size());
  return message;
}

}  // namespace leash::robot
