#include "relay/cadence.h"

#include <algorithm>
#include <cmath>

#include "base/time.h"

namespace leash::relay {
namespace {

constexpr Duration kLongestGap = 50ms;
// A robot at top speed is still well under way after braking for this long.
constexpr Duration kLongestDip = 160ms;
// A longer lease brings a robot to a speed from which each gap is a jolt.
constexpr Duration kGaplessFrom = 250ms;

}  // namespace

// A short gap between leases costs a little speed, and closing it costs a whole request. The longer
// a lease, the more of that speed it wins back, and so the longer a gap it can bear.
Duration Cadence::joining_period(Duration latency) const {
  const Duration drives = lease_length - overhead - latency;
  if (drives > kGaplessFrom) return drives / frame_period * frame_period;
  const Duration bearable =
      std::min<Duration>({kLongestGap, drives / 8 + frame_period / 3, drives - frame_period / 2});
  const Duration reach = std::max<Duration>(drives + std::max<Duration>(bearable, 0s), 0s);
  return reach / frame_period * frame_period;
}

Duration Cadence::shortest_period(Duration latency) const {
  const Duration joining = joining_period(latency);
  return std::max({frame_period, joining - accept_within - 2 * frame_period, joining / 2});
}

RobotInstant Cadence::renewal(const Lease& lease, Duration period) const {
  const double frames = to_seconds(period) / to_seconds(frame_period);
  const auto stride = static_cast<int>(std::ceil(frames - lease.dither));
  return lease.captured + stride * frame_period - frame_period / 2;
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
