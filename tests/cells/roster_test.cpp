// How robots and servers rank the relays of a directory.
#include "wire/roster.h"

#include <gmock/gmock.h>

#include "rig/switchboard.h"

namespace leash::wire {
namespace {

// How many of 2,000 nodes of that version rank each relay first. Eight steer, and two are reserves.
std::map<std::string, int> first_choices(const std::string& version) {
  Directory directory;
  for (int i = 0; i < 10; ++i) {
    RelayAddress& relay = *directory.add_relays();
    relay.set_name("relay-" + std::to_string(i));
    relay.set_address(relay.name());
    relay.set_place(std::max(0, i - 7));
  }
  Directory::Gathering& gathering = *directory.add_gatherings();
  gathering.set_version("canary");
  gathering.set_cells(1);

  rig::Switchboard board;
  rig::Port& port = board.add("node", Role::kRobot);
  std::map<std::string, int> counts;
  for (int node = 0; node < 2000; ++node) {
    Roster roster("node-" + std::to_string(node), {}, 2, port);
    roster.set_version(version);
    roster.on_directory(directory);
    const auto rank = [&](const RelayAddress& relay) { return roster.rank(relay.name()); };
    ++counts[std::ranges::max(directory.relays(), {}, rank).name()];
  }
  return counts;
}

TEST(Roster, NodesSpreadEvenlyOverTheRelaysThatSteer) {
  const std::map<std::string, int> counts = first_choices("usual");
  EXPECT_EQ(counts.size(), 8);
  for (const auto& [name, count] : counts) EXPECT_NEAR(count, 250, 50) << name;
}

TEST(Roster, TheNodesOfAVersionThatGathersAllChooseOneRelay) {
  EXPECT_EQ(first_choices("canary").size(), 1);
}

// Relays that answer every dial at once.
struct Dials final : Network {
  LinkId dial(const std::string& address) override {
    names.push_back(address);
    return LinkId{names.size()};
  }
  void close(LinkId /*link*/) override {}
  void send(LinkId /*link*/, std::string_view /*bytes*/) override {}
  [[nodiscard]] bool is_doubted(LinkId link) const override { return link == doubted; }

  std::vector<std::string> names;
  LinkId doubted{};
};

// The hubs that are the first choice of some robot of the site, where eight steer.
std::set<std::string> hubs_of(const std::string& site, bool is_large) {
  Directory directory;
  for (int i = 0; i < 8; ++i) {
    RelayAddress& hub = *directory.add_relays();
    hub.set_name("hub-" + std::to_string(i));
    hub.set_address(hub.name());
  }
  std::set<std::string> hubs;
  for (int robot = 0; robot < 100; ++robot) {
    Dials network;
    Roster roster(site + "/" + std::to_string(robot), {"hub-0"}, 2, network);
    roster.maintain(Instant(100s));
    roster.on_link_up(Instant(100s), LinkId{1}, {.name = "hub-0", .site = kEstate});
    roster.on_directory(directory);
    if (is_large) roster.leave_site_behind();
    const auto rank = [&](const RelayAddress& hub) { return roster.rank(hub.name()); };
    hubs.insert(std::ranges::max(directory.relays(), {}, rank).name());
  }
  return hubs;
}

TEST(Roster, TheRobotsOfASiteShareOneHubUnlessItIsLarge) {
  std::set<std::string> used;
  for (int site = 0; site < 60; ++site) {
    const std::set<std::string> hubs = hubs_of("c" + std::to_string(site), false);
    EXPECT_EQ(hubs.size(), 1);
    used.insert(*hubs.begin());
  }
  EXPECT_EQ(used.size(), 8);
  EXPECT_EQ(hubs_of("c1", true).size(), 8);
}

TEST(Roster, LooksBeyondARelayThatHasNotTakenTheNewKey) {
  Dials network;
  Roster roster("node", {"a", "b"}, 1, network);
  const Instant now(100s);
  roster.maintain(now);
  roster.on_link_up(now, LinkId{1}, {network.names.at(0)});
  roster.maintain(now);
  EXPECT_EQ(network.names.size(), 1U);
  network.doubted = LinkId{1};
  EXPECT_THAT(roster.maintain(now), testing::IsEmpty());
  EXPECT_EQ(network.names.size(), 2U);
}

// How many of 300 robots dial in each second from the moment at which `lost` of their two relays
// fall silent.
std::map<Duration::rep, int> redials(int cells, std::size_t lost) {
  Directory directory;
  for (int i = 0; i < cells; ++i) {
    RelayAddress& relay = *directory.add_relays();
    relay.set_name("relay-" + std::to_string(i));
    relay.set_address(relay.name());
  }
  std::map<Duration::rep, int> counts;
  for (int node = 0; node < 300; ++node) {
    Dials network;
    Roster roster("node-" + std::to_string(node), {}, 2, network);
    roster.on_directory(directory);
    const Instant start(100s);
    roster.maintain(start);
    for (const std::size_t i : {0, 1})
      roster.on_link_up(start, LinkId{i + 1}, {network.names.at(i)});
    Instant now = start;
    for (; network.names.size() == 2 && now < start + 10s; roster.maintain(now += 250ms)) {
      if (lost == 1) roster.on_echo(now, LinkId{1}, now, true);
      if (now == start) roster.on_echo(now, LinkId{2}, now, true);
    }
    ++counts[(now - start) / 1s];
  }
  return counts;
}

TEST(Roster, OnALargeSiteThoseThatStillHaveARelayDoNotAllDialAtOnce) {
  using testing::Each;
  using testing::ElementsAre;
  using testing::Lt;
  using testing::Pair;
  EXPECT_THAT(redials(8, 1), Each(Pair(Lt(5), Lt(130))));
  EXPECT_THAT(redials(8, 2), ElementsAre(Pair(1, 300)));
  EXPECT_THAT(redials(4, 1), ElementsAre(Pair(1, 300)));
}

}  // namespace
}  // namespace leash::wire
