// Which of an operator's orders bind a robot.
#include "robot/obedience.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "rig/piloted.h"
#include "wire/stamp.h"

namespace leash::robot {
namespace {

class Obeying : public testing::Test, protected rig::Piloted {
 protected:
  // From x = 0 to 9.
  void hold_area(std::uint32_t number) {
    wire::Edition edition;
    wire::Order& order = *edition.mutable_book()->add_orders();
    order.mutable_id()->set_number(number);
    for (const float at : {0.F, -9.F, 9.F, 0.F, 0.F, 9.F}) order.mutable_robots()->add_area(at);
    wire::OrderNews news;
    news.add_editions()->set_edition(edition.SerializeAsString());
    obedience_.on_news(board.now(), news);
  }

  bool is_held_at(float x_m, double radius_m = 0) {
    obedience_.on_fix(board.now(), Fix{{x_m, 0}, radius_m});
    return set_.strictest().held;
  }

  [[nodiscard]] wire::OrderMark mark() const {
    wire::OrderMark mark;
    obedience_.fill(mark);
    return mark;
  }

  orders::Set set_{1};
  Obedience obedience_{
      {.restrain = [this](const auto& change) { change(set_); }}, pilot, [](Instant) {}};
};

TEST_F(Obeying, AnAreaKeepsARobotThatWasNeverClearlyOutside) {
  EXPECT_FALSE(is_held_at(-0.1));
  hold_area(1);
  EXPECT_TRUE(is_held_at(-0.1) && is_held_at(-0.19));
  EXPECT_FALSE(is_held_at(-0.21) || is_held_at(-0.01));
  EXPECT_TRUE(is_held_at(0) && is_held_at(-0.19));
}

TEST_F(Obeying, AnAreaBindsARobotThatMayBeInside) {
  hold_area(1);
  EXPECT_FALSE(is_held_at(-1, 0.7));
  EXPECT_TRUE(mark().has_binding() && mark().binding().ids().empty());
  EXPECT_TRUE(is_held_at(-1, 1.01));
  EXPECT_FALSE(is_held_at(-5));
  obedience_.on_fix(board.now(), {});
  EXPECT_TRUE(set_.strictest().held);
  EXPECT_EQ(mark().binding().ids_size(), 1);
}

TEST_F(Obeying, AnAreaFreesARobotThatProvesNeverToHaveEntered) {
  hold_area(1);
  EXPECT_FALSE(is_held_at(-1));
  EXPECT_TRUE(is_held_at(-0.15, 0.19));
  EXPECT_FALSE(is_held_at(-0.15, 0.1));
  EXPECT_TRUE(is_held_at(-0.1, 0.19) && is_held_at(0.01) && is_held_at(-0.15));
}

TEST_F(Obeying, AMarkStaysSmallUnderManyAreas) {
  for (std::uint32_t number = 1; number < 50; ++number) hold_area(number);
  EXPECT_TRUE(mark().binding().more_areas());
  EXPECT_LT(mark().ByteSizeLong(), 200);
}

TEST_F(Obeying, AClearanceMustBeFreshAndForThisFaultAndThisPlace) {
  set_.impose({orders::Source::kBase});
  obedience_.on_report({}, true);
  const auto clears = [&](Duration age, std::uint64_t fault) {
    wire::OrderNews news;
    wire::Clearance& clearance = *news.mutable_clearance();
    clearance.set_fault(fault);
    clearance.set_heard_us(wire::to_wire(board.now() - age));
    for (const float at : {0.F, -9.F, 9.F, 0.F, 0.F, 9.F}) {
      clearance.mutable_order()->mutable_robots()->add_area(at);
    }
    obedience_.on_news(board.now(), news);
    return set_.all().empty();
  };
  const std::uint64_t fault = mark().fault();
  EXPECT_FALSE(clears(0s, fault));
  obedience_.on_fix(board.now(), Fix{{-0.1, 0}});
  EXPECT_FALSE(clears(0s, fault));
  obedience_.on_fix(board.now(), Fix{{1, 0}});
  EXPECT_FALSE(clears(1100ms, fault) || clears(-1s, fault) || clears(0s, fault + 2));
  EXPECT_TRUE(clears(900ms, fault));
}

TEST(Whereabouts, GrowByWhatWasCommandedSinceThePositionUntilThatIsTooOld) {
  const Instant start(10s);
  Whereabouts robot;
  EXPECT_FALSE(robot.fix(start));
  const guard::Report reversing{.command = guard::Command{.velocity = {-1'000'000, 0}}};
  for (int tick = 1; tick <= 25; ++tick) robot.on_tick(start + tick * kTickPeriod, reversing);
  const Instant now = start + 500ms;
  robot.on_position(now, now - 200ms, orders::Position{1, 2});
  robot.on_position(now, now - 300ms, orders::Position{7, 7});
  robot.on_position(now, now + 1h, orders::Position{7, 7});
  EXPECT_EQ(robot.fix(now).value().position.x_m, 1);
  EXPECT_NEAR(robot.fix(now).value().radius_m, 0.2, 1e-9);
  EXPECT_FALSE(robot.fix(now + 1900ms));
  robot.on_position(now, now, orders::position_in(std::array{5e5F, 5.4e6F}));
  EXPECT_FALSE(robot.fix(now));
}

TEST(Whereabouts, GrowWhileThePositionIsStuckButNotWhileTheRobotOnlyShuffles) {
  Instant now(10s);
  Whereabouts robot;
  const auto drive = [&](Velocity velocity, int ticks, float seen_x) {
    for (int tick = 0; tick < ticks; ++tick) {
      robot.on_position(now, now,
                        orders::Position{seen_x + 0.05F * static_cast<float>(tick % 3), 0});
      robot.on_tick(now += kTickPeriod, {.command = guard::Command{.velocity = velocity}});
    }
  };
  for (int leg = 0; leg < 20; ++leg) drive({leg % 2 == 0 ? 500'000 : -500'000, 0}, 15, 0);
  drive({100'000, 1'500'000}, 1000, 0);
  EXPECT_EQ(robot.unseen_m(), 0);
  drive({1'000'000, 0}, 150, 5);
  EXPECT_NEAR(robot.unseen_m(), 3, 1e-6);
  drive({}, 500, 5);
  EXPECT_NEAR(robot.fix(now).value().radius_m, 3, 1e-6);
  drive({}, 50, 8);
  EXPECT_GT(robot.fix(now).value().radius_m, 3);
  drive({}, 1, 8);
  EXPECT_EQ(robot.fix(now).value().radius_m, 0);
}

// A robot whose localiser gives a position at each third tick.
struct LocalisedDrive {
  void drive(Velocity velocity, Duration time, const auto& localise) {
    for (int tick = 0; tick < time / kTickPeriod; ++tick) {
      if (tick % 3 == 0) {
        const std::complex<float> seen(localise());
        robot.on_position(now, now, orders::Position{seen.real(), seen.imag()});
      }
      robot.on_tick(now += kTickPeriod, {.command = guard::Command{.velocity = velocity}});
      yaw += turn_gain * velocity.angular_urad_s / 50e6;
      at += std::polar(1.0, yaw) * (velocity.linear_um_s / 50e6);
      most_unseen_m = std::max(most_unseen_m, robot.unseen_m());
    }
  }
  std::complex<double> noise(double metres) {
    return {random.uniform(-metres, metres), random.uniform(-metres, metres)};
  }

  Random random;
  double turn_gain = 1;
  Whereabouts robot;
  Instant now{10s};
  std::complex<double> at;
  double yaw = 0;
  double most_unseen_m = 0;
};

TEST(Whereabouts, NoNoiseHidesAStuckPosition) {
  for (std::uint64_t seed = 0; seed < 80; ++seed) {
    LocalisedDrive one{Random(seed)};
    const double size_m = one.random.uniform(0.15, 1);
    std::complex<double> held;
    int frames = 0;
    const auto stuck = [&]() -> std::complex<double> {
      if (++frames % 8 == 0) held = one.noise(size_m);
      if (seed % 4 == 0) return one.noise(size_m);
      if (seed % 4 == 1) return held;
      if (seed % 4 == 2) return size_m * std::sin(frames / 5.0);
      return frames % 20 == 0 ? 2 * size_m : 0;
    };
    one.drive({1'000'000, 0}, 9s, stuck);
    EXPECT_GT(one.robot.fix(one.now).value().radius_m, 8.5) << seed;
    one.drive({1'000'000, 0}, 3s, [&] { return one.at; });
    EXPECT_EQ(one.robot.unseen_m(), 0) << seed;
  }
}

TEST(Whereabouts, StrayPositionsFreeNoRobotThatStandsWithAStuckOne) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    LocalisedDrive one{Random(seed)};
    const double size_m = seed % 4 == 0 ? 0 : one.random.uniform(0, 0.5);
    const auto stuck = [&] { return one.noise(size_m); };
    one.drive({1'000'000, 0}, 4s, stuck);
    one.drive({}, 60ms, stuck);
    const auto front_m = [&] {
      const Fix fix = one.robot.fix(one.now).value();
      return fix.position.x_m + fix.radius_m;
    };
    const double held_m = front_m();
    ASSERT_GT(held_m, 3) << seed;
    for (const double stray_m : {-1, -2, -4, -50}) {
      one.drive({}, seed % 2 == 0 ? 60ms : 900ms, [&] { return stray_m + stuck(); });
      EXPECT_GT(front_m(), held_m - 0.201) << seed;
      one.drive({}, 3s, stuck);
      EXPECT_GT(front_m(), held_m - 0.201) << seed;
      EXPECT_GT(one.robot.unseen_m(), 3) << seed;
    }
    one.drive({1'000'000, 0}, 200ms, stuck);
    EXPECT_GT(front_m(), held_m - 0.001) << seed;
    one.drive({}, 1200ms, [&] { return one.at; });
    EXPECT_EQ(one.robot.fix(one.now).value().radius_m, 0) << seed;
  }
}

TEST(Whereabouts, DISABLED_ARobotThatWasBlockedDrivesAwayWithoutReachingBack) {
  LocalisedDrive one{Random(1)};
  const auto blocked = [] { return std::complex<double>(); };
  one.drive({300'000, 0}, 2400ms, blocked);
  one.drive({}, 200ms, blocked);
  const std::complex<double> slipped = one.at;
  const auto rear_m = [&] {
    const Fix fix = one.robot.fix(one.now).value();
    return fix.position.x_m - fix.radius_m;
  };
  const double at_rest_m = rear_m();
  ASSERT_LT(at_rest_m, -0.5);
  for (int i = 0; i < 50; ++i) {
    one.drive({300'000, 0}, 60ms, [&] { return one.at - slipped; });
    EXPECT_GT(rear_m(), at_rest_m - 0.05) << i;
  }
}

TEST(Whereabouts, NorDoTwoStraysAroundALoss) {
  LocalisedDrive one{Random(1)};
  one.drive({1'000'000, 0}, 4s, [] { return 0.0; });
  one.drive({}, 60ms, [] { return 0.0; });
  one.drive({}, 60ms, [] { return -4.0; });
  one.now += 1300ms;
  one.robot.on_position(one.now, one.now, std::nullopt);
  one.drive({}, 60ms, [] { return -4.0; });
  one.drive({}, 60ms, [] { return 0.0; });
  EXPECT_GT(one.robot.fix(one.now).value().radius_m, 3);
}

TEST(Whereabouts, AShortSlipCountsNoneOfTheSoundWayBeforeIt) {
  LocalisedDrive one{Random(1)};
  one.drive({800'000, 0}, 3s, [&] { return one.at; });
  const std::complex<double> blocked = one.at;
  one.drive({800'000, 0}, 1120ms, [&] { return blocked; });
  const std::complex<double> slipped = one.at - blocked;
  one.drive({800'000, 0}, 3s, [&] { return one.at - slipped; });
  EXPECT_GT(one.most_unseen_m, 0.8);
  EXPECT_LT(one.most_unseen_m, 1.6);
}

TEST(Whereabouts, DISABLED_NorDoTwoSlipsCountTheSoundWayBetweenThem) {
  LocalisedDrive one{Random(1)};
  const auto slipped = [&](double since) { return std::clamp(one.at.real() - since, 0.0, 0.8); };
  one.drive({800'000, 0}, 10s, [&] { return one.at - slipped(3) - slipped(5); });
  EXPECT_GT(one.most_unseen_m, 0.8);
  EXPECT_LT(one.most_unseen_m, 2);
}

TEST(Whereabouts, ButAStuckPositionThatShiftsOrDriftsKeepsItsCount) {
  LocalisedDrive shifts{Random(1)};
  shifts.drive({1'000'000, 0}, 4s, [] { return 0.0; });
  shifts.drive({1'000'000, 0}, 2s, [] { return 0.6; });
  EXPECT_GT(shifts.robot.unseen_m(), 5.5);
  LocalisedDrive drifts{Random(1)};
  drifts.drive({1'000'000, 0}, 12s, [&] { return drifts.at * std::complex(0.0, 0.125); });
  EXPECT_GT(drifts.most_unseen_m, 10);
}

TEST(Whereabouts, NorDoesAFarStrayOrAJumpAsItFreezesLoseTheCount) {
  for (const double stray_m : {1, 4, 9}) {
    LocalisedDrive one{Random(1)};
    one.drive({1'000'000, 0}, 4s, [] { return 0.0; });
    one.drive({1'000'000, 0}, 60ms, [&] { return std::complex(0.0, stray_m); });
    one.drive({1'000'000, 0}, 600ms, [] { return 0.0; });
    EXPECT_GT(one.robot.unseen_m(), 4.5) << stray_m;
  }
  LocalisedDrive jumps{Random(1)};
  jumps.drive({1'000'000, 0}, 60ms, [] { return 0.0; });
  jumps.drive({1'000'000, 0}, 4s, [] { return 0.3; });
  jumps.drive({1'000'000, 0}, 600ms, [] { return 0.9; });
  EXPECT_GT(jumps.robot.unseen_m(), 4.5);
}

TEST(Whereabouts, ReachFromWhereThePositionFroze) {
  LocalisedDrive one{Random(1)};
  one.drive({1'000'000, 0}, 4s, [] { return 0.0; });
  one.drive({1'000'000, 0}, 1s, [] { return -1.5; });
  for (const Duration rest : {0s, 2s}) {
    one.drive({}, rest, [] { return -1.5; });
    const Fix fix = one.robot.fix(one.now).value();
    EXPECT_GT(fix.position.x_m + fix.radius_m, one.at.real() - 0.201);
  }
}

TEST(Whereabouts, AlsoIfThatPositionIsNoisy) {
  LocalisedDrive one{Random(1)};
  one.drive({1'000'000, 0}, 5s, [&] { return one.noise(0.2); });
  one.drive({1'000'000, 0}, 3s, [&] { return one.noise(0.2) - 1.5; });
  const Fix fix = one.robot.fix(one.now).value();
  EXPECT_GT(fix.position.x_m + fix.radius_m, one.at.real() - 0.7);
}

TEST(Whereabouts, APositionThatComesOnceASecondCountsOnlyTheWaySinceThen) {
  LocalisedDrive one{Random(1)};
  for (int i = 0; i < 20; ++i) one.drive({800'000, 0}, 1s, [seen = one.at] { return seen; });
  EXPECT_NEAR(one.most_unseen_m, 0.8, 0.05);
}

TEST(Whereabouts, NorDoesItCountTheWayOutAndBack) {
  LocalisedDrive one{Random(1)};
  for (int i = 0; i < 20; ++i)
    one.drive({i / 4 % 2 == 0 ? 800'000 : -800'000, 0}, 1s, [seen = one.at] { return seen; });
  EXPECT_NEAR(one.most_unseen_m, 0.8, 0.05);
}

TEST(Whereabouts, ASlipsCountReachesNoFurtherAsThePositionRecovers) {
  LocalisedDrive one{Random(1)};
  one.drive({500'000, 0}, 1200ms, [] { return 0.0; });
  one.drive({500'000, 0}, 900ms, [&] { return one.at - 0.6; });
  EXPECT_NEAR(one.robot.fix(one.now).value().radius_m, 1.05, 0.01);
}

TEST(Whereabouts, APauseCountsOnlyUntilTheBaseHasStoppedByItself) {
  LocalisedDrive one{Random(1)};
  one.drive({800'000, 0}, 3s, [&] { return one.at; });
  const Instant paused = one.now;
  one.robot.on_tick(one.now += 4s, {.skipped = 200});
  EXPECT_NEAR(one.robot.fix(paused).value().radius_m, 0.24, 1e-9);
  one.at += 0.12;
  one.drive({}, 1s, [&] { return one.at; });
  EXPECT_EQ(one.most_unseen_m, 0);
}

TEST(Whereabouts, AnInheritedFreezeStandsUntilThePositionHasMoved) {
  LocalisedDrive before{Random(1)};
  before.drive({1'000'000, 0}, 4s, [] { return 7.0; });
  EXPECT_NEAR(before.robot.freeze().value().radius_m, 4, 0.01);
  before.drive({}, 60ms, [] { return 7.0; });
  for (const Freeze& freeze : {before.robot.freeze().value(), Freeze{.radius_m = 4}}) {
    LocalisedDrive after{.random = Random(1), .robot = Whereabouts(freeze)};
    after.drive({}, 3s, [] { return 7.0; });
    after.drive({1'000'000, 0}, 400ms, [] { return 7.0; });
    EXPECT_NEAR(after.robot.fix(after.now).value().radius_m, 4.2, 0.01);
    after.drive({}, 1200ms, [] { return 11.0; });
    EXPECT_EQ(after.robot.fix(after.now).value().radius_m, 0);
    EXPECT_FALSE(after.robot.freeze());
  }
}

TEST(Whereabouts, NoiseSlipAndCorrectionsMakeNoSoundPositionStuck) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    LocalisedDrive one{Random(seed)};
    one.turn_gain = one.random.uniform(0.8, 1.1);
    const double size_m = one.random.uniform(0, 0.5);
    const auto sound = [&] { return one.at + one.noise(size_m); };
    for (int leg = 0; leg < 40; ++leg) {
      one.drive({1'000'000, 0}, from_seconds(one.random.uniform(1, 5)), sound);
      if (leg % 8 == 0) {
        one.at -= std::polar(1.0, one.yaw);
      } else {
        one.drive({0, 1'000'000}, from_seconds(one.random.uniform(0, 4)), sound);
      }
    }
    EXPECT_LT(one.most_unseen_m, 2 + 5 * size_m) << seed << " " << size_m;
  }
}

}  // namespace
}  // namespace leash::robot
