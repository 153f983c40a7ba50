// Datagrams, beneath encryption.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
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
  // Dropped because the thread could not keep up. Hellos and pieces of frames go first.
  [[nodiscard]] virtual std::uint64_t shed_packets() const { return 0; }
  [[nodiscard]] virtual std::uint64_t unsent_packets() const { return 0; }
  // Fails, with the mend, if the kernel has cut the buffer for packets that come in.
  [[nodiscard]] virtual Result<> check_buffer() const { return {}; }

  // Their names. Empty if the kernel's routes choose, which counts as one interface.
  [[nodiscard]] virtual std::span<const std::string> interfaces() const { return {}; }
  // A new port on that interface, which is open while the pointer lives. Null if there is none.
  virtual std::shared_ptr<const Outlet> new_outlet(std::size_t /*interface*/) { return nullptr; }
};

// Binds a UDP socket and returns its descriptor, which is closed on exec. Port 0 picks a free
// port. Address{} is any port on every interface, for IPv4 and IPv6.
Result<int> bind_udp(const Address& address);
Address bound_address(int fd);

// Takes over a descriptor from bind_udp(), which a parent process may have called. If an
// `interface` is named, packets leave by no other.
std::unique_ptr<Socket> adopt_udp(Loop& loop, int fd, Outlet outlet = 0,
                                  std::string interface = {});

// resolve_address(), bind_udp() and adopt_udp() in one. Deployed nodes use open_outlets().
Result<std::unique_ptr<Socket>> open_udp(Loop& loop, std::string_view address);

}  // namespace leash::io
