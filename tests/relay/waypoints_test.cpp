// Waypoints in a closed loop: a camera, a slow model, the translation, the guard's rates and
// wheels.
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <complex>
#include <deque>
#include <functional>
#include <random>
#include <vector>

#include "base/time.h"
#include "guard/limiter.h"
#include "relay/by_hand.h"
#include "relay/plans/translate.h"
#include "relay/plans/waypoints.h"
#include "relay/robots/versions.h"

namespace leash::relay {
namespace {

using Spot = std::complex<double>;
// The place that lies so many metres along it.
using Path = std::function<Spot(double)>;

struct Loop {
  Duration model;
  Duration expiry;
  Duration frames_apart;
  Duration waypoints_apart;
  Duration horizon;
};

std::ostream& operator<<(std::ostream& out, const Loop& loop) {
  return out << "model " << loop.model / 1ms << ", expiry " << loop.expiry / 1ms
             << ", a frame each " << loop.frames_apart / 1ms << ", a waypoint each "
             << loop.waypoints_apart / 1ms << " for " << loop.horizon / 1ms;
}

// Robots that join their leases, and robots that stop between them.
std::vector<Loop> loops() {
  std::vector<Loop> all;
  for (const Duration model : {20ms, 100ms, 200ms, 300ms, 350ms, 400ms}) {
    const Duration ticks = model + model % kTickPeriod;
    for (const auto& [expiry, frames] : {std::pair<Duration, Duration>{500ms, 60ms},
                                         {500ms, 200ms},
                                         {1500ms, 60ms},
                                         {1500ms, 1000ms},
                                         {2000ms, 1500ms},
                                         // As far apart as leases can be and still join.
                                         {1500ms, 1440ms - ticks},
                                         {2000ms, 1940ms - ticks}}) {
      for (const auto& [apart, horizon] :
           {std::pair{100ms, 2000ms}, {250ms, 2000ms}, {500ms, 4000ms}, {200ms, 800ms}}) {
        all.push_back({model, expiry, frames, apart, horizon});
      }
    }
  }
  return all;
}

struct Drive {
  double along_m = 0;
  double most_off_m = 0;
  double last_off_m = 0;
  double turned_rad = 0;
  int plans = 0;
};

class Rover {
 public:
  Rover(Loop loop, Path path, double speed_m_s, double noise_m)
      : loop_(loop), path_(std::move(path)), speed_m_s_(speed_m_s), noise_(-noise_m, noise_m) {}

  // Each plan stands for this long before it goes on.
  Rover& waiting(Duration wait) {
    wait_ = wait;
    return *this;
  }

  Rover& turning(double max_rad_s, double min_radius_m) {
    limits_.angular.max_per_s = static_cast<std::int32_t>(max_rad_s * 1e6);
    limits_.min_radius_um = static_cast<std::int32_t>(min_radius_m * 1e6);
    return *this;
  }

  // So many answers, from the `first` on, lead straight at that bearing instead.
  Rover& erring(int first, int answers, double bearing_rad) {
    odd_ = {first, first + answers, bearing_rad};
    return *this;
  }

  // Its paths are no faster for leading back.
  Rover& keeping_pace() {
    keeps_pace_ = true;
    return *this;
  }

  Drive drive(double metres, Duration longest) {
    for (Duration now{}; now < longest && drive_.along_m < metres; now += kTickPeriod) {
      if (now % loop_.frames_apart == 0ms) leases_.push_back({now, plan()});
      while (leases_.size() > 1 && has_come(leases_[1], now)) leases_.pop_front();
      velocity_ = guard::step_toward(limits_, velocity_, wanted(now));
      const double turn = velocity_.angular_urad_s / 1e6 * to_seconds(kTickPeriod);
      place_ +=
          velocity_.linear_um_s / 1e6 * to_seconds(kTickPeriod) * std::polar(1.0, yaw_ + turn / 2);
      yaw_ += turn;
      while (off_at(drive_.along_m + 0.002) < off_at(drive_.along_m)) drive_.along_m += 0.002;
      drive_.last_off_m = off_at(drive_.along_m);
      drive_.most_off_m = std::max(drive_.most_off_m, drive_.last_off_m);
      drive_.turned_rad += std::abs(turn);
    }
    return drive_;
  }

 private:
  struct Lease {
    Duration captured;
    wire::Plan plan;
  };

  struct Odd {
    int from = 0;
    int until = 0;
    double bearing_rad = 0;
  };

  [[nodiscard]] double off_at(double along_m) const { return std::abs(path_(along_m) - place_); }

  [[nodiscard]] bool has_come(const Lease& lease, Duration now) const {
    return now >= lease.captured + loop_.model + kTickPeriod;
  }

  [[nodiscard]] Velocity wanted(Duration now) const {
    const auto& [captured, plan] = leases_.front();
    if (plan.step_us() == 0) return {};  // It was dropped.
    const auto step = static_cast<int>((now - captured) / Duration(plan.step_us()));
    if (!has_come(leases_.front(), now) || now + kTickPeriod > captured + loop_.expiry ||
        step >= plan.linear_um_s_size()) {
      return {};
    }
    return {plan.linear_um_s(step), plan.angular_urad_s(step)};
  }

  // The model leads from the robot back to the path within a second, and along it.
  wire::Plan plan() {
    wire::ModelOutput output;
    output.set_kind(wire::ModelOutput::WAYPOINTS);
    output.set_linear_scale(1);
    output.set_step_us(loop_.waypoints_apart.count());
    const bool is_odd = answers_ >= odd_.from && answers_ < odd_.until;
    ++answers_;
    const double leg_m = speed_m_s_ * to_seconds(loop_.waypoints_apart);
    Spot last;
    Spot given;
    for (Duration time = loop_.waypoints_apart; time <= loop_.horizon;
         time += loop_.waypoints_apart) {
      const Spot off = (place_ - path_(drive_.along_m)) * std::max(0.0, 1 - to_seconds(time));
      const Spot seen =
          (path_(drive_.along_m + speed_m_s_ * to_seconds(std::max(time, wait_) - wait_)) + off -
           place_) *
          std::polar(1.0, -yaw_);
      const double bearing_rad = is_odd ? odd_.bearing_rad : std::arg(seen - last);
      last = seen;
      given = is_odd || keeps_pace_ ? given + std::polar(leg_m, bearing_rad) : seen;
      output.add_values(static_cast<float>(given.real() + noise_(random_)));
      output.add_values(static_cast<float>(given.imag() + noise_(random_)));
    }
    wire::Profile robot;
    robot.set_max_speed_um_s(limits_.linear.max_per_s);
    robot.set_max_turn_rate_urad_s(limits_.angular.max_per_s);
    robot.set_min_radius_um(limits_.min_radius_um);
    wire::Plan steps;
    drive_.plans +=
        translate(output, robot, steps, {to_seconds(loop_.model + kTickPeriod)}, &slip_) ? 1 : 0;
    return steps;
  }

  Loop loop_;
  Path path_;
  double speed_m_s_;
  std::uniform_real_distribution<double> noise_;
  std::mt19937 random_{1};  // NOLINT(bugprone-random-generator-seed): each run must be the same.
  Duration wait_{};
  bool keeps_pace_ = false;
  Odd odd_;
  int answers_ = 0;
  guard::Limits limits_;
  std::deque<Lease> leases_;
  Spot place_;
  double yaw_ = 0;
  Velocity velocity_;
  Slip slip_;
  Drive drive_;
};

constexpr double kNoiseM = 0.0035;

void expect_follows(const Path& path, double most_off_m, double last_off_m) {
  for (const Loop& loop : loops()) {
    const Drive drive = Rover(loop, path, 0.5, kNoiseM).drive(6, 600s);
    EXPECT_GE(drive.along_m, 6) << loop;
    EXPECT_LE(drive.most_off_m, most_off_m) << loop;
    EXPECT_LE(drive.last_off_m, last_off_m) << loop;
  }
}

TEST(Waypoints, TheRobotTurnsOntoALineAtAnAngle) {
  expect_follows([](double along) { return std::polar(along, 0.35); }, 0.08, 0.04);
}

TEST(Waypoints, TheRobotFollowsACurve) {
  static constexpr double kRadius = 1.5;
  expect_follows(
      [](double along) {
        return Spot(0, kRadius) + std::polar(kRadius, along / kRadius - M_PI / 2);
      },
      0.19, 0.19);
}

Spot round_a_circle(double along) { return Spot(0, 1.5) + std::polar(1.5, along / 1.5 - M_PI / 2); }

TEST(Waypoints, ARobotThatTurnsSlowlyFollowsACurveAtALowerPace) {
  for (const Loop& loop : loops()) {
    const Drive drive = Rover(loop, round_a_circle, 0.5, kNoiseM).turning(0.2, 0).drive(6, 600s);
    EXPECT_GE(drive.along_m, 6) << loop;
    EXPECT_LE(drive.most_off_m, 0.19) << loop;
  }
}

TEST(Waypoints, ASteeredRobotDrivesACurveOnlyIfItCan) {
  for (const Loop& loop : loops()) {
    const auto drive = [&](double radius_m) {
      return Rover(loop, round_a_circle, 0.5, kNoiseM).turning(1.5, radius_m).drive(3, 100s);
    };
    EXPECT_GT(drive(1).along_m, 1) << loop;
    if (loop.horizon < 2s) continue;  // Noise makes some paths of 0.4 m gentle enough.
    EXPECT_EQ(drive(3).plans, 0) << loop;
  }
}

TEST(Waypoints, ASteeredRobotStopsOnATightCurveWhosePlansPassOneByOne) {
  for (const Loop& loop : loops()) {
    for (const auto& [speed, noise_m] : {std::pair{0.5, kNoiseM}, {0.3, 0.015}, {0.15, 0.0}}) {
      const Drive drive =
          Rover(loop, round_a_circle, speed, noise_m).turning(1.5, 3).drive(6, 200s);
      EXPECT_LT(drive.most_off_m, loop.expiry == 500ms ? 0.35 : 0.9) << loop << ", " << speed;
      EXPECT_TRUE(noise_m > 0 || drive.along_m > 0.2) << loop;
    }
  }
}

TEST(Waypoints, AlsoIfThatCurveIsSlowAndNoisy) {
  for (const Loop& loop : loops()) {
    if (loop.expiry != 500ms) continue;
    for (const double speed : {0.15, 0.2, 0.25}) {
      const Drive drive = Rover(loop, round_a_circle, speed, 0.035).turning(1.5, 3).drive(6, 60s);
      EXPECT_LT(drive.most_off_m, 0.35) << loop << ", " << speed;
    }
  }
}

Rover on_a_tight_curve(Duration frames_apart, double speed_m_s, double noise_m) {
  return Rover({100ms, 500ms, frames_apart, 100ms, 800ms}, round_a_circle, speed_m_s, noise_m)
      .turning(1.5, 3)
      .keeping_pace();
}

TEST(Waypoints, AlsoIfNoiseMakesMostOfItsPathsSeemToStop) {
  for (Duration frames_apart = 60ms; frames_apart <= 300ms; frames_apart += 20ms) {
    for (const double speed : {0.1, 0.125, 0.15}) {
      const Drive drive = on_a_tight_curve(frames_apart, speed, 0.035).drive(6, 70s);
      EXPECT_LT(drive.most_off_m, 0.35) << frames_apart / 1ms << ", " << speed;
      EXPECT_GT(drive.along_m, 0.05) << frames_apart / 1ms << ", " << speed;
    }
  }
}

TEST(Waypoints, AlsoIfAnAnswerOrTwoLeadElsewhereBeforeOrAfterItStands) {
  for (int first = 0; first < 50; ++first) {
    for (const double bearing : {0.0, 0.9, -0.9}) {
      const Drive drive =
          on_a_tight_curve(100ms, 0.4, kNoiseM).erring(first, 1 + first % 2, bearing).drive(6, 20s);
      EXPECT_LT(drive.most_off_m, 0.35) << first << ", " << bearing;
      EXPECT_GT(drive.along_m, 0.2) << first << ", " << bearing;
    }
  }
}

TEST(Waypoints, DISABLED_AlsoIfFiveInARowDo) {
  EXPECT_LT(on_a_tight_curve(100ms, 0.4, kNoiseM).erring(50, 5, 0).drive(6, 20s).most_off_m, 0.8);
}

TEST(Waypoints, DISABLED_ButNotOnASlowNoisyLine) {
  const Path line = [](double along) { return std::polar(along, 0.3); };
  for (const Loop& loop : loops()) {
    if (loop.expiry != 500ms) continue;
    const Drive drive = Rover(loop, line, 0.15, 0.035).turning(1.5, 3).drive(4, 200s);
    EXPECT_GE(drive.along_m, 4) << loop;
  }
}

TEST(Waypoints, ASteeredRobotStillTurnsOntoALineAtAnyAngle) {
  for (const Loop& loop : loops()) {
    if (loop.horizon > 1s) continue;  // Such a path has a sharp corner where it meets the line.
    for (const double angle : {0.3, 0.6, 0.9, 1.5}) {
      const Path line = [&](double along) { return std::polar(along, angle); };
      const Drive drive = Rover(loop, line, 0.3, kNoiseM).turning(1.5, 1).drive(4, 600s);
      EXPECT_GE(drive.along_m, 4) << loop << ", " << angle;
    }
  }
}

TEST(Waypoints, NoiseAddsNothingToASlowPathsPace) {
  for (const double radius_m : {0.0, 1.0}) {
    const Path line = [](double along) { return along; };
    const Drive drive = Rover({100ms, 500ms, 60ms, 100ms, 2s}, line, 0.05, 0.017)
                            .turning(1.5, radius_m)
                            .drive(9, 60s);
    EXPECT_NEAR(drive.along_m, 3, 0.3) << radius_m;
    EXPECT_GT(drive.plans, 950) << "of 1,000; " << radius_m;
  }
}

TEST(Waypoints, TheRobotSidesteps) {
  // Half a metre to the left, in a metre and a half.
  expect_follows([](double along) { return Spot(along, std::clamp((along - 1.5) / 3, 0.0, 0.5)); },
                 0.12, 0.03);
}

TEST(Waypoints, TheRobotTurnsRoundForAPathBehindIt) {
  expect_follows([](double along) { return std::polar(along, 3.0); }, 0.4, 0.02);
}

TEST(Waypoints, NoiseDoesNotMoveARobotThatIsToldToStay) {
  for (const Loop& loop : loops()) {
    const Drive drive = Rover(
                            loop, [](double along) { return along; }, 0, kNoiseM)
                            .drive(1, 40s);
    EXPECT_GE(drive.plans, 20) << loop;
    EXPECT_EQ(drive.turned_rad, 0) << loop;
    EXPECT_EQ(drive.along_m, 0) << loop;
  }
}

TEST(Waypoints, NorOneThatIsToldToWaitBeforeItGoes) {
  for (const Loop& loop : loops()) {
    if (loop.expiry > 500ms) continue;
    for (const double bearing : {0.0, M_PI / 2}) {
      const Path path = [&](double along) { return std::polar(along, bearing); };
      const Drive drive = Rover(loop, path, 0.5, kNoiseM).waiting(800ms).drive(1, 40s);
      EXPECT_GE(drive.plans, 20) << loop;
      EXPECT_LT(drive.turned_rad, 0.01) << loop;
      EXPECT_EQ(drive.along_m, 0) << loop;
    }
  }
}

TEST(Waypoints, AGentleStartIsNotTakenForAWait) {
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed): each run must be the same.
  std::uniform_real_distribution<double> noise(-0.002, 0.002);
  constexpr double kAccel = 0.12;
  constexpr int kPlans = 200;
  double mean_m_s = 0;
  for (int plan = 0; plan < kPlans; ++plan) {
    std::vector<Place> path;
    for (int i = 1; i <= 20; ++i) {
      const double aside = noise(random);
      path.emplace_back(kAccel * i * i / 200 + noise(random), aside);
    }
    const std::vector<Steering> steps = pursue(path, 0.1, 20, 0.1, {1.5}, 0.12);
    mean_m_s += (steps[2].linear_m_s + steps[3].linear_m_s + steps[4].linear_m_s) / 3 / kPlans;
  }
  EXPECT_GT(mean_m_s, 0.9 * kAccel * 0.35);
}

// Of a thousand noisy copies of a path, which gives the place at each time.
int count_noisy(const Path& path, int waypoints, double apart_s, double sigma_m, auto test) {
  std::mt19937 random(1);  // NOLINT(bugprone-random-generator-seed): each run must be the same.
  std::normal_distribution<double> noise(0, sigma_m);
  int count = 0;
  for (int copy = 0; copy < 1000; ++copy) {
    std::vector<Place> places;
    for (int i = 1; i <= waypoints; ++i) {
      places.push_back(path(i * apart_s) + Place{noise(random), noise(random)});
    }
    count += test(places) ? 1 : 0;
  }
  return count;
}

TEST(Waypoints, AWaitIsKeptThoughItsNoiseIsLarge) {
  const Path waits = [](double time_s) { return 0.4 * std::max(time_s - 1, 0.0); };
  const auto sets_off = [](auto& path) {
    return pursue(path, 0.1, 5, 0.1, {1.5}, 0.1)[4].linear_m_s > 0;
  };
  for (const double sigma_m : {0.01, 0.02})
    EXPECT_LE(count_noisy(waits, 20, 0.1, sigma_m, sets_off), 30);
  const Path goes = [](double time_s) { return 0.2 * time_s; };
  EXPECT_GE(count_noisy(goes, 20, 0.1, 0.02, sets_off), 990);
}

TEST(Waypoints, ANoisyStopBehindASteeredRobotIsNoReasonToDriveRound) {
  const auto drives_round = [](auto& path) {
    return pursue(path, 0.1, 3, 0.1, {1.5, 1}, 0.1)[2].linear_m_s > 0;
  };
  const Path stops = [](double time_s) { return -0.3 * std::min(time_s, 1.0); };
  for (const double sigma_m : {0.005, 0.01})
    EXPECT_LE(count_noisy(stops, 20, 0.1, sigma_m, drives_round), 2);
  const Path goes_on = [](double time_s) { return -0.3 * time_s; };
  EXPECT_EQ(count_noisy(goes_on, 20, 0.1, 0.005, drives_round), 1000);
}

TEST(Waypoints, ATightCircleIsAsTightAtAnyPace) {
  for (const double speed : {0.3, 0.6, 0.9, 1.3, 1.6}) {
    std::vector<Place> path;
    for (int i = 1; i <= 30; ++i) {
      path.push_back(Place(0, 0.3) + std::polar(0.3, speed * i * 0.1 / 0.3 - M_PI / 2));
    }
    const Steering bend = bend_of(path, 0.1, {9, 1});
    EXPECT_NEAR(bend.linear_m_s / bend.angular_rad_s, 0.3, 0.1) << speed;
  }
}

TEST(Waypoints, AFewNoisyOnesShowOnlyABendThatIsThere) {
  const auto bends = [](auto& path) { return bend_of(path, 0.25, {1.5, 1.5}).angular_rad_s != 0; };
  const Path line = [](double time_s) { return 0.1 * time_s; };
  EXPECT_LE(count_noisy(line, 5, 0.25, 0.01, bends), 20);
  const Path corner = [](double time_s) {
    return Place(std::min(time_s, 0.5), std::max(time_s - 0.5, 0.0)) / 2.0;
  };
  EXPECT_EQ(count_noisy(corner, 5, 0.25, 0.01, bends), 1000);
}

TEST(Waypoints, FewOrSparseOnesHideNoTightTurnAndNoStop) {
  const auto circle = [](double radius_m, double speed) -> Path {
    return [=](double time_s) {
      return Place(0, radius_m) + std::polar(radius_m, speed * time_s / radius_m - M_PI / 2);
    };
  };
  const auto is_tight = [](double apart_s) {
    return [=](auto& path) {
      const Steering bend = bend_of(path, apart_s, {9, 1});
      return std::abs(bend.angular_rad_s) > 1.25 * bend.linear_m_s;
    };
  };
  EXPECT_GE(count_noisy(circle(0.3, 0.12), 5, 0.25, 0.003, is_tight(0.25)), 930);
  EXPECT_EQ(count_noisy(circle(0.4, 0.9), 8, 0.5, 0.001, is_tight(0.5)), 1000);
  const Path stops = [](double time_s) { return -0.25 * std::min(time_s, 1.2); };
  const auto sets_off = [](auto& path) {
    return pursue(path, 0.4, 3, 0.1, {1.5, 1}, 0.1)[2].linear_m_s > 0;
  };
  EXPECT_LE(count_noisy(stops, 5, 0.4, 0.02, sets_off), 10);
}

TEST(Waypoints, ASlowPathIsNotTakenForAWait) {
  for (const Loop& loop : loops()) {
    const Path line = [](double along) { return along; };
    EXPECT_GE(Rover(loop, line, 0.05, kNoiseM).drive(0.5, 600s).along_m, 0.5) << loop;
  }
}

// A steered robot whose path has turned away to its left.
class LostPath : public testing::Test {
 protected:
  void SetUp() override {
    robot_.set_max_speed_um_s(1'000'000);
    robot_.set_max_turn_rate_urad_s(1'500'000);
    robot_.set_min_radius_um(3'000'000);
    ASSERT_TRUE(takes(line(0)));
    for (int i = 1; i < 20; ++i) takes(line(0.05 * i));
    ASSERT_FALSE(takes(line(1)));
  }

  static wire::ModelOutput line(double bearing_rad, double speed_m_s = 0.4, int moving = 8) {
    wire::ModelOutput output;
    output.set_kind(wire::ModelOutput::WAYPOINTS);
    output.set_linear_scale(1);
    output.set_step_us(100'000);
    for (int i = 1; i <= 8; ++i) {
      const Spot spot = std::polar(1.0, bearing_rad) * speed_m_s * (std::min(i, moving) / 10.0);
      output.add_values(static_cast<float>(spot.real()));
      output.add_values(static_cast<float>(spot.imag()));
    }
    return output;
  }

  bool passes(const wire::ModelOutput& output, const std::string& version) {
    wire::Plan plan;
    return translate(output, robot_, plan, {}, &versions_.slip_for(version)).has_value();
  }

  bool takes(const wire::ModelOutput& output, const std::string& version = "v1") {
    const bool passed = passes(output, version);
    if (passed) versions_.on_plan_sent(version);
    return passed;
  }

  wire::Profile robot_;
  Versions versions_;
};

TEST_F(LostPath, IsNotFoundByAPathThatIsDropped) {
  for (const double speed_m_s : {9.0, double{NAN}}) {
    EXPECT_FALSE(takes(line(0, speed_m_s)));
    EXPECT_FALSE(takes(line(1))) << speed_m_s;
  }
  EXPECT_TRUE(takes(line(0)));
}

TEST_F(LostPath, StaysLostUnderAnotherVersionUnlessThatIsWithinReach) {
  EXPECT_FALSE(takes(line(1), "v2"));
  EXPECT_TRUE(takes(line(0), "v3"));
  EXPECT_FALSE(takes(line(1), "v1"));
}

TEST_F(LostPath, DISABLED_HoldsUpNoVersionThatLeadsElsewhereOnThatSide) {
  EXPECT_TRUE(takes(line(1.4), "v2"));
}

TEST_F(LostPath, IsLostThoughAnotherVersionsPlansPassAndAreNeverSent) {
  ASSERT_TRUE(takes(line(0)));
  for (int i = 1; i < 20; ++i) {
    takes(line(0.05 * i));
    ASSERT_TRUE(passes(line(0), "late"));
  }
  EXPECT_FALSE(takes(line(1)));
}

TEST(Slip, ARobotMaySwingAcrossAPathThatWasBesideItOnlyAtFirst) {
  Slip slip;
  for (const double beyond_rad : {0.9, 0.8, 0.7, 0.6, 0.5, 0.4, 0.2, 0.1})
    slip.add(beyond_rad, false);
  for (int i = 1; i < 20; ++i) {
    slip.add(-0.05 * i, false);
    EXPECT_FALSE(slip.is_lost()) << i;
  }
}

TEST(Slip, AJumpIsNoNewPathAmongNoisyOnes) {
  for (const bool is_noisy : {true, false}) {
    Slip slip;
    for (int i = 0; i < 20; ++i) slip.add(0.1, is_noisy);
    for (int i = 0; i < 20; ++i) slip.add(0.7, is_noisy && i < 2);
    EXPECT_EQ(slip.is_lost(), is_noisy);
  }
}

TEST_F(LostPath, HidesNoDone) {
  wire::ModelOutput last = line(1, 0.3, 3);
  EXPECT_FALSE(takes(last));
  wire::NamedValue& done = *last.add_named();
  done.set_name("done");
  done.set_value(1);
  EXPECT_TRUE(takes(last));
}

using LostPathAndRestart = ByHand;

TEST_F(LostPathAndRestart, OnlyAnotherTaskFreesTheRobot) {
  RobotLink& robot = add_robot();
  const auto starts = [&](std::uint64_t boot, const std::string& task, int driven_mm = 0) {
    says(robot).set_boot(boot);
    says(robot).mutable_telemetry()->set_instruction(task);
    says(robot).mutable_telemetry()->set_driven_mm(driven_mm);
    hear(robot);
  };
  const auto slip = [&]() -> Slip& { return robot.standing.versions["v1"].slip; };
  starts(1, "circle");
  for (int i = 0; i < 20; ++i) slip().add(0.05 * i, false);
  starts(2, "");
  starts(2, "circle");
  EXPECT_TRUE(slip().is_lost());
  starts(3, "told late", 500);
  EXPECT_TRUE(slip().is_lost());
  starts(4, "");
  starts(4, "far");
  EXPECT_FALSE(slip().is_lost());
}

}  // namespace
}  // namespace leash::relay
