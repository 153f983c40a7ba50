// How much further robots would have driven in some seconds, at the pace that they had in others.
#include <algorithm>
#include <span>

#include "base/random.h"
#include "base/time.h"
#include "lab/audit/fault_costs.h"

namespace leash::audit {
namespace {

// The pool is short if robots spend more of their time under way in its queue.
constexpr double kShortFrom = 0.05;
// A robot's own pace shows after so long under way.
constexpr std::int64_t kPaceTicks = 10 * kTicksPerSecond;
// Each trip waits for its first plan.
constexpr double kStartS = 1;

using Measure = std::int64_t Second::*;

bool is_short(const Second& sum) {
  return ratio(sum.queued_ticks, sum.under_way_ticks) > kShortFrom;
}

Second usual_sum(const Comparison& comparison, const Seconds& seconds) {
  Second sum;
  for (const std::size_t second : comparison.usual) sum += seconds[second];
  return sum;
}

// A pace is for each tick under way, so robots that rest between trips change nothing. A short
// pool serves no more robots at once than it did, and what some of them lose the others gain.
double net_shortfall_um(const Comparison& comparison, const Seconds& part, const Seconds& fleet,
                        Measure measure) {
  const Second all = usual_sum(comparison, fleet);
  const Second own = usual_sum(comparison, part);
  const auto pace = [&](std::int64_t um, std::int64_t ticks) {
    return ticks > 0 ? ratio(um, ticks) : ratio(all.*measure, all.under_way_ticks);
  };
  const double own_pace = pace(own.*measure, own.under_way_ticks);
  const double others_pace =
      pace(all.*measure - own.*measure, all.under_way_ticks - own.under_way_ticks);
  const std::int64_t served = all.under_way_ticks - all.queued_ticks;
  double lost = 0;
  double gained = 0;
  for (auto at = comparison.struck.from / 1s; at < comparison.struck.to / 1s; ++at) {
    const std::int64_t ticks = fleet[at].under_way_ticks;
    const double due = !is_short(all)
                           ? 1
                           : std::min(ratio(served, ticks * std::ssize(comparison.usual)), 1.0) *
                                 ratio(all.under_way_ticks, served);
    lost += own_pace * due * static_cast<double>(part[at].under_way_ticks) -
            static_cast<double>(part[at].*measure);
    gained += static_cast<double>(fleet[at].*measure - part[at].*measure) -
              others_pace * due * static_cast<double>(ticks - part[at].under_way_ticks);
  }
  return std::max(lost - (is_short(all) ? std::max(gained, 0.0) : 0), 0.0);
}

}  // namespace

bool pool_was_short(const Comparison& comparison, const Seconds& fleet) {
  return is_short(usual_sum(comparison, fleet));
}

bool pool_stayed_short(const Comparison& comparison, const Seconds& fleet) {
  constexpr double kNearlyAll = 0.9;
  constexpr std::size_t kManySeconds = 40;
  const auto later = std::span(fleet).subspan(comparison.struck.to / 1s);
  const auto was_short = [&](std::size_t second) { return is_short(fleet[second]); };
  const std::size_t seconds = comparison.usual.size() + later.size();
  const auto short_seconds =
      std::ranges::count_if(comparison.usual, was_short) + std::ranges::count_if(later, is_short);
  return seconds >= kManySeconds && ratio(short_seconds, seconds) >= kNearlyAll;
}

Delay delay_of(const Comparison& comparison, const Progress& progress, const lab::RobotGroup& group,
               Duration end) {
  constexpr int kFutures = 64;
  const Second usual = usual_sum(comparison, progress.seconds);
  const double m_s = usual.under_way_ticks >= kPaceTicks && usual.progress_um > 0
                         ? ratio(usual.progress_um * kTicksPerSecond, usual.under_way_ticks) / 1e6
                         : group.limits.linear.max_per_s / 1e6;
  double whole_s = 0;
  for (auto at = comparison.struck.from / 1s; at < comparison.struck.to / 1s; ++at) {
    const Second& second = progress.seconds[at];
    whole_s +=
        ratio(second.under_way_ticks, kTicksPerSecond) - ratio(second.progress_um, m_s * 1e6);
  }
  if (whole_s <= 0) return {};
  const auto& [least_rest_s, most_rest_s] = group.dwell_s;
  if (most_rest_s == 0) return {from_seconds(whole_s), from_seconds(whole_s)};
  const double rested_s = to_seconds(end - progress.wanting.back().to);
  Random random(progress.total.progress_um);
  double driving_s = 0;
  for (int future = 0; future < kFutures; ++future) {
    double trip_s = ratio(progress.to_goal_um, m_s * 1e6);
    double left_s = whole_s;
    for (double rested = rested_s; left_s > 0; rested = 0) {
      driving_s += std::min(trip_s, left_s);
      const double rest_s =
          random.uniform(std::max(least_rest_s, rested), std::max(most_rest_s, rested));
      left_s -= trip_s + rest_s - rested + kStartS;
      trip_s = random.uniform(group.trip_m.low, group.trip_m.high) / m_s;
    }
  }
  return {from_seconds(whole_s), from_seconds(driving_s / kFutures)};
}

double shortfall_m(const Comparison& comparison, const Seconds& part, const Seconds& fleet) {
  // More turning than usual lowers the first, and less of it the second. A real loss is in both.
  const double um = std::min(net_shortfall_um(comparison, part, fleet, &Second::progress_um),
                             net_shortfall_um(comparison, part, fleet, &Second::wheels_um));
  return um / 1e6;
}

}  // namespace leash::audit
