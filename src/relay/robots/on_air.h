// A robot's place on the radio, and on its site's line. Only scheduler/ changes it.
#pragma once

#include <algorithm>
#include <cmath>
#include <memory>
#include <optional>

#include "units/units.h"

namespace leash::relay {

struct CustomerSite;
struct RadioCell;
class Resource;

struct OnAir {
  // The frame that is in its cell's calendar. Each is half a frame before a capture.
  struct Asked {
    double wanted_s = 0;
    double from_s = 0;
  };

  std::shared_ptr<RadioCell> cell;     // Never null while it is attached.
  std::shared_ptr<CustomerSite> site;  // Null unless it is a customer's.
  double frame_s = 0;                  // The air that a frame and its answers take.
  double heartbeat_s = 0;
  Duration least_beat{};        // More heartbeats would leave its cell too little air for frames.
  Resource* line = nullptr;     // Likewise never null.
  double line_mbit = 0;         // That a frame puts on the line, in the mean.
  double pictures_bytes_s = 0;  // For people, lately.
  double duty = 1;              // The share of the time for which both let it drive.
  double calls_each_s = INFINITY;  // That its parts of them carry.
  bool line_is_full = false;
  bool line_is_paced = false;
  int line_rows = 1;       // The frames of one call that it then takes without a long queue.
  bool rationed = false;   // Some robot of its cell has less air than slots.
  bool on_line = false;    // Its cell is its customer's line.
  bool over_plan = false;  // Its site wants more slots than it may have.
  double heft = 1;         // Times its weight, against the robots of other sites.
  // The least time from a message's stamp until its arrival, with the clocks' difference.
  double least_trip_s = INFINITY;
  double least_at_s = 0;
  std::optional<Asked> asked;

  void lift_ration() {
    duty = 1;
    calls_each_s = INFINITY;
  }
  // The share of its turn's slots that it can use. With fewer frames, smaller batches pay.
  [[nodiscard]] double claimed() const { return over_plan ? duty : std::min(1.0, 2 * duty); }
};

}  // namespace leash::relay
