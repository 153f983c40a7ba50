#include "relay/matcher.h"

#include <algorithm>

namespace leash::relay {
namespace {

// For a slot that its own relay may soon miss.
constexpr Duration kBorrowingCost = 15ms;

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
  if (pace.hopeless) return {Match::Use::kRenewal, best_server(now, true)};
  if (robot.deadline() - now <= supply_.latency / 2) return {};
  const Cadence cadence = robot.cadence();
  const RobotInstant captured = robot.held.lease.captured;
  const Lease& lease = robot.outlook.expected(captured);
  if (captured >= due_from(cadence, lease)) {
    return {Match::Use::kDue, best_server(now, true)};
  }
  if (!pace.period) return {};
  const Duration overdue = captured - cadence.renewal(lease, *pace.period);
  if (overdue < 0s) return {};
  // Other relays' slots are left for frames that are due, unless this renewal has failed before.
  return {Match::Use::kRenewal, best_server(now, overdue >= cadence.frame_period)};
}

std::optional<RobotInstant> Matcher::send_from(const RobotLink& robot) const {
  const Pace& pace = robot.pace;
  if (!pace.in_turn) return std::nullopt;
  const Cadence cadence = robot.cadence();
  return robot.outlook.needed_from([&](const Lease& lease) {
    const RobotInstant due = due_from(cadence, lease);
    return pace.period ? std::min(due, cadence.renewal(lease, *pace.period)) : due;
  });
}

// The first capture after `lease` that the robot cannot do without.
RobotInstant Matcher::due_from(const Cadence& cadence, const Lease& lease) const {
  const Duration stride = cadence.joining_period(supply_.latency);
  return lease.captured + std::max(cadence.frame_period, stride) - cadence.frame_period / 2;
}

// The one likely to answer soonest.
ServerLink* Matcher::best_server(Instant now, bool may_borrow) const {
  ServerLink* best = nullptr;
  Duration least = Duration::max();
  idle_.visit_latest(now, [&](ServerLink& server) {
    if (!may_borrow && server.free(now) == 0) return;
    const Duration cost =
        supply_.latency_of(server) + (server.free(now) == 0 ? kBorrowingCost : 0s);
    if (cost > least) return;
    least = cost;
    best = &server;
  });
  return best;
}

}  // namespace leash::relay
