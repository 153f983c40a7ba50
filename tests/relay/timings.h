// Robots and models whose timing is known exactly.
#pragma once

#include "relay/timing/latency.h"
#include "relay/timing/robot_timing.h"

namespace leash::relay {

// Every call takes this long, or up to 2% longer.
inline Latency steady_latency(double typical_s) {
  static const auto shape = [] {
    auto learnt = std::make_shared<LatencyShape>();
    for (int round = 0; round < 10; ++round) {
      for (int call = 0; call < 10'000; ++call) learnt->add(1);
      learnt->refresh();
    }
    return learnt;
  }();
  return {shape, typical_s};
}

inline Latency usual_latency(double typical_s) {
  return {std::make_shared<LatencyShape>(), typical_s};
}

// The default limits, 15 frames a second, and a radio of 3 ms each way.
inline wire::Profile usual_profile() {
  wire::Profile profile;
  profile.set_round_trip_us(6'000);
  profile.set_frame_period_us(66'667);
  profile.set_accept_within_us(500'000);
  profile.set_start_margin_us(14'000);
  profile.set_expire_after_us(500'000);
  profile.set_max_speed_um_s(1'000'000);
  profile.set_max_accel_um_s2(1'500'000);
  profile.set_brake_um_s2(4'000'000);
  return profile;
}

}  // namespace leash::relay
