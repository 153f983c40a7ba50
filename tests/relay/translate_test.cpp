#include "relay/plans/translate.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <initializer_list>
#include <limits>
#include <optional>

#include "rig/test_server.h"

namespace leash::relay {
namespace {

using testing::ElementsAre;
using wire::ModelOutput;

ModelOutput output_of(ModelOutput::Kind kind, std::initializer_list<float> values) {
  ModelOutput output = rig::straight_ahead();
  output.set_kind(kind);
  output.mutable_values()->Assign(values.begin(), values.end());
  return output;
}

std::optional<wire::Plan> translated(const ModelOutput& output) {
  wire::Profile robot;
  robot.set_max_speed_um_s(1'000'000);
  robot.set_max_turn_rate_urad_s(1'500'000);
  wire::Plan plan;
  return translate(output, robot, plan) ? std::optional(plan) : std::nullopt;
}

TEST(Translate, ScalesVelocitiesToTheRobotsUnits) {
  ModelOutput output = output_of(ModelOutput::VELOCITIES, {50, -1, -100, 3});
  output.set_linear_scale(0.01F);
  output.set_angular_scale(0.5F);
  const wire::Plan plan = translated(output).value();
  EXPECT_EQ(plan.step_us(), 100'000);
  EXPECT_THAT(plan.linear_um_s(), ElementsAre(500'000, -1'000'000));
  EXPECT_THAT(plan.angular_urad_s(), ElementsAre(-500'000, 1'500'000));
}

TEST(Translate, WaypointsBecomeTheVelocitiesThatReachThem) {
  const wire::Plan plan =
      translated(output_of(ModelOutput::WAYPOINTS, {0.05F, 0, 0.15F, 0, 0.15F, 0})).value();
  EXPECT_THAT(plan.linear_um_s(), ElementsAre(500'000, 1'000'000, 0));
  EXPECT_THAT(plan.angular_urad_s(), ElementsAre(0, 0, 0));
}

TEST(Translate, AShortSlowPathDrivesToItsEndAndNoiseAfterAStopDoesNot) {
  const auto slow =
      output_of(ModelOutput::WAYPOINTS, {.009F, 0, .018F, 0, .027F, 0, .036F, 0, .045F, 0});
  EXPECT_THAT(translated(slow).value().linear_um_s(), testing::Each(90'000));
  const wire::Plan stops =
      translated(output_of(ModelOutput::WAYPOINTS,
                           {.06F, 0, .12F, 0, .123F, .003F, .118F, -.002F, .122F, .003F}))
          .value();
  EXPECT_THAT(stops.linear_um_s(), ElementsAre(600'000, 600'000, 0, 0, 0));
  EXPECT_THAT(stops.angular_urad_s(), ElementsAre(testing::_, testing::_, 0, 0, 0));
}

TEST(Translate, AWaypointBehindTheRobotTurnsItOnTheSpot) {
  const wire::Plan plan = translated(output_of(ModelOutput::WAYPOINTS, {-0.05F, -0.01F})).value();
  EXPECT_THAT(plan.linear_um_s(), ElementsAre(0));
  EXPECT_THAT(plan.angular_urad_s(), ElementsAre(-1'500'000));
}

TEST(Translate, NanOrInfinityInAnyFieldRefusesTheWholeOutput) {
  constexpr float kInfinity = std::numeric_limits<float>::infinity();
  for (const auto kind : {ModelOutput::VELOCITIES, ModelOutput::WAYPOINTS}) {
    const ModelOutput good = output_of(kind, {0.05F, 0, 0.1F, 0});
    ASSERT_TRUE(translated(good));
    for (const float bad : {std::numeric_limits<float>::quiet_NaN(), kInfinity, -kInfinity}) {
      for (int i = 0; i < good.values_size(); ++i) {
        ModelOutput output = good;
        output.set_values(i, bad);
        EXPECT_FALSE(translated(output)) << bad << " at " << i;
      }
      ModelOutput output = good;
      output.set_linear_scale(bad);
      EXPECT_FALSE(translated(output));
      output = good;
      output.set_angular_scale(bad);
      EXPECT_EQ(translated(output).has_value(), kind == ModelOutput::WAYPOINTS);  // They have none.
    }
  }
}

TEST(Translate, RefusesAMalformedOutput) {
  EXPECT_FALSE(translated(output_of(ModelOutput::VELOCITIES, {})));
  EXPECT_FALSE(translated(output_of(ModelOutput::VELOCITIES, {1, 0, 1})));
  EXPECT_FALSE(translated(output_of(static_cast<ModelOutput::Kind>(7), {1, 0})));
  ModelOutput output = rig::straight_ahead();
  output.mutable_values()->Resize(200, 0);
  EXPECT_TRUE(translated(output));
  output.mutable_values()->Resize(202, 0);
  EXPECT_FALSE(translated(output));
  output = rig::straight_ahead();
  output.clear_step_us();
  EXPECT_FALSE(translated(output));
}

TEST(Translate, RefusesWhatIsOutsideTheEnvelopeAndClampsNothing) {
  EXPECT_FALSE(translated(output_of(ModelOutput::VELOCITIES, {1, 0, 1.001F, 0})));
  EXPECT_FALSE(translated(output_of(ModelOutput::VELOCITIES, {0, -1.501F})));
  EXPECT_FALSE(translated(output_of(ModelOutput::WAYPOINTS, {0.101F, 0})));
}

}  // namespace
}  // namespace leash::relay
