// Every robot and server of a fleet, each once, as last heard. Relays list a node only for a few
// seconds after it falls silent; a registry remembers it.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "guard/units.h"
#include "ops/state.pb.h"

namespace leash::ops {

// The relays that are up, by the others' account, but gave no state. They point into `states`.
std::set<std::string_view> unseen_relays(const States& states);

class Registry {
 public:
  template <typename State>
  struct Entry {
    State state;
    std::string relay;
    Instant heard;
    Instant listed = Instant::min();
  };
  struct Robot : Entry<RobotState> {
    Instant reported;    // When its telemetry last changed.
    Instant boot_heard;  // When this boot was first known to run.
    std::optional<std::uint64_t> earlier_boot;
    Instant doubled_until = Instant::min();
    std::optional<Instant> halted_since;
  };
  struct Server : Entry<ServerState> {
    std::optional<Instant> unwell_since;
  };

  // `partial`: a node that has left these relays may be on another. `now` rises from call to call.
  void update(Instant now, const States& states, bool partial);

  [[nodiscard]] const std::map<std::string, Robot>& robots() const { return robots_; }
  // Those that left by draining are here too, marked so.
  [[nodiscard]] const std::map<std::string, Server>& servers() const { return servers_; }
  // Those that no relay listed in the last update, by the relay that last did.
  [[nodiscard]] std::map<std::string, Missing> missing() const;

 private:
  void take(const std::string& relay, const RobotState& state, bool listed);
  void take(const std::string& relay, const ServerState& state, bool listed);
  void forget(const States& states, bool partial);

  Instant now_;
  std::map<std::string, Robot> robots_;
  std::map<std::string, Server> servers_;
};

}  // namespace leash::ops
