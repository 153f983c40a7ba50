#include "robot/forecast.h"

#include <algorithm>

#include "guard/limiter.h"

namespace leash::robot {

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

Velocity Forecast::at(Tick tick) const {
  for (auto schedule = pending_.rbegin(); schedule != pending_.rend(); ++schedule) {
    if (schedule->first_tick <= tick) return schedule->at(tick);
  }
  if (running_) return running_->at(tick);
  if (!last_) return {};
  Velocity velocity = last_->velocity;
  for (Tick next = last_->tick; next < tick && velocity != Velocity{}; ++next) {
    velocity = guard::brake(limits_, velocity);
  }
  return velocity;
}

}  // namespace leash::robot
