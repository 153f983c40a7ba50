#include "lab/world/firmware.h"

#include <algorithm>
#include <cmath>

#include "base/random.h"

namespace leash::lab {

Firmware::Firmware(const Scenario& scenario, NodeIndex robot)
    : link_(scenario.robot_group(robot).base.link) {
  const RobotGroup& group = scenario.robot_group(robot);
  Random random(stable_hash("keeper", scenario.nodes[robot].seed));
  clock_.offset = Duration(random() % (std::uint64_t{1} << 32));
  clock_.drift_ppb = std::llround(random.uniform(-1e3, 1e3) * group.base.drift_ppm);
  const leash_limits limits = keeper::limits_for(group.limits, 2 * group.base.drift_ppm);
  leash_keeper_start(&keeper_, &limits, static_cast<std::uint32_t>(random()), counter(now_));
}

bool Firmware::receive(Duration now, const keeper::Frame& frame) {
  now_ = now;
  bool taken = false;
  for (const std::uint8_t byte : frame.view()) {
    taken |= leash_keeper_receive(&keeper_, counter(now), byte);
  }
  return taken;
}

Duration Firmware::next_report() const {
  if (keeper_.owes_answer || keeper_.owes_limits) return now_;
  return std::max(now_, when_it_shows(keeper_.report_at));
}

void Firmware::report() {
  now_ = next_report();
  auto& [arrives, frame] = reports_[reported_++ % reports_.size()];
  const leash_speeds wheels = leash_keeper_step(&keeper_, counter(now_));
  frame.size = leash_keeper_report(&keeper_, counter(now_), wheels, frame.bytes.data());
  arrives = now_ + link_;
}

Velocity Firmware::velocity_at(Duration time) const {
  leash_keeper later = keeper_;
  const leash_speeds speeds = leash_keeper_step(&later, counter(time));
  return {speeds.linear, speeds.angular};
}

bool Firmware::still() const {
  const auto stands = [](const leash_axis& axis) { return axis.speed == 0 && axis.target == 0; };
  return stands(keeper_.linear) && stands(keeper_.angular);
}

void Firmware::deliver(Duration now, const SkewedClock& board, keeper::Link& link,
                       std::uint64_t& read) const {
  read = std::max(read, reported_ - std::min<std::uint64_t>(reported_, reports_.size()));
  for (; read < reported_; ++read) {
    const auto& [arrives, frame] = reports_[read % reports_.size()];
    if (arrives > now) return;
    link.receive(board.read(arrives), frame.view());
  }
}

std::uint32_t Firmware::counter(Duration time) const {
  return static_cast<std::uint32_t>(clock_.read(time).time_since_epoch().count());
}

Duration Firmware::when_it_shows(std::int64_t clock) const {
  return clock_.reaches(clock_.read(0us) + Duration(clock));
}

}  // namespace leash::lab
