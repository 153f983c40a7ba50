// Which relays steer, from the censuses alone.
#include <gmock/gmock.h>

#include "relay/cluster/cells.h"

namespace leash::relay {
namespace {

using testing::ElementsAre;

class ArrangeTest : public testing::Test {
 protected:
  // Relays are named relay-8, relay-9, relay-10 and so on.
  void count(const std::vector<std::uint32_t>& robots) {
    censuses_.assign(robots.size(), {});
    for (std::size_t i = 0; i < robots.size(); ++i) {
      censuses_[i].set_robots(robots[i]);
      censuses_[i].set_settled(robots[i]);
    }
  }

  std::vector<std::uint32_t> places() {
    directory_.Clear();
    std::map<std::string, const wire::Census*> by_name;
    for (std::size_t i = 0; i < censuses_.size(); ++i) {
      const std::string name = "relay-" + std::to_string(8 + i);
      directory_.add_relays()->set_name(name);
      by_name[name] = &censuses_[i];
    }
    arrange_cells(by_name, directory_);
    std::vector<std::uint32_t> all;
    for (const wire::RelayAddress& relay : directory_.relays()) all.push_back(relay.place());
    return all;
  }

  std::vector<wire::Census> censuses_;
  wire::Directory directory_;
};

TEST_F(ArrangeTest, ANewSiteGoesByNameWhereverItsRobotsFirstLand) {
  count({0, 0, 0, 0});
  censuses_[2].set_robots(400);
  EXPECT_THAT(places(), ElementsAre(0, 1, 2, 3));
}

TEST_F(ArrangeTest, TheRelayThatHasTheRobotsKeepsThemAndAWarmOneStandsBy) {
  count({5, 0, 395, 0});
  censuses_[3].set_standbys(400);
  EXPECT_THAT(places(), ElementsAre(2, 3, 0, 1));
}

TEST_F(ArrangeTest, ACellIsAddedAtOnceAndGivenUpOnlyWithRoomToSpare) {
  count({601, 0, 0});
  EXPECT_THAT(places(), ElementsAre(0, 0, 1));
  count({280, 290, 0});
  EXPECT_THAT(places(), ElementsAre(0, 0, 1));
  count({240, 250, 0});
  EXPECT_THAT(places(), ElementsAre(1, 0, 2));
}

TEST_F(ArrangeTest, ADrainingRelayComesLastEvenIfCellsAreShort) {
  count({900, 900});
  censuses_[0].set_leaving(true);
  EXPECT_THAT(places(), ElementsAre(1, 0));
}

TEST_F(ArrangeTest, AClaimBeatsAMajority) {
  count({360, 40});
  censuses_[1].set_claims(true);
  EXPECT_THAT(places(), ElementsAre(1, 0));
}

TEST_F(ArrangeTest, StrainSplitsACellInFourUnlessThatLeavesItsPartsTiny) {
  for (const auto& [robots, cells] : {std::pair(400U, 4), {100U, 2}, {60U, 1}}) {
    count({robots, 0, 0, 0, 0, 0});
    censuses_[3].set_split_for_s(1);
    EXPECT_EQ(std::ranges::count(places(), 0), cells) << robots;
  }
}

TEST(CellSplit, IsShortForOneSpellAndLongIfTheStrainReturns) {
  Instant now;
  CellSplit split;
  split.on_strain(now);
  EXPECT_EQ(split.left(now), 20s);
  split.on_strain(now += 25s);
  EXPECT_EQ(split.left(now), 250s);
  split.on_strain(now += 255s);
  EXPECT_EQ(split.left(now), 10min);
  EXPECT_EQ(split.left(now += 11min), 0s);
  split.on_strain(now);
  EXPECT_EQ(split.left(now), 20s);
}

TEST_F(ArrangeTest, OnlyAVersionWithFewSlotsGathers) {
  count({550, 550, 550, 550, 550});
  for (wire::Census& census : censuses_) {
    for (const auto& [name, lent] : {std::pair("canary", 2), std::pair("plenty", 80)}) {
      wire::Census::Version& version = *census.add_versions();
      version.set_name(name);
      version.set_pinned(4);
      version.set_lent(lent);
    }
  }
  places();
  ASSERT_EQ(directory_.gatherings_size(), 1);
  EXPECT_EQ(directory_.gatherings(0).version(), "canary");
  EXPECT_EQ(directory_.gatherings(0).cells(), 1);
}

// How long a reserve shelters that share of a cell before it claims the rest.
Duration time_to_claim(CellClaim& claim, Instant& now, double share) {
  const Instant start = now;
  for (; now - start < 100s && !claim.stands(now); claim.watch(now, true, share)) now += 100ms;
  return now - start;
}

TEST(CellClaim, ComesSoonerForMoreStraysAndNeverForAFew) {
  Instant now;
  CellClaim all;
  CellClaim tenth;
  CellClaim few;
  EXPECT_LE(time_to_claim(all, now, 1), 400ms);
  EXPECT_LE(time_to_claim(tenth, now, 0.1), 2200ms);
  EXPECT_EQ(time_to_claim(few, now, 0.01), 100s);
  now -= 90s;
  EXPECT_GT(time_to_claim(tenth, now, 1), 45s) << "it claimed ten seconds before";
}

TEST(CellClaim, ARelayThatHasJustLostItsCellLetsItsRobotsGo) {
  Instant now;
  CellClaim claim;
  claim.watch(now, false, 1);
  EXPECT_GE(time_to_claim(claim, now, 1), 5s);
}

}  // namespace
}  // namespace leash::relay
