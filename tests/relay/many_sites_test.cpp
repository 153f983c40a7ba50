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

}  // namespace
}  // namespace leash::relay
