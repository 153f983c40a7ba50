// A scenario's faults, each repeat by itself, and the spells into which they fall.
#pragma once

#include <vector>

#include "lab/audit/report.h"
#include "lab/audit/run.h"

namespace leash::audit {

// What begins later than this after a fault is not laid at its door.
inline constexpr Duration kAftermath = 5s;

struct Strike {
  const lab::Fault* fault = nullptr;  // In the scenario.
  Span span;
};

// In order of time, as a report lists them.
std::vector<Strike> strikes_in(const lab::Scenario& scenario);

// As the scenario times it. One that the run ends before has no length.
FaultMark mark_of(const lab::Order& order, const lab::Scenario& scenario);

// A spell's faults each begin before the aftermath of an earlier one has ended. A fault that is
// never undone is the new state of things, so only its start counts, and the next spell ends its
// own. Only their places and times are set.
std::vector<SpellMark> spells_of(const std::vector<Strike>& strikes, Duration run_ends);

}  // namespace leash::audit
