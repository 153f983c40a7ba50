#include "robot/plight.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace leash::robot {
namespace {

constexpr double kClearlyMovedM = 0.3;
constexpr Duration kStuckAfter = 10s;
// A robot that must keep below this speed gets that much longer.
constexpr std::int32_t kAmpleUmS = 100'000;
// A sound but slow localiser may show no move for so far.
constexpr std::int64_t kMostUnseenUm = 2'000'000;
constexpr int kMostJams = 3;
constexpr Duration kLeftAfter = 3s;
constexpr std::size_t kPleaNoteBytes = 120;

}  // namespace

void Plight::on_fix(const std::optional<Fix>& fix) {
  if (fix && place_) {
    const double east_m = fix->position.x_m - place_->x_m;
    const double north_m = fix->position.y_m - place_->y_m;
    if (east_m * east_m + north_m * north_m <= kClearlyMovedM * kClearlyMovedM) return;
    jams_ = 0;
  }
  place_ = fix ? std::optional(fix->position) : std::nullopt;
  tried_ = {};
  pushed_um_ = 0;
}

void Plight::on_report(const guard::Report& report, Pilot& pilot) {
  const bool was_stuck = is_stuck();
  const bool planned = report.command && report.command->source == guard::Source::kPlan;
  if (!pilot.awaits_model()) {
    tried_ = {};
    pushed_um_ = 0;
  } else if (planned && place_) {
    pushed_um_ += magnitude(report.command->velocity.linear_um_s) / kTicksPerSecond;
    const std::int32_t top = std::min(pilot.tally().top.linear_um_s, report.speed_limit_um_s);
    tried_ += kTickPeriod * std::min(top, kAmpleUmS) / kAmpleUmS;
  }
  if (is_stuck() && !was_stuck && on_incident_) on_incident_("stuck");

  if (std::exchange(instruction_, pilot.instruction()) != instruction_ ||
      pilot.tally().recurring_halt == log::Hindrance::NONE) {
    jams_ = 0;
  }
  // A push at rest halts the robot in the same way, and is no try of its own.
  has_pushed_ |= planned && pilot.awaits_model();
  if (pilot.logged_hindrance() == log::Hindrance::BASE_ASTRAY && std::exchange(has_pushed_, false))
    ++jams_;
  pilot.set_plight(is_stuck() || pushed_um_ > kMostUnseenUm, is_blocked());
}

void Plight::ask(std::string note) {
  note.resize(std::min(note.size(), kPleaNoteBytes));
  if (std::exchange(note_, note) != note && !note.empty() && on_incident_)
    on_incident_("asked for help: " + note);
}

std::optional<wire::Plea> Plight::review(Instant now, const std::string& taker,
                                         Instant desk_heard) {
  const bool is_taken = !taker.empty();
  if (is_taken && taken_since_ == kNever) note_.clear();
  taken_since_ = is_taken ? std::min(taken_since_, now) : kNever;
  const bool waits = is_taken ? std::max(taken_since_, desk_heard) < now - kLeftAfter
                              : !note_.empty() || is_blocked() || is_stuck();
  waits_since_ = waits ? std::min(waits_since_, now) : kNever;
  if (!waits) return {};
  wire::Plea plea;
  plea.set_why(is_taken         ? wire::Plea::LEFT
               : !note_.empty() ? wire::Plea::ASKED
               : is_blocked()   ? wire::Plea::BLOCKED
                                : wire::Plea::STUCK);
  plea.set_waited_s((now - waits_since_) / 1s);
  plea.set_note(is_taken ? taker.substr(0, kPleaNoteBytes) : note_);
  return plea;
}

bool Plight::is_stuck() const { return tried_ >= kStuckAfter; }
bool Plight::is_blocked() const { return jams_ >= kMostJams; }

}  // namespace leash::robot
