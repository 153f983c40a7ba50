// What no setting of Cyclone's can ask of its sockets. So this program defines the C library's
// socket(), recvmsg() and sendmsg(), which Cyclone calls however it was linked. Other sockets are
// left as they are.
//
// No send waits: one socket serves all peers, so a stalled radio would hold up the base's commands.
#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <functional>
#include <string_view>

#include "io/clock.h"

namespace leash::ros {

// The sockets of one instance of DDS. It must outlive their use.
class Sockets {
 public:
  // It has each packet before Cyclone does, on Cyclone's threads. The packet may have waited in
  // its socket, but `came_after` that time. It returns whether the packet is a publisher's.
  using OnPacket =
      std::function<bool(std::string_view, const sockaddr_in& from, Instant came_after)>;

  Sockets(const io::Clock& clock, bool only_this_computer, OnPacket on_packet);
  Sockets(const Sockets&) = delete;
  Sockets& operator=(const Sockets&) = delete;
  ~Sockets();

  // Takes charge of those that `open` makes on this thread, and returns whether it made any.
  bool adopt(const std::function<void()>& open);
  // It grows when the kernel drops a packet for one that messages come by.
  [[nodiscard]] std::uint64_t drops() const;

  // For the three functions. False if the socket cannot be confined.
  [[nodiscard]] bool on_open(int socket) const;
  void on_packet(int socket, std::string_view packet, const sockaddr_in& from) const;

 private:
  const io::Clock& clock_;
  const bool only_this_computer_;
  const OnPacket on_packet_;
};

}  // namespace leash::ros
