// What a relay makes of its servers' word that they reach another better.
#include "relay/cluster/supply.h"

#include <gtest/gtest.h>

namespace leash::relay {
namespace {

class Supplies : public testing::Test {
 protected:
  void run_for(Duration time, Duration detour, bool backed_up, std::uint32_t robots) {
    wire::Census census;
    census.set_robots(robots);
    for (const Instant end = now_ + time; now_ < end; now_ += 100ms) {
      supply_.on_offer(detour, backed_up);
      supply_.review(now_, census, 0, false);
    }
  }

  Instant now_{1h};
  Supply supply_;
};

TEST_F(Supplies, ASlowPathIsForgivenAsSoonAsItMends) {
  run_for(5s, 120ms, false, 16);
  EXPECT_TRUE(supply_.poor());
  EXPECT_EQ(supply_.detour(), 120ms);
  run_for(5s, 0ms, false, 0);
  EXPECT_FALSE(supply_.poor());
  EXPECT_EQ(supply_.detour(), 0ms);
}

TEST_F(Supplies, OneThatItsOwnRobotsFilledKeepsItsLowPlaceForAMinuteAndIsNoDetour) {
  run_for(5s, 120ms, true, 16);
  EXPECT_EQ(supply_.detour(), 0ms);
  run_for(55s, 0ms, false, 0);
  EXPECT_TRUE(supply_.poor());
  EXPECT_EQ(supply_.detour(), 0ms);
  run_for(10s, 0ms, false, 0);
  EXPECT_FALSE(supply_.poor());
}

}  // namespace
}  // namespace leash::relay
