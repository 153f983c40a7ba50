// A Wi-Fi driver's replies.
#include "host/robot/wifi.h"

#include <netlink/genl/genl.h>

#include <cassert>
#include <memory>

#include "target.h"

namespace leash::fuzz {
namespace {

Inputs a_client_and_a_station() {
  using namespace std::string_literals;
  return {"\x08\0\3\0\3\0\0\0\x08\0\5\0\2\0\0\0\x0a\0\4\0wlan0\0\0\0"s,
          "\x0a\0\6\0bssid!\0\0\x10\0\x15\0\x0c\0\x08\0\x08\0\5\0\x49\2\0\0"s};
}

const Target kWifi("nl80211", 10'000, a_client_and_a_station, [](std::string_view input) {
  const std::unique_ptr<nl_msg, decltype(&nlmsg_free)> reply(
      nlmsg_alloc_size(NLMSG_HDRLEN + GENL_HDRLEN + input.size()), nlmsg_free);
  genlmsg_put(reply.get(), 0, 0, 30, 0, 0, 0, 0);
  std::string attributes(input);
  nlmsg_append(reply.get(), attributes.data(), attributes.size(), 0);
  const auto named = host::client_in(*reply, "wlan0");
  assert(!named || named == host::client_in(*reply, ""));
  const auto point = host::access_point_in(*reply);
  assert(!point || (point->bssid.size() == 17 && point->mbit_s >= 0));
});

}  // namespace
}  // namespace leash::fuzz
