#include "robot/pilot/speed_ceiling.h"

#include <algorithm>

namespace leash::robot {

void SpeedCeiling::on_report(Instant end, const guard::Report& report) {
  const std::int32_t um_s = report.speed_limit_um_s;
  if (um_s < limit_.um_s) falls_.push_back({end, um_s});
  limit_.um_s = um_s;
  now_ = end;
  // A rise by a quarter is no jitter, and takes effect at once. Jitter may be slow, so falls that
  // cost little to remember are kept for many leases.
  std::erase_if(falls_, [&](const Fall& fall) {
    const bool near = magnitude(std::int64_t{um_s} - fall.to_um_s) <= fall.to_um_s / 20;
    return fall.at < end - (near ? 10s : 1s) || um_s - fall.to_um_s > fall.to_um_s / 4;
  });

  // With no command the base is braking by itself, from any speed.
  if (report.command) {
    fastest_um_s_ = std::max(fastest_um_s_, magnitude(report.command->velocity.linear_um_s));
  }
  if (!report.command || fastest_um_s_ > um_s) {
    limit_.since = end;
    fastest_um_s_ = 0;
  }
}

// It assumes that the limit goes on down from its lowest, as fast as it has spread.
guard::SpeedLimit SpeedCeiling::for_lease(Duration length) const {
  if (falls_.size() < 3) return limit_;
  const auto [lowest, highest] = std::ranges::minmax(falls_, {}, &Fall::to_um_s);
  const std::int64_t spread = highest.to_um_s - lowest.to_um_s;
  const Duration took = std::max(falls_.back().at, now_ - 1s) - falls_.front().at;
  const std::int64_t room = std::clamp<std::int64_t>(spread * length / took, 0, lowest.to_um_s / 5);
  // After a dip that has been forgotten, the falls that are left may all lie above the limit.
  return {std::min(static_cast<std::int32_t>(lowest.to_um_s - room), limit_.um_s), limit_.since};
}

}  // namespace leash::robot
