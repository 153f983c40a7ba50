// A relay's account of itself, from snapshot after snapshot: its present state, with the rates and
// the missing nodes that no single snapshot shows.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <utility>

#include "host/relay/relay_host.h"
#include "ops/fleet/registry.h"
#include "ops/node/odometer.h"
#include "ops/node/shortage.h"

namespace leash::ops {

class Sampler {
 public:
  // With snapshots much further apart, a node that dies may go unnoticed.
  static constexpr Duration kPeriod = 2s;

  void take(const host::RelayHost::Snapshot& snapshot);

  // It holds the one relay, once there has been a snapshot.
  [[nodiscard]] const States& states() const { return states_; }
  [[nodiscard]] const Totals& counts() const { return odometer_.total(); }

 private:
  struct Peer {
    std::string address;
    Instant heard;
    std::string http;
  };

  // A queue grows and shrinks. A round trip that stays the same for long is that of the route.
  struct Route {
    Instant steady_since = kNever;
    std::uint32_t low_us = 0;  // These two, since then.
    std::uint32_t high_us = 0;
    std::uint32_t proved_us = 0;

    // Raises the server's least round trip to that of its present route.
    void see(Instant now, ServerState& server);
  };

  // What one boot of a server, with one version, has shown that it can do.
  struct Pace {
    std::uint64_t boot = 0;
    std::string version;
    Instant seen;
    Instant spell_began;
    std::uint32_t worst_ms = 0;  // In this spell.
    std::uint32_t best_ms = 0;   // The least of those.
    Instant best_at;
    Route route;
  };

  void add_best_latency(Instant now, ServerState& server);
  void add_lost_relays(Instant now, const relay::View& view, RelayState& state);
  void add_outcomes(Instant now, const relay::View& view, RelayState& state);

  States states_;
  Registry registry_;
  Odometer odometer_;
  ShortageMeter shortage_;
  relay::Duty duty_ = relay::Duty::kSteering;
  bool has_heard_replica_ = false;
  Instant duty_since_ = Instant::min();
  std::map<std::string, Instant> unlent_at_;  // When each server last lent it nothing.
  std::map<std::string, Peer> peers_;
  std::map<std::string, Pace> paces_;
  Instant counted_at_ = kNever;
  std::map<std::string, relay::Outcomes> counted_;     // The totals then.
  std::deque<std::pair<Instant, Outcomes>> outcomes_;  // Each with the time that it began.
};

}  // namespace leash::ops
