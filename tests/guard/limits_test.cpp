#include "guard/limits.h"

#include <gtest/gtest.h>

#include <string_view>

namespace leash::guard {
namespace {

std::string_view blamed(const Limits& limits) {
  return find_bad_limit(limits).value_or(BadLimit{"none"}).key;
}

TEST(Limits, TheDefaultsAreGood) { EXPECT_EQ(blamed({}), "none"); }

TEST(Limits, EachNegativeOrZeroLimitIsNamed) {
  for (const std::int32_t bad : {-1, 0}) {
    EXPECT_EQ(blamed({.accept_within = Duration(bad)}), "accept_within_ms");
    EXPECT_EQ(blamed({.expire_after = Duration(bad)}), "expire_after_ms");
    EXPECT_EQ(blamed({.linear = {bad, 50, 50}}), "max_speed");
    EXPECT_EQ(blamed({.linear = {1, bad, 50}}), "max_accel");
    EXPECT_EQ(blamed({.linear = {1, 50, bad}}), "brake");
    EXPECT_EQ(blamed({.angular = {bad, 50, 50}}), "max_turn_rate");
    EXPECT_EQ(blamed({.angular = {1, bad, 50}}), "max_turn_accel");
    EXPECT_EQ(blamed({.angular = {1, 50, bad}}), "turn_brake");
  }
  EXPECT_EQ(blamed({.base = timing_out(-1us)}), "base_timeout_ms");
  EXPECT_EQ(blamed({.stop_within_um = -1}), "stop_within_m");
}

TEST(Limits, ARateMustChangeTheSpeedInOneTick) {
  EXPECT_EQ(blamed({.linear = {1, 50, 50}, .angular = {1, 50, 50}}), "none");
  EXPECT_EQ(blamed({.linear = {1, 49, 50}}), "max_accel");
  EXPECT_EQ(blamed({.angular = {1, 50, 49}}), "turn_brake");
}

TEST(Limits, NoStopMayTightenASteeredBasesTurn) {
  const AxisLimits turns{1'000'000, 1'000'000, 8'000'000};
  EXPECT_EQ(blamed({.angular = turns, .min_radius_um = 500'000}), "none");
  EXPECT_EQ(blamed({.angular = turns, .min_radius_um = 499'999}), "min_turn_radius_m");
  EXPECT_EQ(blamed({.min_radius_um = -1}), "min_turn_radius_m");
  EXPECT_EQ(blamed({.stop_within_um = 1, .min_radius_um = 800'000}), "stop_within_m");
}

TEST(Limits, AgesHaveCeilings) {
  EXPECT_EQ(blamed({.accept_within = 500ms + 1us}), "accept_within_ms");
  EXPECT_EQ(blamed({.expire_after = 2000ms}), "none");
  EXPECT_EQ(blamed({.expire_after = 2000ms + 1us}), "expire_after_ms");
  EXPECT_EQ(blamed({.expire_after = 20ms}), "none");
  EXPECT_EQ(blamed({.expire_after = 20ms - 1us}), "expire_after_ms");
}

TEST(Limits, EitherAxisMustStopWithin260Ms) {
  EXPECT_EQ(blamed({.linear = {1'040'000, 50, 4'000'000}}), "none");
  EXPECT_EQ(blamed({.linear = {1'040'001, 50, 4'000'000}}), "brake");
  EXPECT_EQ(blamed({.angular = {1'560'000, 50, 6'000'000}}), "none");
  EXPECT_EQ(blamed({.angular = {1'560'001, 50, 6'000'000}}), "turn_brake");
}

TEST(Limits, ABasesTimeoutCountsAgainstTheStopAndTheLease) {
  EXPECT_EQ(blamed({.base = timing_out(40ms - 1us)}), "base_timeout_ms");
  EXPECT_EQ(blamed({.base = timing_out(40ms)}), "none");
  EXPECT_EQ(blamed({.base = timing_out(50ms)}), "none");
  EXPECT_EQ(blamed({.base = timing_out(50ms + 1us)}), "base_timeout_ms");
  EXPECT_EQ(blamed({.base = timing_out(500ms)}), "base_timeout_ms");  // A ROS base's default.
  EXPECT_EQ(blamed({.expire_after = 70ms, .base = timing_out(50ms)}), "none");
  EXPECT_EQ(blamed({.expire_after = 70ms - 1us, .base = timing_out(50ms)}), "base_timeout_ms");
}

TEST(Limits, OnlyABaseThatOnlyKnowsATimeoutRisesNoFasterThanItFalls) {
  Limits limits{.linear = {1, 900, 400}, .angular = {1, 300, 600}};
  limits.base.timeout = 50ms;
  EXPECT_EQ(without_deadlines(limits).linear.accel_per_s2, 400);
  EXPECT_EQ(without_deadlines(limits).angular.accel_per_s2, 300);
}

TEST(Limits, ItsTimeoutAndItsRampFromTopSpeedLeaveATickOfP3Unused) {
  const auto top_at = [](Duration timeout, std::int32_t max_um_s = 1'000'000) {
    return without_deadlines(
               {.linear = {max_um_s, 1'500'000, 4'000'000}, .base = {.timeout = timeout}})
        .top;
  };
  EXPECT_EQ(top_at(0ms), Limits().top);
  EXPECT_EQ(top_at(40ms), (Velocity{960'000, 1'440'000}));
  EXPECT_EQ(top_at(50ms), (Velocity{920'000, 1'380'000}));
  EXPECT_EQ(top_at(50ms, 920'000), (Velocity{kNoSpeedLimit, 1'380'000}));
  EXPECT_EQ(top_at(290ms), (Velocity{80'000, 120'000})) << "one step needs no time to spare";
  EXPECT_TRUE(without_deadlines({.base = {.timeout = 40ms}}).base.only_times_out());
}

}  // namespace
}  // namespace leash::guard
