// How a robot would drive from rest, if every frame of some stride got a call.
#pragma once

#include <boost/container/static_vector.hpp>

#include "relay/timing/gain.h"
#include "relay/timing/robot_timing.h"

namespace leash::relay {

struct Cruise {
  double period_s = 1;     // Between calls.
  double first_gain = 0;   // Of the first call.
  double gain = 0;         // Of each call, once under way.
  double top_gain = 0;     // Of a call at full speed.
  double chance = 0;       // That a call drives.
  double metre_calls = 0;  // That the first metre takes.

  [[nodiscard]] double speed() const { return gain / period_s; }
};

// `queued_s` is how long frames wait for a slot.
Cruise cruise_at(const RobotTiming& robot, const Latency& latency, double queued_s,
                 double period_s);

inline constexpr std::size_t kStridesTried = 5;

// For the strides that about join one lease to the next.
boost::container::static_vector<Cruise, kStridesTried> cruises(const RobotTiming& robot,
                                                               const Latency& latency,
                                                               double queued_s);

}  // namespace leash::relay
