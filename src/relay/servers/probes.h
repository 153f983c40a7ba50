// Servers that get no work, and should have a chance to show that they have changed.
#pragma once

#include <functional>
#include <vector>

#include "relay/servers/server_link.h"

namespace leash::relay {

class Pool;

class Probes {
 public:
  explicit Probes(Pool& pool) : pool_(pool) {}

  // Finds the servers that are due.
  void sweep(Instant now);
  // Of the idle ones that `suit`, the one that has gone longest without a call.
  ServerLink* take(Instant now, const std::function<bool(const ServerLink&)>& suit);
  // If `stranded`, no robot that wants plans has a server of any use, and probes are urgent. If
  // `lacking`, some robot has none, or is on its fallback.
  void set_plight(bool stranded, bool lacking) {
    stranded_ = stranded;
    lacking_ = lacking;
  }
  [[nodiscard]] bool stranded() const { return stranded_; }
  // Servers wait to be probed, and no other frames come that could be copied to them.
  [[nodiscard]] bool wants_frames(Instant now) const;
  // Even from robots in line: by a pace that is only a guess, one turn may hold the whole pool.
  [[nodiscard]] bool wants_any_frame(Instant now) const;

 private:
  [[nodiscard]] bool is_due(Instant now, const ServerLink& server) const;

  Pool& pool_;
  std::vector<LinkId> due_;  // The one that has gone longest without a call is last.
  bool stranded_ = true;
  bool most_are_out_ = false;  // Of the slots, and robots wait for the rest.
  bool lacking_ = false;
};

}  // namespace leash::relay
