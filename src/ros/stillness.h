// Tells from odometry, which may be noisy, whether the base is at rest.
#pragma once

#include <deque>
#include <string>

#include "guard/limits.h"

namespace leash::ros {

struct Speeds {
  double linear_m_s = 0;
  double angular_rad_s = 0;
};

// A reading within `rest` shows rest. So do readings that flicker around it, as an encoder's do on
// the edge of a count: for half a second, their mean is within `rest`, and one tick's braking would
// take each to zero. A command of zero is then within the envelope even if the flicker is real.
class Stillness {
 public:
  Stillness(Speeds rest, const guard::Limits& limits);

  // True if the base is at rest as of this reading. Times do not fall.
  bool add(Instant measured, Speeds speeds);
  // What the latest readings show, for an operator whose robot is never found at rest.
  [[nodiscard]] std::string describe() const;

 private:
  struct Reading {
    Instant measured;
    Speeds speeds;
  };

  [[nodiscard]] std::pair<Speeds, Speeds> mean_and_peak() const;

  Speeds rest_;
  Speeds one_brake_;
  std::deque<Reading> readings_;  // Unbroken, and no more than cover half a second.
};

}  // namespace leash::ros
