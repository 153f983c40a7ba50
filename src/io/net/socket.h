// Datagrams, beneath encryption. A node has one socket, so its peers know it by one address.
#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "base/result.h"
#include "io/loop.h"
#include "io/net/address.h"

namespace leash::io {

// Used on its loop's thread only.
class Socket {
 public:
  using Receiver = std::function<void(const Address& from, std::string_view packet)>;

  virtual ~Socket() = default;

  // Replaces the receiver, which the loop calls for each packet, and never from within send().
  // With an empty one, packets are dropped. Short packets may overtake full ones.
  virtual void set_receiver(Receiver receiver) = 0;
  // Sends `burst` cut every kMaxPacketBytes. Never blocks: what cannot be sent is lost.
  virtual void send(const Address& to, std::string_view burst) = 0;
  [[nodiscard]] virtual Address local_address() const = 0;
  // Hellos and pieces of frames that were dropped because the thread could not keep up.
  [[nodiscard]] virtual std::uint64_t shed_packets() const { return 0; }
  [[nodiscard]] virtual std::uint64_t unsent_packets() const { return 0; }
};

// Binds a UDP socket and returns its descriptor, which is closed on exec. Port 0 picks a free
// port. Address{} is any port on every interface, for IPv4 and IPv6.
Result<int> bind_udp(const Address& address);
Address bound_address(int fd);

// Takes over a descriptor from bind_udp(), which a parent process may have called.
std::unique_ptr<Socket> adopt_udp(Loop& loop, int fd);

// resolve_address(), bind_udp() and adopt_udp() in one. Robots and servers can pass "[::]:0".
Result<std::unique_ptr<Socket>> open_udp(Loop& loop, std::string_view address);

}  // namespace leash::io
