#include "relay/timing/cruise.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "relay/timing/predictor.h"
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

  // The frames between calls, for the cruise that gains most from each.
  [[nodiscard]] int stride(const Latency& latency, double queued_s = 0) const {
    const Cruises all = cruises(timing(), {latency, queued_s});
    if (all.empty()) return 0;
    return static_cast<int>(std::lround(all.front().period_s / timing().frame_period_s()));
  }

  wire::Profile profile_ = usual_profile();
};

TEST_F(CruiseTest, AFrameIsTheMoreUrgentTheMoreItsRobotWouldLoseByWaitingForTheNext) {
  // Its plan would start at about 0.22 s, and the next frame's at 0.28.
  const auto of = [&](Lease last, double waited_s = 0) {
    return urgency(timing(), last, {usual_latency(0.2)}, 0, timing().uplink_s() + waited_s);
  };
  const double gathers_speed = of({0.22, 0.5});
  const double cruises = of({0.22, 1});
  const double stands = of({-5, 1});
  const double has_time = of({0.35, 1});
  EXPECT_GT(gathers_speed, std::max(cruises, stands) + 0.02);
  EXPECT_NEAR(stands, 0, 0.02);
  EXPECT_LT(has_time, std::min(cruises, stands) - 0.02);
  EXPECT_LT(of({0.22, 0.5}, 0.02), gathers_speed) << "a frame that has waited is worth less";
}

TEST_F(CruiseTest, LikeRobotsShareOnePredictionForAMoment) {
  const Instant now(1h);
  const Service service{usual_latency(0.25)};
  Predictor predictor;
  const auto is_worked_out = [&](Instant at, std::uint32_t camera_us) {
    profile_.set_camera_us(camera_us);
    const std::uint64_t before = predictor.worked_out();
    EXPECT_FALSE(predictor.predict(at, timing(), service, true).empty());
    return predictor.worked_out() > before;
  };
  EXPECT_TRUE(is_worked_out(now, 0));
  EXPECT_FALSE(is_worked_out(now, 500));
  EXPECT_TRUE(is_worked_out(now, 40'000));
  EXPECT_TRUE(is_worked_out(now + 1s, 0));
}

TEST_F(CruiseTest, PredictionsRunOutUntilLaterTurnsAndUrgentOnesLast) {
  Predictor predictor;
  for (int robot = 0; robot < 1000 && predictor.can_afford(false); ++robot) {
    predictor.predict(Instant(1h), timing(), {usual_latency(0.25)}, true);
  }
  EXPECT_FALSE(predictor.can_afford(false));
  EXPECT_TRUE(predictor.can_afford(true));
  predictor.refill();
  EXPECT_TRUE(predictor.can_afford(false));
}

TEST_F(CruiseTest, JoinedLeasesReachTopSpeed) {
  const Cruises all = cruises(timing(), {steady_latency(0.25)});
  const auto joined = std::ranges::find_if(all, [](auto& each) { return each.period_s < 0.21; });
  ASSERT_NE(joined, all.end());
  const Cruise& cruise = *joined;
  EXPECT_NEAR(cruise.period_s, 3 * 0.066667, 1e-6);
  EXPECT_NEAR(cruise.gain, 0.2, 1e-6);
  EXPECT_NEAR(cruise.chance, 1, 1e-6);
  // A third of a metre goes to gathering speed. An eighth comes back in the stop, and the first
  // lease is a fifth longer than the others.
  EXPECT_NEAR(cruise.metre_calls, 5.8, 0.2);
}

TEST_F(CruiseTest, StridesLengthenWithFasterServers) {
  EXPECT_EQ(stride(usual_latency(0.40)), 1);
  EXPECT_EQ(stride(usual_latency(0.35)), 2);
  EXPECT_EQ(stride(usual_latency(0.29)), 3);
  EXPECT_EQ(stride(usual_latency(0.23)), 4);
  EXPECT_EQ(stride(usual_latency(0.18)), 5);
  EXPECT_EQ(stride(usual_latency(0.16)), 6);
}

TEST_F(CruiseTest, StridesShortenIfLostSpeedIsSlowToRegain) {
  EXPECT_EQ(stride(usual_latency(0.305)), 3);
  profile_.set_max_accel_um_s2(400'000);
  EXPECT_EQ(stride(usual_latency(0.305)), 2);
}

TEST_F(CruiseTest, StridesShortenWithAQueueOrASlowDisk) {
  EXPECT_EQ(stride(usual_latency(0.315)), 3);
  EXPECT_EQ(stride(usual_latency(0.315), 0.03), 2);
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

TEST_F(CruiseTest, MoreHasteBuysSpeedWithDenserCalls) {
  const Cruises all = cruises(timing(), {usual_latency(0.35)});
  EXPECT_LT(all.back().period_s, all.front().period_s);
  EXPECT_LT(all.back().gain, all.front().gain);
  EXPECT_GT(all.back().speed(), all.front().speed());
}

TEST_F(CruiseTest, AModelThatIsNeverInTimeHasNoStride) {
  EXPECT_TRUE(cruises(timing(), {usual_latency(0.8)}).empty());
}

}  // namespace
}  // namespace leash::relay
