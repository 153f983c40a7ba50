// Tells a robot's radios how far it drives.
#pragma once

#include <optional>

#include "lab/media/media.h"
#include "lab/world/body.h"

namespace leash::lab {

class Odometer {
 public:
  Odometer(const Scenario& scenario, NodeIndex robot)
      : radios_(scenario.robot_group(robot).radios), robot_(robot) {}

  // Call it about once a tick. It gives `tell` a Drive for each radio, if there is enough to tell.
  void read(const Body& body, const auto& tell) {
    if (radios_.empty() || body.at_rest()) return;
    const Pose pose = body.motion().pose;
    if (!told_at_) told_at_ = pose.position;
    const double metres = pose.distance_to(*told_at_);
    if (metres < kLeastM) return;
    told_at_ = pose.position;
    for (const std::size_t radio : radios_) {
      tell(Drive{static_cast<std::uint32_t>(radio), robot_, metres});
    }
  }

 private:
  static constexpr double kLeastM = 0.1;

  const std::vector<std::size_t>& radios_;
  NodeIndex robot_;
  std::optional<Point> told_at_;
};

}  // namespace leash::lab
