// A roster among names that are slow, have several addresses or move, and relays that come and go.
#include <gmock/gmock.h>

#include <map>
#include <optional>

#include "wire/roster.h"

namespace leash::wire {
namespace {

// A host is a name if it begins with a letter. Handshakes and echoes take one step.
class RosterWorld : public testing::Test, public Network {
 protected:
  struct Relay {
    std::string name;
    bool welcoming = true;
    int boot = 0;
  };
  struct Link {
    std::string address;
    bool up = false;
    int boot = 0;
  };

  void start(const std::vector<std::string>& seeds, Role role = Role::kRobot) {
    roster.emplace("self", seeds, role == Role::kRelay ? kMaxRelays : 2, *this, role);
  }

  void list(const std::vector<std::pair<std::string, std::string>>& names_and_hosts) {
    Directory directory;
    for (const auto& [name, host] : names_and_hosts) {
      RelayAddress& entry = *directory.add_relays();
      entry.set_name(name);
      entry.set_address(host);
    }
    roster->on_directory(directory);
  }

  void run_for(Duration time) {
    for (const Instant end = now + time; now < end; now += 50ms) {
      for (const LinkId closed : roster->maintain(now, in_use)) {
        if (closed == in_use) in_use = {};
      }
      for (const auto& entry : std::map(links)) {
        if (links.contains(entry.first)) step(entry.first);
      }
    }
  }

  void step(LinkId id) {
    Link& link = links.at(id);
    const auto found = relays.find(link.address);
    if (found == relays.end()) return;
    const Relay& relay = found->second;
    if (!link.up) {
      link = {link.address, true, relay.boot};
      roster->on_link_up(now, id, {relay.name, Role::kRelay});
    } else if (link.boot == relay.boot) {
      roster->on_echo(now, id, now, relay.welcoming);
      heard[link.address] = now;
      if (in_use == LinkId{}) in_use = id;
    }
  }

  [[nodiscard]] bool hears(const std::string& address) { return heard[address] >= now - 50ms; }

  [[nodiscard]] bool is_name(const std::string& host) const override { return host[0] > '9'; }
  std::vector<std::string> look_up(const std::string& host, Duration max_age) override {
    auto& [when, addresses] = answers[host];
    if (addresses.empty() || now - when >= max_age) {
      ++lookups;
      when = now;
      return std::exchange(addresses, names[host]);
    }
    return addresses;
  }
  LinkId dial(const std::string& address) override {
    links[LinkId{++dials}] = {address};
    return LinkId{dials};
  }
  [[nodiscard]] bool is_answering(LinkId /*link*/) const override { return answering; }
  void close(LinkId link) override { links.erase(link); }
  void send(LinkId /*link*/, std::string_view /*bytes*/) override {}

  Instant now{1000s};
  std::optional<Roster> roster;
  LinkId in_use{};
  std::map<std::string, Relay> relays;  // By address.
  std::map<std::string, std::vector<std::string>> names;
  std::map<std::string, std::pair<Instant, std::vector<std::string>>> answers;
  std::map<LinkId, Link> links;
  std::map<std::string, Instant> heard;
  std::uint64_t dials = 0;
  int lookups = 0;
  bool answering = false;
};

TEST_F(RosterWorld, EachAddressOfANameIsARelay) {
  names["all"] = {"1", "2", "3"};
  relays = {{"2", {"useless", false}}, {"3", {"good"}}};
  start({"all"});
  run_for(1s);
  EXPECT_TRUE(hears("3"));
}

TEST_F(RosterWorld, RelaysThatGiveOneNameAsTheirAddressFindEachOther) {
  names["all"] = {"1", "2"};
  relays = {{"1", {"self"}}, {"2", {"other"}}};
  start({"all"}, Role::kRelay);
  list({{"self", "all"}});
  run_for(1s);
  EXPECT_TRUE(hears("2"));
}

TEST_F(RosterWorld, RelaysThatShareTheirAddressNeedNoSeeds) {
  names["all"] = {"1", "2"};
  relays = {{"1", {"self"}}, {"2", {"other"}}};
  start({}, Role::kRelay);
  list({{"self", "all"}});
  run_for(1s);
  EXPECT_TRUE(hears("2"));
}

TEST_F(RosterWorld, ASeedIsFoundThoughItsRelaySpellsItsAddressOtherwise) {
  names["b"] = {"2"};
  start({"b"}, Role::kRelay);
  run_for(100ms);
  EXPECT_THAT(roster->seeds(), testing::ElementsAre(Roster::Seed{"b", ""}));
  EXPECT_THAT(roster->absent_seeds(), testing::ElementsAre("b"));
  list({{"self", "1"}, {"other", "2"}});
  run_for(1500ms);
  relays["2"] = {"other"};
  run_for(5s);
  EXPECT_THAT(roster->seeds(), testing::ElementsAre(Roster::Seed{"b", "other"}));
  EXPECT_THAT(roster->absent_seeds(), testing::IsEmpty());
  relays.clear();
  list({{"self", "1"}});
  EXPECT_THAT(roster->absent_seeds(), testing::ElementsAre("b"));
}

TEST_F(RosterWorld, ANameThatASecondRelayComesToShareLeadsToBoth) {
  names["all"] = {"1", "2"};
  relays = {{"1", {"first"}}};
  start({"1"});
  list({{"first", "all"}});
  run_for(5s);
  relays["2"] = {"second"};
  list({{"first", "all"}, {"second", "all"}});
  run_for(3s);
  EXPECT_TRUE(hears("2"));
}

TEST_F(RosterWorld, ARelayThatReachesItselfTriesTheNamesOtherAddresses) {
  names["all"] = {"1"};
  relays = {{"1", {"self"}}, {"2", {"other"}}};
  start({"all"}, Role::kRelay);
  run_for(1s);
  names["all"] = {"1", "2"};
  run_for(1s);
  EXPECT_TRUE(hears("2"));
  EXPECT_FALSE(hears("1"));
}

TEST_F(RosterWorld, ARobotMayShareARelaysName) {
  relays["1"] = {"self"};
  start({"1"});
  run_for(1s);
  EXPECT_TRUE(hears("1"));
}

TEST_F(RosterWorld, ANodeFollowsANameToAReplacementWhileTheOldRelayStillEchoes) {
  for (const std::string replacement : {"new", "old"}) {
    names["relay"] = {"1"};
    relays = {{"1", {"old"}}, {"2", {replacement}}};
    answers.clear();
    links.clear();
    in_use = {};
    start({"relay"});
    list({{"old", "relay"}});
    run_for(1s);
    ASSERT_TRUE(hears("1"));
    relays["1"].welcoming = false;
    names["relay"] = {"2"};
    run_for(2s);
    EXPECT_TRUE(hears("2")) << replacement;
  }
}

TEST_F(RosterWorld, TwoAddressesOfOneRelayShareOneLink) {
  names["relay"] = {"1", "2"};
  relays = {{"1", {"a"}}, {"2", {"a"}}};
  start({"relay"});
  run_for(1s);
  const std::uint64_t settled = dials;
  run_for(60s);
  EXPECT_EQ(links.size(), 1U);
  EXPECT_EQ(dials, settled);

  relays["1"].welcoming = relays["2"].welcoming = false;
  run_for(60s);
  EXPECT_LE(dials, settled + 8) << "it may look for a replacement, but seldom";
}

TEST_F(RosterWorld, ARobotSwitchesBetweenTwoAddressesAsOftenAsItMust) {
  names["relay"] = {"1", "2"};
  start({"relay"});
  for (const char* address : {"1", "2", "1", "2"}) {
    relays = {{address, {"a"}}};
    run_for(1700ms);
    EXPECT_TRUE(hears(address));
    run_for(3s);
  }
}

TEST_F(RosterWorld, ANodeThatHasItsLinksAsksNoNameServer) {
  names = {{"a", {"1"}}, {"b", {"2"}}};
  relays = {{"1", {"a"}}, {"2", {"b"}}};
  start({"a", "b"});
  run_for(1s);
  lookups = 0;
  run_for(60s);
  EXPECT_TRUE(hears("1") && hears("2"));
  EXPECT_EQ(lookups, 0);
}

TEST_F(RosterWorld, ButAServerListsNoAddressThatItsNameHasLost) {
  names = {{"all", {"1", "2", "3", "4"}}};
  relays = {{"1", {"a"}}, {"2", {"b"}}, {"3", {"c"}}};
  start({"all"}, Role::kServer);
  run_for(20s);
  ASSERT_EQ(roster->listing().seeds_size(), 4);
  names = {{"all", {"1", "2", "3"}}};
  run_for(10s);
  EXPECT_EQ(roster->listing().seeds_size(), 3);
}

TEST_F(RosterWorld, RelaysLongGoneDoNotDelayTheLiveOne) {
  relays["1"] = {"home"};
  start({"1"});
  for (int i = 100; i < 140; ++i) list({{"home", "1"}, {"spare", std::to_string(i)}});
  list({{"home", "1"}});
  run_for(5s);
  relays.clear();
  run_for(3s);
  relays["1"] = {"home", true, 1};
  run_for(300ms);
  EXPECT_TRUE(hears("1"));

  relays = {{"120", {"spare"}}};
  run_for(40s);
  EXPECT_TRUE(hears("120")) << "but each is still tried";
}

TEST_F(RosterWorld, ALoneRelaysRestartCostsLessThanASecond) {
  relays["1"] = {"home"};
  start({"1"});
  run_for(1s);
  ++relays["1"].boot;
  run_for(800ms);
  EXPECT_TRUE(hears("1"));
  EXPECT_EQ(links.size(), 1U);
}

TEST_F(RosterWorld, AGapOfASecondCostsNoLink) {
  relays["1"] = {"home"};
  start({"1"});
  run_for(1s);
  const LinkId before = in_use;
  const auto paused = std::exchange(relays, {});
  run_for(1s);
  relays = paused;
  run_for(1s);
  EXPECT_EQ(in_use, before);
  EXPECT_EQ(links.size(), 1U);
}

TEST_F(RosterWorld, AHandshakeThatGetsRepliesIsNotGivenUp) {
  start({"1"});
  answering = true;
  run_for(3s);
  EXPECT_EQ(dials, 1U);
  answering = false;
  run_for(100ms);
  EXPECT_EQ(dials, 2U);
}

}  // namespace
}  // namespace leash::wire
