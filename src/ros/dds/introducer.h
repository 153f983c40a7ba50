// Tells the bridge's participant of the nodes on this computer that announce themselves by
// multicast. Cyclone cannot listen for those alone: it would hear other robots' nodes as well.
#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "io/loop.h"
#include "ros/dds/reach.h"

namespace leash::ros {

// The IPv4 addresses of the interfaces that are up, but for loopback, in network byte order
// and sorted.
std::vector<in_addr_t> network_addresses();

// It works while its loop runs, and the loop must not run again once it is gone.
class Introducer {
 public:
  // Throws std::runtime_error if a socket cannot be opened.
  Introducer(io::Loop& loop, const Reach& reach);
  ~Introducer();

  // On 127.0.0.1. The participant calls it like any peer, which shows where announcements go.
  [[nodiscard]] std::uint16_t port() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace leash::ros
