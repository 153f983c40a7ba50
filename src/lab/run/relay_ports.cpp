#include "lab/run/relay_ports.h"

#include <sys/socket.h>
#include <unistd.h>

#include "io/socket.h"

namespace leash::lab {

RelayPorts::~RelayPorts() {
  for (const auto& [relay, socket] : sockets_) ::close(socket);
}

Result<io::Address> RelayPorts::bind(NodeIndex relay, const io::Address& address) {
  return io::bind_udp(address).map([&](int socket) {
    sockets_[relay] = socket;
    return io::bound_address(socket);
  });
}

int RelayPorts::reopen(NodeIndex relay) const {
  const int socket = sockets_.at(relay);
  for (char byte = 0; ::recv(socket, &byte, 1, MSG_DONTWAIT) >= 0;) {
  }
  return socket;
}

}  // namespace leash::lab
