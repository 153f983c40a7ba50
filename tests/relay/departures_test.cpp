// What a relay tells operators of nodes whose links were ended.
#include <gmock/gmock.h>

#include "relay/relay.h"
#include "rig/switchboard.h"
#include "wire/transport/channel.h"

namespace leash::relay {
namespace {

// Links come and go as a test says, and whatever the relay sends is lost.
class Departures : public testing::Test, private wire::Network {
 protected:
  LinkId come(const std::string& name, wire::Role role, const wire::Envelope& message) {
    const LinkId link{++links_};
    relay_.on_link_up(now_, link, {name, role});
    wire::Channel(*this, link).send(message);
    return link;
  }

  LinkId come_as_server(std::uint64_t boot) {
    wire::Envelope message;
    message.mutable_offer()->set_sequence(1);
    message.mutable_offer()->set_boot(boot);
    return come("gpu", wire::Role::kServer, message);
  }

  View view_after(Duration time) {
    for (const Instant end = now_ + time; now_ < end; now_ += 10ms) {
      while (relay_.next_timer() <= now_) relay_.on_timer(now_);
    }
    return relay_.view(now_);
  }

  rig::Switchboard board_;
  Instant now_ = board_.now();
  Relay relay_{now_, {.name = "a", .address = "a"}, board_.add("a", wire::Role::kRelay), 1};

 private:
  LinkId dial(const std::string& /*address*/) override { return {}; }
  void close(LinkId /*link*/) override {}
  void send(LinkId link, std::string_view bytes) override { relay_.on_datagram(now_, link, bytes); }

  std::uint64_t links_ = 0;
};

TEST_F(Departures, ARevokedNodeIsListedForAsLongAsASilentOne) {
  wire::Envelope message;
  message.mutable_heartbeat()->set_epoch(1);
  relay_.on_link_down(now_, come("picker", wire::Role::kRobot, message));
  relay_.on_link_down(now_, come_as_server(1));
  View view = view_after(4s);
  ASSERT_EQ(view.robots.size(), 1);
  ASSERT_EQ(view.servers.size(), 1);
  EXPECT_EQ(now_ - view.robots[0].heard, 4s);
  EXPECT_EQ(now_ - view.servers[0].heard, 4s);
  view = view_after(2s);
  EXPECT_EQ(view.robots.size() + view.servers.size(), 0);
}

TEST_F(Departures, ServersThatPushEachOtherOffAreDoubledAndRestartsAreNot) {
  for (std::uint64_t boot = 1; boot <= 40; ++boot) {
    const LinkId link = come_as_server(boot);
    EXPECT_FALSE(view_after(500ms).servers.at(0).doubled);
    relay_.on_link_down(now_, link);
  }
  for (const std::uint64_t boot : {41, 42, 43, 44, 41, 42, 43, 44, 41}) {
    relay_.on_link_down(now_, come_as_server(boot));
    view_after(500ms);
  }
  EXPECT_TRUE(view_after(0s).servers.at(0).doubled);
}

TEST_F(Departures, AServerThatGivesNoBootIsNotTakenForTheOneBefore) {
  relay_.on_link_down(now_, come_as_server(7));
  EXPECT_EQ(view_after(1s).servers.at(0).boot, BootId{7});
  come_as_server(0);
  EXPECT_EQ(view_after(1s).servers.at(0).boot, BootId{});
}

TEST_F(Departures, ARelayKnowsOfItsOwnPause) {
  EXPECT_EQ(view_after(2s).woke, Instant::min());
  const Instant woke = now_ += 3s;
  EXPECT_EQ(view_after(0s).woke, woke);
  EXPECT_EQ(view_after(1s).woke, woke);
}

}  // namespace
}  // namespace leash::relay
