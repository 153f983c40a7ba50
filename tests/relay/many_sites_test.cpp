// One operator's errands to a large region.
#include "relay/ordered_site.h"

namespace leash::relay {
namespace {

class ManySites : public Orders {
 protected:
  static constexpr int kSites = 60;

  // One more site, "cut", is out of reach.
  orders::Seeds start_sites() {
    orders::Seeds seeds{{"cut", {"cut"}}};
    for (int i = 0; i < kSites; ++i) {
      const std::string name = "site-" + std::to_string(i);
      start(name, {});
      seeds[name] = {name};
    }
    board_.run_for(5s);  // A relay that has just started confirms nothing.
    return seeds;
  }

  // Returns how long it took.
  Duration carry_out(orders::Errand errand) {
    const Instant began = board_.now();
    office_.plug(region_);
    region_.begin(began, std::move(errand));
    EXPECT_TRUE(board_.run_until([&] { return region_.done(); }));
    return board_.now() - began;
  }

  rig::Port& office_ = board_.add("office", wire::Role::kOperator);
  orders::Messenger region_{start_sites(), office_};
};

TEST_F(ManySites, ASiteThatHasTheOrderIsNotAskedAgainWhileAnotherIsSilent) {
  EXPECT_GE(carry_out({.give = hold("office")}), orders::Errand().patience);
  EXPECT_EQ(std::ranges::count_if(region_.findings(), &orders::Findings::durable), kSites);
  EXPECT_LE(office_.received(), 4 * kSites);
}

TEST_F(ManySites, AReadingMaySpareASilentSiteButNotAllOfThem) {
  EXPECT_LT(carry_out({.spares_the_silent = true}), 2s);
  EXPECT_EQ(std::ranges::count_if(region_.findings(), &orders::Findings::caught_up), kSites);
  EXPECT_GE(carry_out({.site = "cut", .spares_the_silent = true}), orders::Errand().patience);
}

TEST_F(ManySites, TheRegionsListComesOnlyWhereItIsNews) {
  std::vector<std::string> listed(400);
  for (int i = 0; i < 400; ++i) listed[i] = "site-" + std::to_string(i) + "@0123abcd";
  for (auto& [name, host] : hosts_) host.relay->set_region(listed, {});
  hosts_["site-7"].relay->set_region({"site-7@0123abcd"}, {});
  carry_out({.skips = {"cut"}});
  const std::uint64_t packets = office_.received();
  carry_out({.give = hold("office"), .skips = {"cut"}});
  EXPECT_LE(office_.received() - packets, 4 * kSites);
  const auto regions = region_.regions();
  ASSERT_EQ(regions.size(), kSites);
  for (const auto& [site, lists] : regions)
    EXPECT_THAT(lists, ElementsAre(testing::Pointee(testing::SizeIs(site == "site-7" ? 1 : 400))));
}

// An order is seldom saved by its first report, so the second request decides how long it takes.
TEST_F(ManySites, ASiteIsSoonAskedAgainHoweverManyAreSilent) {
  orders::Seeds seeds{{"site-0", {"site-0"}}};
  for (int i = 0; i < 400; ++i) seeds["cut-" + std::to_string(i)] = {"cut"};
  orders::Messenger large(seeds, office_);
  office_.plug(large);
  large.begin(board_.now(), {.give = hold("office")});
  EXPECT_TRUE(board_.run_until([&] { return large.findings().back().durable(); }, 100ms));
  office_.unplug();
}

}  // namespace
}  // namespace leash::relay
