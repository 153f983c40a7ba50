// What Cyclone's config cannot ask of its sockets. It makes them, sends and receives through
// functions that a program may define in its place, and this one does.
//
// No send waits: one socket serves all peers, so a stalled radio would hold up the base's commands.
#pragma once

#include <netinet/in.h>

#include <functional>
#include <string_view>

namespace leash::ros {

// While it lives, the sockets that Cyclone opens on this thread hear only this computer.
class OnlyThisComputer {
 public:
  OnlyThisComputer();
  OnlyThisComputer(const OnlyThisComputer&) = delete;
  OnlyThisComputer& operator=(const OnlyThisComputer&) = delete;
  ~OnlyThisComputer();

  int sockets = 0;  // So far.
};

// With the address of the other end.
using OnPacket = std::function<void(std::string_view, const sockaddr_in&)>;
struct OnPackets {
  OnPacket received;  // Before Cyclone reads it.
  OnPacket sent;
};

// By a socket for that address alone. It may be lost, as any packet may.
void send_apart(std::string_view packet, const sockaddr_in& to);

// The sockets that Cyclone opens on this thread, while it lives, show each packet to `on_packets`.
// That must outlive those sockets.
class Tap {
 public:
  explicit Tap(const OnPackets& on_packets);
  Tap(const Tap&) = delete;
  Tap& operator=(const Tap&) = delete;
  ~Tap();
};

}  // namespace leash::ros
