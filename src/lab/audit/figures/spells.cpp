#include "lab/audit/figures/spells.h"

#include <algorithm>

namespace leash::audit {

std::vector<Strike> strikes_in(const lab::Scenario& scenario) {
  const Duration end = scenario.end();
  std::vector<Strike> strikes;
  const auto add = [&](const lab::Fault& fault, Duration at) {
    strikes.push_back({&fault, {at, std::min(at + fault.lasts.value_or(end), end)}});
  };
  for (const lab::FaultEvent& event : scenario.timeline) {
    if (event.made) add(scenario.faults[event.fault], event.at);
  }
  for (const lab::Ambush& ambush : scenario.ambushes) {
    const lab::Fault& fault = ambush.fault;
    for (Duration at = fault.at; at<end; at += fault.every> 0s ? fault.every : end) add(fault, at);
  }
  std::ranges::stable_sort(strikes, {}, [](const Strike& strike) { return strike.span.from; });
  return strikes;
}

FaultMark mark_of(const lab::Order& order, const lab::Scenario& scenario) {
  const Duration at = scenario.nodes[order.giver].start_at;
  const Duration end = std::max(at, scenario.end());
  return {std::string(lab::Order::kVerbNames.at(static_cast<std::size_t>(order.verb))),
          order.target_name, at, std::min(at + order.lasts.value_or(end), end),
          order.target.size()};
}

std::vector<SpellMark> spells_of(const std::vector<Strike>& strikes, Duration run_ends) {
  std::vector<SpellMark> spells;
  Duration changed{};
  for (std::size_t place = 0; place < strikes.size(); ++place) {
    const Span span = strikes[place].span;
    if (spells.empty() || span.from >= changed + kAftermath) {
      if (!spells.empty()) spells.back().until = std::min(spells.back().until, span.from);
      spells.push_back({.first = place, .calm_from = changed, .at = span.from});
    }
    spells.back().end = place + 1;
    spells.back().until = std::max(spells.back().until, span.to);
    changed = std::max(changed, span.to < run_ends ? span.to : span.from);
  }
  return spells;
}

}  // namespace leash::audit
