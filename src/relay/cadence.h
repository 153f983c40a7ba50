// How often one robot's frames must go to a server for its leases to join up.
#pragma once

#include "relay/outlook.h"

namespace leash::relay {

struct Cadence {
  Duration frame_period;
  Duration lease_length;  // From a capture to the end of its last tick, on average.
  Duration accept_within;
  Duration overhead;  // From a capture to the first tick of its plan, the server's time aside.

  // The most frames' time that may pass between requests to servers with this latency. Zero if
  // even every frame would not join the leases.
  [[nodiscard]] Duration joining_period(Duration latency) const;
  // Renewing more often buys nothing: a request can fail and be made again before the lease ends.
  [[nodiscard]] Duration shortest_period(Duration latency) const;

  // The first capture after `lease` that keeps to `period`, on average over the dither.
  [[nodiscard]] RobotInstant renewal(const Lease& lease, Duration period) const;
  // With slots to spare, how long to count on an answer before asking again with a newer frame.
  // `left_of_lease` runs from the capture of the frame that was asked about.
  [[nodiscard]] Duration patience(Duration left_of_lease, Duration latency) const;
};

}  // namespace leash::relay
