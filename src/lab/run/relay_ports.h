// The sockets of one machine's relays. They stay bound for the whole run, so that a relay comes
// back at its old address and no other program can take that meanwhile.
#pragma once

#include <map>

#include "base/result.h"
#include "io/address.h"
#include "lab/scenario/fault.h"

namespace leash::lab {

class RelayPorts {
 public:
  RelayPorts() = default;
  RelayPorts(const RelayPorts&) = delete;
  RelayPorts& operator=(const RelayPorts&) = delete;
  ~RelayPorts();

  // Returns the address that it got.
  Result<io::Address> bind(NodeIndex relay, const io::Address& address);
  // For a relay that is starting: its descriptor, less what was sent to it while it was dead.
  [[nodiscard]] int reopen(NodeIndex relay) const;

 private:
  std::map<NodeIndex, int> sockets_;
};

}  // namespace leash::lab
