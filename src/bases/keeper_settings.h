// The [keeper] table of a robot's config, and the port that it names.
#pragma once

#include <cstdint>
#include <string>
#include <utility>

#include "config/document.h"
#include "host/robot/robot_config.h"
#include "io/disk/descriptor.h"

namespace leash::bases {

struct KeeperSettings {
  enum class Medium : std::uint8_t { kSerial, kUdp, kCan };

  Medium medium = Medium::kSerial;
  std::string where;  // A device, an address or an interface.
  std::int64_t baud = 115'200;
  std::uint32_t can_id = 0x120;   // Of the board's frames. The keeper's have the next.
  Velocity rest{10'000, 20'000};  // Measured speeds up to these are noise.
};

KeeperSettings read_keeper_settings(config::Table table);
// The whole file.
std::pair<host::RobotConfig, KeeperSettings> read_keeper_robot_config(config::Table root);

// Like "the keeper on /dev/ttyACM0".
std::string describe(const KeeperSettings& settings);

// It does not block.
Result<io::Descriptor> open_port(const KeeperSettings& settings);

}  // namespace leash::bases
