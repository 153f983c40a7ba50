#include "relay/scheduler/scheduler.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/time.h"
#include "relay/scheduler/appraisal.h"
#include "relay/scheduler/prospects.h"
#include "relay/tune.h"

#include <cstdio>

namespace leash::relay {
namespace {

constexpr Duration kReviewPeriod = 200ms;
constexpr double kFramesApartS = 0.016;
constexpr int kMostFramesAhead = 160;
// So that a relay with no robots has a level too.
constexpr double kIdleRelayWeight = 0.05;

}  // namespace

Scheduler::Scheduler(Fleet& fleet, Pool& pool, Mesh& mesh, Counts& counts, Duration max_wait,
                     std::uint64_t seed, OnNews on_news)
    : fleet_(fleet),
      pool_(pool),
      mesh_(mesh),
      shares_(max_wait),
      dispatcher_(fleet, pool, shares_, counts,
                  [this](Instant now, RobotLink& robot) { tell(now, robot); }),
      random_(seed),
      on_news_(std::move(on_news)) {}

void Scheduler::on_heartbeat(Instant now, RobotLink& robot) {
  if (robot.in_line && (pool_.tier(robot.prospect.tier) == nullptr ||
                        pool_.tier(robot.prospect.tier)->starters.empty()))
    robot.in_line = false;
  if (!robot.in_turn || !robot.wanting(now) || robot.reviewed < now - kReviewPeriod)
    review(now, robot);
}

void Scheduler::on_frame(Instant now, RobotLink& robot) {
  review_prospect(now, robot, pool_, random_);
  robot.reviewed = Instant::min();
  dispatcher_.on_frame(now, robot);
  if (robot.reviewed != now) tell(now, robot);
}

void Scheduler::on_answer(Instant now, RobotLink& robot, const Job& job, bool refused) {
  if (refused) dispatcher_.on_refused(now, robot, job);
  tell(now, robot);
}

void Scheduler::on_offer(Instant now, ServerLink& server, const wire::Offer& offer) {
  shares_.hear(offer.share());
  if (server.tier != nullptr) dispatcher_.on_slots(now, *server.tier);
}

void Scheduler::sweep(Instant now) {
  shares_.settle(now, fleet_);
  if (TUNE("DEBUG", 0) > 0) {
    int turn = 0, want = 0;
    for (RobotLink& robot : fleet_.robots()) {
      turn += robot.in_turn;
      want += robot.wanting(now);
    }
    std::string line;
    for (Tier& t : pool_.tiers()) {
      char b[200];
      snprintf(b, 200, " | %s %.0fms n=%d lent=%d idle=%d line=%zu q=%zu qd=%.1f p=%.3f b=%d",
               t.version.c_str(), t.call_s(1) * 1e3, t.slots(), t.lent(), t.idle(),
               t.starters.size(), t.bids.size(), t.queued_s * 1e3, t.price.value(), t.batch);
      line += b;
    }
    printf("R%04x %.2f want=%d turn=%d share=%.3f%s\n",
           unsigned(reinterpret_cast<std::uintptr_t>(this) >> 4 & 0xffff),
           to_seconds(now.time_since_epoch()), want, turn, shares_.share(), line.c_str());
  }
  for (Tier& tier : pool_.tiers()) {
    if (tier.most_rows() == 1) continue;
    const RobotLink* sample = nullptr;
    double seen = 0;
    for (const RobotLink& robot : fleet_.robots()) {
      if (robot.wanting(now) && serves(tier.version, robot) && random_.chance(1 / ++seen))
        sample = &robot;
    }
    if (sample != nullptr) plan_batch(tier, *sample);
  }
}

void Scheduler::tell(Instant now, RobotLink& robot) {
  review(now, robot);
  if (robot.has_news()) on_news_(now, robot);
}

static double need_of(const RobotLink& robot);
void Scheduler::review(Instant now, RobotLink& robot) {
  review2(now, robot);
  const bool sends = robot.in_turn && robot.send_from_s;
  if (sends == (robot.reserved > 0)) return;
  const double change = sends ? need_of(robot) : -robot.reserved * TUNE("ANT", 1);
  robot.reserved = sends ? change : 0;
  Tier* tier = pool_.tier(robot.prospect.tier);
  if (tier == nullptr) return;
  tier->promised += change;
  if (std::abs(change) * TUNE("ANN", 12) > tier->slots() &&
      tier->price.steady() >= TUNE("SHORT", 0.3))
    mesh_.announce_turn(now, tier->version, change);
}
void Scheduler::review2(Instant now, RobotLink& robot) {
  robot.reviewed = now;
  robot.send_from_s.reset();
  const bool was_in_turn = std::exchange(robot.in_turn, false);
  robot.cause = wire::NO_CAUSE;
  if (!robot.attached()) {
    if (!pool_.tiers().empty() && timely_slots(robot, pool_) == 0) robot.cause = wire::TOO_LATE;
    return;
  }
  if (!robot.wanting(now)) return;
  review_prospect(now, robot, pool_, random_);
  const double time_s = robot.timing.time_at(now);
  std::erase_if(robot.outlook.flights, [&](const Flight& flight) {
    return flight.attempt.window.last_start_s + 0.1 < time_s;
  });
  const Trust& trust = robot.standing.trust;
  if (robot.prospect.cruise && !trust.lost()) {
    if (was_in_turn || shares_.affords(robot)) robot.send_from_s = first_worth_sending(now, robot);
    robot.in_turn = robot.send_from_s || (was_in_turn && !robot.outlook.flights.empty());
    if (!robot.send_from_s && admit(now, robot))
      robot.send_from_s = first_worth_sending(now, robot);
    if (!robot.in_turn) robot.cause = wire::NO_TURN;
    return;
  }
  if (pool_.slots(robot.prospect.version) == 0) {
    robot.cause = wire::NO_SERVERS;
    return;
  }
  robot.cause = !trust.vouches()        ? trust.cause()
                : pool_.tiers().empty() ? wire::NO_SERVERS
                                        : wire::TOO_LATE;
  if (next_trial(now, robot, pool_) <= now) {
    robot.send_from_s = robot.held.window.captured_s + robot.timing.frame_period_s() / 2;
  }
}

double Scheduler::starting_bid(Instant now, const RobotLink& robot, const Tier& tier) const {
  return std::max(Price::floor(), shares_.starting_bid(now, robot)) * tier.row_s();
}

static double need_of(const RobotLink& robot);
void Scheduler::begin_turn(Instant now, RobotLink& robot, Tier& tier) {
  const Cruise& cruise = *robot.prospect.cruise;
  const bool under_way = robot.standing.progress.under_way();
  robot.turn = {robot.last().advanced_mm() / 1e3 + (under_way ? 1.035 : 1.13),
                now + from_seconds(std::min(60.0, 4 + 3 * cruise.metre_calls * cruise.period_s)),
                std::max(0.05, tier.price.value())};
  robot.in_turn = true;
}

static double need_of(const RobotLink& robot) {
  return robot.prospect.row_s / robot.prospect.cruise->period_s;
}

static double room_in(const Tier& tier) {
  const double k = tier.slots() > 32 ? TUNE("K", 3) : 1;
  return tier.mean_idle - tier.promised -
         (k - 1) * std::max(0.0, tier.promised - TUNE("K0", 0.01) * tier.slots());
}

static bool has_room(const Tier& tier, const RobotLink& robot) {
  return tier.price.steady() < TUNE("SHORT", 0.3) ||
         room_in(tier) >= TUNE("ROOM", 0.8) * std::min<double>(need_of(robot), tier.slots());
}

bool Scheduler::admit(Instant now, RobotLink& robot) {
  Tier& tier = *pool_.tier(robot.prospect.tier);
  if (robot.in_line || starting_bid(now, robot, tier) < tier.price.value() * tier.row_s())
    return false;
  if (tier.starters.empty() && has_room(tier, robot)) {
    begin_turn(now, robot, tier);
    return true;
  }
  robot.in_line = true;
  tier.starters.push_back({.robot = robot.channel.link()});
  return false;
}

void Scheduler::steer(Instant now, double usable) {
  const double elapsed_s =
      std::min(0.1, to_seconds(now - std::min(now, std::exchange(steered_, now))));
  for (Tier& tier : pool_.tiers()) {
    const double waiting = dispatcher_.review(now, tier);
    const double idle = tier.idle() - (1 - usable) * tier.slots() - TUNE("WAITW", 0.3) * waiting;
    tier.mean_idle += (idle - tier.mean_idle) *
                      std::min(1.0, elapsed_s / (TUNE("IDLET", 0.3) * tier.call_s(tier.batch)));
    tier.promised -=
        tier.promised * std::min(1.0, elapsed_s / (TUNE("PROMT", 0.8) * tier.call_s(tier.batch)));
    std::erase_if(tier.starters, [&](Tier::Bid& bid) {
      RobotLink* robot = fleet_.find(bid.robot);
      if (robot == nullptr) return true;
      const bool fit = robot->wanting(now) && robot->prospect.cruise &&
                       robot->prospect.tier == tier.id && !robot->send_from_s;
      bid.value = fit ? starting_bid(now, *robot, tier) : 0;
      robot->in_line = bid.value >= tier.price.value() * tier.row_s() * TUNE("LINE", 0.9);
      return !robot->in_line;
    });
    std::sort(tier.starters.begin(), tier.starters.end());
    for (auto left = tier.starters.size(); left > 0; --left) {
      RobotLink& robot = *fleet_.find(tier.starters.back().robot);
      if (!has_room(tier, robot)) break;
      tier.starters.pop_back();
      robot.in_line = false;
      begin_turn(now, robot, tier);
      tell(now, robot);
    }
    double wanted = 0;
    for (const Tier::Bid& bid : tier.starters)
      wanted += std::min<double>(need_of(*fleet_.find(bid.robot)), tier.slots());
    double excess = TUNE("WANTW", 0.5) * wanted - idle;
    if (tier.starters.empty() && tier.price.steady() > TUNE("PMAX", 3))
      excess = std::min(excess, -1.0);
    tier.price.steer(elapsed_s, excess, tier.slots());
  }
}

// If no answer comes until then. Each answer brings a new review.
std::optional<double> Scheduler::first_worth_sending(Instant now, const RobotLink& robot) const {
  const RobotTiming& timing = robot.timing;
  const Factor factor = shares_.factor(now, robot);
  const double time_s = timing.time_at(now);
  const double frame_s = timing.frame_period_s();
  double captured_s = timing.next_capture_s(time_s);
  for (int ahead = 0; ahead < kMostFramesAhead; ++ahead) {
    Appraisal appraisal(robot, pool_, factor, timing.window(captured_s),
                        std::max(time_s, captured_s + timing.uplink_s()));
    for (const Tier& tier : pool_.tiers()) {
      if (appraisal.bid(tier) >= TUNE("ASK", 0.7) * least_bid(tier))
        return captured_s - frame_s / 2;
    }
    if (appraisal.from_rest() && robot.outlook.flights.empty()) break;
    if (appraisal.from_rest() &&
        captured_s > robot.outlook.flights.back().attempt.window.last_start_s)
      break;
    captured_s += std::ceil(kFramesApartS / frame_s) * frame_s;
  }
  return std::nullopt;
}

void Scheduler::describe(const RobotLink& robot, wire::Echo& echo) const {
  const std::string& pin = robot.profile().model_version();
  const std::string& fallback = robot.profile().fallback_version();
  const int slots =
      pool_.slots(pin) + (pin.empty() || fallback.empty() ? 0 : pool_.slots(fallback));
  const auto& cruise = robot.prospect.cruise;
  const double need = cruise ? robot.prospect.row_s / cruise->period_s : 0;
  echo.set_welcome(slots == 0 ? wire::EMPTY : slots < need ? wire::SCANT : wire::OPEN);
  const double others = pin.empty() ? shares_.weight() : shares_.weight_pinned_to(pin);
  const double weight = std::max(others + (robot.attached() ? 0 : robot.weight()), robot.weight());
  echo.set_level(
      static_cast<float>(std::min(timely_slots(robot, pool_) / weight, shares_.share())));
}

void Scheduler::describe(const ServerLink& server, wire::Need& need) const {
  int lent = 0;
  int lent_of_version = 0;
  for (const Tier& tier : pool_.tiers()) {
    lent += tier.lent();
    if (tier.version == server.model_version()) lent_of_version += tier.lent();
  }
  const double pinned = shares_.weight_pinned_to(server.model_version());
  const auto level = [&](int extra) {
    const double of_all = (lent + extra) / (shares_.weight() + kIdleRelayWeight);
    return static_cast<float>(pinned > 0 ? std::min(of_all, (lent_of_version + extra) / pinned)
                                         : of_all);
  };
  need.set_slots(lent);
  need.set_level_with_one_more(level(1));
  need.set_level_with_one_less(shares_.weight() == 0 ? level(0) : level(-1));
  need.set_weight(static_cast<float>(shares_.sharing_weight()));
  need.set_spending(static_cast<float>(shares_.spending()));
  if (server.tier != nullptr && shares_.weight() > 0)
    need.set_price(static_cast<float>(server.tier->price.steady()));
}

}  // namespace leash::relay
