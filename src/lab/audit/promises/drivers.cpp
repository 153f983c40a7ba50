#include <fmt/core.h>

#include "lab/audit/evidence.h"
#include "lab/audit/promises/motion.h"

namespace leash::audit {
namespace {

using records::Takeover;
using enum Takeover::Event;

// Whether the person whose takeover was `confirmed` had let `driver` have the robot by then. An
// empty name is a model's. Someone may take the robot before word of the confirmation has come.
bool had_yielded(std::span<const Takeover> all, const Takeover& confirmed,
                 const std::string& driver, Duration at) {
  bool taken_away = false;
  bool handed_back = false;
  for (const Takeover& one : all) {
    if (one.at > at) break;
    const bool own = one.person == confirmed.person;
    if (one.event == kHandsBack) {
      handed_back |= own || taken_away;
    } else if (own && one.event != kConfirmed && &one < &confirmed) {
      taken_away = handed_back = false;
    } else if (!own && one.event == kTakesFromOthers) {
      taken_away = true;
    }
  }
  return handed_back || (taken_away && !driver.empty());
}

}  // namespace

void check_drivers(const Evidence& evidence, Verdict& verdict) {
  const std::vector<Takeover>& all = evidence.records.takeovers;
  for (const Takeover& confirmed : all) {
    if (confirmed.event != kConfirmed) continue;
    for (const records::Motor& row : evidence.records.motors) {
      if (row.at < confirmed.at || row.source != records::Source::kPlan || row.discarded) continue;
      // That the log credits the right driver is checked with P5.
      for (const LoggedRow* logged : evidence.logged_as(row)) {
        const std::string& driver = logged->credit->person;
        if (driver == confirmed.person || had_yielded(all, confirmed, driver, row.at)) continue;
        verdict.breach(kOrdered, row.at,
                       fmt::format("{}: {} drove, though {} had taken the robot over",
                                   place_of(evidence.robot.name, row),
                                   driver.empty() ? "a model" : driver, confirmed.person));
      }
    }
  }
}

}  // namespace leash::audit
