#include "relay/cadence.h"

#include <algorithm>
#include <cmath>

#include "base/time.h"
#include "guard/limits.h"

namespace leash::relay {
namespace {

constexpr Duration kLongestGap = 50ms;
// A robot at top speed is still well under way after braking for this long.
constexpr Duration kLongestDip = 160ms;
// A renewal that is at least two such spans away picks the best frame of one.
constexpr int kFramesToChooseFrom = 3;

}  // namespace

// A short gap between leases costs a little speed, and closing it costs a whole request. The longer
// a lease, the more of that speed it wins back, and so the longer a gap it can bear.
Duration Cadence::joining_period(Duration latency) const {
  const Duration drives = lease_length - overhead - latency;
  const Duration bearable =
      std::min<Duration>({kLongestGap, drives / 8 + frame_period / 3, drives - frame_period / 2});
  const Duration reach = std::max<Duration>(drives + std::max<Duration>(bearable, 0s), 0s);
  return reach / frame_period * frame_period;
}

Duration Cadence::shortest_period(Duration latency) const {
  return std::max(frame_period, joining_period(latency) - accept_within - 2 * frame_period);
}

// A plan starts on a tick, so the last part of a frame's time to be accepted is lost. How much
// depends on the frame, and the one that loses least is a fifth less likely to be answered late.
RobotInstant Cadence::renewal(const Lease& lease, Duration period, Duration latency) const {
  const bool often_late = accept_within - overhead < latency * 13 / 10;
  const int span =
      often_late && period >= 2 * kFramesToChooseFrom * frame_period ? kFramesToChooseFrom : 1;
  const double frames = to_seconds(period) / to_seconds(frame_period);
  const auto first = static_cast<int>(std::ceil(frames - span * lease.dither));
  const auto capture = [&](int frame) { return lease.captured + frame * frame_period; };
  const auto lost = [&](int frame) {
    const Duration past_tick = capture(frame) + accept_within - guard::kSendTime - lease.ends;
    return (past_tick % kTickPeriod + kTickPeriod) % kTickPeriod;
  };
  int best = first;
  for (int frame = first + 1; frame < first + span; ++frame) {
    if (lost(frame) < lost(best)) best = frame;
  }
  return capture(best) - frame_period / 2;
}

// A second request is cheaper than a stop, but most tardy answers do come. So one is doubted early
// only if that turns a stop into a dip in speed.
Duration Cadence::patience(Duration left_of_lease, Duration latency) const {
  const Duration in_time_for_dip = left_of_lease + kLongestDip - overhead - latency;
  const Duration longest = latency * 6 / 5;
  const bool saves_a_stop = in_time_for_dip + frame_period >= latency;
  return saves_a_stop ? std::clamp(in_time_for_dip - frame_period, latency, longest) : longest;
}

}  // namespace leash::relay
