#include <gmock/gmock.h>

#include <optional>

#include "io/net/dtls.h"
#include "io/peer.h"

namespace leash::io {
namespace {

using testing::HasSubstr;
using Links = WithRelay;

TEST_F(Links, BothEndsLearnWhoTheOtherIs) {
  Peer robot(loop, key_of("picker", 2.5));
  const LinkId link = join(robot, relay);
  EXPECT_EQ(robot.links.at(link).name, "relay-a");
  EXPECT_EQ(robot.links.at(link).role, wire::Role::kRelay);
  EXPECT_EQ(relay.links.at(relay.last_link).name, "picker");
  EXPECT_EQ(relay.links.at(relay.last_link).weight, 2.5);
  EXPECT_TRUE(say(relay, relay.last_link, robot, "plan"));
  EXPECT_EQ(relay.warnings + robot.warnings, "");
}

TEST_F(Links, ABurstArrivesAsItsDatagrams) {
  Peer robot(loop, key_of("picker"), "[::]:0");
  const LinkId link = join(robot, relay);
  std::vector<std::string> datagrams;
  std::string burst;
  for (int i = 0; i < 60; ++i) {
    burst += datagrams.emplace_back(i < 59 ? wire::kMaxDatagramBytes : 7, static_cast<char>(i));
  }
  robot.network.send(link, burst);
  const auto& heard = relay.heard["picker"];
  ASSERT_TRUE(run_until(loop, [&] {
    return std::ranges::count(heard, datagrams[58]) + std::ranges::count(heard, datagrams[59]) == 2;
  }));
  ASSERT_GE(heard.size(), datagrams.size());
  EXPECT_TRUE(std::is_permutation(datagrams.begin(), datagrams.end(), heard.end() - 60));
}

TEST_F(Links, ARelayMayBeDialledByName) {
  Peer robot(loop, key_of("picker"));
  const LinkId link =
      robot.network.dial(fmt::format("localhost:{}", relay.socket.local_address().port));
  EXPECT_TRUE(say(robot, link, relay, "found"));
}

TEST_F(Links, ARelayWithSeveralAddressesAnswersFromTheOneThatWasDialled) {
  for (const std::string everywhere : {"0.0.0.0:0", "[::]:0"}) {
    Peer far(loop, RelayKeys{"relay-b", keyring}, everywhere);
    Peer robot(loop, key_of("picker"));
    const LinkId link =
        robot.network.dial(fmt::format("127.0.0.2:{}", far.socket.local_address().port));
    ASSERT_TRUE(say(robot, link, far, "heartbeat"));
    EXPECT_TRUE(say(far, far.last_link, robot, "echo"));
  }
}

TEST_F(Links, TheLongestNamesFit) {
  Peer far(loop, RelayKeys{std::string(wire::kMaxNameBytes, 'r'), keyring});
  Peer robot(loop, key_of(std::string(wire::kMaxNameBytes, 'p'), 0.0012345678901234567));
  join(robot, far);
  EXPECT_EQ(robot.links.begin()->second.name.size(), wire::kMaxNameBytes);
}

TEST_F(Links, ARestartedNodeReplacesItsOldLinkFromTheSameAddress) {
  const NodeKey key = key_of("picker");
  std::optional<Peer> robot(std::in_place, loop, key);
  join(*robot, relay);
  const LinkId old = relay.last_link;
  const std::string address = robot->address();
  robot.emplace(loop, key, address);
  join(*robot, relay);
  EXPECT_EQ(relay.links.size(), 1U);
  EXPECT_FALSE(relay.links.contains(old));
}

TEST_F(Links, ASessionThatIsNeverUsedIsForgottenAndOneInUseIsNot) {
  Peer quiet(loop, key_of("quiet"));
  const LinkId used = join(quiet, relay);
  Peer gone(loop, key_of("gone"));
  const LinkId unused = gone.network.dial(relay.address());
  ASSERT_TRUE(run_until(loop, [&] { return gone.links.contains(unused); }));
  Timer later(loop, [&] { loop.stop(); });
  later.set(loop.clock().now() + SecureNetwork::kUnusedSessionLife + 100ms);
  loop.run();

  gone.network.send(unused, "too late");
  EXPECT_TRUE(say(quiet, used, relay, "still here"));
  EXPECT_FALSE(relay.heard.contains("gone"));
  EXPECT_EQ(relay.links.size(), 1U);
}

TEST_F(Links, RelaysDialEachOtherAndThemselves) {
  Peer other(loop, RelayKeys{"relay-b", keyring});
  const LinkId out = relay.network.dial(other.address());
  const LinkId back = other.network.dial(relay.address());
  const LinkId self = relay.network.dial(relay.address());
  EXPECT_TRUE(say(relay, out, other, "out"));
  EXPECT_TRUE(say(other, back, relay, "back"));
  EXPECT_TRUE(say(relay, self, relay, "self"));
  for (const auto& [link, peer] : other.links) {
    EXPECT_TRUE(say(other, link, relay, fmt::format("on {}", static_cast<int>(link))));
  }
  EXPECT_EQ(other.links.size(), 2U);
}

TEST_F(Links, AHandshakeSurvivesTheLossOfAnyOnePacket) {
  for (int lost = 0; lost < 6; ++lost) {
    Peer robot(loop, key_of(fmt::format("picker-{}", lost)));
    int sent = 0;
    robot.socket.tap = relay.socket.tap = [&](std::string_view) { return sent++ != lost; };
    join(robot, relay);
    EXPECT_GT(sent, 6);
    relay.socket.tap = {};
  }
}

TEST_F(Links, AHandshakeSurvivesEveryPacketComingTwice) {
  Peer robot(loop, key_of("picker"));
  const auto double_up = [](Peer& from, Peer& to) {
    from.socket.tap = [&](std::string_view packet) {
      from.socket.real().send(to.socket.local_address(), packet);
      return true;
    };
  };
  double_up(robot, relay);
  double_up(relay, robot);
  join(robot, relay);
  EXPECT_EQ(relay.links.size(), 1U);
}

TEST_F(Links, AWholeHandshakeThatComesAgainIsNotTakenForAWrongKey) {
  Peer robot(loop, key_of("picker"));
  std::vector<std::string> flights;
  robot.socket.tap = [&](std::string_view packet) {
    if (kind_of(packet) != PacketKind::kData) flights.emplace_back(packet);
    return true;
  };
  join(robot, relay);
  const std::uint64_t heard = relay.network.stats().packets_in;
  // One by one, since a proof would overtake a hello. The last two are the attempt that succeeded.
  ASSERT_GE(flights.size(), 2U);
  for (std::size_t i = 0; i < 2; ++i) {
    robot.socket.real().send(relay.socket.local_address(), flights[flights.size() - 2 + i]);
    ASSERT_TRUE(run_until(loop, [&] { return relay.network.stats().packets_in > heard + i; }));
  }
  EXPECT_EQ(relay.network.stats().refused_handshakes, 0U);
  EXPECT_EQ(relay.warnings, "");
}

TEST_F(Links, AGreetingThatComesLateIsNotTakenForAWrongKey) {
  Peer robot(loop, key_of("picker"));
  std::vector<std::string> greetings;
  relay.socket.tap = [&](std::string_view packet) {
    if (kind_of(packet) != PacketKind::kGreeting) return true;
    greetings.emplace_back(packet);
    if (greetings.size() == 2) relay.socket.real().send(robot.socket.local_address(), greetings[0]);
    return greetings.size() > 1;
  };
  join(robot, relay);
  EXPECT_GE(greetings.size(), 3U);
  EXPECT_EQ(relay.warnings + robot.warnings, "");
}

TEST_F(Links, ALateGreetingAndALostHelloAreNotTakenForAWrongKey) {
  Peer robot(loop, key_of("picker"));
  std::vector<std::string> greetings;
  relay.socket.tap = [&](std::string_view packet) {
    if (kind_of(packet) != PacketKind::kGreeting) return true;
    greetings.emplace_back(packet);
    return greetings.size() > 1;
  };
  int hellos_since = 0;
  robot.socket.tap = [&](std::string_view packet) {
    if (kind_of(packet) != PacketKind::kHello || greetings.empty() || ++hellos_since != 2)
      return true;
    relay.socket.real().send(robot.socket.local_address(), greetings[0]);
    return false;
  };
  join(robot, relay);
  EXPECT_GE(hellos_since, 4);
  EXPECT_EQ(relay.warnings + robot.warnings, "");
}

// An overloaded relay reads a proof so late that it has forgotten the attempt, and begun another.
TEST_F(Links, AProofOfAnEarlierAttemptIsNoReasonToIssueANewKey) {
  std::string old_proof;
  Peer earlier(loop, key_of("picker"));
  earlier.socket.tap = [&](std::string_view packet) {
    if (kind_of(packet) == PacketKind::kProof) old_proof = packet;
    return true;
  };
  join(earlier, relay);
  Peer robot(loop, key_of("picker"));
  robot.socket.tap = [&](std::string_view packet) {
    if (kind_of(packet) != PacketKind::kProof || !relay.warnings.empty()) return true;
    robot.socket.real().send(relay.socket.local_address(), old_proof);
    return false;
  };
  join(robot, relay);
  EXPECT_THAT(relay.warnings, HasSubstr("Late packets can cause that"));
  EXPECT_THAT(relay.warnings, testing::Not(HasSubstr("leash keys issue")));
}

TEST_F(Links, ASecondDialOfOneAddressWaitsForTheFirstToClose) {
  Peer robot(loop, key_of("picker"));
  const LinkId first = robot.network.dial(relay.address());
  const LinkId second = robot.network.dial(relay.address());
  EXPECT_TRUE(say(robot, first, relay, "first"));
  EXPECT_FALSE(robot.links.contains(second));
  robot.network.close(first);
  EXPECT_TRUE(say(robot, second, relay, "second"));
}

TEST_F(Links, BothOperatorsHearOfAWrongKey) {
  NodeKey key = key_of("picker");
  key.key[0] ^= 1;
  Peer robot(loop, key);
  robot.network.dial(relay.address());
  ASSERT_TRUE(run_until(loop, [&] { return !robot.warnings.empty(); }));
  EXPECT_THAT(robot.warnings, HasSubstr("does not accept the key of picker"));
  EXPECT_THAT(relay.warnings, HasSubstr("a handshake of robot picker at " + robot.address()));
  EXPECT_THAT(relay.warnings, HasSubstr("its key file was changed"));
  EXPECT_EQ(std::ranges::count(relay.warnings, '\n'), 1);
  EXPECT_TRUE(robot.links.empty());
  EXPECT_TRUE(relay.links.empty());
}

}  // namespace
}  // namespace leash::io
