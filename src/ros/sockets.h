// What Cyclone's config cannot ask of its sockets. It makes them, sends and receives through
// functions that a program may define in its place, and this one does.
//
// No send waits: one socket serves all peers, so a stalled radio would hold up the base's commands.
#pragma once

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

using OnPacket = std::function<void(std::string_view)>;

// The sockets that Cyclone opens on this thread, while it lives, show each packet to `on_packet`
// before Cyclone reads it. That must outlive those sockets.
class Tap {
 public:
  explicit Tap(const OnPacket& on_packet);
  Tap(const Tap&) = delete;
  Tap& operator=(const Tap&) = delete;
  ~Tap();
};

}  // namespace leash::ros
