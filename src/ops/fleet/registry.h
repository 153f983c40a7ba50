// Every robot and server of a fleet, each once, as last heard. Relays list a node only for a few
// seconds after it falls silent; a registry remembers it.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "ops/state.pb.h"
#include "units/units.h"

namespace leash::ops {

// The relays that are up, by the others' account, but gave no state. They point into `states`.
std::set<std::string_view> unseen_relays(const States& states);

// Each is a relay's name or address. Gives those that no relay hears.
std::vector<std::string_view> unheard_among(std::set<std::string_view> relays,
                                            const States& states);

class Registry {
 public:
  template <typename State>
  struct Entry {
    State state;
    std::string relay;
    Instant heard;
    Instant listed = Instant::min();
    Instant out_of_sight = kNever;  // Since when its relay is unseen, if it was heard until then.
  };
  // What relays have said of one boot of a robot.
  struct Run {
    std::uint64_t boot = 0;
    Instant first_heard;
    // The last report that had later ticks, and came clearly later, than the one before it.
    Instant heard = first_heard;
    std::uint64_t ticks = 0;
    Instant ran_at = Instant::min();  // When that earlier one was heard.
    std::string relay;
    Instant listed = Instant::min();
    bool is_heard = false;  // Or was, when it was listed.
  };
  struct Robot : Entry<RobotState> {
    Instant reported;                     // When its telemetry last changed.
    std::vector<Run> runs;                // Its last few, oldest first.
    Instant clean_exit = Instant::min();  // The latest that any relay has told of.
    Instant doubled_until = Instant::min();
    std::optional<Instant> halted_since;
  };
  struct Server : Entry<ServerState> {
    std::optional<Instant> unwell_since;
    Instant first_heard = kNever;
    std::set<std::uint64_t> drained_boots;
    // The boots that relays hear, each from when and until when.
    std::map<std::uint64_t, std::pair<Instant, Instant>> running;
  };

  // `partial`: a node that has left these relays may be on another. `now` rises from call to call.
  void update(Instant now, const States& states, bool partial);

  // It is known to be running on a relay that is not in sight.
  void leave_out(const std::string& robot) { robots_.erase(robot); }
  // Such a relay heard these boots of servers drain.
  void note_drains(const std::set<std::uint64_t>& boots);

  [[nodiscard]] const std::map<std::string, Robot>& robots() const { return robots_; }
  // Those that left by draining are here too, marked so.
  [[nodiscard]] const std::map<std::string, Server>& servers() const { return servers_; }
  // Relays hear two boots of one name. Later rounds will show whether one has replaced the other.
  [[nodiscard]] bool suspects_doubling() const;
  // Those that no relay listed in the last update, by the relay that last did.
  [[nodiscard]] std::map<std::string, Missing> missing() const;

 private:
  void take(const std::string& relay, const RobotState& state, bool listed);
  void take(const std::string& relay, const ServerState& state, bool listed);
  void take_unlinked(const States& states);
  bool shows_doubling(Robot& robot, const std::string& relay, const RobotState& state) const;
  void forget(const States& states, bool partial);
  void forget_replicas();

  Instant now_;
  std::map<std::string, Robot> robots_;
  std::map<std::string, Server> servers_;
};

}  // namespace leash::ops
