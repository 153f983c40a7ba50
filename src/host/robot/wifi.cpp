#include "host/robot/wifi.h"

#include <fmt/format.h>
#include <linux/if_ether.h>
#include <linux/nl80211.h>
#include <netlink/genl/ctrl.h>
#include <netlink/genl/genl.h>

#include <condition_variable>
#include <memory>
#include <mutex>
#include <span>
#include <utility>
#include <vector>

#include "base/time.h"
#include "host/signals_blocked.h"
#include "io/thread.h"

namespace leash::host {
namespace {

constexpr Duration kDriverAskedEvery = 200ms;
// A roam leaves a robot with no access point for a moment, and it then sends nothing anyway.
constexpr int kAsksUntilAway = 15;

using Netlink = std::unique_ptr<nl_sock, decltype(&nl_socket_free)>;

nlattr* attribute_of(nl_msg& reply, int type, int least_bytes) {
  nlattr* found = nlmsg_find_attr(nlmsg_hdr(&reply), GENL_HDRLEN, type);
  return found != nullptr && nla_len(found) >= least_bytes ? found : nullptr;
}

nlattr* nested_in(nlattr* outer, int type) {
  return outer == nullptr ? nullptr
                          : nla_find(static_cast<nlattr*>(nla_data(outer)), nla_len(outer), type);
}

// A request that fails has no replies.
void dump(nl_sock& socket, int family, std::uint8_t command, std::optional<unsigned> interface,
          std::function<void(nl_msg&)> on_reply) {
  const std::unique_ptr<nl_msg, decltype(&nlmsg_free)> request(nlmsg_alloc(), nlmsg_free);
  if (request == nullptr) return;
  genlmsg_put(request.get(), NL_AUTO_PORT, NL_AUTO_SEQ, family, 0, NLM_F_DUMP, command, 0);
  if (interface) nla_put_u32(request.get(), NL80211_ATTR_IFINDEX, *interface);
  const auto pass_on = [](nl_msg* reply, void* listener) -> int {
    (*static_cast<decltype(on_reply)*>(listener))(*reply);
    return NL_OK;
  };
  nl_socket_modify_cb(&socket, NL_CB_VALID, NL_CB_CUSTOM, pass_on, &on_reply);
  if (nl_send_auto(&socket, request.get()) >= 0) nl_recvmsgs_default(&socket);
}

std::vector<AccessPoint> access_points(nl_sock& socket, int family, const std::string& interface) {
  std::vector<unsigned> clients;
  dump(socket, family, NL80211_CMD_GET_INTERFACE, {}, [&](nl_msg& reply) {
    if (const auto client = client_in(reply, interface)) clients.push_back(*client);
  });
  std::vector<AccessPoint> points;
  for (const unsigned client : clients) {
    dump(socket, family, NL80211_CMD_GET_STATION, client, [&](nl_msg& reply) {
      if (const auto point = access_point_in(reply)) points.push_back(*point);
    });
  }
  return points;
}

}  // namespace

std::optional<unsigned> client_in(nl_msg& reply, const std::string& name) {
  const nlattr* index = attribute_of(reply, NL80211_ATTR_IFINDEX, sizeof(std::uint32_t));
  const nlattr* type = attribute_of(reply, NL80211_ATTR_IFTYPE, sizeof(std::uint32_t));
  const nlattr* named = attribute_of(reply, NL80211_ATTR_IFNAME, 1);
  if (index == nullptr || type == nullptr || named == nullptr ||
      nla_get_u32(type) != NL80211_IFTYPE_STATION ||
      (!name.empty() && nla_strcmp(named, name.c_str()) != 0)) {
    return std::nullopt;
  }
  return nla_get_u32(index);
}

std::optional<AccessPoint> access_point_in(nl_msg& reply) {
  const nlattr* address = attribute_of(reply, NL80211_ATTR_MAC, ETH_ALEN);
  if (address == nullptr) return std::nullopt;
  const std::span bytes(static_cast<const std::uint8_t*>(nla_data(address)), ETH_ALEN);
  nlattr* station = attribute_of(reply, NL80211_ATTR_STA_INFO, 0);
  // In units of 100 kbit/s.
  const nlattr* rate =
      nested_in(nested_in(station, NL80211_STA_INFO_TX_BITRATE), NL80211_RATE_INFO_BITRATE32);
  return AccessPoint{fmt::format("{:02x}", fmt::join(bytes, ":")),
                     rate != nullptr ? nla_get_u32(rate) / 10.0 : 0};
}

std::jthread watch_wifi(std::string interface, std::function<void(const AccessPoint&)> on_change) {
  Netlink socket(nl_socket_alloc(), nl_socket_free);
  if (socket == nullptr || genl_connect(socket.get()) < 0) return {};
  const int family = genl_ctrl_resolve(socket.get(), NL80211_GENL_NAME);
  if (family < 0) return {};
  const SignalsBlocked blocked;
  return std::jthread([socket = std::move(socket), family, interface = std::move(interface),
                       on_change = std::move(on_change)](const std::stop_token& stop) {
    io::begin_thread("leash-wifi");
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    AccessPoint told;
    for (int away = 0; !stop.stop_requested();
         stopped.wait_for(lock, stop, kDriverAskedEvery, [] { return false; })) {
      const std::vector<AccessPoint> points = access_points(*socket, family, interface);
      away = points.empty() ? std::min(away + 1, kAsksUntilAway) : 0;
      if (points.empty() && away < kAsksUntilAway) continue;
      const AccessPoint point = points.size() == 1 ? points.front() : AccessPoint{};
      if (std::exchange(told, point) != point) on_change(point);
    }
  });
}

}  // namespace leash::host
