#include "relay/dispatcher.h"

#include <algorithm>
#include <cmath>

#include "relay/cadence.h"

namespace leash::relay {
namespace {

// After this long, the robot's next frame is the better one to wait for.
#define kLongestHold KNOB_MS(HOLD, 30)
// Estimates of equal servers differ by this much.
#define kAlike KNOB_MS(ALIKE, 15)
// For a slot that another relay may soon miss. It also keeps each relay's load to its own slots.
#define kBorrowingCost KNOB_MS(BORROW, 3)
#define kBalance KNOB_MS(BAL, 15)
constexpr Duration kProbePeriod = 1s;
// An answer that takes this many times its server's mean is no longer counted on.
#define kDoubtAfter KNOB(DOUBT, 1.2)

bool steep(const RobotLink& robot) {
  const Pace& pace = robot.pace;
  return pace.in_turn && !pace.period && pace.need > 1 && pace.began_at_m >= 0.3 && pace.requests >= KNOB(STEEP0, 3) && pace.requests <= KNOB(STEEP, 0);
}

}  // namespace

void Dispatcher::on_frame(Instant now, RobotLink& robot) {
  if (std::erase(holding_, &robot) > 0) counts_.add(Event::kFrameShed);
  const Match found = match(now, robot);
  if (found.server != nullptr) return dispatch(now, robot, *found.server);
  if (!found.worth_holding) {
    robot.pace.starved_since = kNever;
    if (found.renews) ++delays_.renewals_shed;
    return counts_.add(Event::kFrameShed);
  }
  robot.pace.starved_since = std::min(robot.pace.starved_since, now);
  if (KNOB(LIFO, 0)) return (void)holding_.insert(holding_.begin(), &robot);
  const auto urgency = [](const RobotLink* r) { return r->pace.starved_since; };
  holding_.insert(std::ranges::upper_bound(holding_, urgency(&robot), {}, urgency), &robot);
}

void Dispatcher::on_refused(Instant now, RobotLink& robot, std::uint64_t frame) {
  robot.pace.spent_s -= to_seconds(supply_.service);
  delays_.waited -= kBalance;
  if (frame != robot.held.id.number() || ++robot.held.refusals > KNOB(RETRIES, 6)) return;
  if (robot.outlook.granted.captured < robot.held.lease.captured && std::ranges::count(robot.outlook.flights, frame, &Flight::frame) == 0) on_frame(now, robot);
}

void Dispatcher::on_slots(Instant now, ServerLink& server) {
  if (const int borrowed = server.take_borrowed(); !server.benched) delays_.waited -= borrowed * kBalance;
  const auto idle = [&] { return server.free(now) + server.spare(now) > 0; };
  if (!idle()) return forget(server);
  if (std::ranges::find(idle_, &server) == idle_.end()) idle_.push_back(&server);
  for (auto next = holding_.begin(); next != holding_.end() && idle();) {
    RobotLink& robot = **next;
    const Match found = now - robot.held.arrived > kLongestHold ? Match{} : match(now, robot);
    if (found.server == nullptr && found.worth_holding) {
      ++next;
      continue;
    }
    next = holding_.erase(next);
    if (found.server != nullptr) {
      dispatch(now, robot, *found.server);
    } else {
      counts_.add(Event::kFrameShed);
    }
  }
}

std::optional<RobotInstant> Dispatcher::send_from(const RobotLink& robot) const {
  if (!robot.pace.in_turn && robot.pace.tapering == 0) return std::nullopt;
  const Cadence cadence = robot.cadence();
  const bool ramping = !robot.pace.period && robot.last().advanced_mm() / 1e3 < robot.pace.began_at_m + KNOB(RAMPM, 0.5) && leftover(robot.heard(), cadence) != nullptr;
  return robot.outlook.needed_from([&](const Lease& lease) {
    const RobotInstant due = cadence.due_from(lease, counted_on(robot));
    if (!robot.pace.in_turn) return due + cadence.frame_period;
    if (ramping || steep(robot)) return lease.captured + 1ms;
    return robot.pace.period ? std::min(due, cadence.renewal(lease, *robot.pace.period)) : due;
  });
}

Dispatcher::Match Dispatcher::match(Instant now, const RobotLink& robot) {
  const Pace& pace = robot.pace;
  // Whatever a robot claims of its frames, it holds only so many slots.
  const auto at_work = std::ranges::count_if(
      robot.outlook.flights, [&](const Flight& flight) { return flight.useless > now; });
  if ((!pace.in_turn && pace.tapering == 0) || !robot.accepts(robot.held.id) ||
      static_cast<double>(at_work) > 2 * std::max(pace.need, pace.share) + 2 ||
      robot.deadline() - now < supply_.latency / 2) {
    return {};
  }
  const RobotInstant captured = robot.held.lease.captured;
  const Lease& lease = robot.outlook.expected(captured);
  const bool due = captured >= robot.cadence().due_from(lease, counted_on(robot)) + (pace.in_turn ? 0s : robot.frame_period());
  if (!due && steep(robot) && robot.held.lease.ends - captured >= robot.cadence().lease_length + 100us) {
    ServerLink* server = match_in_lane(now, robot).server;
    if (server != nullptr && server->free(now) > 0) return {.server = server};
  }
  if (pace.period) return match_with_surplus(now, robot, lease, due);
  if (!due) return {.server = leftover(now, robot.cadence())};
  return match_in_lane(now, robot);
}

// An idle server that is too slow for any lane. Its answers cannot be counted on, but they shorten
// the gaps between leases.
ServerLink* Dispatcher::leftover(Instant now, const Cadence& cadence) const {
  for (ServerLink* server : idle_) {
    if (!server->benched && server->free(now) > 0 && supply_.latency_of(*server) > supply_.latency + KNOB_MS(LEFTMS, 30) && cadence.joining_period(supply_.latency_of(*server)) < cadence.joining_period(supply_.latency)) return server;
  }
  return nullptr;
}

// Weighs each idle server by the lease time that it would lose, now or to other robots.
Dispatcher::Match Dispatcher::match_in_lane(Instant now, const RobotLink& robot) {
  const Duration lane = counted_on(robot);
  ServerLink* best = nullptr;
  Duration least = KNOB_MS(ACCEPT, 15) + (now - robot.held.arrived);
  for (ServerLink* server : idle_) {
    if (server->benched || server->free(now) + server->spare(now) == 0) continue;
    const Duration off = supply_.latency_of(*server) - lane;
    const Duration cost = std::max<Duration>({0s, off - kAlike, from_seconds(to_seconds(-off - kAlike) * KNOB(FASTW, 0.5))}) +
                          (server->free(now) == 0 ? kBorrowingCost : 0s);
    if (cost > least) continue;
    least = cost;
    best = server;
  }
  return {.server = best, .worth_holding = true};
}

Dispatcher::Match Dispatcher::match_with_surplus(Instant now, const RobotLink& robot,
                                                 const Lease& lease, bool due) {
  const Cadence cadence = robot.cadence();
  const Duration overdue = robot.held.lease.captured - cadence.renewal(lease, *robot.pace.period);
  if (!due && overdue < 0s) return {};
  const auto cost = [&](const ServerLink& server) {
    return supply_.latency_of(server) + (server.free(now) == 0 ? 4 * kBorrowingCost : 0s) +
           from_seconds(KNOB(SUSPECT, 0.1) * (1 - server.reputation.success()));
  };
  ServerLink* best = nullptr;
  int own = 0;
  for (ServerLink* server : idle_) {
    if (server->benched || server->free(now) + server->spare(now) == 0) continue;
    own += server->free(now);
    if (best == nullptr || cost(*server) <= cost(*best)) best = server;
  }
  // Early renewals leave some slots for frames that are due, and fewer the more often they failed.
  const double reserve = KNOB(RESERVE, 0.15) * std::sqrt(supply_.slots) - KNOB(GRADE, 1) * static_cast<double>(overdue / cadence.frame_period);
  return {.server = due || own > reserve ? best : nullptr, .worth_holding = due, .renews = true};
}

void Dispatcher::dispatch(Instant now, RobotLink& robot, ServerLink& server) {
  HeldFrame& frame = robot.held;
  Pace& pace = robot.pace;
  const Duration latency = supply_.latency_of(server);
  delays_.waited += std::min<Duration>(now - std::min(now, pace.starved_since), 250ms);
  if (server.free(now) == 0) delays_.waited += kBalance + KNOB_MS(BCOST, 3);
  delays_.covered += std::max(robot.frame_period(), robot.cadence().joining_period(latency));
  ++delays_.requests;
  pace.starved_since = kNever;
  pace.spent_s += to_seconds(supply_.service_of(server));

  // With slots to spare, a second request is cheaper than a stop.
  Instant doubted = robot.deadline();
  if (pace.period) doubted = std::min(doubted, now + from_seconds(kDoubtAfter * to_seconds(latency)));
  ++pace.requests;
  if (pace.tapering > 0) --pace.tapering;
  if (!pace.period && latency > supply_.latency + 30ms && frame.lease.captured < robot.cadence().due_from(robot.outlook.expected(frame.lease.captured), counted_on(robot))) doubted = frame.arrived;
  frame.lease.dither = random_.uniform();
  std::erase_if(robot.outlook.flights, [&](const Flight& old) { return old.useless + 1s < now; });
  robot.outlook.flights.push_back({.server = server.channel.link(),
                                   .request = request(now, robot, server),
                                   .frame = frame.id.number(),
                                   .lease = frame.lease,
                                   .doubted = frame.lease.captured + (doubted - frame.arrived),
                                   .useless = robot.deadline()});
  robot.note(TimelineEvent::Kind::kDispatched, now, frame.id.number());
  counts_.add(Event::kDispatched);
  probe(now, robot);
}

// A benched server gets a frame that another has too, so no robot depends on it.
void Dispatcher::probe(Instant now, RobotLink& robot) {
  for (ServerLink* server : idle_) {
    const bool own = server->free(now) > 0;
    if (!server->benched || (!own && server->spare(now) == 0) || now < server->next_probe) continue;
    server->next_probe = now + (own ? 1 : 8) * kProbePeriod;
    counts_.add(Event::kProbed);
    request(now, robot, *server);
    return;
  }
}

std::uint64_t Dispatcher::request(Instant now, RobotLink& robot, ServerLink& server) {
  wire::Envelope message;
  wire::Request& request = *message.mutable_request();
  request.set_robot(robot.name);
  *request.mutable_frame() = robot.held.id;
  request.set_budget_us(wire::to_wire(robot.deadline() - now - KNOB_MS(EARLY, 0)));
  request.set_standby(robot.last().standby());
  request.set_model_version(robot.profile().model_version());
  request.mutable_observation()->swap(robot.held.observation);
  const std::uint64_t id = server.start(now, robot.channel.link(), message);
  request.mutable_observation()->swap(robot.held.observation);
  if (server.free(now) + server.spare(now) == 0) forget(server);
  return id;
}

}  // namespace leash::relay
