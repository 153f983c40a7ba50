// A relay with an old keyring learns what a newer one has withdrawn, and from nobody who lacks it.
#include "keys/withdrawals.h"

#include <gmock/gmock.h>

#include "io/net/list_exchange.h"
#include "io/peer.h"
#include "keys/withdrawals.pb.h"

namespace leash::io {
namespace {

class Withdrawals : public WithRelay {
 protected:
  // Nodes talk all the time.
  bool chat_until(Peer& node, LinkId link, Peer& to, const std::function<bool()>& done) {
    return run_until(loop, [&] {
      node.network.send(link, "offer");
      for (const auto& [id, peer] : to.links) to.network.send(id, "need");
      return done();
    });
  }

  static bool has_link(const Peer& relay, const std::string& name) {
    return std::ranges::any_of(relay.links,
                               [&](const auto& one) { return one.second.name == name; });
  }

  [[nodiscard]] Keyring without(const std::string& name) const {
    Keyring newer = keyring;
    revoke_all_keys(newer.nodes.at(name), 1000);
    return newer;
  }

  NodeKey stolen = key_of("stolen");
  NodeKey rightful = key_of("rightful");
  HeardWithdrawals heard;
};

TEST_F(Withdrawals, ARelayLearnsALongListFromAnotherOverALossyLink) {
  Keyring newer = without("stolen");
  for (int i = 0; i < 1000; ++i) newer.nodes[fmt::format("picker-{}", i)].revoked = 1;
  Peer thief(loop, stolen);
  Peer robot(loop, rightful);
  join(thief, relay);
  join(robot, relay);
  Peer other(loop, RelayKeys{"relay-b", newer});
  int pieces = 0;
  other.socket.tap = [&](std::string_view packet) { return packet.size() < 1000 || ++pieces != 5; };
  const LinkId link = join(other, relay);
  ASSERT_TRUE(chat_until(other, link, relay, [&] { return !has_link(relay, "stolen"); }));
  EXPECT_GT(pieces, 10);
  EXPECT_TRUE(has_link(relay, "rightful"));
  EXPECT_THAT(relay.warnings, testing::HasSubstr("Install the newest keyring"));

  relay.network.set_credentials(RelayKeys{"relay-a", keyring});
  thief.network.dial(relay.address());
  EXPECT_TRUE(run_until(loop, [&] { return relay.network.stats().refused_handshakes > 0; }));
}

TEST_F(Withdrawals, AServerCarriesTheLatestListToARestoredRelay) {
  key_of("earlier");
  keyring = without("earlier");
  Peer server(loop, issue_key(keyring, "gpu", wire::Role::kServer).value());
  for (const Keyring& held : {without("stolen"), keyring}) {
    Peer gone(loop, RelayKeys{"relay-b", held});
    const LinkId link = join(server, gone);
    ASSERT_TRUE(say(gone, gone.last_link, server, fmt::format("need {}", joins)));
    server.network.close(link);
  }
  Peer thief(loop, stolen);
  join(thief, relay);
  const LinkId link = join(server, relay);
  EXPECT_TRUE(chat_until(server, link, relay, [&] { return !has_link(relay, "stolen"); }));
  EXPECT_TRUE(has_link(relay, "gpu"));
  EXPECT_THAT(server.heard["relay-b"], testing::Each(testing::StartsWith("need")));
}

TEST_F(Withdrawals, AServerIsClearedOnlyWhileTheRelayHasTheListThatItOffers) {
  Peer server(loop, issue_key(keyring, "gpu", wire::Role::kServer).value());
  const LinkId link = join(server, relay);
  const auto cleared = [&, at_relay = relay.last_link] {
    return relay.network.is_cleared(at_relay);
  };
  EXPECT_TRUE(cleared()) << "it has said that it has no list";

  Keyring newer = without("stolen");
  for (int i = 0; i < 1000; ++i) newer.nodes[fmt::format("picker-{}", i)].revoked = 1;
  Peer other(loop, RelayKeys{"relay-b", newer});
  server.socket.tap = [](std::string_view packet) { return packet.size() < 1000; };
  const LinkId to_other = join(server, other);
  ASSERT_TRUE(chat_until(server, to_other, other, [&] {
    server.network.send(link, "offer");
    return !cleared();
  }));
  EXPECT_TRUE(relay.network.check_not_withdrawn(stolen.claim));

  server.socket.tap = {};
  ASSERT_TRUE(chat_until(server, link, relay, cleared));
  EXPECT_FALSE(relay.network.check_not_withdrawn(stolen.claim));
  relay.network.set_credentials(RelayKeys{"relay-a", without("rightful")});
  EXPECT_TRUE(cleared()) << "a reload costs no slots";
}

TEST_F(Withdrawals, AServerThatHasSaidNothingOfAListIsNotCleared) {
  Peer server(loop, issue_key(keyring, "gpu", wire::Role::kServer).value());
  const LinkId link = server.network.dial(relay.address());
  ASSERT_TRUE(run_until(loop, [&] { return !server.links.empty(); }));
  server.socket.tap = [first = true](std::string_view) mutable {
    return !std::exchange(first, false);
  };
  server.network.send(link, "offer");
  ASSERT_TRUE(run_until(loop, [&] { return !relay.heard.empty(); }));
  EXPECT_FALSE(relay.network.is_cleared(relay.last_link));
  EXPECT_TRUE(
      chat_until(server, link, relay, [&] { return relay.network.is_cleared(relay.last_link); }));
}

TEST_F(Withdrawals, ARelayPassesOnWhatItHeardUnlessThatLacksWhatItKnows) {
  const WithdrawalList later = seal_withdrawals(without("stolen"));
  heard.set_keyring(keyring);
  EXPECT_TRUE(heard.take(keyring, later.sealed));
  EXPECT_EQ(heard.latest().id, later.id);
  heard.set_keyring(keyring);
  EXPECT_EQ(heard.latest().id, later.id);
  keyring.nodes.at("rightful").revoked = 1;
  heard.set_keyring(keyring);
  EXPECT_EQ(heard.latest().id, seal_withdrawals(keyring).id);
}

TEST_F(Withdrawals, ARetirementThatLeftNoEntryIsToldAndOutranksTheListBefore) {
  keyring.secrets.push_back(random_secret());
  Keyring by_older_release = keyring;
  by_older_release.secrets.erase(by_older_release.secrets.begin());
  EXPECT_TRUE(heard.take(keyring, seal_withdrawals(by_older_release).sealed));
  EXPECT_FALSE(heard.check(stolen.claim));
  EXPECT_GT(seal_withdrawals(by_older_release).rank, seal_withdrawals(keyring).rank);
}

TEST_F(Withdrawals, ALongListTakesFewRoundTripsThoughPiecesAreLost) {
  for (int i = 0; i < 10'000; ++i) keyring.nodes[fmt::format("picker-{}", i)].revoked = 1;
  const WithdrawalList list = seal_withdrawals(keyring);
  const auto wanted = [](std::uint64_t /*id*/, std::uint64_t /*rank*/) { return true; };
  ListTransfer holder;
  ListTransfer taker;
  std::vector<std::string> pieces{holder.offer(Instant(), list)};
  std::string whole;
  for (int round = 0; round < 10 && whole.empty(); ++round) {
    if (round == 2) pieces.erase(pieces.begin() + 5);
    for (const std::string& piece : std::exchange(pieces, {})) {
      const ListTransfer::Outcome outcome = taker.take(piece, {}, 1, wanted);
      if (outcome.whole) whole = outcome.whole->sealed;
      for (const std::string& ask : outcome.replies)
        pieces = holder.take(ask, list, 32, wanted).replies;
    }
  }
  EXPECT_GT(whole.size(), 150'000);
  EXPECT_TRUE(whole == list.sealed);
}

TEST_F(Withdrawals, OffersGrowRareOnlyWhileBothEndsKnowThatTheyAgree) {
  const auto unwanted = [](std::uint64_t /*id*/, std::uint64_t /*rank*/) { return false; };
  const WithdrawalList own = seal_withdrawals(keyring);
  ListTransfer server;
  ListTransfer peer;
  Instant now;
  const auto offers_in_20_s = [&](const WithdrawalList& peers, bool arrive) {
    int offers = 0;
    for (const Instant end = now + 20s; now < end; now += 50ms) {
      if (const auto got = peer.offer(now, peers); !got.empty()) server.take(got, own, 1, unwanted);
      const std::string offer = server.offer(now, own);
      if (offer.empty()) continue;
      ++offers;
      if (arrive) peer.take(offer, peers, 1, unwanted);
    }
    return offers;
  };
  EXPECT_GE(offers_in_20_s(own, false), 20);
  offers_in_20_s(own, true);  // The end that knows first tells the other with its next offer.
  EXPECT_LE(offers_in_20_s(own, true), 2);
  EXPECT_GE(offers_in_20_s(seal_withdrawals(without("stolen")), true), 20);
}

TEST_F(Withdrawals, ANodesKeyCanNeitherMakeNorChangeAList) {
  const std::string genuine = seal_withdrawals(without("stolen")).sealed;
  Keyring by_thief = without("rightful");
  by_thief.secrets = {stolen.key};
  SealedList forged;
  ASSERT_TRUE(forged.ParseFromString(seal_withdrawals(by_thief).sealed));
  forged.mutable_seals(0)->set_secret_id(stolen.claim.secret_id);
  EXPECT_FALSE(heard.take(keyring, forged.SerializeAsString()));
  SealedList spliced;
  ASSERT_TRUE(spliced.ParseFromString(genuine));
  spliced.set_revocations(forged.revocations());
  EXPECT_FALSE(heard.take(keyring, spliced.SerializeAsString()));
  for (std::size_t i = 0; i < genuine.size(); ++i) {
    std::string changed = genuine;
    changed[i] ^= 1;
    EXPECT_FALSE(heard.take(keyring, changed) || heard.take(keyring, genuine.substr(0, i))) << i;
  }
  EXPECT_TRUE(heard.take(keyring, genuine));
  EXPECT_TRUE(heard.check(rightful.claim));
  EXPECT_FALSE(heard.check(stolen.claim));
}

TEST_F(Withdrawals, LeavingASealOutRetiresNoSecret) {
  keyring.secrets.push_back(random_secret());
  SealedList list;
  ASSERT_TRUE(list.ParseFromString(seal_withdrawals(without("stolen")).sealed));
  list.mutable_seals()->DeleteSubrange(0, 1);
  EXPECT_FALSE(heard.take(keyring, list.SerializeAsString()));
  EXPECT_TRUE(heard.check(rightful.claim));
}

TEST_F(Withdrawals, AStolenSecretHasNoSayOverTheKeysThatReplaceIt) {
  Keyring by_thief = keyring;
  by_thief.nodes.at("rightful").revoked = kMaxGeneration;
  keyring.secrets.push_back(random_secret());
  EXPECT_TRUE(heard.take(keyring, seal_withdrawals(by_thief).sealed));
  EXPECT_TRUE(heard.check(key_of("rightful").claim));
}

TEST_F(Withdrawals, ARetirementIsLearntAndAReissuedKeyWorks) {
  keyring.secrets.push_back(random_secret());
  Keyring newer = without("rightful");
  const NodeKey again = issue_key(newer, "rightful", wire::Role::kRobot).value();
  retire_secrets(newer);
  EXPECT_FALSE(heard.take(newer, seal_withdrawals(without("rightful")).sealed)) << "it is older";
  EXPECT_TRUE(heard.take(keyring, seal_withdrawals(newer).sealed));
  EXPECT_FALSE(heard.check(stolen.claim));
  EXPECT_TRUE(heard.check(again.claim));
  EXPECT_GT(seal_withdrawals(newer).rank, seal_withdrawals(without("rightful")).rank);
}

}  // namespace
}  // namespace leash::io
