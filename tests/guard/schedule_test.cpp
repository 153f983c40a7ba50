#include "guard/schedule.h"

#include <gtest/gtest.h>

#include <fstream>
#include <random>
#include <string>
#include "guard/fixtures.h"

namespace leash::guard {
namespace {

const Steps kAhead{kFlatOut};

std::optional<Schedule> from_tick(Tick first, const Limits& limits = {},
                                  Instant captured = kGrid.origin, const Steps& steps = kAhead) {
  return make_schedule(limits, kGrid, steps.plan(1), captured, first, {});
}

TEST(TickGrid, RoundsDownOnBothSidesOfItsOrigin) {
  EXPECT_EQ(kGrid.tick_at(kGrid.origin + 20ms - 1us), 0);
  EXPECT_EQ(kGrid.tick_at(kGrid.origin + 20ms), 1);
  EXPECT_EQ(kGrid.tick_at(kGrid.origin - 1us), -1);
  EXPECT_EQ(kGrid.tick_at(kGrid.origin - 20ms), -1);
}

TEST(Schedule, RampsUpThenBrakesToRest) {
  const Schedule schedule = from_tick(20).value();
  EXPECT_EQ(schedule.brake_tick, 25);
  EXPECT_EQ(schedule.at(20), (Velocity{30'000, 45'000}));
  EXPECT_EQ(schedule.at(24), (Velocity{150'000, 225'000}));
  EXPECT_EQ(schedule.at(25), (Velocity{70'000, 105'000}));
  EXPECT_EQ(schedule.rest_tick, 26);
  EXPECT_EQ(schedule.at(26), Velocity{});
  EXPECT_EQ(schedule.at(10'000), Velocity{});
}

TEST(Schedule, ASteeredBaseRisesOnThePlansCurveOrElseOnItsTightest) {
  const auto first = [](Velocity wanted) {
    return from_tick(20, {.min_radius_um = 800'000}, kGrid.origin, Steps(wanted)).value().at(20);
  };
  EXPECT_EQ(first({600'000, 600'000}), (Velocity{30'000, 30'000}));
  EXPECT_EQ(first({-600'000, -900'000}), (Velocity{-30'000, -37'500}));
  EXPECT_EQ(first({0, 900'000}), Velocity{});
}

TEST(Schedule, NoCommandOfAnyPlanIsTighterThanASteeredBaseCanTurn) {
  const Limits limits{.min_radius_um = 700'000};
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed): each run must be the same.
  const auto any = [&](int most) { return std::uniform_int_distribution(-most, most)(random); };
  Velocity from;
  for (int plan = 0; plan < 2000; ++plan) {
    const Steps steps({any(1'000'000), any(1'500'000)});
    const Schedule schedule =
        make_schedule(limits, kGrid, steps.plan(1), kGrid.origin + Duration(any(10'000)), 20, from,
                      {}, {.lapse = plan % 2 * 14ms})
            .value();
    for (Tick tick = 20; tick < schedule.rest_tick; ++tick) {
      const auto [v, w] = schedule.at(tick);
      ASSERT_LE(0.7 * std::abs(w), std::abs(v) + 2) << plan;
    }
    from = schedule.at(23);
  }
}

TEST(Blend, TheTickInWhichALeaseExpiresBrakesOnlyFromThen) {
  const Schedule schedule = from_tick(20, {}, kGrid.origin + 15ms).value();
  EXPECT_EQ(schedule.blend, 15ms);
  EXPECT_EQ(schedule.brake_tick, 25);
  EXPECT_EQ(schedule.at(25), (Velocity{130'000, 195'000}));
  EXPECT_EQ(schedule.at(26), (Velocity{50'000, 75'000}));
  EXPECT_EQ(from_tick(20, {}, kGrid.origin + 15ms, Steps({-1'000'000, 0})).value().at(25),
            (Velocity{-130'000, 0}));
}

TEST(Blend, NeedsAMillisecondAndTheFullBrake) {
  EXPECT_EQ(from_tick(20, {}, kGrid.origin + 1ms).value().blend, 1ms);
  EXPECT_EQ(from_tick(20, {}, kGrid.origin + 999us).value().blend, 0ms);
  EXPECT_EQ(from_tick(20, {.stop_within_um = 1}, kGrid.origin + 15ms).value().blend, 0ms);
  EXPECT_EQ(from_tick(20, {}, kGrid.origin + 15ms, Steps({})).value().blend, 0ms);
}

Schedule last_tick_of(Velocity wanted, Velocity from, SpeedLimit limit = {}) {
  return make_schedule({}, kGrid, Steps(wanted).plan(1), kGrid.origin + 15ms, 24, from, limit)
      .value();
}

TEST(Blend, IsNoFasterThanAPlanThatWasSlowing) {
  EXPECT_EQ(last_tick_of({870'000, -1}, kFlatOut).at(25), (Velocity{870'000, 1'260'000}));
  EXPECT_EQ(last_tick_of({-500'000, 500'000}, {100'000, 500'000}).at(25), (Velocity{0, 470'000}));
}

TEST(Blend, IsOnlyForASpeedThatIsUnderItsLimit) {
  EXPECT_EQ(last_tick_of(kFlatOut, {1'000'000, 0}, {900'000}).at(25).linear_um_s, 840'000);
  EXPECT_EQ(last_tick_of(kFlatOut, {1'000'000, 0}, {900'001}).at(25).linear_um_s, 900'000);
}

TEST(Schedule, SlackSlowsEachRiseAndNoBrake) {
  const Schedule schedule =
      make_schedule({}, kGrid, kAhead.plan(1), kGrid.origin, 20, {}, {}, {.slack = 5ms}).value();
  EXPECT_EQ(schedule.margins.slack, 5ms);
  EXPECT_EQ(schedule.at(20), (Velocity{22'500, 33'750}));
  EXPECT_EQ(schedule.at(24), (Velocity{112'500, 168'750}));
  EXPECT_EQ(schedule.at(25), (Velocity{32'500, 48'750}));
  // On a tight curve, it is the turn rate that sets the pace.
  const Steps tight({500'000, 1'500'000});
  const Schedule turning =
      make_schedule({}, kGrid, tight.plan(1), kGrid.origin, 20, {}, {}, {.slack = 5ms}).value();
  EXPECT_EQ(turning.at(20), (Velocity{15'000, 45'000}));
  EXPECT_EQ(turning.at(24), (Velocity{75'000, 225'000}));
  EXPECT_EQ(turning.at(25), (Velocity{0, 105'000}));
  EXPECT_EQ(turning.rest_tick, 26);
}

TEST(Schedule, ItsFirstCommandSuitsABaseThatHasLapsedAndOneThatHasNot) {
  const auto from_flat_out = [](const Steps& steps) {
    return make_schedule({}, kGrid, steps.plan(1), kGrid.origin, 20, kFlatOut, {}, {.lapse = 10ms})
        .value();
  };
  EXPECT_EQ(from_flat_out(kAhead).at(20), (Velocity{990'000, 1'485'000}));
  EXPECT_EQ(from_flat_out(kAhead).at(21), kFlatOut);
  EXPECT_EQ(from_flat_out(Steps({})).at(20), (Velocity{920'000, 1'380'000}));
}

TEST(Schedule, ABaseCanLapseOnlyWhereALeaseEndsWithLittleToSpare) {
  const Schedule tight = from_tick(20, {}, kGrid.origin + 3ms).value();
  EXPECT_EQ(lapse_before({}, kGrid, tight, 25), 11ms);
  EXPECT_EQ(lapse_before({}, kGrid, tight, 26), 0ms);
  EXPECT_EQ(lapse_before({.base = timing_out(40ms)}, kGrid, tight, 25), 0ms);
  EXPECT_EQ(lapse_before({.base = {.timeout = 40ms}}, kGrid, tight, 25), 11ms);
  EXPECT_EQ(lapse_before({}, kGrid, from_tick(20, {}, kGrid.origin + 15ms).value(), 25), 0ms);
}

TEST(Schedule, ALeaseThatWillBeEasedEndsWellBeforeTheBaseLapses) {
  constexpr Limits kEased{.stop_within_um = 1};
  EXPECT_EQ(from_tick(20, kEased, kGrid.origin + kSpareTime).value().brake_tick, 25);
  EXPECT_EQ(from_tick(20, kEased, kGrid.origin + kSpareTime - 1us).value().brake_tick, 24);
  EXPECT_EQ(lease_length(kEased), 486ms);
  EXPECT_EQ(lease_length({.base = timing_out(40ms), .stop_within_um = 1}), 460ms);
}

TEST(Schedule, DrivesNoTickThatWouldEndAfterTheExpiry) {
  EXPECT_EQ(from_tick(20, {}, kGrid.origin - 1us).value().brake_tick, 24);
  EXPECT_EQ(lease_end({}, kGrid, kGrid.origin - 1us), kGrid.start_of(24));
  EXPECT_EQ(lease_end({}, kGrid, kGrid.origin), kGrid.start_of(25));
  EXPECT_TRUE(from_tick(24));
  EXPECT_FALSE(from_tick(24, {}, kGrid.origin - 1us));
}

TEST(Schedule, ALongerExpiryDoesNotLetAPlanStartLater) {
  const Limits limits{.expire_after = 1500ms};
  EXPECT_EQ(from_tick(25, limits, kGrid.origin + kSpareTime).value().brake_tick, 75);
  EXPECT_FALSE(from_tick(25, limits, kGrid.origin + kSpareTime - 1us));
}

TEST(Schedule, CannotStartBeforeItsFrame) {
  EXPECT_TRUE(from_tick(0));
  EXPECT_FALSE(from_tick(0, {}, kGrid.origin + 1us));
}

TEST(Schedule, SkipsTheStepsThatArePast) {
  Steps steps({});
  steps.linear[3] = 3000;
  steps.linear[4] = 4000;
  const Schedule schedule = from_tick(19, {}, kGrid.origin, steps).value();
  EXPECT_EQ(schedule.at(19).linear_um_s, 3000);
  EXPECT_EQ(schedule.at(20).linear_um_s, 4000);
}

TEST(Schedule, TheLeaseEndsWithTheSteps) {
  const Schedule schedule = from_tick(10, {}, kGrid.origin, Steps(kFlatOut, 3)).value();
  EXPECT_EQ(schedule.brake_tick, 15);
  EXPECT_EQ(schedule.expires, kGrid.origin + 300ms);
}

TEST(Schedule, ABasesTimeoutComesOffTheLease) {
  const Schedule schedule = from_tick(10, {.base = timing_out(50ms)}).value();
  EXPECT_EQ(schedule.expires, kGrid.origin + 450ms);
  EXPECT_EQ(schedule.brake_tick, 22);
}

TEST(Schedule, TheLongestLeaseAndTheLongestRampFit) {
  const Limits limits{.expire_after = 2000ms, .linear = {1'040'000, 1'500'000, 4'000'000}};
  const Schedule schedule = from_tick(0, limits, kGrid.origin, Steps({1'040'000, 0})).value();
  EXPECT_EQ(schedule.rest_tick, 112);
  EXPECT_LE(schedule.rest_tick, std::ssize(schedule.commands));
}

Schedule ending_at(Velocity velocity, const Limits& limits) {
  const Steps steps(velocity);
  return make_schedule(limits, kGrid, steps.plan(1), kGrid.origin, 20, velocity).value();
}

// The commands after a lease that ends at that velocity, without the zero.
std::vector<Velocity> tail_from(Velocity velocity, const Limits& limits) {
  const Schedule made = ending_at(velocity, limits);
  EXPECT_EQ(made.eased, limits.stop_within_um > 0);
  return {made.commands.begin() + (made.brake_tick - 20),
          made.commands.begin() + (made.rest_tick - 20)};
}

// The most that late commands may make of those.
std::vector<Velocity> loosest_from(Velocity velocity, const Limits& limits) {
  const Schedule made = ending_at(velocity, limits);
  std::vector<Velocity> tail;
  for (Tick tick = made.brake_tick; loosest_ease_at(limits, made, tick) != Velocity{}; ++tick) {
    tail.push_back(loosest_ease_at(limits, made, tick));
  }
  return tail;
}

std::int32_t um_of(const std::vector<Velocity>& tail) {
  std::int32_t sum = 0;
  for (const Velocity command : tail) sum += std::abs(command.linear_um_s);
  return sum / kTicksPerSecond;
}

TEST(EasedStop, TheBrakeComesOnEvenlyAndTheFourteenthCommandIsZero) {
  const auto tail = loosest_from({420'000, -210'000}, {.stop_within_um = 150'000});
  ASSERT_EQ(tail.size(), 13);
  for (std::int32_t k = 1; k <= 13; ++k) {
    EXPECT_EQ(tail[k - 1], (Velocity{2000 * (210 - k * (k + 1)), -1000 * (210 - k * (k + 1))}));
  }
  EXPECT_EQ(loosest_from({105, 106}, {.stop_within_um = 150'000}).front(), (Velocity{104, 104}));
}

TEST(EasedStop, TravelsNoFurtherThanItMay) {
  EXPECT_EQ(um_of(loosest_from({-420'000, 0}, {.stop_within_um = 72'800})), 72'800);
  EXPECT_EQ(um_of(loosest_from({-420'000, 0}, {.stop_within_um = 72'799})), 72'790);
  EXPECT_EQ(loosest_from({0, 1'500'000}, {.stop_within_um = 1}).size(), 13);
  EXPECT_EQ(um_of(loosest_from(kFlatOut, {.stop_within_um = 150'000})) / 1000, 144);
}

TEST(EasedStop, WhereTheFullBrakeNeedsMoreBothAxesUseIt) {
  const Velocity from{1'000'000, 500'000};
  EXPECT_EQ(um_of(tail_from(from, {})), 115'200);
  EXPECT_EQ(loosest_from(from, {.stop_within_um = 115'199}), tail_from(from, {}));
  EXPECT_NE(loosest_from(from, {.stop_within_um = 115'201}), tail_from(from, {}));
  EXPECT_EQ(tail_from({1, 150'000}, {}), std::vector{(Velocity{0, 30'000})});
}

TEST(EasedStop, ABaseThatOnlyKnowsATimeoutGetsFewerTicks) {
  EXPECT_EQ(
      loosest_from({400'000, 0}, {.base = timing_out(40ms), .stop_within_um = 150'000}).size(), 12);
  EXPECT_EQ(
      loosest_from({400'000, 0}, {.base = timing_out(50ms), .stop_within_um = 150'000}).size(), 11);
  EXPECT_EQ(loosest_from(kFlatOut, {.base = timing_out(50ms), .stop_within_um = 150'000}),
            tail_from(kFlatOut, {}));
}

TEST(EasedStop, AScheduleLeavesHalfATickUnusedInTimeAndInDistance) {
  const auto tail = tail_from({392'000, -196'000}, {.stop_within_um = 150'000});
  ASSERT_EQ(tail.size(), 13);
  for (std::int32_t k = 1; k <= 13; ++k) {
    EXPECT_EQ(tail[k - 1], (Velocity{2000 * (196 - k * (k + 1)), -1000 * (196 - k * (k + 1))}));
  }
  EXPECT_EQ(tail_from({-392'000, 0}, {.stop_within_um = 65'520 + 3920}).front().linear_um_s,
            -388'000);
  EXPECT_GT(tail_from({-392'000, 0}, {.stop_within_um = 65'519 + 3920}).front().linear_um_s,
            -388'000);
}

TEST(EasedStop, UnderATimeoutItLeavesAWholeTick) {
  const auto tail = tail_from({312'000, 0}, {.base = timing_out(40ms), .stop_within_um = 150'000});
  ASSERT_EQ(tail.size(), 11);
  for (std::int32_t k = 1; k <= 11; ++k) {
    EXPECT_EQ(tail[k - 1].linear_um_s, 2000 * (156 - k * (k + 1)));
  }
}

TEST(EasedStop, ThePromisesStateHowManyCommandsTheFullBrakeTakesAtATimeoutOf50Ms) {
  const auto tail = tail_from({920'000, 0}, {.base = timing_out(50ms), .stop_within_um = 150'000});
  std::string page;
  std::getline(std::ifstream(LEASH_SOURCE_DIR "/docs/promises.md"), page, '\0');
  const std::string commands = std::to_string(tail.size() + 1);  // The last is zero.
  EXPECT_NE(page.find("it takes " + commands + " commands"), std::string::npos);
}

Schedule limited(const Steps& steps, SpeedLimit limit, Velocity from = {},
                 Velocity top = Limits().top) {
  const Limits nimble{.expire_after = 2000ms,
                      .linear = {1'000'000, 50'000'000, 4'000'000},
                      .angular = {1'500'000, 75'000'000, 75'000'000},
                      .stop_within_um = 150'000,
                      .top = top};
  return make_schedule(nimble, kGrid, steps.plan(1), kGrid.origin, 10, from, limit).value();
}

TEST(SpeedLimit, SlowsBothAxesAlikeAndOnlyStepsThatAreTooFast) {
  EXPECT_EQ(limited(Steps({-800'000, 400'000}), {200'000}).at(10), (Velocity{-200'000, 100'000}));
  EXPECT_EQ(limited(Steps({100'000, 400'000}), {200'000}).at(10), (Velocity{100'000, 400'000}));
  EXPECT_EQ(limited(Steps({0, 400'000}), {0}).at(10), Velocity{});
}

TEST(SpeedLimit, ACornerComesAtTheSamePlaceOnThePath) {
  Steps steps({1'000'000, 0});
  steps.angular[3] = 1'000'000;  // From 0.3 m to 0.4 m.
  const auto corner = [&](Instant since) {
    const Schedule schedule = limited(steps, {250'000, since});
    EXPECT_EQ(schedule.brake_tick, 99);
    std::vector<Tick> ticks;
    for (Tick tick = 10; tick < 99; ++tick) {
      if (schedule.at(tick) == Velocity{250'000, 250'000}) ticks.push_back(tick);
    }
    return std::pair(ticks.at(0), ticks.back() + 1);
  };
  EXPECT_EQ(corner(kGrid.origin - 1s), (std::pair<Tick, Tick>(60, 80)));
  // It may have covered 0.16 m before the limit held.
  EXPECT_EQ(corner(kGrid.origin + 160ms), (std::pair<Tick, Tick>(36, 56)));
}

TEST(TopSpeed, SlowsAStepOnBothAxesByWhicheverIsFurtherOver) {
  const auto first_of = [](Velocity wanted) {
    return limited(Steps(wanted), {}, {}, {500'000, 600'000}).at(10);
  };
  EXPECT_EQ(first_of({-1'000'000, 900'000}), (Velocity{-500'000, 450'000}));
  EXPECT_EQ(first_of({800'000, -1'200'000}), (Velocity{400'000, -600'000}));
  EXPECT_EQ(first_of({0, 1'500'000}), (Velocity{0, 600'000}));
  EXPECT_EQ(first_of({500'000, 600'000}), (Velocity{500'000, 600'000}));
}

TEST(TopSpeed, AStepThatASpeedLimitSlowsTooIsRoundedOnce) {
  const auto turn_under = [](std::int32_t limit) {
    return limited(Steps({105'303, 1'134'000}), {limit}, {}, {kNoSpeedLimit, 1'079'150}).at(10);
  };
  EXPECT_EQ(turn_under(100'000), (Velocity{100'000, 1'076'892}));
  EXPECT_EQ(turn_under(100'209), (Velocity{100'209, 1'079'143}));
}

TEST(TopSpeed, ACornerComesAtTheSamePlaceOnThePathUnderASpeedLimitToo) {
  Steps steps({1'000'000, 0});
  steps.angular[3] = 1'000'000;  // From 0.3 m.
  const auto corner = [&](SpeedLimit limit) {
    const Schedule schedule = limited(steps, limit, {}, {500'000, kNoSpeedLimit});
    Tick tick = 10;
    while (tick < 99 && schedule.at(tick).angular_urad_s == 0) ++tick;
    return tick;
  };
  EXPECT_EQ(corner({}), 30);
  EXPECT_EQ(corner({250'000, kGrid.origin + 200ms}), 50);
}

TEST(SpeedLimit, ComesDownToItAndStopsAtTheFullRate) {
  const Schedule schedule = limited(Steps({1'000'000, 0}), {300'000}, {500'000, 0});
  EXPECT_EQ(schedule.at(10).linear_um_s, 420'000);
  EXPECT_EQ(schedule.at(12).linear_um_s, 300'000);
  EXPECT_EQ(schedule.at(schedule.brake_tick).linear_um_s, 220'000);
  EXPECT_FALSE(schedule.eased);
}

}  // namespace
}  // namespace leash::guard
