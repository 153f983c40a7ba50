// Two things that Cyclone's config cannot ask of its sockets. It makes them, and sends, through
// functions that a program may define in its place, and this one does.
//
// No send waits: one socket serves all peers, so a stalled radio would hold up the base's commands.
#pragma once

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

}  // namespace leash::ros
