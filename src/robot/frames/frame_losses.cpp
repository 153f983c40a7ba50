#include "robot/frames/frame_losses.h"

#include <algorithm>
#include <utility>

#include "wire/stamp.h"

namespace leash::robot {
namespace {

// Heartbeats may overtake a frame, in a radio or a busy relay, by up to this much.
constexpr Duration kOvertaking = 120ms;
constexpr Duration kLongestSpread = 300ms;
constexpr int kLossesOfABadPath = 3;
constexpr Duration kFruitlessFor = 1200ms;
// A longer gap between echoes is an outage, which says nothing of frames.
constexpr Duration kLongestEchoGap = 250ms;
constexpr Duration kVerdictLasts = 5s;

}  // namespace

bool FrameLosses::on_echo(Instant now, const wire::Echo& echo, bool in_parts) {
  const Instant asked = wire::to_instant(echo.heartbeat_sent_us());
  const Duration since = asked - std::clamp(echoed_, asked - kLongestEchoGap, asked);
  echoed_ = asked;
  spread_ = std::min(Duration(echo.intake().spread_us()), kLongestSpread);
  if (in_parts || (awaits_a_frame() && unanswered_.front().at < asked)) {
    fruitless_ += since;
    tried_ = now;
  }
  const bool is_new = std::exchange(arrived_, echo.frame()) != echo.frame();
  if (is_new) {
    fruitless_ = 0s;
    const auto came = [&](const Sent& sent) { return sent.frame <= FrameNumber{arrived_}; };
    if (std::erase_if(unanswered_, came) > 0) losses_ = 0;
  }
  const auto lost = [&](const Sent& sent) { return sent.at + 2 * spread_ + kOvertaking < asked; };
  if (!in_parts && std::erase_if(unanswered_, lost) > 0) ++losses_;
  return is_new;
}

bool FrameLosses::loses_bursts() const { return losses_ >= kLossesOfABadPath; }

bool FrameLosses::loses_everything(Instant now) const {
  return fruitless_ >= kFruitlessFor && tried_ > now - kVerdictLasts;
}

}  // namespace leash::robot
