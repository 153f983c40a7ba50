// How many robots each relay of a run has, for the faults that strike those that steer. Machines
// tell each other the counts of their own relays, since each makes its own part of a fault.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "lab/run/site.h"

namespace leash::lab {

class RelayCounts {
 public:
  explicit RelayCounts(const Site& site)
      : site_(site), robots_(site.scenario.relays.nodes.size()) {}

  // Binds this machine's own port, if there are others to tell.
  Result<> open();
  // Call it every 100 ms.
  void refresh(Duration time);
  [[nodiscard]] std::span<const std::uint32_t> robots() const { return robots_; }

 private:
  const Site& site_;
  std::vector<std::uint32_t> robots_;
  io::Descriptor socket_;
  Duration next_telling_{};
};

}  // namespace leash::lab
