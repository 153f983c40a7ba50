// A keeper on a real port, and what the robot makes of its reports.
#pragma once

#include <functional>
#include <mutex>
#include <optional>

#include "bases/keeper_base.h"
#include "bases/port_line.h"
#include "host/console.h"
#include "io/loop.h"

namespace leash::bases {

// The pose is reckoned from the speeds, from the robot's start.
struct Reckoning {
  Instant measured;
  double x_m = 0;
  double y_m = 0;
  double yaw_rad = 0;
  double linear_m_s = 0;
  double angular_rad_s = 0;

  void add(const keeper::Odometry& odometry);
};

class DeployedKeeper : public host::Unforked {
 public:
  // Throws std::runtime_error if the port cannot be opened, or a keeper answers that does not suit
  // the limits. One that is silent may yet be switched on. `on_odometry` is called on the loop.
  DeployedKeeper(io::Loop& loop, const KeeperSettings& settings, const guard::Limits& limits,
                 host::Voice voice, std::function<void(const Reckoning&)> on_odometry);

  [[nodiscard]] KeeperBase& base() { return base_; }
  // From any thread. Absent until the keeper has reported.
  [[nodiscard]] std::optional<Reckoning> odometry() const;

 private:
  void meet();
  void look();
  void take(const KeeperNews& news);

  const io::Clock& clock_;
  const std::string name_;
  const KeeperSettings::Medium medium_;
  const guard::Limits limits_;
  const host::Voice voice_;
  const std::function<void(const Reckoning&)> on_odometry_;
  PortLine line_;
  KeeperBase base_;
  keeper::Trouble told_trouble_ = keeper::Trouble::kNone;
  bool told_slow_ = false;
  keeper::Health told_health_;
  Instant tell_losses_at_ = kNever;
  Instant told_losses_at_ = Instant::min();
  mutable std::mutex mutex_;  // Guards the next.
  std::optional<Reckoning> reckoning_;
  io::Timer timer_;
};

}  // namespace leash::bases
