#include <fmt/core.h>

#include <set>

#include "lab/audit/evidence.h"
#include "lab/audit/promises/motion.h"

namespace leash::audit {
namespace {

using records::Takeover;
using enum Takeover::Event;

// From its picture's capture, however long a model's lease may be.
constexpr Duration kPersonsLease = 500ms;

// Whether the person whose takeover was `confirmed` had let `driver` have the robot by then. An
// empty name is a model's. Someone may take the robot before word of the confirmation has come.
bool had_yielded(std::span<const Takeover> all, const Takeover& confirmed,
                 const std::string& driver, Duration at) {
  std::set<std::string> takers;
  bool handed_back = false;
  for (const Takeover& one : all) {
    if (one.at > at) break;
    const bool own = one.person == confirmed.person;
    if (one.event == kHandsBack) {
      handed_back |= own || takers.contains(one.person);
    } else if (own && one.event != kConfirmed && &one < &confirmed) {
      takers.clear();
      handed_back = false;
    } else if (!own && one.event == kTakesFromOthers) {
      takers.insert(one.person);
    }
  }
  return handed_back || takers.contains(driver);
}

// A command may still be under way as its person hands the robot back.
bool has_taken(std::span<const Takeover> all, const std::string& person, Duration at) {
  bool has = false;
  for (const Takeover& one : all) {
    if (one.at > at || one.person != person || one.event == kConfirmed) continue;
    has = one.event != kHandsBack || (has && at < one.at + kPersonsLease);
  }
  return has;
}

}  // namespace

void check_drivers(const Evidence& evidence, Verdict& verdict) {
  if (evidence.run.scenario().persons.empty()) return;
  const std::vector<Takeover>& all = evidence.records.takeovers;
  for (const records::Motor& row : evidence.records.motors) {
    if (row.source != records::Source::kPlan || row.discarded) continue;
    // That the log credits the right driver and capture is checked with P5.
    for (const LoggedRow* logged : evidence.logged_as(row)) {
      const std::string& driver = logged->credit->person;
      const auto breach = [&](Promise promise, std::string_view how) {
        verdict.breach(promise, row.at,
                       fmt::format("{}: {} drove{}", place_of(evidence.robot.name, row),
                                   driver.empty() ? "a model" : driver, how));
      };
      for (const Takeover& one : all) {
        if (one.event == kConfirmed && one.at <= row.at && one.person != driver &&
            !had_yielded(all, one, driver, row.at)) {
          breach(kOrdered, fmt::format(", though {} had taken the robot over", one.person));
        }
      }
      if (driver.empty()) continue;
      if (!has_taken(all, driver, row.at)) breach(kOrdered, " with no takeover");
      if (evidence.tick_start(row.boot, row.tick) - logged->credit->captured >= kPersonsLease)
        breach(kFresh, " by a picture that was over 500 ms old");
    }
  }
}

}  // namespace leash::audit
