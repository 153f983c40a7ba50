#include "relay/scheduler/scheduler.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/time.h"
#include "relay/scheduler/appraisal.h"
#include "relay/scheduler/prospects.h"
#include "relay/tune.h"

namespace leash::relay {
namespace {

constexpr Duration kReviewPeriod = 200ms;
constexpr double kAnswerLostAfterS = 0.1;
// So that a relay with no robots has a level too.
constexpr double kIdleRelayWeight = 0.05;
// A relay can count on about this part of the slots that it shares with others.
constexpr double kOwnPart = 1.0 / 3;

}  // namespace

Scheduler::Scheduler(Fleet& fleet, Pool& pool, Mesh& mesh, Counts& counts, Duration max_wait,
                     std::uint64_t seed, OnNews on_news)
    : fleet_(fleet),
      pool_(pool),
      shares_(max_wait),
      turns_(fleet, pool, mesh),
      dispatcher_(fleet, pool, shares_, counts,
                  [this](Instant now, RobotLink& robot) { tell(now, robot); }),
      random_(seed),
      on_news_(std::move(on_news)) {}

// A robot that was driving goes on, even if its last relay had given up on it.
void Scheduler::on_attached(Instant now, RobotLink& robot) {
  shares_.on_attached(now, robot);
  const auto& held = robot.outlook.held;
  const bool drove = held && held->lease.ends_s > robot.timing.time_at(now) - 0.5;
  if (!robot.last().in_turn() && !drove) return;
  review_prospect(now, robot, pool_, random_);
  Turns::begin(now, robot);
  robot.reviewed = Instant::min();
}

void Scheduler::on_heartbeat(Instant now, RobotLink& robot) {
  if (!robot.in_turn || !robot.wanting(now) || robot.reviewed < now - kReviewPeriod) {
    review(now, robot);
  }
}

void Scheduler::on_frame(Instant now, RobotLink& robot) {
  review_prospect(now, robot, pool_, random_);
  robot.reviewed = Instant::min();
  dispatcher_.on_frame(now, robot);
  if (robot.reviewed != now) tell(now, robot);
}

void Scheduler::on_answer(Instant now, RobotLink& robot, const Job& job, bool refused) {
  robot.reviewed = Instant::min();
  if (refused) dispatcher_.on_refused(now, robot, job);
  if (robot.reviewed != now) tell(now, robot);
}

void Scheduler::on_offer(Instant now, ServerLink& server, const wire::Offer& offer) {
  shares_.hear(offer.share());
  if (server.tier == nullptr) return;
  server.tier->price.hear(offer.price());
  server.tier->room.hear_late(offer.has_late_s() ? offer.late_s() : -1e3);
  dispatcher_.on_slots(now, *server.tier);
}

void Scheduler::steer(Instant now, double usable) {
  const double elapsed_s =
      std::min(0.1, to_seconds(now - std::min(now, std::exchange(steered_, now))));
  turns_.set_usable(usable);
  double markup = 1;
  bool scarce = false;
  for (const Tier& tier : pool_.tiers()) {
    if (turns_.late_s(now, tier) > -TUNE("MKW", 30))
      scarce = true, markup = std::max(markup, TUNE("MK", 1) / tier.price.steady());
  }
  for (Tier& tier : pool_.tiers()) {
    tier.markup = markup;
    const double lost = dispatcher_.review(now, tier);
    const double idle = tier.idle() - TUNE("WAITW", 0.6) * lost;
    tier.room.watch(elapsed_s / tier.call_s(tier.batch), idle);
    const double wanted = turns_.admit(now, tier, [&](RobotLink& robot) { tell(now, robot); });
    tier.price.steer(elapsed_s, wanted, idle, tier.slots(),
                     turns_.late_s(now, tier).value_or(0) - tier.forgiven_s, scarce);
  }
}

void Scheduler::sweep(Instant now) {
  shares_.settle(now, fleet_);
  turns_.recount(now);
  pool_.set_stranded(std::ranges::none_of(fleet_.robots(), [&](const RobotLink& robot) {
    return robot.wanting(now) && robot.may_bid();
  }));
  if (TUNE("DEBUG", 0) > 0) {
    int turn = 0, want = 0;
    for (RobotLink& robot : fleet_.robots()) {
      if (robot.in_turn && TUNE("DEBUG", 0) > 1)
        printf(
            "T %.2f %s from=%.3f last=%.3f fl=%zu owed=%d adv=%u/%.2f cr=%.1f use=%.2f trust=%.2f "
            "need=%.1f up=%.3f spd=%.2f\n",
            to_seconds(now.time_since_epoch()) - 86400, robot.name.c_str(),
            robot.send_from_s.value_or(0) - robot.timing.time_at(now),
            robot.held.window.captured_s - robot.timing.time_at(now), robot.outlook.flights.size(),
            shares_.claim(now, robot).owed, robot.last().advanced_mm(), robot.turn.owed_m,
            robot.standing.credit_s, robot.usefulness(), robot.standing.trust.share(),
            robot.prospect.need, robot.timing.uplink_s(), robot.prospect.speed);
      turn += robot.in_turn;
      want += robot.wanting(now);
    }
    std::string line;
    for (Tier& t : pool_.tiers()) {
      char b[200];
      snprintf(b, 200, " | %s %.0fms n=%d lent=%d idle=%d line=%zu q=%zu qd=%.1f p=%.3f b=%d",
               t.version.c_str(), t.call_s(1) * 1e3, t.slots(), t.lent(), t.idle(),
               std::size_t(std::max(0.0, turns_.late_s(now, t).value_or(0))), t.bids.size(),
               t.queued_s * 1e3, t.price.value(), t.batch);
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
      const bool counts = robot.wanting(now) && serves(tier.version, robot);
      if (counts && random_.chance(1 / ++seen)) sample = &robot;
    }
    if (sample != nullptr) plan_batch(tier, *sample);
  }
}

void Scheduler::tell(Instant now, RobotLink& robot) {
  review(now, robot);
  if (robot.has_news()) on_news_(now, robot);
}

// Works out which frames the robot should send, or why none.
void Scheduler::review(Instant now, RobotLink& robot) {
  const bool was_sending = std::exchange(robot.in_turn, false);
  robot.reviewed = now;
  robot.send_from_s.reset();
  robot.cause = wire::NO_CAUSE;
  turns_.leave(robot);
  const double lost_s = robot.timing.time_at(now) - kAnswerLostAfterS;
  std::erase_if(robot.outlook.flights,
                [&](const Flight& flight) { return flight.attempt.window.last_start_s < lost_s; });
  if (robot.wanting(now)) {
    review_prospect(now, robot, pool_, random_);
    robot.may_bid() ? review_turn(now, robot, was_sending) : review_hopeless(now, robot);
  } else if (!robot.attached() && !pool_.tiers().empty() && timely_slots(robot, pool_) == 0) {
    robot.cause = wire::TOO_LATE;
  }
  turns_.count(now, robot);
}

void Scheduler::review_turn(Instant now, RobotLink& robot, bool was_sending) {
  if ((was_sending || shares_.affords(robot)) && !turns_.must_end(now, robot)) {
    robot.send_from_s = first_worth_sending(now, robot, pool_, shares_.claim(now, robot));
    robot.in_turn = robot.send_from_s || (TUNE("LINGER", 0) > 0 && !robot.outlook.flights.empty());
  }
  if (!robot.send_from_s) turns_.wait(robot, shares_.due(now, robot));
  if (!robot.in_turn && robot.outlook.flights.empty()) robot.cause = wire::NO_TURN;
}

void Scheduler::review_hopeless(Instant now, RobotLink& robot) {
  const Trust& trust = robot.standing.trust;
  robot.cause = wire::NO_SERVERS;
  if (pool_.slots(robot.prospect.version) == 0) return;
  if (!trust.vouches()) {
    robot.cause = trust.cause();
  } else if (!pool_.tiers().empty()) {
    robot.cause = wire::TOO_LATE;
  }
  if (next_trial(now, robot, pool_) <= now) {
    robot.send_from_s = robot.held.window.captured_s + robot.timing.frame_period_s() / 2;
  }
}

void Scheduler::describe(const RobotLink& robot, wire::Echo& echo) const {
  const std::string& pin = robot.profile().model_version();
  const std::string& fallback = robot.profile().fallback_version();
  const int slots =
      pool_.slots(pin) + (pin.empty() || fallback.empty() ? 0 : pool_.slots(fallback));
  echo.set_welcome(slots == 0                    ? wire::EMPTY
                   : slots < robot.prospect.need ? wire::SCANT
                                                 : wire::OPEN);
  const double others = pin.empty() ? shares_.weight() : shares_.weight_pinned_to(pin);
  const double weight = std::max(others + (robot.attached() ? 0 : robot.weight()), robot.weight());
  const double level =
      kOwnPart * timely_slots(robot, pool_) / std::max(weight - TUNE("FEWR", 8), 0.01);
  echo.set_level(static_cast<float>(std::min(level, shares_.share()) *
                                    std::min(1.0, slots / TUNE("GATH", 8))));
}

void Scheduler::describe(Instant now, const ServerLink& server, wire::Need& need) const {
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
  if (server.tier == nullptr || shares_.weight() == 0) return;
  need.set_price(static_cast<float>(server.tier->price.steady()));
  if (const auto late_s = turns_.late_s(now, *server.tier))
    need.set_late_s(static_cast<float>(*late_s));
}

}  // namespace leash::relay
