// A robot on the system's own clock, network and disk.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "host/robot/robot_config.h"
#include "host/robot/robot_host.h"
#include "io/secure_network.h"

namespace leash::host {

// One thread runs the loop. Any thread may make the other calls, which return at once.
class DeployedRobot {
 public:
  // `loop` and `base` must outlive it. Fails if the socket or the log's folder cannot be opened.
  static Result<std::unique_ptr<DeployedRobot>> open(io::Loop& loop, const RobotConfig& config,
                                                     MotorBase& base, const RobotHost::Warn& warn);

  DeployedRobot(io::Loop& loop, const RobotConfig& config, std::unique_ptr<io::Socket> socket,
                std::unique_ptr<io::Disk> disk, MotorBase& base, const RobotHost::Warn& warn);

  // As in RobotHost.
  void add_frame(Instant captured, std::string jpeg, std::vector<float> state);
  void set_instruction(std::string text);
  void shut_down();

  // Reads the key's file again, for the handshakes from now on. On an error the old key stays.
  Result<> reload_key();

 private:
  io::Loop& loop_;
  const Membership membership_;
  std::unique_ptr<io::Socket> socket_;
  std::unique_ptr<io::Disk> disk_;
  io::SecureNetwork network_;
  RobotHost host_;
};

}  // namespace leash::host
