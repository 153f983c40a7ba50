// A scenario's [[places]] and [[paths]] tables. See docs/radios-and-places.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>

#include "lab/scenario/fault.h"
#include "wire/site.h"

namespace leash::lab {

// One direction of it.
struct Path {
  Duration delay{};
  Duration jitter{};  // A uniform extra for each message, which overtakes no other.
  double loss = 0;    // For each packet.
};

struct Place {
  [[nodiscard]] std::string relay_group() const { return name + "-relays"; }

  std::string name;
  NodeIndex relay_count = 2;
  NodeRange relays;
  double line_bit_s = 0;  // Each way. 0: no limit.
  Duration line_queue = 30ms;
  bool shares_servers = true;
  bool has_hubs = false;     // It has relays and no robots, and some place is a customer's.
  bool is_customer = false;  // It has robots and no relays, and a path to a place with hubs.
  wire::Site site;           // As a key would describe it, but for its relays' addresses.
  std::map<std::size_t, Path> paths;  // By the place that each leads to.
};

}  // namespace leash::lab
