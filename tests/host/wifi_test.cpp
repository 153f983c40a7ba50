#include "host/robot/wifi.h"

#include <gtest/gtest.h>
#include <linux/nl80211.h>
#include <netlink/genl/genl.h>

#include <array>
#include <memory>

namespace leash::host {
namespace {

auto netlink_reply() {
  std::unique_ptr<nl_msg, decltype(&nlmsg_free)> message(nlmsg_alloc(), nlmsg_free);
  genlmsg_put(message.get(), 0, 0, 30, 0, 0, 0, 0);
  return message;
}

TEST(Wifi, ReadsAnAccessPointAndTheRateOfSending) {
  const auto reply = netlink_reply();
  EXPECT_FALSE(access_point_in(*reply));
  const std::array<std::uint8_t, 6> address{2, 0, 0x5e, 0x10, 0, 0xff};
  nla_put(reply.get(), NL80211_ATTR_MAC, address.size(), address.data());
  EXPECT_EQ(access_point_in(*reply), (AccessPoint{"02:00:5e:10:00:ff", 0}));
  nlattr* station = nla_nest_start(reply.get(), NL80211_ATTR_STA_INFO);
  for (const int way : {NL80211_STA_INFO_RX_BITRATE, NL80211_STA_INFO_TX_BITRATE}) {
    nlattr* rate = nla_nest_start(reply.get(), way);
    nla_put_u32(reply.get(), NL80211_RATE_INFO_BITRATE32,
                way == NL80211_STA_INFO_TX_BITRATE ? 585 : 1300);
    nla_nest_end(reply.get(), rate);
  }
  nla_nest_end(reply.get(), station);
  EXPECT_EQ(access_point_in(*reply), (AccessPoint{"02:00:5e:10:00:ff", 58.5}));
}

TEST(Wifi, FollowsOnlyAClientOfTheGivenName) {
  for (const nl80211_iftype type : {NL80211_IFTYPE_STATION, NL80211_IFTYPE_AP}) {
    const auto reply = netlink_reply();
    nla_put_u32(reply.get(), NL80211_ATTR_IFINDEX, 3);
    nla_put_u32(reply.get(), NL80211_ATTR_IFTYPE, type);
    nla_put_string(reply.get(), NL80211_ATTR_IFNAME, "wlan0");
    EXPECT_EQ(client_in(*reply, "") == 3U, type == NL80211_IFTYPE_STATION);
    EXPECT_EQ(client_in(*reply, "wlan0"), client_in(*reply, ""));
    EXPECT_FALSE(client_in(*reply, "wlan1"));
  }
}

}  // namespace
}  // namespace leash::host
