#include "robot/uplink.h"

#include <algorithm>
#include <utility>

namespace leash::robot {
namespace {

// A heartbeat that takes this much longer than the least waits in a queue.
constexpr Duration kQueued = 40ms;
// The least round trip is allowed to rise by a second in so many, in case the path has grown.
constexpr int kRoundTripCreep = 200;
constexpr Duration kLongestPath = 250ms;
// Heartbeats may overtake a frame, in a radio or a busy relay, by up to this much.
constexpr Duration kOvertaking = 120ms;
constexpr Duration kLongestSpread = 300ms;
constexpr int kLossesOfABadPath = 3;
constexpr Duration kFruitlessFor = 1200ms;
// A longer gap between echoes is an outage, which says nothing of frames.
constexpr Duration kLongestEchoGap = 250ms;
constexpr Duration kVerdictLasts = 5s;
constexpr Duration kLongestFrameGap = 400ms;
constexpr Duration kRestAfter = 1500ms;

}  // namespace

void Uplink::on_attached() {
  Uplink fresh;
  // These are mostly the radio's.
  fresh.first_sent_ = first_sent_;
  fresh.last_sent_ = last_sent_;
  fresh.spread_ = spread_;
  fresh.least_round_trip_ = least_round_trip_;
  fresh.heard_ = heard_;
  *this = std::move(fresh);
}

void Uplink::on_frame_sent(Instant now, FrameNumber frame) {
  unanswered_.push_back({frame, now});
  if (first_sent_ == kNever || last_sent_ < now - kRestAfter) first_sent_ = now;
  last_sent_ = now;
}

void Uplink::on_heartbeat_sent(Instant now) {
  if (awaits_a_frame()) asked_ = std::min(asked_, now);
}

void Uplink::on_any_echo(Instant now, Instant asked) {
  if (asked >= asked_) asked_ = kNever;
  const Duration crept = (now - std::exchange(heard_, now)) / kRoundTripCreep;
  least_round_trip_ = std::min(std::min(least_round_trip_, kLongestPath) + crept, now - asked);
}

void Uplink::on_echo(Instant now, Instant asked, const wire::Echo& echo, bool in_parts) {
  const Duration since = asked - std::clamp(echoed_, asked - kLongestEchoGap, asked);
  echoed_ = asked;
  if (!echo.has_intake()) {
    // Release 0.3.0 does not say what has arrived.
    std::erase_if(unanswered_, [&](const Sent& sent) { return sent.at <= asked; });
    first_sent_ = kNever;
  } else {
    spread_ = std::min(Duration(echo.intake().spread_us()), kLongestSpread);
    if (in_parts || (awaits_a_frame() && unanswered_.front().at < asked)) {
      fruitless_ += since;
      tried_ = now;
    }
    if (std::exchange(arrived_, echo.frame()) != echo.frame()) {
      fruitless_ = 0s;
      first_sent_ = kNever;
      const auto came = [&](const Sent& sent) { return sent.frame <= FrameNumber{arrived_}; };
      if (std::erase_if(unanswered_, came) > 0) losses_ = 0;
    }
    const auto lost = [&](const Sent& sent) { return sent.at + 2 * spread_ + kOvertaking < asked; };
    if (!in_parts && std::erase_if(unanswered_, lost) > 0) ++losses_;
  }
  if (!awaits_a_frame()) asked_ = kNever;
}

bool Uplink::has_room(Instant now) const {
  if (!awaits_a_frame()) return true;
  const bool queued = asked_ < now - std::min(least_round_trip_, kLongestPath) - kQueued;
  // Heartbeats may pass a queue of frames. So while none arrives, their gaps double.
  const Duration overdue = last_sent_ - std::min(first_sent_, last_sent_) -
                           std::min(least_round_trip_, kLongestPath) - kLongestEchoGap;
  return !queued && now >= last_sent_ + std::max(2 * spread_, std::min(overdue, kLongestFrameGap));
}

bool Uplink::loses_bursts() const { return losses_ >= kLossesOfABadPath; }

bool Uplink::loses_everything(Instant now) const {
  return fruitless_ >= kFruitlessFor && tried_ > now - kVerdictLasts;
}

}  // namespace leash::robot
