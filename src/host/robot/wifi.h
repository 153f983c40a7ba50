// Asks Linux, through nl80211, which access point the robot is on and at what rate it sends.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <thread>

struct nl_msg;

namespace leash::host {

struct AccessPoint {
  std::string bssid;  // Such as "02:00:5e:10:00:01". Empty: there is none.
  double mbit_s = 0;  // 0: the driver does not say.

  bool operator==(const AccessPoint&) const = default;
};

// Of one reply to NL80211_CMD_GET_INTERFACE: its index, if it is a client with that name or `name`
// is empty.
std::optional<unsigned> client_in(nl_msg& reply, const std::string& name);
// Of one reply to NL80211_CMD_GET_STATION.
std::optional<AccessPoint> access_point_in(nl_msg& reply);

// Calls `on_change` on the thread that it returns, since a driver may be slow to answer. With an
// empty `interface`, it follows whichever is the only one that is associated. On a computer with no
// Wi-Fi, it starts no thread.
std::jthread watch_wifi(std::string interface, std::function<void(const AccessPoint&)> on_change);

}  // namespace leash::host
