#include "robot/forecast.h"

#include <algorithm>

#include "guard/limiter.h"

namespace leash::robot {

void Forecast::expect(const guard::Schedule& schedule) {
  // Once this one has started, an older frame's cannot.
  std::erase_if(pending_, [&](const auto& s) { return s.first_tick >= schedule.first_tick; });
  pending_.push_back(schedule);
}

void Forecast::on_report(const guard::Report& report) {
  last_ = report.command;
  if (report.skipped > 0 || report.sent_late || report.cut != guard::Cut::kNone) running_.reset();
  if (pending_.empty()) return;
  if (report.started) {
    const auto started = std::ranges::find(pending_, report.schedule, &guard::Schedule::id);
    if (started != pending_.end()) running_ = *started;
  }
  std::erase_if(pending_, [&](const guard::Schedule& s) { return s.first_tick <= report.tick; });
}

Velocity Forecast::at(Tick tick, Epoch epoch) const {
  const auto newest = std::find_if(pending_.rbegin(), pending_.rend(), [&](const auto& schedule) {
    return schedule.first_tick <= tick && schedule.epoch == epoch;
  });
  if (newest != pending_.rend()) return newest->at(tick);
  if (running_) return running_->at(tick);
  if (!last_) return {};
  Velocity velocity = last_->velocity;
  for (Tick next = last_->tick; next < tick && velocity != Velocity{}; ++next) {
    velocity = guard::brake(limits_, velocity);
  }
  return velocity;
}

}  // namespace leash::robot
