// Whether the promises were kept, and how narrowly.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "lab/audit/distribution.h"

namespace leash::audit {

enum Promise : std::uint8_t { kFresh, kOrdered, kStops, kBounded, kLogged };
inline constexpr std::array<std::string_view, 5> kPromiseNames = {"fresh", "ordered", "stops",
                                                                  "bounded", "logged"};

// The promises' own numbers, stated here again so that a slip in the guard's cannot hide.
inline constexpr Duration kStrictAge = 500ms;
inline constexpr Duration kLongestExpiry = 2000ms;
inline constexpr Duration kRestWithin = 300ms;
// P4: no stall of this length costs a tick, so a command has this long to reach the base.
inline constexpr Duration kOutlasted = 12ms;
inline constexpr Duration kLateAfter = 20ms;

struct Finding {
  Duration at{};
  std::string sentence;
};

struct Breaches {
  std::int64_t count = 0;
  std::vector<Finding> first;  // The earliest few.

  void keep(Finding finding);
};

// Of one robot or of many. It covers the whole run.
struct Verdict {
  std::array<Breaches, kPromiseNames.size()> broken;

  std::int64_t commands = 0;
  std::int64_t plans = 0;
  std::int64_t discarded_commands = 0;    // Too late for the base, so they moved nothing.
  std::int64_t unconfirmed_commands = 0;  // In the log as one of several candidates.
  Duration oldest_at_start{};             // A frame's age when its plan began to drive.
  Duration oldest_at_end{};               // And at the end of the last tick that it drove.
  std::int64_t ticks_past_500ms = 0;
  std::int64_t um_past_500ms = 0;
  Distribution stopping;  // From a lease's end to rest.
  std::int32_t top_speed_um_s = 0;
  Distribution lateness;            // Of ticks, leaving out those of frozen robots.
  std::int64_t missed_ticks = 0;    // All of them, with the two excused kinds below.
  std::int64_t frozen_ticks = 0;    // The scenario froze the robot.
  std::int64_t held_up_ticks = 0;   // The host's bare timer was held up too.
  std::int64_t doubtful_ticks = 0;  // Breaches amid stalls that were each too short to excuse one.
  std::map<std::string, std::int64_t> refusals;

  void breach(Promise promise, Duration at, std::string sentence, std::int64_t count = 1);
  Verdict& operator+=(const Verdict& other);
};

}  // namespace leash::audit
