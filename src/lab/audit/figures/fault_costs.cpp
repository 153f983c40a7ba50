#include "lab/audit/figures/fault_costs.h"

#include <algorithm>
#include <span>

#include "lab/audit/figures/spells.h"

namespace leash::audit {
namespace {

constexpr std::size_t kSecondsBefore = 10;
// Robots have heard of an order or its lift by then, and have their new speed.
constexpr Duration kOrderSettles = 2s;

std::int64_t seconds_up(Duration at) { return std::chrono::ceil<std::chrono::seconds>(at).count(); }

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
    : scenario_(scenario), seconds_(seconds_in(scenario)) {
  const lab::NodeRange fleet{0, scenario.robot_count()};
  const std::vector<Strike> strikes = strikes_in(scenario);
  spells_ = spells_of(strikes, scenario.end());
  for (const auto& [fault, span] : strikes) {
    Charge charge{
        .mark = {std::string(name_of(fault->kind)), fault->target_name, span.from, span.to},
        .fault = fault,
        .robots = fleet};
    std::vector sides{fault->target};
    if (fault->kind == lab::FaultKind::kCut) sides.insert(sides.begin(), fault->from);
    if (strikes_medium(fault->kind)) sides.clear();  // It may cost any robot.
    for (const lab::NodeRange side : sides) {
      if (is_within(side, fleet)) charge.robots = side;
      if (is_within(side, scenario.relays.nodes)) charge.relays = side;
    }
    charge.mark.robots = charge.robots.size();
    charges_.push_back(std::move(charge));
  }
}

void FaultCosts::add(lab::NodeIndex robot, const Progress& progress, const PoolUse& use) {
  for (std::size_t i = 0; i < seconds_.size(); ++i) seconds_[i] += progress.seconds[i];
  std::vector<Lapse> lapses;  // That no order, and no fault of the robot itself, accounts for.
  for (const Lapse& lapse : progress.lapses) {
    const Charge* cause = charge(robot, lapse.span);
    add_to_spells(robot, lapse.span, cause);
    if (!cause || cause->relays || cause->robots.size() == scenario_.robot_count()) {
      lapses.push_back(lapse);
    }
  }
  for (Charge& charge : charges_) {
    if (charge.relays && charge.robots.contains(robot)) add_failover(charge, progress, lapses, use);
  }
}

const FaultCosts::Charge* FaultCosts::charge(lab::NodeIndex robot, Span lapse) {
  std::vector<Charge*> suspects;
  for (Charge& charge : charges_) {
    const Span in_effect{charge.mark.at, charge.mark.until + kAftermath};
    if (in_effect.touches(lapse) && charge.robots.contains(robot)) suspects.push_back(&charge);
  }
  const auto misfit_of = [&](const Charge* charge) { return misfit(charge->mark, lapse); };
  std::ranges::sort(suspects, {}, misfit_of);
  // The best fit takes the lapse from its own start on, and leaves what came before to the rest.
  Span left = lapse;
  for (auto suspect = suspects.begin(); suspect != suspects.end(); ++suspect) {
    FaultMark& mark = (*suspect)->mark;
    if (mark.at > left.to) continue;
    mark.longest_lapse = std::max(mark.longest_lapse, left.to - std::max(left.from, mark.at));
    const bool tied = suspect + 1 != suspects.end() && misfit_of(suspect[1]) == misfit_of(*suspect);
    if (!tied) left.to = mark.at;
  }
  return !suspects.empty() && misfit_of(suspects[0]).first < kAftermath ? suspects[0] : nullptr;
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

void FaultCosts::add_to_spells(lab::NodeIndex robot, Span lapse, const Charge* cause) {
  const auto may_cause = [&](const Charge& charge) {
    return cause ? &charge == cause : charge.robots.contains(robot);
  };
  for (auto spell = spells_.begin(); spell != spells_.end(); ++spell) {
    const Duration next = spell + 1 == spells_.end() ? scenario_.end() : spell[1].at;
    const Span window{spell->at, std::min(spell->until + kAftermath, next - 1us)};
    const auto faults = std::span(charges_).subspan(spell->first, spell->end - spell->first);
    if (lapse.touches(window) && std::ranges::any_of(faults, may_cause)) {
      spell->longest_lapse = std::max(spell->longest_lapse, lapse.length());
    }
  }
}

std::optional<double> FaultCosts::pace(std::int64_t from_s, std::int64_t to_s) const {
  to_s = std::min(to_s, scenario_.end() / 1s);
  if (from_s >= to_s) return std::nullopt;
  std::int64_t um = 0;
  for (std::int64_t second = from_s; second < to_s; ++second) um += seconds_[second].progress_um;
  return ratio(um, 1e6) / static_cast<double>(to_s - from_s);
}

// A hold or limit that outlasts the spell is the state of things. Any other is left out.
std::optional<double> FaultCosts::pace_before(const SpellMark& spell) const {
  Duration from = std::max(spell.calm_from, scenario_.warmup);
  std::vector<Span> restrained;
  for (const lab::Order& order : scenario_.orders) {
    if (order.verb != lab::Order::Verb::kHold && order.verb != lab::Order::Verb::kLimit) continue;
    const FaultMark mark = mark_of(order, scenario_);
    if (mark.at <= spell.at && mark.until >= spell.until) {
      from = std::max(from, mark.at + kOrderSettles);
    } else {
      restrained.push_back({mark.at, mark.until + kOrderSettles});
    }
  }
  std::int64_t um = 0;
  std::size_t count = 0;
  for (auto second = spell.at / 1s - 1; second >= seconds_up(from) && count < kSecondsBefore;
       --second) {
    const Span span{second * 1s, (second + 1) * 1s};
    const auto overlaps = [&](Span other) { return span.within(other).length() > 0us; };
    if (std::ranges::any_of(restrained, overlaps)) continue;
    um += seconds_[second].progress_um;
    ++count;
  }
  if (count == 0) return std::nullopt;
  return ratio(um, 1e6) / static_cast<double>(count);
}

void FaultCosts::finish(Report& report) && {
  for (SpellMark& spell : spells_) {
    const std::int64_t from_s = spell.at / 1s;
    spell.pace_before = pace_before(spell);
    spell.pace_during = pace(from_s, std::max(seconds_up(spell.until), from_s + 1));
    for (std::size_t i = spell.first; i < spell.end; ++i) {
      charges_[i].mark.overlaps = spell.end - spell.first > 1;
    }
  }
  report.spells = std::move(spells_);
  for (const lab::Order& order : scenario_.orders) {
    const FaultMark mark = mark_of(order, scenario_);
    if (mark.at < scenario_.end()) report.orders.push_back(mark);
  }
  for (Charge& charge : charges_) {
    report.faults.push_back(charge.mark);
    if (!charge.relays) continue;
    charge.failover.fault = charge.mark;
    report.failovers.push_back(std::move(charge.failover));
  }
}

}  // namespace leash::audit
