// A scenario's [[persons]] tables. See docs/takeover.md.
#pragma once

#include <optional>
#include <string>

#include "lab/scenario/fault.h"

namespace leash::lab {

// One person for each robot of the target, each at a desk of their own.
struct PersonGroup {
  std::string name;
  NodeRange nodes;
  NodeRange target;
  std::optional<Duration> lasts;  // Then each hands the robot back.
  std::string site;               // The customer whose key each has, if any.
  bool from_others = false;
  double m_s = -0.3;  // What each asks for, with every picture.
  double rad_s = 0;
  Duration delay{};  // Each way, between a desk and the relays.
};

}  // namespace leash::lab
