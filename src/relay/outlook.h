// The lease that a robot holds and those on their way to it, and so which frame it needs next.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <vector>

#include "guard/units.h"
#include "wire/stamp.h"

namespace leash::relay {

// A time on one robot's clock. It is compared only with others from that robot.
struct RobotClock {};
using RobotInstant = std::chrono::time_point<RobotClock, Duration>;
inline constexpr RobotInstant kLongAgo{-Duration(std::int64_t{1} << 61)};

constexpr RobotInstant to_robot_instant(std::int64_t stamp_us) {
  return RobotInstant(wire::to_instant(stamp_us).time_since_epoch());
}

struct Lease {
  RobotInstant captured = kLongAgo;
  RobotInstant ends = kLongAgo;
  double dither = 0;  // In [0, 1). It spreads renewals, and lets a period fall between frames.
};

// A frame that a server is working on.
struct Flight {
  LinkId server{};
  std::uint64_t request = 0;
  std::uint64_t frame = 0;
  Lease lease;
  RobotInstant doubted;  // With no answer by this time, it is not counted on.
  Instant useless;       // An answer after this time could drive no tick.
};

struct Outlook {
  Lease granted;
  std::vector<Flight> flights;  // Oldest frame first, all newer than `granted`.

  // The newest lease that can be counted on at that time.
  [[nodiscard]] const Lease& expected(RobotInstant at) const {
    const auto newest = std::find_if(flights.rbegin(), flights.rend(),
                                     [&](const Flight& flight) { return at < flight.doubted; });
    return newest == flights.rend() ? granted : newest->lease;
  }

  // The first capture that is needed if no answer comes, where `renewal` gives it for one lease.
  template <typename Renewal>
  [[nodiscard]] RobotInstant needed_from(Renewal renewal) const {
    RobotInstant from = renewal(granted);
    for (const Flight& flight : flights) {
      from = std::min(renewal(flight.lease), std::max(from, flight.doubted));
    }
    return from;
  }
};

}  // namespace leash::relay
