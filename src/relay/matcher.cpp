#include "relay/matcher.h"

#include <algorithm>

#include "base/time.h"
#include "relay/strides.h"

namespace leash::relay {
namespace {

// Servers whose latencies differ by less than this are alike.
constexpr Duration kAlike = 15ms;
// The cost of a server that a frame takes at once. A frame that has waited takes a dearer one.
constexpr Duration kAcceptedCost = 15ms;
// For a slot that its own relay may soon miss.
constexpr Duration kBorrowingCost = 3ms;
// For a server whose recent answers all failed.
constexpr Duration kFailingCost = 100ms;
constexpr Duration kRetryHopeless = 1s;
// Fillers go to this stretch of a turn: under way, and not yet at full speed.
constexpr double kFillFromM = 0.1;
constexpr double kFillToM = 0.8;

// Whatever a robot claims of its frames, it holds only so many slots.
bool has_its_fill(Instant now, const RobotLink& robot) {
  const auto at_work = std::ranges::count_if(
      robot.outlook.flights, [&](const Flight& flight) { return flight.useless > now; });
  return static_cast<double>(at_work) > 2 * std::max(robot.pace.need, robot.pace.share) + 2;
}

}  // namespace

Match Matcher::match(Instant now, const RobotLink& robot) const {
  const Pace& pace = robot.pace;
  if (!pace.in_turn || !robot.accepts(robot.held.id) || has_its_fill(now, robot)) return {};
  // A hopeless frame is still tried now and then, or servers that are faster than thought would
  // never get to show it.
  const Duration needed = now - kRetryHopeless < pace.requested ? supply_.latency / 2 : 0s;
  if (robot.deadline() - now <= needed) return {};
  const Cadence cadence = robot.cadence();
  const RobotInstant captured = robot.held.lease.captured;
  const Lease& lease = robot.outlook.expected(captured);
  if (pace.lagging || captured >= due_from(robot, cadence, lease)) {
    return {Match::Use::kDue, pace.period ? best_of_all(now, true) : best_in_lane(now, robot)};
  }
  if (!pace.period) {
    // On a slow server, a later frame would be overtaken by the one that is due.
    const bool next_frame = captured - lease.captured < cadence.frame_period * 3 / 2;
    return {Match::Use::kFiller, next_frame ? filler(now, cadence) : nullptr};
  }
  const Duration overdue = captured - cadence.renewal(lease, *pace.period, supply_.latency);
  if (overdue < 0s) return {};
  // Other relays' slots are left for frames that are due, unless this renewal has failed before.
  return {Match::Use::kRenewal, best_of_all(now, overdue >= cadence.frame_period)};
}

std::optional<RobotInstant> Matcher::send_from(Instant now, const RobotLink& robot) const {
  const Pace& pace = robot.pace;
  if (!pace.in_turn) return std::nullopt;
  const Cadence cadence = robot.cadence();
  const double driven_m = robot.advanced_m() - pace.began_at_m;
  const bool fills = !pace.period && driven_m > kFillFromM && driven_m < kFillToM &&
                     filler(now, cadence) != nullptr;
  return robot.outlook.needed_from([&](const Lease& lease) {
    if (fills || pace.lagging) return lease.captured + cadence.frame_period / 2;
    const RobotInstant due = due_from(robot, cadence, lease);
    return pace.period ? std::min(due, cadence.renewal(lease, *pace.period, supply_.latency)) : due;
  });
}

// The first capture after `lease` that the robot cannot do without.
RobotInstant Matcher::due_from(const RobotLink& robot, const Cadence& cadence,
                               const Lease& lease) const {
  const Pace& pace = robot.pace;
  const Duration stride =
      pace.strides != nullptr
          ? pace.strides->next(cadence.expiry - (lease.ends - lease.captured), lease.speed)
          : cadence.joining_period(pace.counted_on(supply_.latency));
  return lease.captured + std::max(cadence.frame_period, stride) - cadence.frame_period / 2;
}

// A slower server costs this robot lease time, and a faster one costs a robot in a faster lane.
ServerLink* Matcher::best_in_lane(Instant now, const RobotLink& robot) const {
  const LaneServers lane = robot.pace.lane.value_or(LaneServers{0s, supply_.latency});
  ServerLink* best = nullptr;
  Duration least = kAcceptedCost + (now - robot.held.arrived);
  idle_.visit_latest(now, [&](ServerLink& server) {
    const Duration latency = supply_.latency_of(server);
    const Duration slower = latency - lane.latency - kAlike;
    const Duration cost = std::max<Duration>({0s, slower, (lane.fastest - latency - kAlike) / 4}) +
                          (server.free(now) == 0 ? kBorrowingCost : 0s);
    if (cost > least) return;
    least = cost;
    best = &server;
  });
  return best;
}

// The one likely to answer soonest.
ServerLink* Matcher::best_of_all(Instant now, bool may_borrow) const {
  ServerLink* best = nullptr;
  Duration least = Duration::max();
  idle_.visit_latest(now, [&](ServerLink& server) {
    if (!may_borrow && server.free(now) == 0) return;
    const Duration cost =
        supply_.latency_of(server) + (server.free(now) == 0 ? kAlike : 0s) +
        from_seconds(to_seconds(kFailingCost) * (1 - server.reputation.success()));
    if (cost > least) return;
    least = cost;
    best = &server;
  });
  return best;
}

ServerLink* Matcher::filler(Instant now, const Cadence& cadence) const {
  if (supply_.slowest() <= supply_.latency + 2 * kAlike) return nullptr;
  return idle_.find_own([&](const ServerLink& server) {
    const Duration latency = supply_.latency_of(server);
    return !server.benched && server.free(now) > 0 && latency > supply_.latency + 2 * kAlike &&
           cadence.joining_period(latency) < cadence.joining_period(supply_.latency);
  });
}

}  // namespace leash::relay
