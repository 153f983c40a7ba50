#include "relay/timing/cruise.h"

#include <algorithm>
#include <cmath>

namespace leash::relay {
namespace {

// Enough to gather speed. Ticks and frames commonly repeat their pattern after three.
constexpr int kCalls = 18;
constexpr int kCallsUnderWay = 6;
constexpr double kStridesApartS = 0.025;

}  // namespace

Cruise cruise_at(const RobotTiming& robot, const Latency& latency, double queued_s,
                 double period_s) {
  const double delay_s = robot.uplink_s() + queued_s + robot.delivery_s();
  Cruise cruise{.period_s = period_s};
  const double first_s = robot.next_capture_s(0);
  const double metre = 1 / robot.top_speed_m_s();
  Lease lease{first_s, 0};
  double driven = 0;
  for (int call = 0; call < kCalls; ++call) {
    const double captured_s = first_s + call * period_s;
    const Attempt attempt{robot.window(captured_s), captured_s + delay_s, latency};
    const Gain gain = expect_gain(robot.ramps(), lease, attempt);
    if (call >= kCalls - 3) {
      cruise.top_gain += expect_gain(robot.ramps(), {lease.ends_s, 1}, attempt).distance / 3;
    }
    const double if_it_fails = std::max(0.0, lease.speed - robot.ramps().brake * period_s);
    lease = {attempt.window.ends_s, gain.speed + (1 - gain.chance) * if_it_fails};
    if (call == 0) cruise.first_gain = gain.distance;
    if (driven < metre) cruise.metre_calls += std::min(1.0, (metre - driven) / gain.distance);
    driven += gain.distance;
    if (call < kCalls - kCallsUnderWay) continue;
    cruise.gain += gain.distance / kCallsUnderWay;
    cruise.chance += gain.chance / kCallsUnderWay;
  }
  if (driven < metre) cruise.metre_calls += (metre - driven) / cruise.gain;
  return cruise;
}

boost::container::static_vector<Cruise, kStridesTried> cruises(const RobotTiming& robot,
                                                               const Latency& latency,
                                                               double queued_s) {
  const double frame_s = robot.frame_period_s();
  const double delay_s = robot.uplink_s() + queued_s + robot.delivery_s();
  const double drives_s = robot.window(0).ends_s - delay_s - latency.typical_s;
  const double step = std::ceil(kStridesApartS / frame_s);
  const double least = std::max(1.0, std::round(drives_s / frame_s) - 3 * step);
  boost::container::static_vector<Cruise, kStridesTried> all;
  for (double frames = least; all.size() < kStridesTried; frames += step) {
    if (!all.empty() && frames * frame_s > drives_s + (step + 0.5) * frame_s) break;
    const Cruise cruise = cruise_at(robot, latency, queued_s, frames * frame_s);
    if (cruise.gain <= 0) break;
    all.push_back(cruise);
  }
  return all;
}

}  // namespace leash::relay
