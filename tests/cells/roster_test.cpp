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

}  // namespace
}  // namespace leash::wire
