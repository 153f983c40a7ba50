#include "robot/relays/stand_ins.h"

#include <algorithm>

#include "wire/stamp.h"

namespace leash::robot {
namespace {

// A frame that takes this much longer than an empty path is late.
constexpr Duration kLateFrame = 50ms;
constexpr Duration kMissingFrame = 700ms;
constexpr Duration kFrameTimeLasts = 5s;

Duration further_by(const RelayLink& relay, const RelayLink& than) {
  return std::max<Duration>(relay.path().round_trip() - than.path().round_trip(), 0s);
}

void judge_frames(Instant now, RelayLink& relay, const RelayLink& primary) {
  relay.frame_race.judge(now, race_margin(relay, primary), further_by(relay, primary));
}

}  // namespace

void StandIns::review(Instant now, const FrameNews& news, RelayLink& primary) {
  const wire::Path& path = primary.path();
  const bool late = path.delivered() > now - kFrameTimeLasts &&
                    path.time_to_deliver(news.bytes) > path.least_round_trip() / 2 + kLateFrame;
  const bool missing = news.lost || news.unanswered_since < now - kMissingFrame;
  primary.loses_frames = news.lost;
  suspected_ = missing || (late && news.robot_crawls);
  if (missing || late) suffered_ = now;
  frame_on_way_until_ = missing ? kNever : news.on_way_until;
}

void StandIns::send(Instant now, std::span<RelayLink> links, RelayLink& primary) const {
  wire::Envelope message;
  for (RelayLink& other : links) {
    if (now < next(other, primary)) continue;
    if (!message.has_stand_in()) {
      message.mutable_stand_in()->set_sent_us(wire::to_wire(now));
      message.mutable_stand_in()->mutable_filling()->resize(wire::kMaxDatagramBytes);
      primary.channel.send(message);
    }
    other.channel.send(message);
    judge_frames(now, other, primary);
    other.frame_race.start_round(now);
  }
}

void StandIns::on_answer(Instant now, std::span<RelayLink> links, const RelayLink& primary,
                         const RelayLink& from, const wire::StandIn& answer) {
  for (RelayLink& other : links) {
    if (&other == &primary || (&from != &primary && &from != &other)) continue;
    // Only the race of heartbeats judges distance, since it counts the way to the servers too.
    other.frame_race.on_answer(now + further_by(primary, from),
                               &from == &primary ? Race::Side::kPrimary : Race::Side::kOther,
                               wire::to_instant(answer.sent_us()));
    judge_frames(now, other, primary);
  }
}

Instant StandIns::next(const RelayLink& other, const RelayLink& primary) const {
  const bool waits = frame_on_way_until_ != kNever && !other.frame_race.is_barred();
  return std::max(
      {due(other, primary), primary.burst_until, waits ? frame_on_way_until_ : Instant::min()});
}

bool StandIns::hold_frames(Instant now, std::span<const RelayLink> links,
                           const RelayLink& primary) const {
  return suspected_ && std::ranges::any_of(links, [&](const RelayLink& other) {
           return !other.frame_race.is_barred() &&
                  (other.frame_race.in_doubt() || now >= due(other, primary));
         });
}

Instant StandIns::due(const RelayLink& other, const RelayLink& primary) const {
  if (&primary == &other || other.servers == 0 || primary.servers == 0) return kNever;
  return other.frame_race.next_round(suspected_ && primary.throttle == 0s);
}

}  // namespace leash::robot
