#include "relay/pool.h"

#include <algorithm>

#include "base/time.h"
#include "relay/cadence.h"

namespace leash::relay {
namespace {

constexpr Duration kShareOutPeriod = 100ms;
// Fuller slots make frames wait, and each wait shortens a lease. Metres peak near this much waiting
// for each second of lease.
#define kBestDelayShare KNOB(DELAY, 0.01)
#define kFillGain KNOB(GAIN, 0.002)
#define kEasyFill KNOB(FILL, 0.95)
constexpr double kLeastFill = 0.7;
constexpr double kMostFill = 1.3;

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
  dispatcher_.forget(server);
}

void Pool::pace(Instant now, double usable) {
  if (now >= next_share_out_) share_out(now, usable);
  turns_.review(now, robots_, fill_ * usable * supply_.slots);
  lanes_.assign(robots_);
}

void Pool::share_out(Instant now, double usable) {
  next_share_out_ = now + kShareOutPeriod;
  supply_.survey(now, servers_);
  adjust_fill();
  const auto typical = std::ranges::find_if(robots_, [](auto* r) { return r->pace.in_turn; });
  if (typical != robots_.end()) lanes_.lay_out((*typical)->cadence(), supply_);
  demand_ = {};
  demand_.add_suitors(suitors_);
  for (RobotLink* robot : robots_) {
    robot->pace.need = need_of(robot->cadence(), supply_);
    if (robot->wanting(now)) {
      demand_.add(robot->weight, robot->pace.need);
    } else {
      demand_.add_parked();
    }
  }
  level_ = supply_.slots == 0 ? 0 : demand_.level(fill_ * usable * supply_.slots);
  for (RobotLink* robot : robots_) set_share(*robot);
  if (KNOB(DBG, 0) && now.time_since_epoch() % 2s < 100ms && !robots_.empty()) {
    int in = 0; for (auto* r : robots_) in += r->pace.in_turn;
    fprintf(stderr, "%p t=%.0f robots %zu in %d slots %d fill %.3f surplus %.2f need %.2f lat %ld tiers", (void*)this, to_seconds(now.time_since_epoch()), robots_.size(), in, supply_.slots, fill_, surplus_used_, robots_[0]->pace.need, supply_.latency.count()/1000);
    for (auto& t : supply_.tiers) fprintf(stderr, " %ld:%d", t.latency.count()/1000, t.slots);
    fprintf(stderr, "\n");
  }
}

void Pool::adjust_fill() {
  const Dispatcher::Delays delays = dispatcher_.take_delays();
  if (delays.requests > 0) {
    const double shed = static_cast<double>(delays.renewals_shed) / delays.requests;
    surplus_used_ = std::clamp(surplus_used_ - 0.05 * std::min(shed - KNOB(SHED, 0.3), 0.5), 0.0, KNOB(MOST, 1.2));
  }
  if (!turns_.anyone_waits()) {
    fill_ += (kEasyFill - fill_) / 50;
  } else if (delays.covered > 0s) {
    const double excess = to_seconds(delays.waited) / to_seconds(delays.covered) / kBestDelayShare - 1;
    fill_ = std::clamp(fill_ - kFillGain * std::clamp(excess, -KNOB(CLAMP, 5), KNOB(CLAMP, 5)), kLeastFill, kMostFill);
  }
}

void Pool::set_share(RobotLink& robot) const {
  Pace& pace = robot.pace;
  const Cadence cadence = robot.cadence();
  if (pace.need == 0) pace.need = need_of(cadence, supply_);
  pace.share = share_at(level_, robot.weight, pace.need);
  pace.period.reset();
  if (pace.share <= pace.need) return;
  const double slots = pace.need + surplus_used_ * (pace.share - pace.need);
  pace.period = std::max(from_seconds(to_seconds(supply_.service) / slots),
                         cadence.shortest_period(supply_.latency));
}

}  // namespace leash::relay
