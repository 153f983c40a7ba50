#include "relay/scheduler/prospects.h"

#include <algorithm>
#include <cmath>

#include "base/time.h"
#include "relay/timing/cruise.h"

namespace leash::relay {
namespace {

constexpr Duration kProspectLasts = 1500ms;
// A tier that answers a robot in time less often than this is of no use to it.
constexpr double kLeastChance = 0.1;

Prospect best_prospect(const RobotLink& robot, const Pool& pool, const std::string& version) {
  const Tier* tier = nullptr;
  Cruise best;
  double most = 0;
  double top_gain = 0;
  for (const Tier& other : pool.tiers()) {
    if (!version.empty() && other.version != version) continue;
    const auto strides = cruises(robot.timing, other.latency(other.batch), other.queued_s);
    for (const Cruise& cruise : strides) {
      const double yield = other.slots() * cruise.gain / other.row_s();
      if (yield <= most || cruise.chance < kLeastChance) continue;
      std::tie(most, best, tier) = std::tuple(yield, cruise, &other);
      top_gain = std::ranges::max(strides, {}, &Cruise::top_gain).top_gain;
    }
  }
  if (tier == nullptr) return {.version = version};
  constexpr double kNudgeS = 0.01;
  const Cruise delayed =
      cruise_at(robot.timing, tier->latency(tier->batch), tier->queued_s + kNudgeS, best.period_s);
  return {.version = version,
          .tier = tier->id,
          .speed = best.speed(),
          .need = tier->row_s() / best.period_s,
          .worth = tier->row_s() / top_gain,
          .first_gain = std::max(best.first_gain, best.gain / 100),
          .decay = std::max(0.0, 1 - delayed.gain / best.gain) / kNudgeS,
          .call_s = tier->call_s(tier->batch),
          .metre_s = best.metre_calls * best.period_s};
}

}  // namespace

void review_prospect(Instant now, RobotLink& robot, const Pool& pool, Random& random) {
  Prospect& prospect = robot.prospect;
  const Tier* tier = pool.tier(prospect.tier);
  const bool moved =
      tier != nullptr && std::abs(tier->call_s(tier->batch) / prospect.call_s - 1) > 0.04;
  const bool settled = tier != nullptr && prospect.version == robot.profile().model_version();
  const bool holds = settled ? prospect.generation != 0 : prospect.generation == pool.generation();
  if (now < prospect.stale_at && holds && !moved) return;
  prospect = best_prospect(robot, pool, robot.profile().model_version());
  if (const std::string& fallback = robot.profile().fallback_version();
      prospect.tier == 0 && !fallback.empty()) {
    Prospect second = best_prospect(robot, pool, fallback);
    if (second.tier != 0 || pool.slots(prospect.version) == 0) prospect = std::move(second);
  }
  prospect.generation = pool.generation();
  prospect.stale_at = now + from_seconds(to_seconds(kProspectLasts) * random.uniform(0.5, 1) /
                                         (prospect.tier != 0 ? 1 : 3));
}

int timely_slots(const RobotLink& robot, const Pool& pool) {
  const RobotTiming& timing = robot.timing;
  const double left_s = timing.window(0).last_start_s - timing.uplink_s() - timing.delivery_s();
  const wire::Profile& pins = robot.profile();
  int slots = 0;
  for (const Tier& tier : pool.tiers()) {
    const bool suits = pins.model_version().empty() || tier.version == pins.model_version() ||
                       tier.version == pins.fallback_version();
    if (suits && tier.latency(1).within(left_s) >= kLeastChance) slots += tier.slots();
  }
  return slots;
}

void plan_batch(Tier& tier, const RobotLink& robot, int robots) {
  struct Option {
    int rows;
    Cruise cruise;
  };
  std::vector<Option> options;
  double best_yield = 0;
  const double slots = std::max(1.0, tier.slots() / 2.0);  // Other relays take the rest.
  for (int rows = 1; rows <= std::min(robots, tier.most_rows()); rows += 1 + rows / 8) {
    // The first frames of a batch wait for the last, and for a slot.
    const double queued_s =
        std::min(robot.timing.frame_period_s(), tier.call_s(rows) / slots) * (rows - 1) / rows / 2;
    for (const Cruise& cruise : cruises(robot.timing, tier.latency(rows), queued_s)) {
      options.push_back({rows, cruise});
      best_yield = std::max(best_yield, cruise.gain * rows / tier.call_s(rows));
    }
  }
  if (best_yield == 0) return;
  const double price = std::min(tier.price.steady() * tier.markup * 1.15, 1.0);
  std::vector<double> scores(tier.batch_score.size(), -1);
  for (const auto& [rows, cruise] : options) {
    const double surplus =
        (cruise.gain - price * best_yield * tier.call_s(rows) / rows) / cruise.period_s;
    scores[rows - 1] = std::max(scores[rows - 1], surplus);
  }
  for (std::size_t i = 0; i < scores.size(); ++i) {
    tier.batch_score[i] += (scores[i] - tier.batch_score[i]) / 5;
  }
  tier.batch =
      1 + static_cast<int>(std::ranges::max_element(tier.batch_score) - tier.batch_score.begin());
}

}  // namespace leash::relay
