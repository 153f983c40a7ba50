// What the pool can do for one robot. scheduler/prospects.h works it out.
#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <boost/container/static_vector.hpp>
#include <cmath>
#include <cstdint>
#include <string>

#include "relay/timing/cruise.h"
#include "units/units.h"

namespace leash::relay {

inline constexpr double kUsefulSpeed = 0.15;  // Of a robot's top speed.

// One density of calls.
struct Stride {
  double lead_s = 0;        // See ripest().
  double need = 0;          // The slots that it takes.
  double speed = 0;         // At which the robot then cruises.
  double period_s = 0;      // Between its calls.
  double yield = INFINITY;  // The speed that it adds to the last stride's, for each slot more.
};

// What one tier can do for a robot.
struct Option {
  std::uint64_t tier = 0;
  std::uint64_t like = 0;  // The tier that it was worked out for, which may be of another version.
  double plan_s = INFINITY;  // How long its plans are taken to be.
  double metre_cost_s = 0;   // The slot time that its first metre takes.
  // The one that drives furthest for its slots, then ever denser and faster ones.
  boost::container::static_vector<Stride, Cruises::static_capacity> strides;

  [[nodiscard]] const Stride& sparest() const { return strides.front(); }
  // The densest whose extra slots each add this much speed.
  [[nodiscard]] const Stride& densest(double least_yield) const {
    return *(std::ranges::find_if(strides, [&](auto& next) { return next.yield < least_yield; }) -
             1);
  }
  // Speed for each slot.
  [[nodiscard]] double yield() const { return sparest().speed / sparest().need; }
};

// NOLINTNEXTLINE(bugprone-exception-escape): a moved small_vector fits where it goes.
struct Prospect {
  std::string version;  // The robot's pin, or else its fallback. Empty: any.
  // Best first. Empty if no tier can answer in time.
  boost::container::small_vector<Option, 1> options;
  std::uint64_t tiers = 0;  // A bit for each of those.
  std::uint64_t peers = 0;  // The same, if it is pinned or they are under half of the pool. Else 0.
  std::uint64_t shunned =
      0;                 // A bit for each tier that it would rather use, if that served it well.
  bool erratic = false;  // Its best tier is.
  bool pin_is_erratic = false;  // And so this is its fallback.
  // The fewer of the pool's slots suit it, the higher. Robots of a higher rank book first.
  int rank = 0;
  double speed = 0;     // On its best tier.
  double call_s = 0;    // Likewise.
  int batch = 1;        // Likewise.
  bool smooth = false;  // Likewise.
  double need = 0;      // The slots that its turn takes, in the mean over those that it can use.
  double metre_s = 0;   // That its first metre takes, likewise.
  std::uint64_t generation = 0;  // The pool's. Zero: it must be worked out again.
  Instant made = Instant::min();

  [[nodiscard]] bool crawls() const { return speed < kUsefulSpeed; }
  [[nodiscard]] const Option* on(std::uint64_t tier) const {
    const auto found = std::ranges::find(options, tier, &Option::tier);
    return found == options.end() ? nullptr : &*found;
  }
};

}  // namespace leash::relay
