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
