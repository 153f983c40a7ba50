#include "relay/scheduler/appraisal.h"

#include <algorithm>
#include <cmath>

#include "relay/scheduler/prospects.h"
#include "relay/tune.h"

namespace leash::relay {
namespace {

// A fast camera's next frame may end on the same tick, so several are looked at.
constexpr double kLookAheadS = 0.06;
constexpr int kMostFramesAhead = 160;
constexpr double kLookApartS = 0.016;

}  // namespace

double least_bid(const Tier& tier) {
  const double one_more_s = tier.batch == 1
                                ? tier.row_s()
                                : (tier.call_s(tier.batch) - tier.call_s(1)) / (tier.batch - 1);
  return tier.price.value() * std::max(one_more_s, tier.row_s() * TUNE("MARG", 0.9));
}

Appraisal::Appraisal(const RobotLink& robot, const Pool& pool, const Claim& claim,
                     const Window& window, double time_s)
    : robot_(robot),
      pool_(pool),
      factor_(claim.factor),
      hurried_(claim.hurried),
      window_(window),
      time_s_(time_s),
      forecast_(robot.outlook.forecast(robot.timing.ramps(), time_s)),
      worth_(robot.prospect.worth) {
  const Lease& last = forecast_.likeliest();
  from_rest_ = last.ends_s + last.speed / robot.timing.ramps().brake <
               time_s + robot.prospect.call_s * TUNE("REST", 1);
  const Tier* main = pool.tier(robot.prospect.tier);
  if (claim.owed && main != nullptr) {
    const double value = std::max(option(*main, window, time_s).value,
                                  worth_ * robot.prospect.first_gain * TUNE("FIRST", 0.7));
    factor_ = std::max(
        factor_, main->price.value() * std::min(1.0, main->price.top() / main->price.steady()) *
                     (TUNE("BOOST", 1.4) * main->row_s() / value + TUNE("BOOST2", 0.3)));
  }
}

double Appraisal::bid(const Tier& tier) {
  if (!serves(tier.version, robot_)) return 0;
  // Robots that are pinned to another version must not find it dearer for this one's bids.
  const Tier* main = pool_.tier(robot_.prospect.tier);
  if (tier.has_pinned && main != nullptr && main->version != tier.version &&
      tier.price.steady() > TUNE("PIN", 1.1) * main->price.steady()) {
    return 0;
  }
  const Option now = option(tier, window_, time_s_);
  // A robot's debts do not keep it from slots that nobody else wants.
  const double floor = std::min(now.value, Price::floor() * tier.row_s());
  plain_ = now.value;
  double bid = std::max(factor_ * now.value, floor + factor_ * (now.value - floor));
  if (from_rest_ || bid < least_bid(tier)) return bid;
  if (later_.empty()) look_ahead();
  const double accel = robot_.timing.ramps().accel;
  for (const Option& later : later_) {
    if (later.same == tier.id) continue;
    const double momentum_s =
        TUNE("MOM", 0.34) / accel + TUNE("MOMV", 0) * (1 - (now.speed + later.speed) / 2) / accel;
    const double value = later.value + worth_ * momentum_s * (later.speed - now.speed);
    if (now.value * later.fare * TUNE("RIPE", 1) >= value * now.fare) continue;
    const double dearer = now.fare / now.span_s - later.fare / later.span_s;
    const double better = now.value / now.span_s - value / later.span_s;
    const double even = dearer > 0 ? now.fare * better / dearer : 0;
    if (even < TUNE("FLOOR2", 0.04) * robot_.prospect.need * tier.row_s()) return 0;
    bid = std::min(bid, hurried_ ? even * TUNE("HF", 3) : even / tier.markup);
  }
  return bid;
}

Appraisal::Option Appraisal::option(const Tier& tier, const Window& window, double time_s) const {
  const RobotTiming& timing = robot_.timing;
  const Attempt attempt{window, time_s + timing.delivery_s(), tier.latency(tier.batch)};
  const Gain gain = forecast_.gain(timing.ramps(), attempt);
  const Lease& last = forecast_.likeliest();
  const double span_s = std::max(1e-3, window.ends_s - last.ends_s);
  const double retry = gain_of_retry(timing.ramps(), last, attempt, timing.frame_period_s());
  const double if_it_fails = std::max(0.0, last.speed - timing.ramps().brake * span_s);
  return {.value = worth_ * (gain.distance + (1 - gain.chance) * gain.chance * retry),
          .speed = gain.speed +
                   (1 - gain.chance) * (retry > 0 ? last.speed : TUNE("FS", 1) * if_it_fails),
          .span_s = span_s,
          .fare = tier.price.value() * tier.row_s()};
}

void Appraisal::look_ahead() {
  const RobotTiming& timing = robot_.timing;
  const double step_s = std::ceil(kLookApartS / timing.frame_period_s()) * timing.frame_period_s();
  for (double ahead_s = TUNE("NOWALT", 1) > 0 && pool_.tiers().size() > 1 ? 0 : step_s;
       ahead_s < kLookAheadS + step_s; ahead_s += step_s) {
    const Window window = timing.window(window_.captured_s + ahead_s);
    for (const Tier& tier : pool_.tiers()) {
      if (!serves(tier.version, robot_)) continue;
      const double time_s =
          window.captured_s + timing.uplink_s() +
          (tier.id == robot_.prospect.tier ? tier.queued_s
                                           : tier.call_s(tier.batch) / std::max(1, tier.slots()));
      later_.push_back(option(
          tier, window,
          ahead_s == 0
              ? time_s_ +
                    (tier.idle() > 0 ? 0 : tier.call_s(tier.batch) / std::max(1, tier.slots()))
              : std::max(time_s_, time_s)));
      if (ahead_s == 0) later_.back().same = tier.id;
    }
  }
}

std::optional<double> first_worth_sending(Instant now, const RobotLink& robot, const Pool& pool,
                                          const Claim& claim) {
  const RobotTiming& timing = robot.timing;
  const auto& flights = robot.outlook.flights;
  const double time_s = timing.time_at(now);
  const double frame_s = timing.frame_period_s();
  double captured_s = timing.next_capture_s(time_s);
  for (int ahead = 0; ahead < kMostFramesAhead; ++ahead) {
    Appraisal appraisal(robot, pool, claim, timing.window(captured_s),
                        std::max(time_s, captured_s + timing.uplink_s()));
    for (const Tier& tier : pool.tiers()) {
      if (appraisal.bid(tier) >= (appraisal.from_rest() ? 1 : TUNE("ASK", 0.55)) * least_bid(tier))
        return (ahead == 0 ? robot.held.window.captured_s + frame_s : captured_s) - frame_s / 2;
    }
    const bool awaits = !flights.empty() && captured_s < flights.back().attempt.window.last_start_s;
    if (appraisal.from_rest() && !awaits) break;
    captured_s += std::ceil(kLookApartS / frame_s) * frame_s;
  }
  return std::nullopt;
}

}  // namespace leash::relay
