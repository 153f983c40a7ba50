#include "relay/timing/gain.h"

#include <gtest/gtest.h>

#include "relay/timing/outlook.h"
#include "relay/timings.h"

namespace leash::relay {
namespace {

constexpr Ramps kRamps{.accel = 2, .brake = 4};
constexpr Window kWindow{.captured_s = 0, .last_start_s = 0.48, .ends_s = 0.5};
constexpr double kAfterAJolt = 0.89;

// Its plan starts on the tick at 0.3 s, and drives for 0.2 s.
Attempt sure_attempt() { return {kWindow, 0, steady_latency(0.29)}; }

void expect_sure(const Gain& gain, double distance, double speed) {
  EXPECT_NEAR(gain.chance, 1, 1e-6);
  EXPECT_NEAR(gain.distance, distance, 1e-6);
  EXPECT_NEAR(gain.speed, speed, 1e-6);
}

TEST(Gain, AJoinedLeaseAtTopSpeedAddsTheTimeByWhichItIsLonger) {
  expect_sure(expect_gain(kRamps, {0.36, 1}, sure_attempt()), 0.14, 1);
}

TEST(Gain, SpeedThatIsGatheredAlsoLengthensTheStop) {
  // From 0.5 to 0.9 in 0.2 s. Then it stops in 0.81 / 8, in place of 0.25 / 8.
  expect_sure(expect_gain(kRamps, {0.3, 0.5}, sure_attempt()), 0.14 + 0.07, 0.9);
}

TEST(Gain, AGapCostsSpeedAndAJolt) {
  // It brakes to 0.6 in the gap, and is back at 1 as the lease ends.
  expect_sure(expect_gain(kRamps, {0.2, 1}, sure_attempt()), (0.16 + 0.08) * kAfterAJolt, 1);
}

TEST(Gain, AStartFromRestAddsLittle) {
  expect_sure(expect_gain(kRamps, {-5, 1}, sure_attempt()), (0.04 + 0.02) * kAfterAJolt, 0.4);
}

TEST(Gain, AHopelessFrameAddsNothing) {
  const Gain late = expect_gain(kRamps, {0.3, 1}, {kWindow, 0.3, usual_latency(0.35)});
  EXPECT_EQ(late.chance, 0);
  EXPECT_EQ(late.distance, 0);
  EXPECT_EQ(expect_gain(kRamps, {0.5, 1}, sure_attempt()).distance, 0) << "already leased";
}

TEST(Gain, IsAMeanOverTheModelsTimes) {
  const Window window{.captured_s = 0, .last_start_s = 0.48, .ends_s = 1};
  const Gain gain = expect_gain(kRamps, {0.6, 1}, {window, 0, usual_latency(0.48)});
  EXPECT_NEAR(gain.chance, 0.49, 1e-6);
  EXPECT_NEAR(gain.distance, 0.49 * 0.4, 1e-6);
}

TEST(Gain, FadesAsACallGoesUnanswered) {
  const Attempt attempt{kWindow, 0, usual_latency(0.35)};
  const double in_time = attempt.latency.within(0.48);
  EXPECT_NEAR(expect_gain(kRamps, {0.3, 1}, attempt, 0.35).chance, (in_time - 0.49) / 0.51, 0.01);
  EXPECT_EQ(expect_gain(kRamps, {0.3, 1}, attempt, 0.48).chance, 0);
}

TEST(Gain, ARetryCountsOnlyIfTheWindowHasRoomForIt) {
  const Attempt quick{kWindow, 0, steady_latency(0.1)};
  EXPECT_FLOAT_EQ(gain_of_retry(kRamps, {0.3, 1}, quick, 0.05).distance, 0.2);
  EXPECT_EQ(gain_of_retry(kRamps, {0.3, 1}, sure_attempt(), 0.05).distance, 0);
}

TEST(Outlook, NoLeaseIsRestAtTheTimeAsked) {
  for (const double time_s : {-1e6, 0.0, 1e6}) {
    const Forecast forecast = Outlook().forecast(kRamps, time_s);
    EXPECT_EQ(forecast.likeliest().ends_s, time_s);
    EXPECT_EQ(forecast.likeliest().speed, 0);
  }
}

TEST(Outlook, PlansThatJoinGatherSpeed) {
  Outlook outlook;
  outlook.grant(kRamps, kWindow, 0.29);
  EXPECT_FLOAT_EQ(outlook.held->lease.speed, 0.4);
  outlook.grant(kRamps, {0.2, 0.68, 0.7}, 0.45);
  EXPECT_EQ(outlook.held->captured_s, 0.2);
  EXPECT_EQ(outlook.held->lease.ends_s, 0.7);
  EXPECT_FLOAT_EQ(outlook.held->lease.speed, 0.8);
}

TEST(Outlook, CountsOnACallUntilItIsOverdue) {
  const Outlook outlook{.held = Outlook::Held{-0.14, {0.36, 1}},
                        .flights = {{.attempt = sure_attempt()}}};
  EXPECT_EQ(outlook.forecast(kRamps, 0.1).likeliest().ends_s, 0.5);
  EXPECT_EQ(outlook.forecast(kRamps, 0.4).likeliest().ends_s, 0.36);
}

TEST(Outlook, EndsEveryLeaseByAGivenTime) {
  Outlook outlook{.held = Outlook::Held{-0.14, {0.36, 1}},
                  .flights = {{.attempt = sure_attempt()}}};
  outlook.end_by(0.33);
  EXPECT_EQ(outlook.forecast(kRamps, 0.1).likeliest().ends_s, 0.33);
}

TEST(Forecast, ASecondCallIsWorthWhatTheFirstMayMiss) {
  const Window window{.captured_s = 0, .last_start_s = 0.48, .ends_s = 1};
  Forecast forecast({0.6, 1});
  const Attempt first{window, 0, usual_latency(0.48)};
  forecast.add(first, forecast.gain(kRamps, first));
  EXPECT_NEAR(forecast.gain(kRamps, {window, 0, steady_latency(0.1)}).distance, 0.51 * 0.4, 1e-6);
}

TEST(Forecast, LosesNoChanceHoweverManyCallsAreUnderWay) {
  Forecast forecast({0.6, 1});
  for (int call = 0; call < 32; ++call) {
    const Attempt attempt{{0, 0.48, 1 + call * kTickS}, 0, usual_latency(0.48)};
    forecast.add(attempt, forecast.gain(kRamps, attempt));
  }
  EXPECT_NEAR(forecast.gain(kRamps, {{0, 0.48, 2}, 0, steady_latency(0.1)}).chance, 1, 1e-6);
}

}  // namespace
}  // namespace leash::relay
