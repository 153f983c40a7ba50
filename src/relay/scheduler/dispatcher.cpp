#include "relay/scheduler/dispatcher.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <utility>

#include "base/time.h"
#include "relay/scheduler/appraisal.h"
#include "relay/scheduler/prospects.h"
#include "relay/tune.h"
#include "wire/stamp.h"

namespace leash::relay {
namespace {

constexpr int kMaxRefusals = 8;
// Whatever a robot claims of its frames, only so many are in flight.
constexpr std::size_t kMaxFlights = 32;
constexpr Duration kShortestTrialPeriod = 250ms;
constexpr Duration kUsualTrialPeriod = 1s;
constexpr Duration kLongestTrialPeriod = 15s;

}  // namespace

Instant next_trial(Instant now, const RobotLink& robot, const Pool& pool) {
  if (pool.wants_frames_to_probe(now)) return robot.tried + kShortestTrialPeriod;
  // A robot that is too late needs no server to show that it no longer is.
  const Tier* tier = pool.tier(robot.prospect.tier);
  const bool costs = tier != nullptr && tier->price.steady() > TUNE("CP", 0.1);
  const Duration failing = now - robot.standing.trust.failing_since();
  return robot.tried +
         (costs ? std::clamp(failing / int(TUNE("FD", 1)), kUsualTrialPeriod, kLongestTrialPeriod)
                : kUsualTrialPeriod);
}

Dispatcher::Dispatcher(Fleet& fleet, Pool& pool, Shares& shares, Counts& counts,
                       OnSettled on_settled)
    : fleet_(fleet),
      pool_(pool),
      shares_(shares),
      counts_(counts),
      on_settled_(std::move(on_settled)) {}

void Dispatcher::on_frame(Instant now, RobotLink& robot) {
  if (std::exchange(robot.held.waits, false)) counts_.add(Event::kFrameShed);
  if (!robot.wanting(now) || (robot.may_bid() && !robot.in_turn) ||
      robot.outlook.flights.size() >= kMaxFlights) {
    return counts_.add(Event::kFrameShed);
  }
  robot.may_bid() ? offer(now, robot) : give_trial(now, robot);
}

void Dispatcher::on_refused(Instant now, RobotLink& robot, const Job& job) {
  shares_.pay(robot, -job.cost_s);
  HeldFrame& frame = robot.held;
  if (job.probe || job.window.captured_s != frame.window.captured_s || frame.waits) return;
  if (++frame.refusals <= kMaxRefusals && robot.may_bid()) offer(now, robot);
}

void Dispatcher::offer(Instant now, RobotLink& robot) {
  Appraisal appraisal(robot, pool_, shares_.claim(now, robot), robot.held.window,
                      robot.timing.time_at(now));
  boost::container::small_vector<std::pair<double, Tier*>, 8> by_surplus;
  for (Tier& tier : pool_.tiers()) {
    const double bid = appraisal.bid(tier);
    if (bid < least_bid(tier)) continue;
    by_surplus.emplace_back(bid / (tier.price.value() * tier.row_s()), &tier);
    tier.bids.push_back({bid, robot.channel.link(), robot.held.id.number(), robot.held.refusals,
                         now, std::min(bid, appraisal.plain())});
    std::push_heap(tier.bids.begin(), tier.bids.end());
  }
  robot.held.waits = !by_surplus.empty();
  if (by_surplus.empty()) counts_.add(Event::kFrameShed);
  std::ranges::stable_sort(by_surplus, std::greater(), &std::pair<double, Tier*>::first);
  for (const auto& [surplus, tier] : by_surplus) {
    if (robot.held.waits) on_slots(now, *tier);
  }
}

void Dispatcher::give_trial(Instant now, RobotLink& robot) {
  if (now < next_trial(now, robot, pool_) - kShortestTrialPeriod / 2) {
    return counts_.add(Event::kFrameShed);
  }
  robot.tried = now;
  if (TUNE("NP", 1) > 0 && robot.prospect.tier == 0 && !pool_.stranded() &&
      robot.prospect.version.empty())
    return;
  if (robot.prospect.tier == 0 || pool_.wants_frames_to_probe(now)) return probe(now, robot);
  Tier* best = nullptr;
  for (Tier& tier : pool_.tiers()) {
    if (serves(tier.version, robot) && (best == nullptr || tier.log_s() < best->log_s()))
      best = &tier;
  }
  if (best == nullptr) return;
  robot.held.waits = true;
  best->bids.push_back(
      {best->price.value() * best->call_s(1) * 2, robot.channel.link(), robot.held.id.number(), 0});
  std::push_heap(best->bids.begin(), best->bids.end());
  on_slots(now, *best);
}

void Dispatcher::on_slots(Instant now, Tier& tier) {
  auto& bids = tier.bids;
  while (!bids.empty()) {
    ServerLink* server = tier.idle_server(now);
    if (server == nullptr) return;
    // Bids only fall as their frames age, so one that is still the highest when renewed is best.
    boost::container::small_vector<Tier::Bid, 16> taken;
    boost::container::small_vector<RobotLink*, 16> robots;
    double sum = 0;
    while (!bids.empty() && std::ssize(taken) < tier.batch) {
      std::pop_heap(bids.begin(), bids.end());
      Tier::Bid bid = bids.back();
      bids.pop_back();
      RobotLink* robot = bidder(bid);
      if (robot == nullptr) continue;
      if (bid.renewed != now && robot->may_bid()) {
        appraise(now, *robot, tier, bid);
        if (bid.value < least_bid(tier)) continue;
        bids.push_back(bid);
        std::push_heap(bids.begin(), bids.end());
        continue;
      }
      sum += robot->may_bid() ? bid.plain : 1;
      taken.push_back(bid);
      robots.push_back(robot);
    }
    if (taken.empty()) return;
    if (std::ssize(taken) < tier.batch && sum < std::min(1.0, tier.price.value() * tier.markup) *
                                                    tier.call_s(static_cast<int>(taken.size())) *
                                                    TUNE("GO", 1)) {
      for (const Tier::Bid& bid : taken) {
        bids.push_back(bid);
        std::push_heap(bids.begin(), bids.end());
      }
      return;
    }
    if (robots.front()->may_bid())
      tier.price.note_yield(std::min(sum / tier.call_s(static_cast<int>(taken.size())), 50.0));
    call(now, *server, {robots.data(), robots.size()});
  }
}

double Dispatcher::review(Instant now, Tier& tier) {
  std::erase_if(tier.bids, [&](Tier::Bid& bid) {
    const RobotLink* robot = bidder(bid);
    if (robot == nullptr) return true;
    if (!robot->may_bid()) return now - robot->held.arrived > 50ms;
    appraise(now, *robot, tier, bid);
    return bid.value < least_bid(tier);
  });
  std::make_heap(tier.bids.begin(), tier.bids.end());
  on_slots(now, tier);
  if (tier.idle() > 0) return 0;
  double loss = 0;
  for (const Tier::Bid& bid : tier.bids) {
    const RobotLink* robot = bidder(bid);
    if (robot != nullptr)
      loss +=
          TUNE("QW", 0.5) / tier.batch + TUNE("DEC", 1) * robot->prospect.decay * std::min(bid.plain, tier.row_s());
  }
  return loss * std::min(4.0, tier.slots() / std::max(1.0, 1.0 * tier.lent())) *
         (tier.batch > 1 ? TUNE("WB", 0.2) : 1);
}

RobotLink* Dispatcher::bidder(const Tier::Bid& bid) {
  RobotLink* robot = fleet_.find(bid.robot);
  const bool waits = robot != nullptr && robot->held.waits &&
                     robot->held.id.number() == bid.frame && robot->held.refusals == bid.refusals &&
                     robot->accepts(robot->held.id);
  return waits ? robot : nullptr;
}

void Dispatcher::appraise(Instant now, const RobotLink& robot, const Tier& tier,
                          Tier::Bid& bid) const {
  Appraisal appraisal(robot, pool_, shares_.claim(now, robot), robot.held.window,
                      robot.timing.time_at(now));
  bid.value = appraisal.bid(tier);
  bid.plain = std::min(bid.value, appraisal.plain());
  bid.renewed = now;
}

void Dispatcher::call(Instant now, ServerLink& server, std::span<RobotLink* const> robots) {
  Tier& tier = *server.tier;
  const auto rows = static_cast<int>(robots.size());
  const Job job{.call = server.begin_call(), .rows = rows, .cost_s = tier.call_s(rows) / rows};
  tier.file(server);
  for (RobotLink* robot : robots) {
    HeldFrame& frame = robot->held;
    const double time_s = robot->timing.time_at(now);
    robot->outlook.flights.push_back(
        {.server = server.channel.link(),
         .request = request(now, server, *robot, job),
         .frame = frame.id.number(),
         .sent_s = time_s,
         .attempt = {frame.window, time_s + robot->timing.delivery_s(), tier.latency(rows)}});
    frame.waits = false;
    shares_.pay(*robot, job.cost_s);
    tier.queued_s += (to_seconds(now - frame.arrived) - tier.queued_s) / 64;
    if (robot->may_bid()) tier.in_use = now;
    robot->note(TimelineEvent::Kind::kDispatched, now, frame.id.number());
    counts_.add(Event::kDispatched);
  }
  for (RobotLink* robot : robots) {
    if (robot->standing.trust.vouches()) probe(now, *robot);
    on_settled_(now, *robot);
  }
}

// A probe is a copy of a frame that another server has too, so no robot depends on it.
void Dispatcher::probe(Instant now, RobotLink& robot) {
  // A robot on its fallback must still try its pin's servers, or they would never be used.
  ServerLink* server = pool_.take_for_probe(now, [&](const ServerLink& idle) {
    return serves(idle.model_version(), robot) ||
           idle.model_version() == robot.profile().model_version();
  });
  if (server == nullptr) return;
  request(now, *server, robot, {.call = server->begin_call(), .probe = true});
  if (server->tier != nullptr) server->tier->file(*server);
  counts_.add(Event::kProbed);
}

std::uint64_t Dispatcher::request(Instant now, ServerLink& server, RobotLink& robot, Job job) {
  job.robot = robot.channel.link();
  job.window = robot.held.window;
  job.sent = now;
  job.useless = robot.deadline(now, job.window);
  wire::Envelope message;
  wire::Request& request = *message.mutable_request();
  request.set_robot(robot.name);
  *request.mutable_frame() = robot.held.id;
  request.set_budget_us(wire::to_wire(job.useless - now));
  request.set_standby(robot.last().standby());
  if (!robot.prospect.version.empty()) request.set_model_version(server.model_version());
  if (robot.held.has_goal) request.set_goal(robot.goal());
  request.mutable_observation()->swap(robot.held.observation);
  const std::uint64_t id = server.send(job, message);
  request.mutable_observation()->swap(robot.held.observation);
  return id;
}

}  // namespace leash::relay
