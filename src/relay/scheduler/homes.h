// Which pod gets a robot's frames. A robot keeps to one, its home, so that each pod's frames come
// at a steady beat. Robots drift toward the pods with the least load, and credit follows them.
// A frame that meets a long queue is passed on to a second pod, so pods side by side act as one.
#pragma once

#include <map>
#include <optional>

#include "base/random.h"
#include "relay/robots/fleet.h"
#include "relay/servers/pool.h"

namespace leash::relay {

// Its turn is booked on pods, and not on lone servers.
[[nodiscard]] bool rides_pods(const RobotLink& robot, const Pool& pool);
// Null if it has none that can serve it.
[[nodiscard]] const ServerLink* home_of(const RobotLink& robot, const Pool& pool);
// Gives a home to a robot that rides pods and has none. Null if no pod can serve it.
ServerLink* find_home(Instant now, RobotLink& robot, Pool& pool, Random& random);
// Call it after each of the robot's calls.
void consider_moving(Instant now, RobotLink& robot, Pool& pool, Random& random);
// For the robot's held frame, which is about to go to the `first`.
std::optional<SecondPod> find_second(Instant now, const RobotLink& robot, const ServerLink& first,
                                     Pool& pool, Random& random);

// What a relay asks of each pod: what its robots want, in the proportions of their homes.
class Asks {
 public:
  // Of a robot that wants plans, and so many `slots`.
  void add(const RobotLink& robot, double slots, const Pool& pool);
  [[nodiscard]] wire::Ask of(const ServerLink& pod) const;

 private:
  // The robots that can use the same tiers.
  struct Group {
    double slots = 0;
    double weight = 0;
    double pod_slots = 0;  // That those tiers have.
    double housed = 0;
    std::map<LinkId, double> homes;
  };

  std::map<std::uint64_t, Group> groups_;
};

}  // namespace leash::relay
