// A robot's place on the radio. Only scheduler/airtime changes it.
#pragma once

#include <cmath>
#include <memory>
#include <optional>

namespace leash::relay {

struct RadioCell;

struct OnAir {
  // The frame that is in its cell's calendar. Each is half a frame before a capture.
  struct Asked {
    double wanted_s = 0;
    double from_s = 0;
  };

  std::shared_ptr<RadioCell> cell;  // Never null while it is attached.
  double frame_s = 0;               // The air that a frame and its answers take.
  double duty = 1;                  // The share of the time for which it has the air to drive.
  double calls_each_s = INFINITY;   // That its part of the air carries.
  bool rationed = false;            // Some robot of its cell has less air than slots.
  // The least time from a message's stamp until its arrival, with the clocks' difference.
  double least_trip_s = INFINITY;
  double least_at_s = 0;
  std::optional<Asked> asked;
};

}  // namespace leash::relay
