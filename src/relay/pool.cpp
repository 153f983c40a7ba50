#include "relay/pool.h"

#include <algorithm>

#include "base/time.h"

namespace leash::relay {
namespace {

constexpr double kUtilisation = 0.92;
constexpr Duration kProbePeriod = 1s;
// Gives a relay with no robots a finite level, and a few slots when there are plenty.
constexpr double kPhantomWeight = 0.05;

}  // namespace

void Pool::add(RobotLink& robot) {
  robot.pool = this;
  robot.pace = {.in_turn = robot.last().in_turn(), .period = service_};
  robots_.push_back(&robot);
}

void Pool::remove(RobotLink& robot) {
  robot.pool = nullptr;
  robot.pace = {};
  std::erase(robots_, &robot);
}

void Pool::add(Instant now, ServerLink& server) {
  server.pool = this;
  servers_.push_back(&server);
  slots_ += server.benched ? 0 : server.lent(now);
  on_slots(now, server);
}

void Pool::remove(ServerLink& server) {
  server.pool = nullptr;
  std::erase(servers_, &server);
  std::erase(idle_, &server);
}

void Pool::on_frame(Instant now, RobotLink& robot) {
  const auto from = send_from(robot);
  std::erase_if(idle_, [&](const ServerLink* server) { return server->free(now) == 0; });
  const auto well = std::ranges::find(idle_, false, &ServerLink::benched);
  if (!from || robot.held.lease.captured < *from || well == idle_.end() ||
      robot.deadline() <= now) {
    counts_.add(Event::kFrameShed);
    return;
  }
  dispatch(now, robot, **well);
  for (ServerLink* server : idle_) {
    if (!server->benched || now < server->next_probe) continue;
    server->next_probe = now + kProbePeriod;
    counts_.add(Event::kProbed);
    request(now, robot, *server);
    break;
  }
}

void Pool::on_slots(Instant now, ServerLink& server) {
  std::erase(idle_, &server);
  if (server.free(now) > 0) idle_.push_back(&server);
}

void Pool::pace(Instant now, double usable) {
  survey(now);
  weight_ = 0;
  for (const RobotLink* robot : robots_) weight_ += robot->wanting(now) ? robot->weight : 0;
  for (RobotLink* robot : robots_) {
    robot->pace.in_turn = robot->wanting(now) && slots_ > 0;
    if (!robot->pace.in_turn) continue;
    const double share = kUtilisation * usable * slots_ * robot->weight / weight_;
    robot->pace.period = from_seconds(std::min(to_seconds(service_) / share, 60.0));
  }
}

std::optional<RobotInstant> Pool::send_from(const RobotLink& robot) const {
  if (!robot.pace.in_turn) return std::nullopt;
  return robot.outlook.needed_from([&](const Lease& lease) {
    return lease.captured + robot.pace.period -
           from_seconds(lease.dither * to_seconds(robot.frame_period()));
  });
}

double Pool::level(int extra) const {
  return std::max(0, slots_ + extra + (weight_ == 0 ? 1 : 0)) / (weight_ + kPhantomWeight);
}

void Pool::survey(Instant now) {
  double success = 0;
  int lenders = 0;
  for (const ServerLink* server : servers_) {
    if (server->lent(now) == 0) continue;
    success += server->reputation.success();
    ++lenders;
  }
  slots_ = 0;
  int known = 0;
  Duration latency{};
  Duration service{};
  for (ServerLink* server : servers_) {
    const int lent = server->lent(now);
    if (lent == 0) continue;
    server->benched = server->reputation.success() < success / lenders / 2;
    if (server->benched) continue;
    slots_ += lent;
    if (!server->reputation.known()) continue;
    known += lent;
    latency += lent * server->reputation.latency();
    service += lent * server->reputation.service();
  }
  if (known == 0) return;
  latency_ = latency / known;
  service_ = service / known;
}

void Pool::dispatch(Instant now, RobotLink& robot, ServerLink& server) {
  HeldFrame& frame = robot.held;
  frame.lease.dither = random_.uniform();
  std::erase_if(robot.outlook.flights, [&](const Flight& old) { return old.useless + 1s < now; });
  const Duration allowed = robot.deadline() - frame.captured;
  robot.outlook.flights.push_back({.server = server.channel.link(),
                                   .request = request(now, robot, server),
                                   .frame = frame.id.number(),
                                   .lease = frame.lease,
                                   .doubted = frame.lease.captured + allowed,
                                   .useless = robot.deadline()});
  robot.note(TimelineEvent::Kind::kDispatched, now, frame.id.number());
  counts_.add(Event::kDispatched);
}

std::uint64_t Pool::request(Instant now, RobotLink& robot, ServerLink& server) {
  wire::Envelope message;
  wire::Request& request = *message.mutable_request();
  request.set_robot(robot.name);
  *request.mutable_frame() = robot.held.id;
  request.set_budget_us(wire::to_wire(robot.deadline() - now));
  request.set_standby(robot.last().standby());
  request.set_model_version(robot.profile().model_version());
  request.mutable_observation()->swap(robot.held.observation);
  const std::uint64_t id = server.start(now, robot.channel.link(), message);
  request.mutable_observation()->swap(robot.held.observation);
  return id;
}

}  // namespace leash::relay
