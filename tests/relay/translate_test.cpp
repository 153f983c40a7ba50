#include "relay/plans/translate.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <initializer_list>
#include <limits>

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

wire::Profile usual_robot() {
  wire::Profile robot;
  robot.set_expire_after_us(500'000);
  robot.set_max_speed_um_s(1'000'000);
  robot.set_max_turn_rate_urad_s(1'500'000);
  return robot;
}

Result<wire::Plan> translated(const ModelOutput& output, const wire::Profile& robot = usual_robot(),
                              Onset onset = {}) {
  wire::Plan plan;
  plan.set_slowed(7);  // A relay uses one message for all its plans.
  return translate(output, robot, plan, onset).map([&] { return plan; });
}

double metres_from(double age_s, const wire::Plan& plan) {
  const double step_s = plan.step_us() / 1e6;
  double metres = 0;
  for (int i = 0; i < plan.linear_um_s_size(); ++i) {
    metres += plan.linear_um_s(i) / 1e6 * std::clamp((i + 1) * step_s - age_s, 0.0, step_s);
  }
  return metres;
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

TEST(Translate, SlowsAPlanThatIsALittleTooFastAlongItsPathAndSaysSo) {
  const wire::Plan plan =
      translated(output_of(ModelOutput::VELOCITIES, {0.5F, 1, -1.25F, 0.5F, 0, -1.75F})).value();
  EXPECT_EQ(plan.slowed(), 1.25);
  EXPECT_EQ(plan.step_us(), 125'000);
  EXPECT_THAT(plan.linear_um_s(), ElementsAre(400'000, -1'000'000, 0));
  EXPECT_THAT(plan.angular_urad_s(), ElementsAre(800'000, 400'000, -1'400'000));
  EXPECT_EQ(translated(output_of(ModelOutput::VELOCITIES, {0, 1.875F}))->slowed(), 1.25);
  EXPECT_EQ(translated(output_of(ModelOutput::VELOCITIES, {1.000001F, 1.5F}))->slowed(), 0);

  const wire::Plan path =
      translated(output_of(ModelOutput::WAYPOINTS, {0.125F, 0, 0.25F, 0, 0.3F, 0, 0.4F, 0}))
          .value();
  EXPECT_EQ(path.slowed(), 1.25);
  EXPECT_NEAR(metres_from(0, path), 0.4, 1e-5);
}

TEST(Translate, RefusesWhatIsBeyondTheToleranceAndNamesTheStep) {
  const auto complaint = [](const ModelOutput& output) {
    return translated(output).error().message;
  };
  EXPECT_EQ(complaint(output_of(ModelOutput::VELOCITIES, {1, 0, 1.251F, 0})),
            "step 1 has 1.251 m/s, and max_speed is 1; model.output.tolerance allows 1.25");
  EXPECT_EQ(
      complaint(output_of(ModelOutput::VELOCITIES, {0, -1.876F})),
      "step 0 has -1.876 rad/s, and max_turn_rate is 1.5; model.output.tolerance allows 1.875");
  EXPECT_FALSE(translated(output_of(ModelOutput::WAYPOINTS, {0, 0.126F})));
}

TEST(Translate, WithNoToleranceNothingIsSlowed) {
  for (ModelOutput output : {output_of(ModelOutput::VELOCITIES, {1, 0, 1.001F, 0}),
                             output_of(ModelOutput::VELOCITIES, {0, -1.501F}),
                             output_of(ModelOutput::WAYPOINTS, {0.101F, 0})}) {
    EXPECT_TRUE(translated(output));
    for (const float none : {0.0F, -1.0F, NAN}) {
      output.set_tolerance(none);
      EXPECT_FALSE(translated(output));
    }
  }
}

TEST(Translate, AStepThatNoLeaseReachesCostsNothingUnlessItIsNonsense) {
  wire::Profile robot = usual_robot();
  robot.set_expire_after_us(100'000);
  ModelOutput output = output_of(ModelOutput::VELOCITIES, {1, 0, 2, 1});
  const wire::Plan plan = translated(output, robot).value();
  EXPECT_EQ(plan.slowed(), 0);
  EXPECT_THAT(plan.linear_um_s(), ElementsAre(1'000'000, 1'000'000));
  EXPECT_THAT(plan.angular_urad_s(), ElementsAre(0, 500'000));
  for (const float nonsense : {3.0F, NAN}) {
    EXPECT_FALSE(translated(output_of(ModelOutput::VELOCITIES, {1, 0, nonsense, 0}), robot));
  }
  robot.set_expire_after_us(100'001);
  EXPECT_FALSE(translated(output, robot));
}

TEST(Translate, ASteeredBaseIsNotAskedToTurnOnTheSpot) {
  wire::Profile robot = usual_robot();
  robot.set_min_radius_um(800'000);
  const wire::Plan round =
      translated(output_of(ModelOutput::WAYPOINTS, {-0.04F, -0.03F}), robot).value();
  EXPECT_THAT(round.linear_um_s(), ElementsAre(500'000));
  EXPECT_THAT(round.angular_urad_s(), ElementsAre(-625'000));
  EXPECT_TRUE(translated(output_of(ModelOutput::VELOCITIES, {0.8F, 1.05F, 0.001F, 0.02F}), robot));
  EXPECT_EQ(translated(output_of(ModelOutput::VELOCITIES, {1, 0, 0.1F, 1}), robot).error().message,
            "step 1 turns on a radius of 0.1 m, and min_turn_radius_m is 0.8");
}

TEST(Translate, AnArcOfWaypointsIsSlowedToTheTurnRateAndDroppedIfTooTight) {
  ModelOutput arc = output_of(ModelOutput::WAYPOINTS, {});
  for (int nth = 1; nth <= 20; ++nth) {  // A radius of 1.5 m, at 0.5 m/s.
    arc.add_values(static_cast<float>(1.5 * std::sin(nth / 30.0)));
    arc.add_values(static_cast<float>(1.5 * (1 - std::cos(nth / 30.0))));
  }
  wire::Profile robot = usual_robot();
  EXPECT_EQ(translated(arc, robot).value().slowed(), 0);
  robot.set_max_turn_rate_urad_s(200'000);
  const wire::Plan plan = translated(arc, robot).value();
  EXPECT_NEAR(plan.slowed() * plan.linear_um_s(0), 500'000, 100);
  EXPECT_THAT(plan.slowed(), testing::AllOf(testing::Gt(1.66), testing::Lt(2.5)));
  EXPECT_NEAR(1.0 * plan.linear_um_s(0) / plan.angular_urad_s(0), 1.5, 0.03);
  robot.set_min_radius_um(3'000'000);
  const Result<wire::Plan> tight = translated(arc, robot);
  ASSERT_FALSE(tight);
  EXPECT_EQ(tight.error().message,
            "the path turns on a radius of 1.49 m, and min_turn_radius_m is 3");
}

TEST(Translate, NoToleranceLetsASteeredBaseDriveAnotherPath) {
  wire::Profile robot = usual_robot();
  robot.set_min_radius_um(2'000'000);
  for (const float tolerance : {0.25F, 1.2F}) {
    const auto drives = [&](float v, float w) {
      ModelOutput output = output_of(ModelOutput::VELOCITIES, {v, w});
      output.set_tolerance(tolerance);
      return translated(output, robot).has_value();
    };
    EXPECT_TRUE(drives(1, 0.66F));
    EXPECT_FALSE(drives(1, 0.67F));
    EXPECT_FALSE(drives(0.2F, -0.45F));
    EXPECT_TRUE(drives(0, 0.09F));
    EXPECT_FALSE(drives(0, 0.11F));
  }
}

TEST(Translate, ASteeredBaseDrivesNoCircleForAPathThatStopsNearby) {
  wire::Profile robot = usual_robot();
  robot.set_min_radius_um(800'000);
  const auto back = [](float first_m, float second_m) {
    return output_of(ModelOutput::WAYPOINTS, {-first_m, 0, -second_m, 0, -second_m, 0});
  };
  EXPECT_EQ(metres_from(0, translated(back(0.04F, 0.05F), robot).value()), 0);
  ModelOutput further = back(0.1F, 0.2F);
  EXPECT_TRUE(translated(further));
  EXPECT_FALSE(translated(further, robot));
  wire::NamedValue& done = *further.add_named();
  done.set_name("done");
  done.set_value(1);
  EXPECT_EQ(metres_from(0, translated(further, robot).value()), 0);
}

TEST(Translate, APathThatIsOverWhenItArrivesDrivesNoMoreThanIsLeftOfIt) {
  constexpr double kAgeS = 0.375;
  ModelOutput output = output_of(ModelOutput::WAYPOINTS, {0.05F, 0, 0.1F, 0});
  for (int i = 0; i < 18; ++i) output.MergeFrom(output_of(ModelOutput::WAYPOINTS, {0.15F, 0}));
  const auto drives_m = [&](double robot_m_s) {
    return metres_from(kAgeS, translated(output, usual_robot(), {kAgeS, robot_m_s}).value());
  };
  EXPECT_GT(drives_m(0), 0.07);
  EXPECT_NEAR(drives_m(0.2), 0.15 - 0.2 * kAgeS, 1e-4);
  EXPECT_EQ(drives_m(0.5), 0);
  EXPECT_EQ(drives_m(INFINITY), 0);
}

TEST(Translate, AStandingRobotIsMovedByAShortPathOfAnyLength) {
  constexpr double kAgeS = 0.375;
  for (const int apart_ms : {100, 250}) {
    for (int mm = 25; mm < 1000; mm += 5) {
      ModelOutput output = output_of(ModelOutput::WAYPOINTS, {});
      output.set_step_us(1000 * apart_ms);
      for (int nth = 1; nth <= 12; ++nth) {
        output.add_values(static_cast<float>(std::min(mm, nth * apart_ms)) / 1000);
        output.add_values(0);
      }
      const wire::Plan plan = translated(output, usual_robot(), {kAgeS, 0}).value();
      EXPECT_GE(plan.linear_um_s(4), mm < 50 ? 20'000 : 40'000)
          << mm << " mm, " << apart_ms << " ms apart";
    }
  }
}

}  // namespace
}  // namespace leash::relay
