#include "lab/audit/fault_costs.h"

#include <algorithm>

#include "base/time.h"

namespace leash::audit {
namespace {

// What begins later than this after a fault is not laid at its door.
constexpr Duration kAftermath = 5s;
constexpr std::size_t kUsualSeconds = 40;

// `lapses` are in order and apart.
Lapse worst_lapse(const std::vector<Lapse>& lapses, Span window) {
  Lapse worst;
  auto lapse = std::ranges::partition_point(
      lapses, [&](const Lapse& one) { return one.span.to < window.from; });
  for (; lapse != lapses.end() && lapse->span.touches(window); ++lapse) {
    if (lapse->span.length() > worst.span.length()) worst.span = lapse->span;
    worst.stopped |= lapse->stopped;
  }
  return worst;
}

bool is_within(lab::NodeRange part, lab::NodeRange whole) {
  return whole.first <= part.first && part.end <= whole.end;
}

// A lapse begins and ends with the fault that made it. Among equals, the later fault fits better.
std::pair<Duration, Duration> misfit(const FaultMark& fault, Span lapse) {
  const auto gap = [](Duration a, Duration b) { return std::min(abs(a - b), kAftermath); };
  return {gap(lapse.from, fault.at) + gap(lapse.to, fault.until), -fault.at};
}

}  // namespace

FaultCosts::FaultCosts(const lab::Scenario& scenario)
    : scenario_(scenario), parts_{{{0, scenario.robot_count()}, Seconds(seconds_in(scenario))}} {
  for (const lab::FaultEvent& event : scenario.timeline) {
    if (event.made) open_charge(scenario.faults[event.fault], event.at);
  }
  // A fault that is still in force belongs to the usual state. One that was undone does not.
  std::vector<Duration> first_undone(seconds_in(scenario), Duration::max());
  for (auto charge = charges_.begin(); charge != charges_.end(); ++charge) {
    auto& [usual, span] = charge->comparison;
    const Duration settled = std::min(scenario.warmup, kAftermath);
    for (auto second = span.from / 1s - 1; second >= settled / 1s && usual.size() < kUsualSeconds;
         --second) {
      if (second < charge->usual_from / 1s && !usual.empty()) break;
      if (first_undone[second] > charge->mark.at) usual.push_back(second);
    }
    for (auto second = span.from / 1s; second < span.to / 1s; ++second) {
      first_undone[second] = std::min(first_undone[second], charge->mark.until);
    }
    for (auto later = charge + 1; later != charges_.end() && later->mark.at < span.to; ++later) {
      charge->mark.overlaps = later->mark.overlaps = true;
      if (later->mark.at >= charge->mark.until) continue;
      const bool well_after = later->mark.at >= charge->mark.at + kAftermath;
      const bool narrower = later->part != charge->part && lies_in(later->part, charge->part);
      if (well_after || narrower) charge->inner.push_back(later - charges_.begin());
      if (well_after) later->usual_from = span.from + 1s;
    }
  }
}

void FaultCosts::open_charge(const lab::Fault& fault, Duration at) {
  using std::chrono::seconds;
  const Duration until = std::min(at + fault.lasts.value_or(scenario_.end()), scenario_.end());
  const Duration end = std::chrono::floor<seconds>(scenario_.end());
  Charge charge{.mark = {std::string(name_of(fault.kind)), fault.target_name, at, until},
                .fault = &fault};
  charge.comparison.struck = {
      std::min<Duration>(std::chrono::floor<seconds>(at), end),
      std::min<Duration>(std::chrono::ceil<seconds>(until + kAftermath), end)};
  lab::NodeRange robots = parts_.front().robots;
  std::vector sides{fault.target};
  if (fault.kind == lab::FaultKind::kCut) sides.insert(sides.begin(), fault.from);
  for (const lab::NodeRange side : sides) {
    if (is_within(side, parts_.front().robots)) robots = side;
    if (is_within(side, scenario_.relays.nodes)) charge.relays = side;
  }
  const auto same = [&](const Part& part) {
    return part.robots.first == robots.first && part.robots.end == robots.end;
  };
  charge.part = std::ranges::find_if(parts_, same) - parts_.begin();
  if (charge.part == parts_.size()) parts_.push_back({robots, Seconds(seconds_in(scenario_))});
  charge.mark.robots = robots.size();
  charges_.push_back(std::move(charge));
}

bool FaultCosts::lies_in(std::size_t part, std::size_t whole) const {
  return is_within(parts_[part].robots, parts_[whole].robots);
}

void FaultCosts::add(lab::NodeIndex robot, const Progress& progress, const PoolUse& use) {
  for (Part& part : parts_) {
    if (!part.robots.contains(robot)) continue;
    for (std::size_t i = 0; i < part.seconds.size(); ++i) part.seconds[i] += progress.seconds[i];
  }
  const std::vector<Lapse> lapses = charge_lapses(robot, progress.lapses);
  for (Charge& charge : charges_) {
    if (!charge.relays || !parts_[charge.part].robots.contains(robot)) continue;
    add_failover(charge, progress, lapses, use);
  }
}

std::vector<Lapse> FaultCosts::charge_lapses(lab::NodeIndex robot,
                                             const std::vector<Lapse>& lapses) {
  std::vector<Lapse> others;
  std::vector<Charge*> suspects;
  for (const Lapse& lapse : lapses) {
    suspects.clear();
    for (Charge& charge : charges_) {
      if (charge.mark.at > lapse.span.to) break;
      if (lapse.span.from <= charge.mark.until + kAftermath &&
          parts_[charge.part].robots.contains(robot)) {
        suspects.push_back(&charge);
      }
    }
    const auto misfit_of = [&](const Charge* charge) { return misfit(charge->mark, lapse.span); };
    std::ranges::sort(suspects, {}, misfit_of);
    // The best fit takes the lapse from its own start on, and leaves what came before to the rest.
    Span left = lapse.span;
    for (auto suspect = suspects.begin(); suspect != suspects.end(); ++suspect) {
      FaultMark& mark = (*suspect)->mark;
      if (mark.at > left.to) continue;
      mark.longest_lapse = std::max(mark.longest_lapse, left.to - std::max(left.from, mark.at));
      const bool tied =
          suspect + 1 != suspects.end() && misfit_of(suspect[1]) == misfit_of(*suspect);
      if (!tied) left.to = mark.at;
    }
    const Charge* best = suspects.empty() ? nullptr : suspects.front();
    if (!best || best->relays || best->part == 0 || misfit_of(best).first >= kAftermath) {
      others.push_back(lapse);
    }
  }
  return others;
}

void FaultCosts::add_failover(Charge& charge, const Progress& progress,
                              const std::vector<Lapse>& lapses, const PoolUse& use) const {
  const Duration at = charge.mark.at;
  // The log times an attachment only to the tick.
  const auto stay = std::ranges::find_if(
      use.stays, [&](const Stay& one) { return one.span.contains(at - kTickPeriod); });
  if (stay == use.stays.end()) return;
  const auto relay = scenario_.find(stay->relay);
  if (!relay || !charge.relays || !charge.relays->contains(*relay)) return;
  if (charge.fault->steering && !charge.fault->strikes(*relay)) return;
  const Span after{at, at + kAftermath};
  if (std::ranges::none_of(progress.wanting, [&](Span s) { return s.touches(after); })) return;
  const Lapse worst = worst_lapse(lapses, after);
  charge.failover.without_lease.add(worst.span.length());
  charge.failover.robots_stopped += worst.stopped ? 1 : 0;
  const Span before = worst_lapse(lapses, {at - kAftermath, at}).span;
  charge.failover.before.add(before.within({0us, at}).length());
}

double FaultCosts::metres_lost(const Charge& charge, std::size_t part) const {
  if (charge.comparison.usual.empty() || !lies_in(part, charge.part)) return 0;
  double lost = shortfall_m(charge.comparison, parts_[part].seconds, parts_.front().seconds,
                            scenario_.robot_count());
  for (const std::size_t inner : charge.inner) {
    const Charge& other = charges_[inner];
    const Span its = other.comparison.struck;
    lost -= other.lost_m[lies_in(other.part, part) ? other.part : part] *
            to_seconds(its.within(charge.comparison.struck).length()) /
            to_seconds(std::max<Duration>(its.length(), 1s));
  }
  return std::max(lost, 0.0);
}

void FaultCosts::finish(Report& report) && {
  for (std::size_t i = charges_.size(); i-- > 0;) {
    Charge& charge = charges_[i];
    for (std::size_t part = 0; part < parts_.size(); ++part) {
      charge.lost_m.push_back(metres_lost(charge, part));
    }
    if (!charge.comparison.usual.empty()) charge.mark.metres_lost = charge.lost_m[charge.part];
  }
  for (Charge& charge : charges_) {
    report.faults.push_back(charge.mark);
    if (!charge.relays) continue;
    charge.failover.fault = charge.mark;
    report.failovers.push_back(std::move(charge.failover));
  }
}

}  // namespace leash::audit
