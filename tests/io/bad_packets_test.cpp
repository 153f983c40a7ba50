// Packets that no honest peer sends, aimed at nodes that these tests start on loopback.
#include <malloc.h>

#include <deque>

#include "base/random.h"
#include "io/net/acceptor.h"
#include "io/net/socket_address.h"
#include "io/peer.h"

namespace leash::io {
namespace {

class BadPackets : public WithRelay {
 protected:
  void SetUp() override {
    robot.socket.tap = [this](std::string_view packet) {
      recorded.emplace_back(packet);
      return true;
    };
    link = join(robot, relay);
    ASSERT_TRUE(say(robot, link, relay, "recorded"));
    robot.socket.tap = {};
    expect_unharmed();
  }

  // Also waits until the relay has taken everything sent before.
  void expect_unharmed() {
    ASSERT_TRUE(say(robot, link, relay, fmt::format("up {}", ++rounds)));
    ASSERT_TRUE(say(relay, robots_link(), robot, fmt::format("down {}", rounds)));
    EXPECT_EQ(robot.network.stats().handshakes, 1U);
  }

  LinkId robots_link() {
    for (const auto& [id, peer] : relay.links) {
      if (peer.name == "picker") return id;
    }
    return {};
  }

  // Half come from the robot's own address, as a forger's would.
  void inject(std::string_view packet) {
    robot.socket.real().send(relay.socket.local_address(), packet);
    stranger->send(relay.socket.local_address(), packet);
    relay.socket.real().send(robot.socket.local_address(), packet);
    if (++injected % 20 == 0) expect_unharmed();
  }

  bool relay_heard_only_checks_since(std::size_t count) {
    const std::vector<std::string>& heard = relay.heard["picker"];
    return relay.heard.size() == 1 &&
           std::all_of(heard.begin() + static_cast<long>(count), heard.end(),
                       [](const std::string& text) { return text.starts_with("up "); });
  }

  Peer robot{loop, key_of("picker")};
  std::unique_ptr<Socket> stranger = open_udp(loop, "127.0.0.1:0").value();
  std::vector<std::string> recorded;  // The robot's handshake, and its first datagrams.
  LinkId link{};
  int rounds = 0;
  int injected = 0;
};

TEST_F(BadPackets, AReplayedHandshakeAndDatagramsChangeNothing) {
  const std::size_t heard = relay.heard["picker"].size();
  for (int round = 0; round < 3; ++round) {
    for (const std::string& packet : recorded) inject(packet);
  }
  expect_unharmed();
  EXPECT_TRUE(relay_heard_only_checks_since(heard));
  EXPECT_EQ(relay.network.stats().handshakes, 1U);
  EXPECT_GT(relay.network.stats().refused_packets, 0U);
}

TEST_F(BadPackets, DamagedAndCutPacketsChangeNothing) {
  const std::size_t heard = relay.heard["picker"].size();
  robot.socket.tap = [&](std::string_view packet) {
    recorded.emplace_back(packet);
    return false;
  };
  robot.network.send(link, "held back");
  robot.socket.tap = {};
  recorded.erase(recorded.begin() + 3, recorded.end() - 1);
  for (const std::string& packet : recorded) {
    for (std::size_t at = 0; at < packet.size(); ++at) {
      std::string damaged = packet;
      damaged[at] = static_cast<char>(damaged[at] ^ 1);
      inject(damaged);
      inject(packet.substr(0, at));
    }
  }
  expect_unharmed();
  EXPECT_TRUE(relay_heard_only_checks_since(heard));
}

TEST_F(BadPackets, NoiseAndUnsealedAlertsChangeNothing) {
  using namespace std::string_view_literals;
  const std::size_t heard = relay.heard["picker"].size();
  inject("\x15\xfe\xfd\0\0\0\0\0\0\xff\xff\0\2\2\x28"sv);
  inject("\x15\xfe\xfd\0\1\0\0\0\0\xff\xff\0\2\1\0"sv);
  Random random(1);
  for (int i = 0; i < 500; ++i) {
    std::string noise = recorded[random() % recorded.size()].substr(0, random() % 30);
    for (std::size_t left = random() % 3000; left > 0; --left) noise += static_cast<char>(random());
    inject(noise);
  }
  expect_unharmed();
  EXPECT_TRUE(relay_heard_only_checks_since(heard));
}

TEST_F(BadPackets, AnOversizedPacketIsRefused) {
  const int fd = bind_udp(parse_address("127.0.0.1:0").value()).value();
  std::string packet = recorded.back();
  packet.resize(65'000);
  const std::uint64_t before = relay.network.stats().bytes_in;
  const SocketAddress to = to_socket_address(relay.socket.local_address());
  ASSERT_EQ(sendto(fd, packet.data(), packet.size(), 0, &to.any, sizeof to), 65'000);
  close(fd);
  expect_unharmed();
  EXPECT_GT(relay.network.stats().bytes_in, before + 65'000);
  EXPECT_EQ(relay.heard.size(), 1U);
}

TEST_F(BadPackets, AFloodIsCutToItsLinksRate) {
  Peer flooder(loop, key_of("flooder"));
  const LinkId flood = join(flooder, relay);
  const Instant start = loop.clock().now();
  while (relay.network.stats().over_rate_packets < 2000 && loop.clock().now() < start + 60s) {
    for (int i = 0; i < 200; ++i) flooder.network.send(flood, "again");
    expect_unharmed();
  }
  EXPECT_GE(relay.network.stats().over_rate_packets, 2000U);
  EXPECT_LE(relay.heard["flooder"].size(), 300 + 500 * to_seconds(loop.clock().now() - start));
}

TEST_F(BadPackets, HandshakesLeftHalfDoneTakeBoundedMemory) {
  const auto abandon = [&](std::size_t count) {
    for (std::size_t done = 0; done < count; done += 64) {
      std::deque<Peer> strangers;
      int greeted = 0;
      for (int i = 0; i < 64; ++i) {
        Peer& peer =
            strangers.emplace_back(loop, derive_key(random_secret(), {.name = "stranger"}));
        peer.socket.tap = [&](std::string_view packet) {
          const bool proof = kind_of(packet) == PacketKind::kProof;
          greeted += proof ? 1 : 0;
          return !proof;
        };
        peer.network.dial(relay.address());
      }
      ASSERT_TRUE(run_until(loop, [&] { return greeted >= 64; }));
    }
  };
  const std::size_t before = mallinfo2().uordblks;
  abandon(3 * Acceptor::kMaxHandshakes);
  EXPECT_LE(mallinfo2().uordblks, before + Acceptor::kMaxHandshakes * 100'000);
  EXPECT_GE(relay.network.stats().unfinished_handshakes, Acceptor::kMaxHandshakes);
  expect_unharmed();
  Peer newcomer(loop, key_of("newcomer"));
  join(newcomer, relay);
}

TEST_F(BadPackets, AStrangerGetsFewerBytesBackThanItSent) {
  std::size_t replied = 0;
  stranger->set_receiver([&](const Address&, std::string_view reply) { replied += reply.size(); });
  stranger->send(relay.socket.local_address(), recorded[1]);
  ASSERT_TRUE(run_until(loop, [&] { return replied > 0; }));
  EXPECT_LT(replied, recorded[0].size());
}

}  // namespace
}  // namespace leash::io
