// The slots that a robot's calls have lately held, in the mean. See scheduler/overdrafts.h.
#pragma once

#include <utility>

#include "guard/units.h"

namespace leash::relay {

struct Usage {
  static constexpr Duration kLasts = 30s;

  double slots = 0;
  double overdue = 0;      // Those of them whose calls were long past being of use.
  double again = 0;        // Those of the overdue that hangs_again() was true of.
  bool overdrawn = false;  // It gets no turn.

  void on_hang_ended(Instant now) {
    if (std::exchange(last_hang, now) < now - kLasts) first_hang = now;
  }
  // A pause hangs all the calls that are under way, but only once.
  [[nodiscard]] bool hangs_again(Instant sent) const {
    return sent > first_hang && sent - kLasts < last_hang;
  }

  // When overdue calls of its latest run of them ended.
  Instant first_hang = Instant::min();
  Instant last_hang = Instant::min();
};

}  // namespace leash::relay
