// What the bench test reads from the wheels' speeds, and the config that follows from it.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>

#include "base/result.h"
#include "base/time.h"
#include "guard/limits.h"

namespace leash::bases {

// On the axis and in the direction of one trial, in m/s or rad/s.
struct SpeedAt {
  Instant measured;
  double speed = 0;
};

// A stop that the base made by itself, once commands had ceased.
struct Fall {
  Duration held{};  // From the last command until the speed began to fall,
  Duration took{};  // and until rest.
  double from = 0;
  Duration doubt{};  // It may have begun this much sooner.
};

// `speeds` begin while the wheels cruise. Absent unless they end at rest, with no long gap.
std::optional<Fall> find_fall(std::span<const SpeedAt> speeds, Instant last_command);

struct BenchStop {
  bool turns = false;
  double told = 0;  // The last command's speed.
  Fall fall;
  Duration responds{};  // How far odometry was behind the rising commands as they began,
  Duration trails{};    // and half way up.
  bool is_from_top = true;
  Duration delayed{};  // So much of each of these times may be odometry's own, on its way.
};

// What the config and the program say of the base.
struct BenchClaims {
  guard::Limits limits;
  guard::BaseContract::Kind kind = guard::BaseContract::Kind::kTimeout;
  Duration stamp_timeout{};
};

struct BenchAdvice {
  std::string lines;  // For the robot's config.
  // The top speed and turn rate in `lines`, unless a stop has shown that they are low enough. Many
  // brakes fade with speed, so a slower stop's time cannot be reckoned from a faster one's.
  std::array<std::optional<double>, 2> untried;
};

// On each axis, no stop is faster than the one before. An Error says why no config suits.
Result<BenchAdvice> advise(const BenchClaims& claims, std::span<const BenchStop> stops,
                           bool on_floor);

}  // namespace leash::bases
