#include "bases/keeper_settings.h"

#include <linux/can.h>
#include <linux/can/raw.h>
#include <net/if.h>
#include <sys/file.h>
#include <sys/socket.h>

#include <cmath>

#include "bases/serial.h"
#include "io/net/socket_address.h"

namespace leash::bases {
namespace {

using Medium = KeeperSettings::Medium;

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
// A command and its answer then take 7.1 ms.
constexpr std::int64_t kLeastBaud = 115'200;

void read_serial(config::Table table, KeeperSettings& settings) {
  settings.where = table.path("serial");
  settings.baud = table.integer("baud", settings.baud, {50, 20'000'000});
  if (settings.baud < kLeastBaud) {
    table.refuse("baud",
                 "is too slow for a command and its answer to fit in a tick; use 115200 or more, "
                 "here and in the firmware");
  }
}

Result<io::Descriptor> open_serial(const KeeperSettings& settings) {
  io::Descriptor port(settings.where, O_RDWR | O_NOCTTY | O_NONBLOCK);
  // Two readers would each get some of the bytes.
  if (port.is_open() && flock(port.number(), LOCK_EX | LOCK_NB) != 0) {
    return fail("another program has the keeper's serial port {}; stop that one", settings.where);
  }
  if (port.is_open()) port.keep_from_children();
  if (port.is_open() && make_raw(port.number(), settings.baud)) return port;
  return io::cannot("open the keeper's serial port", settings.where);
}

Result<io::Descriptor> open_udp(const KeeperSettings& settings) {
  return io::resolve_address(settings.where)
      .and_then([&](const io::Address& address) -> Result<io::Descriptor> {
        const io::SocketAddress to = io::to_socket_address(address);
        io::Descriptor port(socket(to.any.sa_family, SOCK_DGRAM | kSocketFlags, 0));
        if (port.is_open() && connect(port.number(), &to.any, sizeof to) == 0) return port;
        return io::cannot("reach the keeper at", settings.where);
      });
}

Result<io::Descriptor> open_can(const KeeperSettings& settings) {
  const sockaddr_can at{AF_CAN, static_cast<int>(if_nametoindex(settings.where.c_str()))};
  const can_filter reports{settings.can_id + 1, CAN_SFF_MASK | CAN_EFF_FLAG | CAN_RTR_FLAG};
  io::Descriptor port(at.can_ifindex == 0 ? -1 : socket(AF_CAN, SOCK_RAW | kSocketFlags, CAN_RAW));
  if (port.is_open() &&
      setsockopt(port.number(), SOL_CAN_RAW, CAN_RAW_FILTER, &reports, sizeof reports) == 0 &&
      bind(port.number(), reinterpret_cast<const sockaddr*>(&at), sizeof at) == 0) {
    return port;
  }
  return io::cannot("open the keeper's CAN interface", settings.where);
}

}  // namespace

KeeperSettings read_keeper_settings(config::Table table) {
  KeeperSettings settings;
  int named = 0;
  for (const char* key : {"serial", "udp", "can"}) {
    if (table.has(key) && ++named > 1) table.refuse(key, "keep only one of serial, udp and can");
  }
  if (table.has("udp")) {
    settings = {Medium::kUdp, host::read_address(table, "udp", "")};
  } else if (table.has("can")) {
    settings = {Medium::kCan, table.text("can")};
    settings.can_id = table.integer("can_id", settings.can_id, {0, CAN_SFF_MASK - 1});
  } else {
    table.require("serial", R"("/dev/ttyACM0" (or udp = "HOST:PORT", or can = "can0"))");
    read_serial(table, settings);
  }
  const auto speed = [&](std::string_view key, std::int32_t usual, double most) {
    return static_cast<std::int32_t>(std::lround(table.number(key, usual / 1e6, {0, most}) * 1e6));
  };
  settings.rest = {speed("rest_speed", settings.rest.linear_um_s, 0.05),
                   speed("rest_turn_rate", settings.rest.angular_urad_s, 0.1)};
  return settings;
}

std::pair<host::RobotConfig, KeeperSettings> read_keeper_robot_config(config::Table root) {
  host::RobotConfig config = host::read_deadline_robot_config(root);
  if (config.options.limits.base.timeout > 0ms) {
    root.table("limits").refuse("base_timeout_ms",
                                "does not apply to a keeper, which obeys deadlines; remove it");
  }
  config.options.limits.base.kind = guard::BaseContract::Kind::kKeeper;
  return {std::move(config), read_keeper_settings(root.table("keeper"))};
}

std::string describe(const KeeperSettings& settings) {
  return fmt::format("the keeper {} {}", settings.medium == Medium::kUdp ? "at" : "on",
                     settings.where);
}

Result<io::Descriptor> open_port(const KeeperSettings& settings) {
  if (settings.medium == Medium::kSerial) return open_serial(settings);
  return settings.medium == Medium::kUdp ? open_udp(settings) : open_can(settings);
}

}  // namespace leash::bases
