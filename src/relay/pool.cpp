#include "relay/pool.h"

#include <algorithm>

#include "base/time.h"
#include "relay/cadence.h"

namespace leash::relay {
namespace {

constexpr Duration kShareOutPeriod = 100ms;

}  // namespace

void Pool::add(Instant now, RobotLink& robot) {
  robot.pool = this;
  robot.pace = {.credit_s = robot.last().credit_ms() / 1e3};
  set_share(robot);
  if (robot.last().in_turn()) Turns::begin(now, robot);
  robots_.push_back(&robot);
}

void Pool::remove(RobotLink& robot) {
  robot.pool = nullptr;
  robot.pace = {};
  dispatcher_.forget(robot);
  std::erase(robots_, &robot);
}

void Pool::add(Instant now, ServerLink& server) {
  server.pool = this;
  servers_.push_back(&server);
  supply_.slots += server.working(now);
  dispatcher_.on_slots(now, server);
}

void Pool::remove(Instant now, ServerLink& server) {
  server.pool = nullptr;
  std::erase(servers_, &server);
  supply_.slots = std::max(0, supply_.slots - server.working(now));
  server.idle_hook.unlink();
}

void Pool::pace(Instant now, double usable) {
  if (now >= next_share_out_) share_out(now, usable);
  turns_.review(now, robots_, governor_.fill() * usable * supply_.slots);
  for (RobotLink* robot : robots_) {
    Pace& pace = robot->pace;
    // A hopeless robot gets no turns, only a frame now and then to show that it has mended.
    if (pace.hopeless) {
      pace.in_turn = robot->asking(now) && now - (is_short_ ? max_wait_ : 1s) > pace.requested;
    }
  }
}

void Pool::share_out(Instant now, double usable) {
  next_share_out_ = now + kShareOutPeriod;
  supply_.survey(now, servers_);
  if (turns_.swamped(now)) governor_.forget();
  governor_.adjust(supply_.slots, turns_.anyone_waits());
  demand_ = suitors_;
  for (RobotLink* robot : robots_) {
    robot->pace.need = need_of(*robot);
    robot->pace.hopeless = robot->is_hopeless(supply_.latency);
    if (robot->wanting(now)) {
      demand_.add(robot->weight, robot->pace.need);
    } else {
      demand_.add_parked();
    }
  }
  level_ = supply_.slots == 0 ? 0 : demand_.level(governor_.fill() * usable * supply_.slots);
  is_short_ = false;
  for (RobotLink* robot : robots_) {
    set_share(*robot);
    is_short_ = is_short_ || (robot->pace.share < robot->pace.need && robot->wanting(now));
    const double reserved =
        robot->pace.in_turn ? std::min<double>(robot->pace.need, supply_.slots) : 0;
    robot->allowance.settle(now, robot->weight * level_, reserved, max_wait_);
  }
}

double Pool::need_of(const RobotLink& robot) const {
  const Cadence cadence = robot.cadence();
  const Duration period = std::max(cadence.frame_period, cadence.joining_period(supply_.latency));
  return to_seconds(supply_.service) / to_seconds(period);
}

void Pool::set_share(RobotLink& robot) const {
  Pace& pace = robot.pace;
  const Cadence cadence = robot.cadence();
  if (pace.need == 0) pace.need = need_of(robot);
  pace.share = share_at(level_, robot.weight, pace.need);
  pace.period.reset();
  if (pace.share <= pace.need) return;
  pace.period = std::max(from_seconds(to_seconds(supply_.service) / pace.share),
                         cadence.shortest_period(supply_.latency));
}

}  // namespace leash::relay
