// How often one robot's frames must go to a server for its leases to join up.
#pragma once

#include <algorithm>

#include "base/time.h"
#include "relay/outlook.h"

namespace leash::relay {

struct Cadence {
  static constexpr Duration kLongestGap = 50ms;

  Duration frame_period;
  Duration lease_length;  // From a capture.
  Duration accept_within;
  Duration overhead;  // From a capture to the first tick of its plan, the server's time aside.

  // The most frames' time that may pass between requests to servers with this latency. Zero if
  // even every frame would not join the leases.
  //
  // A short gap between leases costs a little speed, and closing it costs a whole request. The
  // longer a lease, the more of that speed it wins back, and so the longer a gap it can bear.
  [[nodiscard]] Duration joining_period(Duration latency) const {
    const Duration drives = lease_length - overhead - latency;
    const Duration bearable =
        std::min<Duration>({kLongestGap, drives / 8 + frame_period / 3, drives - frame_period / 2});
    const Duration reach = std::max<Duration>(drives + std::max<Duration>(bearable, 0s), 0s);
    return reach / frame_period * frame_period;
  }

  // Renewing more often buys nothing: a request can fail and be made again before the lease ends.
  [[nodiscard]] Duration shortest_period(Duration latency) const {
    return std::max(frame_period, joining_period(latency) - accept_within - 2 * frame_period);
  }

  // The first capture after `lease` that is due on servers with this latency.
  [[nodiscard]] RobotInstant due_from(const Lease& lease, Duration latency) const {
    return lease.captured + std::max(frame_period, joining_period(latency)) - frame_period / 2;
  }

  // The first capture after `lease` that keeps to `period`, on average over the dither.
  [[nodiscard]] RobotInstant renewal(const Lease& lease, Duration period) const {
    return lease.captured + period - from_seconds(lease.dither * to_seconds(frame_period));
  }
};

}  // namespace leash::relay
