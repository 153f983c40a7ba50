// How much further robots would have driven in some seconds, at the pace that they had in others.
#include <algorithm>
#include <span>

#include "base/time.h"
#include "lab/audit/fault_costs.h"

namespace leash::audit {
namespace {

// The pool is short if robots spend more of their time under way in its queue.
constexpr double kShortFrom = 0.05;
// About one trip: the time in which robots that were held up reach their rest.
constexpr std::size_t kTripSeconds = 20;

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

// A robot that was held up does everything later, so at the end it has missed driving and resting
// alike. A short pool never makes up any of its time.
double lasting_share(const Comparison& comparison, const Seconds& fleet, std::int64_t robots) {
  const auto last = std::span(fleet).last(std::min(kTripSeconds, fleet.size()));
  Second end;
  for (const Second& second : last) end += second;
  if (is_short(end) && pool_was_short(comparison, fleet)) return 1;
  const double resting =
      1 - ratio(end.wanting_ticks + end.down_ticks, robots * std::ssize(last) * kTicksPerSecond);
  const double left_s = static_cast<double>(fleet.size()) -
                        to_seconds(comparison.struck.from + comparison.struck.to) / 2;
  return 1 - resting * std::min(left_s / kTripSeconds, 1.0);
}

double shortfall_m(const Comparison& comparison, const Seconds& part, const Seconds& fleet) {
  // More turning than usual lowers the first, and less of it the second. A real loss is in both.
  const double um = std::min(net_shortfall_um(comparison, part, fleet, &Second::progress_um),
                             net_shortfall_um(comparison, part, fleet, &Second::wheels_um));
  return um / 1e6;
}

}  // namespace leash::audit
