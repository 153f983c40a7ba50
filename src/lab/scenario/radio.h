// A scenario's [[radios]] table. docs/radios-and-places.md gives the rules and their sources.
#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "units/units.h"
#include "wire/routes/sessions.h"

namespace leash::lab {

struct Radio {
  std::string name = "wifi";
  std::size_t place = 0;
  int cells = 20;
  int crowded_cells = 2;  // The first so many.
  double crowding = 3;    // A crowded cell's weight, where a plain one's is 1.
  double room = 1.25;     // Nobody roams into a cell that holds this many times its share.
  std::vector<double> mbit_s{130, 130, 130, 130, 104, 104, 78, 78, 52, 26};
  Duration access = 200us;  // Of each transmission, besides its data.
  Duration marked_access = 135us;
  Duration burst = 4ms;  // The most data in one transmission.
  double busy = 0.2;     // The share of the air that others take.
  double collisions = 0.1;
  bool marks = true;
  Duration queue = 500ms;
  Duration delay{};
  double roam_every_m = 25;  // 0: never.
  std::vector<double> roam_ms{50, 50, 50, 100, 100, 100, 150, 150, 300, 1000};
  Duration fade_every = 10s;  // Zero in either: there are no fades.
  Duration fade = 50ms;
  Duration rejoin = 3s;
};

// Of one robot.
using wire::kMaxInterfaces;

}  // namespace leash::lab
