// The archive takes a robot only on a relay's recent word.
#include "archive/voucher.h"

#include <gmock/gmock.h>

#include <optional>

#include "io/peer.h"

namespace leash::archive {
namespace {

using testing::HasSubstr;

// Real time, and any leaps that a test adds.
struct LeapingClock final : io::Clock {
  [[nodiscard]] Instant now() const override { return io::system_clock().now() + leaps; }
  [[nodiscard]] WallTime wall() const override { return io::system_clock().wall(); }
  void sleep_until(Instant time) const override { io::system_clock().sleep_until(time - leaps); }

  Duration leaps{};
};

class Vouching : public testing::Test {
 protected:
  io::NodeKey issue(const std::string& name, wire::Role role = wire::Role::kRobot) {
    return io::issue_key(restored, name, role).value();
  }
  [[nodiscard]] io::Keyring newest() const {
    io::Keyring keyring = restored;
    keyring.nodes.at("stolen").revoked = 1;
    for (int i = 0; i < 10'000; ++i) keyring.nodes[fmt::format("picker-{}", i)].revoked = 1;
    return keyring;
  }
  void start_archive() {
    voucher.emplace(loop, *socket, std::vector{relay->address()}, restored, io::Warn());
  }
  // False if it ever vouches for the stolen key meanwhile.
  bool run_until(const std::function<bool()>& done) {
    bool safe = true;
    const bool ended = io::run_until(loop, [&] {
      safe &= !voucher->vouch_for(stolen.claim);
      return done();
    });
    return ended && safe;
  }
  [[nodiscard]] bool vouches() const { return voucher->vouch_for(rightful.claim).has_value(); }

  LeapingClock clock;
  io::Loop loop{clock};
  io::Keyring restored = io::new_keyring();
  io::NodeKey stolen = issue("stolen");
  io::NodeKey rightful = issue("rightful");
  std::optional<io::Peer> relay;
  std::unique_ptr<io::Socket> socket = io::open_udp(loop, "127.0.0.1:0").value();
  std::optional<Voucher> voucher;
};

TEST_F(Vouching, WaitsForAServerAndTheWholeOfALongListAndLastsAMinute) {
  relay.emplace(loop, io::RelayKeys{"relay", newest()});
  start_archive();
  for (int round = 0; round < 3; ++round) {
    clock.leaps += 1h;
    const Instant until = clock.now() + 100ms;
    ASSERT_TRUE(run_until([&] { return clock.now() > until; }));
    ASSERT_FALSE(vouches()) << "the relay has heard no server";
  }
  EXPECT_THAT(voucher->vouch_for(rightful.claim).error().message, HasSubstr(relay->address()));
  io::Peer server(loop, issue("gpu", wire::Role::kServer));
  const LinkId link = server.network.dial(relay->address());
  ASSERT_TRUE(run_until([&] {
    server.network.send(link, "offer");
    return vouches();
  }));
  EXPECT_THAT(voucher->vouch_for(stolen.claim).error().message, HasSubstr("revokes"));
  EXPECT_EQ(relay->links.size(), 1U) << "an archive is no peer of the relay's logic";

  server.network.close(link);
  relay->socket.tap = [](std::string_view) { return false; };
  clock.leaps += 30s;
  EXPECT_TRUE(vouches());
  clock.leaps += 30s;
  EXPECT_FALSE(vouches());
  const auto sent = [&] { return relay->network.stats().packets_out; };
  ASSERT_TRUE(run_until([&, before = sent()] { return sent() > before + 1; }));
  EXPECT_FALSE(vouches());
  relay->socket.tap = {};
  EXPECT_TRUE(run_until([&] { return vouches(); }));
}

}  // namespace
}  // namespace leash::archive
