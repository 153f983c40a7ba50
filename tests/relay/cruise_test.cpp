#include "relay/timing/cruise.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "relay/timings.h"

namespace leash::relay {
namespace {

class CruiseTest : public testing::Test {
 protected:
  [[nodiscard]] RobotTiming timing() const {
    RobotTiming timing;
    timing.on_heartbeat(Instant(), 0, profile_);
    return timing;
  }

  // The frames between calls, for the stride that gains most from each.
  [[nodiscard]] int stride(const Latency& latency, double queued_s = 0) const {
    const auto all = cruises(timing(), latency, queued_s);
    if (all.empty()) return 0;
    const Cruise best = std::ranges::max(all, {}, &Cruise::gain);
    return static_cast<int>(std::lround(best.period_s / timing().frame_period_s()));
  }

  wire::Profile profile_ = usual_profile();
};

TEST_F(CruiseTest, JoinedLeasesReachTopSpeed) {
  const Cruise cruise = cruise_at(timing(), steady_latency(0.25), 0, 0.2);
  EXPECT_NEAR(cruise.speed(), 1, 1e-6);
  EXPECT_NEAR(cruise.top_gain, 0.2, 1e-6);
  EXPECT_NEAR(cruise.chance, 1, 1e-6);
  EXPECT_LT(cruise.first_gain, cruise.gain / 3);
  // A third of a metre goes to gathering speed, and an eighth comes back in the stop.
  EXPECT_NEAR(cruise.metre_calls, 6, 0.2);
}

TEST_F(CruiseTest, StridesLengthenWithFasterServers) {
  EXPECT_EQ(stride(usual_latency(0.40)), 1);
  EXPECT_EQ(stride(usual_latency(0.35)), 2);
  EXPECT_EQ(stride(usual_latency(0.29)), 3);
  EXPECT_EQ(stride(usual_latency(0.23)), 4);
  EXPECT_EQ(stride(usual_latency(0.16)), 5);
}

TEST_F(CruiseTest, StridesShortenIfLostSpeedIsSlowToRegain) {
  EXPECT_EQ(stride(usual_latency(0.305)), 3);
  profile_.set_max_accel_um_s2(400'000);
  EXPECT_EQ(stride(usual_latency(0.305)), 2);
}

TEST_F(CruiseTest, StridesShortenWithAQueueOrASlowDisk) {
  EXPECT_EQ(stride(usual_latency(0.29), 0.06), 2);
  profile_.set_sync_us(67'000);
  EXPECT_EQ(stride(usual_latency(0.29)), 2);
}

TEST_F(CruiseTest, LongLeasesAreAboutJoined) {
  profile_.set_expire_after_us(1'500'000);
  EXPECT_NEAR(stride(usual_latency(0.35)), 17, 1);
}

TEST_F(CruiseTest, AFastCamerasStridesAreTriedFarEnoughApartToDiffer) {
  profile_.set_frame_period_us(1'000);
  EXPECT_NEAR(stride(usual_latency(0.35)), 133, 25);
}

TEST_F(CruiseTest, AModelThatIsNeverInTimeHasNoStride) {
  EXPECT_TRUE(cruises(timing(), usual_latency(0.8), 0).empty());
}

}  // namespace
}  // namespace leash::relay
