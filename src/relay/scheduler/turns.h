// Who starts next. A robot that starts will need a stream of calls until it has driven a metre, so
// it waits in line until its urgency beats its tier's price, and the tier has room for them.
#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <string>
#include <tuple>

#include "relay/cluster/mesh.h"
#include "relay/robots/fleet.h"
#include "relay/servers/pool.h"

namespace leash::relay {

class Turns {
 public:
  Turns(Fleet& fleet, Pool& pool, Mesh& mesh) : fleet_(fleet), pool_(pool), mesh_(mesh) {}

  // Puts the robot in line for its prospect's tier, to have started by `due`.
  void wait(RobotLink& robot, Instant due);
  void leave(RobotLink& robot);
  // Owes the robot its next metre.
  static void begin(Instant now, RobotLink& robot);
  // Call it when the robot's turn may have begun or ended.
  void count(Instant now, RobotLink& robot);
  // An overloaded relay can feed only the `usable` share of the turns that its slots could.
  void recount(Instant now, double usable);

  // Takes robots out of the line while the tier has room, and hands each to `start`. Gives the
  // slots that those still waiting ask for.
  double admit(Instant now, Tier& tier, const std::function<void(RobotLink&)>& start);
  // It is one too many for an overloaded relay.
  [[nodiscard]] bool must_end(Instant now, const RobotLink& robot) const;
  // By how much the first in line is overdue.
  [[nodiscard]] std::optional<double> late_s(Instant now, const Tier& tier) const;

 private:
  [[nodiscard]] bool has_room(Instant now, const Tier& tier, const RobotLink& robot) const;
  [[nodiscard]] double load_of(const std::string& version) const;
  // The load, with the robot in turn, over what an overloaded relay can feed.
  [[nodiscard]] double strain(const RobotLink& robot) const;
  void add_load(const RobotLink& robot, double slots);

  Fleet& fleet_;
  Pool& pool_;
  Mesh& mesh_;
  std::set<std::tuple<std::uint64_t, Instant, LinkId>> line_;  // By tier, then by when each is due.
  Loads loads_;
  double most_load_ = 0;  // Zero unless the relay is overloaded.
};

}  // namespace leash::relay
