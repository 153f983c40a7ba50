#include "lab/audit/fault_costs.h"

#include <algorithm>
#include <map>

#include "base/time.h"

namespace leash::audit {
namespace {

// What begins later than this after a fault is not laid at its door.
constexpr Duration kAftermath = 5s;
constexpr std::size_t kUsualSeconds = 40;
// A pace is not trusted for more than so many times as long as it was seen.
constexpr int kFurthestReach = 10;
// Two runs differ by this share of their metres through luck alone.
constexpr double kLuck = 0.015;
// Who has a turn when some robots are struck moves their cost by about as much again. Between luck
// and this many times as much, that can be most of it.
constexpr double kClearOfLuck = 2.5;
// Of the robots' delay. With less, the pool might have gone idle by the end.
constexpr double kLeastDrivingOnShortPool = 0.5;
// About one round of turns, before which only the pace of a whole fleet that never rests shows.
constexpr std::size_t kUsualSecondsOfShortPool = 20;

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

bool meet(lab::NodeRange a, lab::NodeRange b) { return a.first < b.end && b.first < a.end; }

// A lapse begins and ends with the fault that made it. Among equals, the later fault fits better.
std::pair<Duration, Duration> misfit(const FaultMark& fault, Span lapse) {
  const auto gap = [](Duration a, Duration b) { return std::min(abs(a - b), kAftermath); };
  return {gap(lapse.from, fault.at) + gap(lapse.to, fault.until), -fault.at};
}

}  // namespace

FaultCosts::FaultCosts(const lab::Scenario& scenario)
    : scenario_(scenario), parts_{{{0, scenario.robot_count()}, Seconds(seconds_in(scenario))}} {
  std::multimap<Duration, const lab::Fault*> made;
  for (const lab::FaultEvent& event : scenario.timeline) {
    if (event.made) made.emplace(event.at, &scenario.faults[event.fault]);
  }
  for (const auto& [fault, step, hold] : scenario.ambushes) {
    const Duration period = fault.every > 0s ? fault.every : scenario.end();
    for (Duration at = fault.at; at < scenario.end(); at += period) made.emplace(at, &fault);
  }
  for (const auto& [at, fault] : made) open_charge(*fault, at);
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
      const bool during = later->mark.at < charge->mark.until;
      const bool well_after = later->mark.at >= charge->mark.at + kAftermath;
      const bool narrower = later->part != charge->part && lies_in(later->part, charge->part);
      if (during && (well_after || narrower)) {
        charge->inner.push_back(later - charges_.begin());
        if (well_after) later->usual_from = span.from + 1s;
      } else if (meet(parts_[charge->part].robots, parts_[later->part].robots)) {
        if (lies_in(later->part, charge->part) || !lies_in(charge->part, later->part)) {
          charge->rivals.push_back(later - charges_.begin());
        }
        if (during) later->rivals.push_back(charge - charges_.begin());
      }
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
  if (strikes_medium(fault.kind)) sides.clear();  // It may cost any robot.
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
    if (!parts_[charge.part].robots.contains(robot)) continue;
    const Delay delay =
        delay_of(charge.comparison, progress, scenario_.robot_group(robot), scenario_.end());
    charge.delay.whole += delay.whole;
    charge.delay.driving += delay.driving;
    if (charge.relays) add_failover(charge, progress, lapses, use);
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
  double lost = shortfall_m(charge.comparison, parts_[part].seconds, parts_.front().seconds) *
                lasting_share(charge);
  for (const std::size_t inner : charge.inner) {
    const Charge& other = charges_[inner];
    const Span its = other.comparison.struck;
    lost -= other.lost_m[lies_in(other.part, part) ? other.part : part] *
            to_seconds(its.within(charge.comparison.struck).length()) /
            to_seconds(std::max<Duration>(its.length(), 1s));
  }
  return std::max(lost, 0.0);
}

double FaultCosts::lasting_share(const Charge& charge) const {
  // A short pool never makes up any of its time.
  if (charge.delay.whole == 0s || pool_was_short(charge.comparison, fleet_seconds())) {
    return 1;
  }
  return to_seconds(charge.delay.driving) / to_seconds(charge.delay.whole);
}

bool FaultCosts::has_basis(const Charge& charge) const {
  const auto seen = std::ranges::count_if(charge.comparison.usual, [&](std::size_t second) {
    return fleet_seconds()[second].under_way_ticks > 0;
  });
  return seen > 0 && charge.comparison.struck.length() <= kFurthestReach * seen * 1s;
}

bool FaultCosts::is_sure(const Charge& charge, double luck_m) const {
  if (!has_basis(charge)) return false;
  const double lost_m = charge.lost_m[charge.part];
  if (pool_was_short(charge.comparison, fleet_seconds())) {
    const auto rests = [](const lab::RobotGroup& group) { return group.dwell_s.high > 0; };
    const bool some_rest = std::ranges::any_of(scenario_.robots, rests);
    // What a pool that is short only at times would have served depends on when robots rest.
    const bool soon_rest = charge.delay.driving < kLeastDrivingOnShortPool * charge.delay.whole;
    if (soon_rest || (some_rest && !pool_stayed_short(charge.comparison, fleet_seconds())))
      return false;
    const bool is_even = charge.part == 0 && !some_rest;
    if (!is_even && charge.comparison.usual.size() < kUsualSecondsOfShortPool) return false;
    if (charge.part != 0 && lost_m > luck_m && lost_m < kClearOfLuck * luck_m) return false;
  }
  return lost_m <= luck_m || std::ranges::none_of(charge.rivals, [&](std::size_t rival) {
           return charges_[rival].lost_m[charges_[rival].part] > luck_m;
         });
}

void FaultCosts::finish(Report& report) && {
  for (std::size_t i = charges_.size(); i-- > 0;) {
    Charge& charge = charges_[i];
    for (std::size_t part = 0; part < parts_.size(); ++part) {
      charge.lost_m.push_back(metres_lost(charge, part));
    }
  }
  for (Charge& charge : charges_) {
    if (is_sure(charge, kLuck * report.metres))
      charge.mark.metres_lost = charge.lost_m[charge.part];
    report.faults.push_back(charge.mark);
    if (!charge.relays) continue;
    charge.failover.fault = charge.mark;
    report.failovers.push_back(std::move(charge.failover));
  }
}

}  // namespace leash::audit
