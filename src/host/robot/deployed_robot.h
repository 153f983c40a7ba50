// A robot on the system's own clock, network and disk.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "host/console.h"
#include "host/robot/robot_config.h"
#include "host/robot/robot_host.h"
#include "io/secure_network.h"

namespace leash::host {

// One thread runs the loop. Any thread may make the other calls, which return at once.
class DeployedRobot {
 public:
  // `loop` and `base` must outlive it. Fails if the socket or the log's folder cannot be opened.
  // The loop stops once it has shut down.
  static Result<std::unique_ptr<DeployedRobot>> open(io::Loop& loop, const RobotConfig& config,
                                                     MotorBase& base, const Voice& voice);

  DeployedRobot(io::Loop& loop, const RobotConfig& config, std::unique_ptr<io::Socket> socket,
                std::unique_ptr<io::Disk> disk, MotorBase& base, const Voice& voice);

  // As in RobotHost.
  void add_frame(Instant captured, std::string jpeg, std::vector<float> state);
  void set_instruction(std::string text);
  void shut_down();

  // Reads the key's file again, for the handshakes from now on. On an error the old key stays.
  Result<> reload_key();

  [[nodiscard]] wire::Motion motion() const { return motion_; }
  [[nodiscard]] log::Hindrance::Reason hindrance() const { return hindrance_; }

 private:
  RobotOptions with_hooks(RobotOptions options);
  void on_status(const RobotStatus& status);

  io::Loop& loop_;
  const Membership membership_;
  const Voice voice_;
  std::optional<Epoch> epoch_;  // Absent until the first status.
  bool ending_ = false;
  std::atomic<wire::Motion> motion_ = wire::PARKED;
  std::atomic<log::Hindrance::Reason> hindrance_ = log::Hindrance::NONE;
  log::Hindrance::Reason told_halt_ = log::Hindrance::NONE;
  std::unique_ptr<io::Socket> socket_;
  std::unique_ptr<io::Disk> disk_;
  io::SecureNetwork network_;
  RobotHost host_;
  retention::Keeper keeper_;
};

}  // namespace leash::host
