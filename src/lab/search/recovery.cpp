#include "lab/search/recovery.h"

#include <algorithm>
#include <cmath>

#include "base/time.h"

namespace leash::search {
namespace {

// A fault goes on for as long as what it held up is still on its way.
Duration aftermath(const lab::Scenario& scenario, const lab::Fault& fault) {
  if (fault.kind == lab::FaultKind::kSlow) {
    return from_seconds(fault.factor *
                        to_seconds(scenario.server_group(fault.target.first).median));
  }
  return fault.delay.value_or(0s) + fault.jitter.value_or(0s);
}

Duration last_fault_ends(const lab::Scenario& scenario) {
  Duration last{};
  for (const lab::Fault& fault : scenario.faults) {
    last = std::max(last, fault.at + fault.lasts.value_or(0s) + aftermath(scenario, fault));
  }
  for (const auto& [fault, step, hold] : scenario.ambushes) {
    last = std::max(last, fault.at + fault.lasts.value_or(0s) + hold);
  }
  return last;
}

// How many robots the pool can keep going at once, if each needs a new plan whenever the least that
// a plan can be counted on to drive has passed.
double robots_sustained(const lab::Scenario& scenario) {
  Duration left = Duration::max();  // Of a lease, for the model and for driving.
  for (const lab::RobotGroup& group : scenario.robots) {
    const Duration delays = group.camera_delay + 2 * (group.radio.delay + group.radio.jitter) +
                            group.sync_delay + group.views_lead +
                            from_seconds(1 / group.camera_fps);
    left = std::min(left, group.limits.expire_after - delays);
  }
  double robots = 0;
  for (const lab::ServerGroup& group : scenario.servers) {
    const auto refuses = [&](const lab::RobotGroup& pinned) {
      return !pinned.model_version.empty() && pinned.model_version != group.model_version;
    };
    if (std::ranges::any_of(scenario.robots, refuses)) continue;
    const double work_s = to_seconds(group.median) * std::exp(2 * group.sigma);
    const double drives_s = to_seconds(left) - work_s;
    robots += group.slots * group.nodes.size() / std::ceil(work_s / std::max(drives_s, 0.06));
  }
  return robots;
}

}  // namespace

Recovery::Recovery(const lab::Scenario& scenario, const records::HostRecords& host)
    : scenario_(scenario), calm_from_(last_fault_ends(scenario)) {
  // A node that was drained starts again only once it has exited.
  for (const records::Life& life : host.lives) {
    if (life.event == records::Life::Event::kStarted) calm_from_ = std::max(calm_from_, life.at);
  }
}

void Recovery::add(const records::RobotRecords& records) {
  auto& [first_driven, wants_until] = robots_.emplace_back();
  for (const records::Motor& motor : records.motors) {
    if (motor.at >= calm_from_ && motor.source == records::Source::kPlan && !motor.discarded) {
      first_driven = std::min(first_driven, motor.at);
    }
  }
  for (const records::Trip& trip : records.trips) {
    // The next trip may begin at the instant at which the last one ends.
    if (!trip.ended && trip.at <= std::max(calm_from_, wants_until)) wants_until = Duration::max();
    if (trip.ended) wants_until = std::min(wants_until, trip.at);
  }
}

std::optional<std::string> Recovery::shortfall() const {
  const double sustained = robots_sustained(scenario_);
  const Duration soon = calm_from_ + kFleetRecoversWithin;
  const auto wanting =
      std::ranges::count_if(robots_, [&](const Robot& robot) { return robot.wants_until >= soon; });
  const auto driven = std::ranges::count_if(
      robots_, [&](const Robot& robot) { return robot.first_driven <= soon; });
  if (static_cast<double>(driven) < std::min(static_cast<double>(wanting), sustained) / 2) {
    return fmt::format(
        "slow recovery: the last fault ended at {:.3f} s, and within {} s plans drove {} robots; "
        "{} "
        "wanted to move, and the pool can keep {:.1f} going",
        to_seconds(calm_from_), to_seconds(kFleetRecoversWithin), driven, wanting, sustained);
  }
  if (sustained < static_cast<double>(robots_.size())) return std::nullopt;
  const Duration later = calm_from_ + kEachRecoversWithin;
  for (lab::NodeIndex robot = 0; robot < robots_.size(); ++robot) {
    if (robots_[robot].wants_until >= later && robots_[robot].first_driven > later) {
      return fmt::format(
          "left behind: the last fault ended at {:.3f} s, and no plan drove {} within {} s",
          to_seconds(calm_from_), scenario_.nodes[robot].name, to_seconds(kEachRecoversWithin));
    }
  }
  return std::nullopt;
}

}  // namespace leash::search
