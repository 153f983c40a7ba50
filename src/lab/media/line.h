// One direction of a place's line: a drop-tail queue, and on the way out the paths behind it.
#pragma once

#include <cstddef>
#include <map>
#include <vector>

#include "lab/media/burst.h"
#include "lab/records/records.h"

namespace leash::lab {

class Line {
 public:
  Line(const Scenario& scenario, std::size_t place, bool inward, Outlet outlet);

  // Bursts must come in order of time.
  void carry(Burst burst);

  [[nodiscard]] const records::LineUse& use() const { return use_; }

 private:
  [[nodiscard]] double seconds_a_byte(Duration time) const;
  [[nodiscard]] bool is_down(Duration time) const;

  const Scenario& scenario_;
  const Place& place_;
  Outlet outlet_;
  Random random_;
  std::vector<const Fault*> faults_;
  double free_at_s_ = 0;  // A Duration is too coarse for one packet on a fast line.
  std::map<std::size_t, Duration> last_arrivals_;  // By the place at a path's far end.
  records::LineUse use_;
};

}  // namespace leash::lab
