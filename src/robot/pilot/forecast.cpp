#include "robot/pilot/forecast.h"

#include <algorithm>

#include "guard/limiter.h"

namespace leash::robot {

void CommandForecast::expect(const Start& start) {
  // Once this one has started, an older frame's cannot.
  std::erase_if(pending_, [&](const Start& older) {
    return older.schedule.first_tick >= start.schedule.first_tick;
  });
  pending_.push_back(start);
}

void CommandForecast::on_report(const guard::Report& report) {
  last_ = report.command;
  if (report.froze() || report.shortened || report.cut != guard::Cut::kNone) running_.reset();
  for (const auto& [schedule, fallback] : pending_) {
    if (schedule.id == report.schedule) running_ = schedule;
    if (fallback && fallback->id == report.schedule) running_ = fallback;
  }
  std::erase_if(pending_,
                [&](const Start& start) { return start.schedule.first_tick <= report.tick; });
}

Velocity CommandForecast::at(Tick tick, Epoch epoch) const {
  return under(ruling(tick, epoch), tick);
}

const guard::Schedule* CommandForecast::ruling(Tick tick, Epoch epoch) const {
  // One that names the wrong speed will be refused. Building on it would doom the next one too,
  // and so on for as long as plans come faster than syncs.
  const guard::Schedule* ruling = running_ ? &*running_ : nullptr;
  for (const auto& [next, fallback] : pending_) {
    const bool may_start = next.first_tick <= tick && next.epoch == epoch;
    if (may_start && next.from == under(ruling, next.first_tick - 1)) ruling = &next;
  }
  return ruling;
}

Velocity CommandForecast::under(const guard::Schedule* schedule, Tick tick) const {
  if (schedule != nullptr) return schedule->at(tick);
  if (!last_) return {};
  Velocity velocity = last_->velocity;
  for (Tick next = last_->tick; next < tick && velocity != Velocity{}; ++next) {
    velocity = guard::brake(limits_, velocity);
  }
  return velocity;
}

}  // namespace leash::robot
