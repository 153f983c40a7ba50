#include "relay/dispatcher.h"

#include <algorithm>

#include "base/time.h"

namespace leash::relay {
namespace {

// After this long, the robot's next frame is the better one to wait for.
constexpr Duration kLongestHold = 30ms;
constexpr int kMaxRefusals = 6;
// By the relay that holds the slot, and by the others.
constexpr Duration kProbePeriod = 700ms;
constexpr Duration kLongestProbePeriod = 8s;
constexpr Duration kBystanderProbePeriod = 32s;

}  // namespace

void Dispatcher::on_frame(Instant now, RobotLink& robot) {
  if (std::erase(holding_, &robot) > 0) counts_.add(Event::kFrameShed);
  const Match match = matcher_.match(now, robot);
  if (match.server != nullptr) return dispatch(now, robot, match);
  if (match.use != Match::Use::kDue) {
    robot.pace.starved_since = kNever;
    return counts_.add(Event::kFrameShed);
  }
  robot.pace.starved_since = std::min(robot.pace.starved_since, now);
  const auto starved = [](const RobotLink* r) { return r->pace.starved_since; };
  holding_.insert(std::ranges::upper_bound(holding_, starved(&robot), {}, starved), &robot);
}

void Dispatcher::on_refused(Instant now, RobotLink& robot, std::uint64_t frame) {
  robot.pace.spent_s -= to_seconds(supply_.service);
  robot.allowance.spend(-to_seconds(supply_.service));
  // Either the loan fell through, or another relay has borrowed this one's slot.
  governor_.on_borrowed(-1);
  if (frame != robot.held.id.number()) return;
  if (++robot.held.refusals <= kMaxRefusals) on_frame(now, robot);
}

void Dispatcher::on_slots(Instant now, ServerLink& server) {
  const int borrowed = server.take_borrowed();
  idle_.file(now, server);
  if (server.benched) return;
  governor_.on_borrowed(-borrowed);
  for (auto next = holding_.begin(); next != holding_.end() && server.idle(now) > 0;) {
    RobotLink& robot = **next;
    const bool stale = now - robot.held.arrived > kLongestHold;
    const Match match = stale ? Match{} : matcher_.match(now, robot);
    if (match.server == nullptr && match.use == Match::Use::kDue) {
      ++next;
      continue;
    }
    next = holding_.erase(next);
    if (match.server != nullptr) {
      dispatch(now, robot, match);
    } else {
      counts_.add(Event::kFrameShed);
    }
  }
}

void Dispatcher::dispatch(Instant now, RobotLink& robot, const Match& match) {
  ServerLink& server = *match.server;
  HeldFrame& frame = robot.held;
  Pace& pace = robot.pace;
  const Duration latency = supply_.latency_of(server);
  const Cadence cadence = robot.cadence();
  governor_.on_request(now - std::min(now, std::exchange(pace.starved_since, kNever)),
                       std::max(cadence.frame_period, cadence.joining_period(latency)));
  if (server.free(now) == 0) governor_.on_borrowed(1);
  pace.requested = now;
  if (pace.hopeless) pace.in_turn = false;
  pace.spent_s += to_seconds(supply_.service_of(server));
  robot.allowance.spend(to_seconds(supply_.service_of(server)));

  Instant doubted = robot.deadline();
  if (pace.period) {
    const Duration left = robot.outlook.granted.ends - frame.lease.captured;
    doubted = std::min(doubted, now + cadence.patience(left, latency));
  }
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

// A benched server gets a frame that another has too, so no robot depends on it. So does one that
// a past run of late answers makes look slow, since nothing else would give it work, and one that
// a short pool leaves idle for being slow, since a slow spell may have spoilt its mean.
void Dispatcher::probe(Instant now, RobotLink& robot) {
  ServerLink* server = idle_.find_benched([&](const ServerLink& benched) {
    // The longer it has been of no use, the less often it is tried.
    const Duration backed_off = kProbePeriod * benched.reputation.failures_in_a_row();
    const Duration period =
        benched.free(now) > 0 ? std::min(backed_off, kLongestProbePeriod) : kBystanderProbePeriod;
    const bool mending = benched.reputation.last() == Reputation::Verdict::kGood;
    return benched.idle(now) > 0 && (mending || now - period >= benched.probed);
  });
  if (server == nullptr) {
    server = idle_.find_own([&](const ServerLink& own) {
      const bool passed_over = !robot.pace.period && own.idle_since < now - kProbePeriod &&
                               supply_.latency_of(own) > supply_.latency * 9 / 8;
      return own.free(now) > 0 && (own.reputation.marred() || passed_over) &&
             now - kProbePeriod >= own.probed;
    });
  }
  if (server == nullptr) return;
  server->probed = now;
  counts_.add(Event::kProbed);
  request(now, robot, *server);
}

std::uint64_t Dispatcher::request(Instant now, RobotLink& robot, ServerLink& server) {
  wire::Envelope message;
  wire::Request& request = *message.mutable_request();
  request.set_robot(robot.name);
  *request.mutable_frame() = robot.held.id;
  request.set_budget_us(wire::to_wire(robot.deadline() - now));
  request.set_standby(robot.last().standby());
  request.set_model_version(robot.profile().model_version());
  if (robot.held.has_goal) request.set_goal(robot.goal);
  request.mutable_observation()->swap(robot.held.observation);
  const std::uint64_t id = server.start(now, robot.channel.link(), message);
  request.mutable_observation()->swap(robot.held.observation);
  idle_.file(now, server);
  return id;
}

}  // namespace leash::relay
