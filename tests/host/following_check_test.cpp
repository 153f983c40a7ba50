#include "host/robot/motors/following_check.h"

#include <gtest/gtest.h>

#include <cmath>
#include <deque>
#include <functional>
#include <numbers>
#include <numeric>

#include "base/random.h"
#include "base/time.h"
#include "guard/limiter.h"

namespace leash::host {
namespace {

using guard::Source;
using log::Hindrance;

// One axis of a base with a 100 Hz control loop.
struct Drive {
  double limiter_per_s2 = 1000;
  double motor_lag_s = 0.01;  // A time constant.
  std::size_t window = 1;     // Odometry is the mean of this many loops.
  int loops_a_reading = 2;
  double gain = 1;
  double bias = 0;
  double noise = 0;  // A standard deviation.
  bool turns = false;
  double count = 0;        // Odometry moves in whole steps of this distance.
  int loops_a_packet = 1;  // The counts reach the driver only this often.
  std::size_t delay = 0;   // In loops, which the stamps do not show.
};

struct Odometry {
  Instant stamp;
  double linear_m_s = 0;
  double angular_rad_s = 0;
};
// False if the reading is lost.
using Spoil = std::function<bool(Odometry&)>;
const Spoil kSound = [](Odometry&) { return true; };
const Spoil kLost = [](Odometry&) { return false; };

class Bench {
 public:
  explicit Bench(Drive with, std::uint64_t seed = 0) : drive(with), random_(seed) {}

  void run(double target, Duration span) {
    const auto micro = static_cast<std::int32_t>(target * 1e6);
    for (const Instant end = now_ + span; now_ < end; now_ += 10ms, ++loops_) {
      if (loops_ % 2 == 0 && !frozen) {
        const bool planned = micro != 0 && !fault();
        if (planned) {
          told_ = guard::step_toward(limits, told_, on_axis(micro));
          braked_ = 0;
        } else {
          if (braked_ == 0) easing_ = easing();
          told_ = guard::ease(limits, told_, easing_, ++braked_);
        }
        const auto unplanned = told_ == Velocity{} ? Source::kStop : Source::kBrake;
        check.on_command(told_at_ = now_, told_, planned ? Source::kPlan : unplanned);
      }
      const double step = drive.limiter_per_s2 * 0.01;
      if (frozen && now_ > told_at_ + 40ms) told_ = {};
      const double wanted = (told_.linear_um_s + told_.angular_urad_s) / 1e6;
      limited_ += std::clamp(wanted - limited_, -step, step);
      wheels_ += (limited_ * drive.gain - wheels_) * (1 - std::exp(-0.01 / drive.motor_lag_s));
      travelled_ += wheels_ * 0.01;
      const double counted = counted_;
      if (loops_ % drive.loops_a_packet == 0) {
        counted_ =
            drive.count > 0 ? std::floor(travelled_ / drive.count) * drive.count : travelled_;
      }
      recent_.push_back((counted_ - counted) / 0.01);
      if (recent_.size() > drive.window) recent_.pop_front();
      delayed_.push_back(std::reduce(recent_.begin(), recent_.end()) /
                         static_cast<double>(recent_.size()));
      if (delayed_.size() > drive.delay + 1) delayed_.pop_front();
      if (loops_ % drive.loops_a_reading != 0) continue;
      const double mean = delayed_.front();
      const double reading = mean + drive.bias + drive.noise * normal();
      Odometry given{now_, drive.turns ? 0 : reading, drive.turns ? reading : 0};
      if (spoil(given)) check.on_odometry(now_, given.stamp, given.linear_m_s, given.angular_rad_s);
      overran |= check.take_overrun();
      slow |= check.take_slow_stops();
      if (const auto stop = check.take_stop()) stops.push_back(*stop);
      fastest = std::max(fastest, std::abs(wheels_));
    }
  }

  [[nodiscard]] std::optional<Hindrance::Reason> fault() const {
    if (overran) return Hindrance::BASE_OVERRAN;
    if (slow) return Hindrance::BASE_STOPS_SLOWLY;
    if (check.unwatched()) return Hindrance::BASE_UNWATCHED;
    return check.astray(now_) ? std::optional(Hindrance::BASE_ASTRAY) : std::nullopt;
  }

  Drive drive;
  guard::Limits limits;
  FollowingCheck check{{}};
  Spoil spoil = kSound;
  bool frozen = false;
  bool overran = false;
  bool slow = false;
  std::vector<robot::TimedStop> stops;
  double fastest = 0;

 private:
  double normal() {
    double sum = -6;
    for (int i = 0; i < 12; ++i) sum += random_.uniform();
    return sum;
  }
  [[nodiscard]] guard::Easing easing() const {
    if (limits.stop_within_um == 0) return guard::no_easing(limits);
    return guard::easing_from(limits, told_, 0);
  }
  [[nodiscard]] Velocity on_axis(std::int32_t micro) const {
    return drive.turns ? Velocity{0, micro} : Velocity{micro, 0};
  }

  Random random_;
  Instant now_{1h};
  int loops_ = 0;
  Velocity told_;
  Instant told_at_;
  guard::Easing easing_;
  Tick braked_ = 0;
  double travelled_ = 0;
  double counted_ = 0;
  double limited_ = 0;
  double wheels_ = 0;
  std::deque<double> recent_;
  std::deque<double> delayed_;
};

constexpr double kDegree = std::numbers::pi / 180;

// Six counts of a fine encoder and of a hub motor's Hall sensors, counts that come in every sixth
// loop or reading, and headings in whole degrees; raw, and behind an average.
const std::vector<Drive> kCoarse{
    {.loops_a_reading = 1, .count = 0.006},
    {.motor_lag_s = 0.05, .window = 2, .count = 0.035},
    {.motor_lag_s = 0.05, .window = 10, .count = 0.035},
    {.motor_lag_s = 0.05, .window = 10, .loops_a_reading = 10, .count = 0.035},
    {.motor_lag_s = 0.05, .loops_a_reading = 1, .loops_a_packet = 6},
    {.motor_lag_s = 0.05, .window = 10, .loops_a_packet = 6},
    {.motor_lag_s = 0.02, .window = 2, .loops_a_packet = 12},
    {.motor_lag_s = 0.05, .loops_a_reading = 1, .turns = true, .count = kDegree},
    {.motor_lag_s = 0.05, .window = 2, .turns = true, .count = kDegree}};

std::vector<Drive> sound_drives() {
  std::vector<Drive> drives{
      {},
      {.loops_a_reading = 10, .noise = 0.02, .delay = 18},
      {.motor_lag_s = 0.1, .window = 10, .loops_a_reading = 10, .noise = 0.02},
      {.motor_lag_s = 0.05, .window = 20, .noise = 0.02},
      {.motor_lag_s = 0.1, .window = 10, .noise = 0.02},
      {.motor_lag_s = 0.05, .loops_a_reading = 10, .gain = 1.05, .noise = 0.02},
      {.limiter_per_s2 = 4, .motor_lag_s = 0.05, .window = 10, .gain = 0.9},
      {.motor_lag_s = 0.1, .window = 10, .gain = 0.6, .noise = 0.07, .turns = true}};
  drives.insert(drives.end(), kCoarse.begin(), kCoarse.end());
  return drives;
}

TEST(FollowingCheck, LagNoiseAndCoarseCountsNeverHaltARobot) {
  const std::vector<Drive> drives = sound_drives();
  for (std::size_t i = 0; i < drives.size(); ++i) {
    for (std::uint64_t seed = 0; seed < 5; ++seed) {
      Bench bench(drives[i], seed);
      Random random(seed);
      for (int move = 0; move < 500; ++move) {
        const double target = random.chance(0.4) ? 0 : std::clamp(random.uniform(-2, 2), -1., 1.);
        bench.run(target, from_seconds(random.uniform(0.02, 1.5)));
        ASSERT_FALSE(bench.fault()) << "drive " << i << ", seed " << seed << ", move " << move;
      }
      EXPECT_GT(bench.fastest, 0.5);
    }
  }
}

void stop_from(Bench& bench, double speed, Duration cruise = 1200ms) {
  bench.run(speed, cruise);
  bench.run(0, 1s);
}

TEST(TimedStops, NoSoundBaseRaisesAnAlarmInThousandsOfStopsAndEachFastOneIsTimed) {
  const std::vector<Drive> drives = sound_drives();
  for (std::size_t i = 0; i < drives.size(); ++i) {
    Bench bench(drives[i], i);
    Random random(i);
    const double top = drives[i].turns ? 1.5 : 1;
    std::size_t fast = 0;
    for (int stop = 0; stop < 500; ++stop) {
      const double speed = random.chance(0.5) ? top : random.uniform(-top, top);
      const Duration cruise = from_seconds(random.uniform(0.1, 1.5));
      fast += speed == top && cruise > 1s && drives[i].gain > 0.8;
      stop_from(bench, speed, cruise);
      ASSERT_FALSE(bench.fault()) << "drive " << i << ", stop " << stop;
    }
    EXPECT_GE(bench.stops.size(), fast) << i;
  }
}

// Lagging odometry shows the plan's slowing and the ease as one long fall.
TEST(TimedStops, NoSoundBaseRaisesAnAlarmThoughItsPlansSlowOrReverseJustBeforeAnEasedStop) {
  const std::vector<Drive> drives = sound_drives();
  for (std::size_t i = 0; i < drives.size(); ++i) {
    Bench bench(drives[i], i);
    bench.limits.stop_within_um = 150'000;
    Random random(i);
    const double top = drives[i].turns ? 1.5 : 1;
    for (int stop = 0; stop < 500; ++stop) {
      bench.run(top, 1s);
      stop_from(bench, random.uniform(-0.5, 1) * top, from_seconds(random.uniform(0.02, 0.5)));
      ASSERT_FALSE(bench.fault()) << "drive " << i << ", stop " << stop;
    }
    EXPECT_GT(bench.stops.size(), 30) << i;
  }
}

TEST(TimedStops, AMeanOfTenReadingsAt30HzIsSoundOnceItsLagIsStated) {
  Bench bench({.motor_lag_s = 0.05, .window = 33, .loops_a_reading = 3});
  bench.check = FollowingCheck({.lag = 300ms});
  for (int stop = 0; stop < 50; ++stop) stop_from(bench, 1);
  EXPECT_FALSE(bench.fault());
  EXPECT_EQ(bench.stops.size(), 50);

  // So long a mean blurs a short, slow lease into the brake before it.
  bench.limits.stop_within_um = 150'000;
  for (Duration lease = 100ms; lease < 300ms; lease += kTickPeriod) {
    bench.run(1, 1s);
    bench.run(0.01, 240ms);
    stop_from(bench, 0.3, lease);
    ASSERT_FALSE(bench.fault()) << lease.count();
    stop_from(bench, 1);
  }
}

// Each lease begins two ticks after the last one ended.
TEST(TimedStops, ALoadedBaseWhoseRideIsAllJoltsHaltsWithinThreeStops) {
  Bench bench({.limiter_per_s2 = 1 / 0.53});
  for (int stop = 0; stop < 3; ++stop) {
    for (int lease = 0; lease < 15; ++lease) {
      bench.run(0, 40ms);
      bench.run(1, 200ms);
    }
    bench.run(0, 1s);
  }
  EXPECT_EQ(bench.fault(), Hindrance::BASE_STOPS_SLOWLY);
}

TEST(TimedStops, AStopIsTimedFromTheLeasesEndAndLagPutsItOffButDoesNotDrawItOut) {
  for (const int loops_a_reading : {1, 2, 10}) {
    for (const std::size_t delay : {0, 15}) {
      Bench bench({.loops_a_reading = loops_a_reading, .delay = delay});
      stop_from(bench, -1);
      ASSERT_EQ(bench.stops.size(), 1);
      EXPECT_NEAR(bench.stops[0].took / 1.0ms, 250 + 10.0 * delay, 25) << loops_a_reading;
      EXPECT_NEAR(bench.stops[0].braking / 1.0ms, 250, 35) << loops_a_reading;
      EXPECT_NEAR(bench.stops[0].from.linear_um_s, 1e6, 2e4);
      EXPECT_FALSE(bench.stops[0].too_slow);
    }
  }
}

TEST(TimedStops, ALoadedBaseThatTakes530MsHaltsInItsFirstStop) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    const bool turns = seed % 4 == 0;
    const double top = turns ? 1.5 : 1;
    Bench bench({.limiter_per_s2 = top / 0.53,
                 .loops_a_reading = seed % 2 == 0 ? 2 : 10,
                 .noise = 0.01,
                 .turns = turns},
                seed);
    stop_from(bench, top, 1200ms + seed % 5 * 20ms);
    ASSERT_EQ(bench.fault(), Hindrance::BASE_STOPS_SLOWLY) << seed;
    EXPECT_NEAR(bench.stops.at(0).took / 1.0ms, 530, 30);
    EXPECT_TRUE(bench.stops.at(0).too_slow);
  }
}

TEST(TimedStops, StopsThatAreALittleSlowAddUpUntilOneFromThatSpeedIsInTime) {
  const Drive loaded{.limiter_per_s2 = 1 / 0.47};
  Bench bench(loaded);
  stop_from(bench, 1);
  bench.drive = {};
  stop_from(bench, 1);
  bench.drive = loaded;
  stop_from(bench, 1);
  stop_from(bench, 0.4);
  EXPECT_FALSE(bench.fault());
  stop_from(bench, 1);
  EXPECT_EQ(bench.fault(), Hindrance::BASE_STOPS_SLOWLY);
}

TEST(TimedStops, AStopThatAPlanCutsShortOrThatOdometryMissesIsNotTimed) {
  Bench bench({});
  bench.run(1, 1s);
  bench.run(0, 200ms);
  bench.run(0.5, 1s);
  bench.spoil = kLost;
  bench.run(0, 300ms);
  bench.spoil = kSound;
  bench.run(0, 1s);
  EXPECT_TRUE(bench.stops.empty());
  stop_from(bench, 0.5);
  EXPECT_EQ(bench.stops.size(), 1);
}

TEST(TimedStops, ABaseThatWasLeftToStopItselfIsTimedToo) {
  Bench bench({.limiter_per_s2 = 4});
  bench.run(1, 1s);
  bench.frozen = true;
  bench.run(1, 600ms);
  bench.frozen = false;
  bench.run(0, 100ms);
  EXPECT_NEAR(bench.stops.at(0).took / 1.0ms, 280, 20);
}

TEST(FollowingCheck, ALimiterIsFoundInItsFirstSlowStopAndHoldsUntilItIsCleared) {
  for (const auto& [speed, turns] : {std::pair(0.9, false), {-0.6, false}, {1.2, true}}) {
    Bench bench({.limiter_per_s2 = 1, .window = 10, .noise = 0.01, .turns = turns});
    for (int step = 1; step <= 10; ++step) bench.run(speed * step / 10, 200ms);
    ASSERT_FALSE(bench.fault());
    bench.run(0, 600ms);
    EXPECT_EQ(bench.fault(), Hindrance::BASE_OVERRAN) << speed;
    bench.run(speed, 60s);
    EXPECT_EQ(bench.fault(), Hindrance::BASE_OVERRAN);
    bench.overran = bench.slow = false;
    bench.run(0, 1s);
    EXPECT_FALSE(bench.fault());
  }
}

TEST(FollowingCheck, ALimiterIsFoundInAStopFromHalfAMetreASecondAndInAFreeze) {
  for (const auto& [speed, freezes] : {std::pair(0.52, false), {0.9, true}}) {
    Bench bench({.limiter_per_s2 = 1, .window = 10});
    for (int step = 1; step <= 10; ++step) bench.run(speed * step / 10, 200ms);
    ASSERT_FALSE(bench.fault());
    bench.frozen = freezes;
    bench.run(0, 1s);
    EXPECT_EQ(bench.fault(), Hindrance::BASE_OVERRAN) << speed;
  }
}

TEST(FollowingCheck, ABaseThatIsTooFastIsFoundHoweverCoarseItsCounts) {
  for (std::size_t i = 0; i < kCoarse.size(); ++i) {
    Bench bench(kCoarse[i]);
    bench.drive.gain = 1.6;
    bench.run(bench.drive.turns ? 1 : 0.5, 3s);
    EXPECT_EQ(bench.fault(), Hindrance::BASE_OVERRAN) << i;
  }
}

TEST(FollowingCheck, ABaseThatIsWiredBackwardsOverruns) {
  Bench bench({.gain = -1});
  bench.run(0, 1s);
  bench.run(1, 1s);
  EXPECT_EQ(bench.fault(), Hindrance::BASE_OVERRAN);
}

TEST(FollowingCheck, ABlockedRobotThatIsBumpedGoesOnOnceItIsFree) {
  for (Duration blocked = 0ms; blocked < 2s; blocked += 50ms) {
    for (const double bump : {-0.4, 0.4}) {
      Bench bench({.gain = 0});
      bench.run(0, 1s);
      bench.run(0.5, blocked);
      bench.drive.bias = bump;
      bench.run(0.5, blocked < 550ms ? 150ms : 400ms);
      bench.drive = {};
      bench.run(0.5, 5s);
      EXPECT_FALSE(bench.fault()) << blocked / 1ms << " ms, " << bump;
      EXPECT_GT(bench.fastest, 0.49);
    }
  }
}

// A robot that hits something aslant gives the same readings, and so cannot be excused.
TEST(FollowingCheck, ABaseWithOneDeadWeakOrReversedMotorIsNotTriedAgain) {
  constexpr double kTrackM = 0.44;
  for (const double gain : {0.0, 0.3, -1.0}) {
    for (const Duration sound_for : {0s, 2s}) {
      Bench bench({});
      bench.run(0.6, sound_for);
      ASSERT_EQ(bench.fault(), std::nullopt);
      bench.spoil = [&](Odometry& reading) {
        reading.angular_rad_s = reading.linear_m_s * (1 - gain) / kTrackM;
        reading.linear_m_s *= (1 + gain) / 2;
        return true;
      };
      bench.run(0.6, 1s);
      EXPECT_EQ(bench.fault(), Hindrance::BASE_OVERRAN) << gain;
      EXPECT_GT(bench.fastest, 0.2);
    }
  }
}

TEST(FollowingCheck, ABaseThatStandsIsTriedAgainFromRest) {
  Bench bench({.gain = 0});
  bench.run(0, 1s);
  bench.run(1, 500ms);
  EXPECT_EQ(bench.fault(), Hindrance::BASE_ASTRAY);
  bench.run(1, 1s);
  bench.drive.gain = 1;
  bench.run(1, 4s);
  EXPECT_FALSE(bench.fault());
  EXPECT_GT(bench.fastest, 0.99);
}

TEST(FollowingCheck, ARobotThatIsPushedIsHeldOnlyForAWhile) {
  Bench bench({});
  bench.run(1, 1s);
  bench.run(0, 1s);
  bench.drive.bias = 0.4;
  bench.run(0, 5s);
  EXPECT_EQ(bench.fault(), Hindrance::BASE_ASTRAY);
  bench.drive.bias = 0;
  bench.run(0, 3100ms);
  EXPECT_FALSE(bench.fault());
}

TEST(FollowingCheck, ABaseThatStopsItselfInAFreezeIsNotBlamed) {
  Bench bench({});
  bench.run(1, 1s);
  bench.frozen = true;
  bench.run(1, 40ms);
  bench.drive.gain = 0;
  bench.run(1, 500ms);
  EXPECT_FALSE(bench.fault());
  EXPECT_GT(bench.fastest, 0.99);
}

Spoil changing(std::function<void(Odometry&)> change) {
  return [change = std::move(change)](Odometry& reading) {
    change(reading);
    return true;
  };
}

TEST(FollowingCheck, AMeanThatWasPausedMayShowItsOldSpeedsButARunawayIsStillFound) {
  for (const bool runs_away : {false, true}) {
    FollowingCheck check({});
    Instant now{1h};
    for (int loop = 0; loop < 200; ++loop, now += 10ms) {
      if (loop % 2 == 0) check.on_command(now, {800'000, 0}, Source::kPlan);
      check.on_odometry(now, now, 0.8, 0);
    }
    now += 1s;
    for (int loop = 1; loop <= 35; ++loop, now += 10ms) {
      check.on_odometry(now, now, runs_away ? 0.8 : 0.08 * std::max(10 - loop, 0), 0);
    }
    EXPECT_EQ(check.take_overrun(), runs_away);
  }
}

TEST(FollowingCheck, OdometryThatCannotBeJudgedHaltsTheRobotUntilItIsMended) {
  const std::vector<Spoil> spoils{kLost,
                                  changing([](Odometry& reading) { reading.stamp -= 2500ms; }),
                                  changing([](Odometry& reading) { reading.stamp = Instant(1h); }),
                                  changing([](Odometry& reading) { reading.stamp = {}; }),
                                  changing([](Odometry& reading) { reading.angular_rad_s = NAN; }),
                                  changing([](Odometry& reading) { reading.linear_m_s += 800; })};
  for (std::size_t i = 0; i < spoils.size(); ++i) {
    for (const bool from_the_start : {i > 0, false}) {
      Bench bench({});
      if (from_the_start) bench.spoil = spoils[i];
      bench.run(0, 3s);
      bench.spoil = spoils[i];
      bench.run(0, 10s);
      EXPECT_FALSE(bench.fault()) << "a robot that stands needs no watching, " << i;
      bench.run(0.5, 1100ms);
      EXPECT_EQ(bench.fault(), Hindrance::BASE_UNWATCHED) << i;
      bench.spoil = kSound;
      bench.run(0.9, 2s);
      EXPECT_FALSE(bench.fault()) << i;
      EXPECT_GT(bench.fastest, 0.89) << i;
    }
  }
}

TEST(FollowingCheck, ARobotThatNeverGivesOdometryIsNotChecked) {
  Bench bench({});
  bench.spoil = kLost;
  bench.run(1, 10s);
  EXPECT_FALSE(bench.fault());
  EXPECT_GT(bench.fastest, 0.99);
}

TEST(FollowingCheck, OneImpossibleReadingIsNoFaultOfTheBase) {
  for (const double spike : {double{INFINITY}, -double{INFINITY}, 3276.0, -33.0}) {
    Bench bench({});
    bench.run(1, 1s);
    bench.spoil = changing([=](Odometry& reading) { reading.linear_m_s = spike; });
    bench.run(1, 20ms);
    bench.spoil = kSound;
    bench.run(1, 1s);
    EXPECT_FALSE(bench.fault()) << spike;
    EXPECT_GT(bench.fastest, 0.99);
  }
}

TEST(FollowingCheck, ACounterThatWrapsOnceIsNoFaultButARunawayIs) {
  for (const double speed : {-12.0, 12.0}) {
    for (const Duration lasts : {20ms, 40ms}) {
      Bench bench({});
      bench.run(0.5, 1s);
      bench.spoil = changing([=](Odometry& reading) { reading.linear_m_s = speed; });
      bench.run(0.5, lasts);
      bench.spoil = kSound;
      stop_from(bench, 0.5, 100ms);
      EXPECT_EQ(bench.fault().has_value(), lasts > 20ms) << speed;
      EXPECT_EQ(bench.overran, lasts > 20ms) << speed;
      EXPECT_GT(bench.fastest, 0.49);
    }
  }
}

TEST(FollowingCheck, StampsOfAClockThatIsAheadCountOnlyWhileTheyRise) {
  Bench bench({});
  for (const Duration ahead : {100h, 50h}) {  // That clock may be set back.
    bench.spoil = changing([=](Odometry& reading) { reading.stamp += ahead; });
    bench.run(0.5, 2s);
    ASSERT_FALSE(bench.fault());
  }
  bench.spoil = changing([](Odometry& reading) { reading.stamp = Instant(200h); });
  bench.run(0.5, 1100ms);
  EXPECT_EQ(bench.fault(), Hindrance::BASE_UNWATCHED);
  EXPECT_GT(bench.fastest, 0.49);
}

TEST(FollowingCheck, AFrozenStampThatIsAheadDoesNotRiseByTheJitterOfItsConversion) {
  for (const Duration jitter : {Duration(1us), Duration(4ms)}) {
    Bench bench({});
    const auto runs_ahead = changing([](Odometry& reading) { reading.stamp += 200h; });
    bench.spoil = runs_ahead;
    bench.run(0.5, 2s);
    ASSERT_FALSE(bench.fault());
    int readings = 0;
    bench.spoil = changing(
        [&](Odometry& reading) { reading.stamp = Instant(200h) + ++readings * 3 % 5 * jitter; });
    bench.run(0.5, 1200ms);
    EXPECT_EQ(bench.fault(), Hindrance::BASE_UNWATCHED);
    EXPECT_GT(bench.fastest, 0.49);
    bench.spoil = runs_ahead;
    bench.run(0.5, 2s);
    EXPECT_FALSE(bench.fault());
  }
}

TEST(FollowingCheck, StampsThatAreOverASecondOldNeverEndTheHalt) {
  for (const Duration behind : {Duration(1200ms), Duration(400'000h)}) {
    Bench bench({});
    bench.spoil = changing([=](Odometry& reading) { reading.stamp -= behind; });
    bench.run(0.5, 1500ms);
    EXPECT_GT(std::exchange(bench.fastest, 0), 0.49);
    bench.run(0.5, 10s);
    EXPECT_LT(bench.fastest, 1e-3);
    EXPECT_EQ(bench.fault(), Hindrance::BASE_UNWATCHED);
  }
}

// How often a base that obeys so late sets off, before it is blamed. 0 if it never is.
int runs_of_a_late_base(std::int32_t speed, std::size_t ticks_late, double gain = 1) {
  FollowingCheck check({});
  std::deque<Velocity> queue(ticks_late);
  int runs = 0;
  for (Instant now{1h}; !check.take_overrun(); now += kTickPeriod) {
    if (now > Instant(62min)) return 0;
    const bool halted = check.astray(now);
    queue.push_back(guard::step_toward({}, queue.back(), {halted ? 0 : speed, 0}));
    check.on_command(now, queue.back(), halted ? Source::kBrake : Source::kPlan);
    runs += queue[0] == Velocity{} && queue[1] != Velocity{};
    queue.pop_front();
    check.on_odometry(now, now, gain * queue.front().linear_um_s / 1e6, 0);
  }
  return runs;
}

TEST(FollowingCheck, ABaseThatActsLateIsBlamedForOneLongRunOrTwoShortOnes) {
  for (const std::size_t ticks_late : {35, 75, 125}) {
    EXPECT_EQ(runs_of_a_late_base(900'000, ticks_late), 1) << ticks_late;
    EXPECT_EQ(runs_of_a_late_base(300'000, ticks_late), 2) << ticks_late;
  }
}

TEST(FollowingCheck, ABaseThatActsLateAndBackwardIsBlamedForItsSecondRun) {
  for (const std::size_t ticks_late : {30, 75, 125}) {
    for (const std::int32_t speed : {300'000, 900'000}) {
      const int runs = runs_of_a_late_base(speed, ticks_late, -1);
      EXPECT_TRUE(runs == 1 || runs == 2) << runs << " at " << ticks_late;
    }
  }
}

TEST(FollowingCheck, ARunOfOver16CmIsNoBounce) {
  EXPECT_EQ(runs_of_a_late_base(500'000, 30, -1), 1);
}

TEST(FollowingCheck, ABaseThatActsAfterTheHaltHasEndedIsBlamedToo) {
  for (std::size_t ticks_late = 150; ticks_late <= 1000; ++ticks_late) {
    for (const std::int32_t speed : {300'000, 900'000}) {
      EXPECT_GT(runs_of_a_late_base(speed, ticks_late), 0) << speed << " at " << ticks_late;
    }
  }
}

TEST(FollowingCheck, ABlockedRobotMayBePulledFreeOnceItIsParked) {
  for (const bool parked : {false, true}) {
    Bench bench({.gain = 0});
    bench.run(0.5, 700ms);
    bench.check.set_may_be_moved(parked);
    bench.drive.bias = -0.4;
    bench.run(0, 1s);
    bench.drive = {};
    bench.check.set_may_be_moved(false);
    bench.run(0.5, 5s);
    EXPECT_EQ(bench.overran, !parked);
    EXPECT_EQ(bench.fastest > 0.49, parked);
  }
}

TEST(FollowingCheck, CoarseCountsInUnevenReadingsAreSummedTruly) {
  for (const Duration counted_in : {20ms, 40ms}) {
    for (const double gain : {1.0, 1.5}) {
      FollowingCheck check({});
      for (Duration time{}; time < 5s; time += kTickPeriod) {
        const Instant now(1h + time);
        check.on_command(now, {800'000, 0}, Source::kPlan);
        const double burst = gain * 0.8 * 0.06 / to_seconds(counted_in);
        if (time % 60ms == counted_in) check.on_odometry(now, now, burst, 0);
        if (time % 60ms == 0ms) check.on_odometry(now, now, 0, 0);
      }
      EXPECT_EQ(check.take_overrun(), gain > 1) << counted_in / 1ms;
    }
  }
}

TEST(FollowingCheck, DISABLED_CoarseCountsThatLoseOneReadingInFiveAreNoFault) {
  for (std::size_t i = 0; i < kCoarse.size(); ++i) {
    Bench bench(kCoarse[i], i);
    bench.spoil = [count = 0](Odometry&) mutable { return ++count % 5 != 0; };
    Random random(i);
    const double top = kCoarse[i].turns ? 1.5 : 1;
    int overruns = 0;
    int slow_stops = 0;
    for (int stop = 0; stop < 1000; ++stop) {
      const double speed = random.chance(0.5) ? top : random.uniform(-top, top);
      stop_from(bench, speed, from_seconds(random.uniform(0.1, 1.5)));
      overruns += std::exchange(bench.overran, false);
      slow_stops += std::exchange(bench.slow, false);
    }
    EXPECT_EQ(overruns, 0) << i;
    EXPECT_EQ(slow_stops, 0) << i;
    EXPECT_GT(bench.stops.size(), 300) << i;
  }
}

TEST(FollowingCheck, ALimiterIsFoundThoughOneReadingInFiveIsLost) {
  for (int phase = 0; phase < 25; ++phase) {
    Bench bench({.limiter_per_s2 = 1, .window = 10, .loops_a_reading = 10});
    bench.spoil = [count = phase / 5](Odometry&) mutable { return ++count % 5 != 0; };
    for (int step = 1; step <= 10; ++step) bench.run(0.056 * step, 200ms);
    bench.run(0.56, phase % 5 * kTickPeriod);
    bench.run(0, 1s);
    EXPECT_TRUE(bench.overran || bench.slow) << phase;
  }
}

TEST(FollowingCheck, DISABLED_ACountersWrapThatADriverAveragesIsNoFault) {
  Bench bench({});
  bench.run(0.5, 1s);
  bench.drive.bias = -12.5 / 5;
  bench.run(0.5, 100ms);
  bench.drive.bias = 0;
  bench.run(0.5, 5s);
  EXPECT_FALSE(bench.fault());
}

TEST(FollowingCheck, ARobotMayBounceBackFromEachBlockedStart) {
  Bench bench({.gain = 0});
  for (int start = 0; start < 5; ++start) {
    bench.run(0.5, 700ms);
    ASSERT_EQ(bench.fault(), Hindrance::BASE_ASTRAY);
    bench.drive.bias = -0.4;
    bench.run(0, 300ms);
    bench.drive.bias = 0;
    bench.run(0, 1600ms);
    bench.drive.bias = 0.05;  // It rolls those 12 cm again, up to what blocks it.
    bench.run(0, 2400ms);
    bench.drive.bias = 0;
    ASSERT_FALSE(bench.fault());
  }
}

TEST(TimedStops, OneLostReadingAt10HzHidesNoStop) {
  for (const double takes_s : {0.25, 0.53}) {
    for (int count = 0; count < 5; ++count) {
      Bench bench({.limiter_per_s2 = 1 / takes_s, .loops_a_reading = 11});
      bench.spoil = [count](Odometry&) mutable { return ++count % 5 != 0; };
      stop_from(bench, 1, 2s);
      EXPECT_EQ(bench.stops.size(), 1);
      EXPECT_EQ(bench.slow, takes_s > 0.3) << count;
    }
  }
}

TEST(TimedStops, OdometryThatHidesThreeStopsHaltsTheRobotUntilItsGapsCease) {
  Bench bench({.loops_a_reading = 30});
  stop_from(bench, 1);
  stop_from(bench, 1);
  EXPECT_FALSE(bench.fault());
  stop_from(bench, 1);
  bench.run(1, 10s);
  EXPECT_EQ(bench.fault(), Hindrance::BASE_UNWATCHED);
  bench.drive = {};
  stop_from(bench, 1, 4s);
  EXPECT_FALSE(bench.fault());
  EXPECT_EQ(bench.stops.size(), 1);
}

void stop_from_uneven_plans(Bench& bench) {
  const double top = bench.drive.turns ? 1.5 : 1;
  for (int plan = 0; plan < 10; ++plan) bench.run(plan % 2 == 0 ? top : 0.7 * top, 200ms);
  stop_from(bench, top, 200ms);
}

TEST(TimedStops, UnevenPlansExcuseNoSlowStopAndBlameNoSoundBase) {
  Bench loaded({.limiter_per_s2 = 1 / 0.53});
  stop_from_uneven_plans(loaded);
  EXPECT_EQ(loaded.fault(), Hindrance::BASE_STOPS_SLOWLY);
  for (const Drive& drive : sound_drives()) {
    Bench bench(drive);
    for (int stop = 0; stop < 100; ++stop) stop_from_uneven_plans(bench);
    EXPECT_FALSE(bench.fault());
    EXPECT_GT(bench.fastest, 0.8);
  }
}

// Odometry comes at 50 Hz for an even seed, and at 10 Hz for an odd one.
bool halts_in_its_first_stop(std::uint64_t seed) {
  Bench bench(
      {.limiter_per_s2 = 1 / 0.53, .loops_a_reading = seed % 2 == 0 ? 2 : 10, .noise = 0.01}, seed);
  Random random(seed);
  for (int plan = 0; plan < 12; ++plan)
    bench.run(random.uniform(0.5, 1), from_seconds(random.uniform(0.06, 0.3)));
  stop_from(bench, 1, 340ms);
  return bench.fault().has_value();
}

TEST(TimedStops, ABaseThatIsTooWeakForItsPlansBendsDoesNotPassForRoughOdometry) {
  for (std::uint64_t seed = 0; seed < 1000; seed += 2)
    EXPECT_TRUE(halts_in_its_first_stop(seed)) << seed;
}

TEST(TimedStops, DISABLED_OnUnevenPlansABaseThatTakes530MsHaltsInItsFirstStop) {
  int unhalted = 0;
  for (std::uint64_t seed = 0; seed < 1000; ++seed) unhalted += !halts_in_its_first_stop(seed);
  EXPECT_EQ(unhalted, 0);
}

TEST(TimedStops, AStopThatOnlyRoughOdometryExcusesClearsNothing) {
  Bench bench({.limiter_per_s2 = 1 / 0.47});
  stop_from(bench, 1);
  bench.run(1, 1s);
  for (int swing = 0; swing < 10; ++swing) {
    bench.drive.bias = swing % 2 == 0 ? -0.3 : 0;
    bench.run(1, 100ms);
  }
  bench.run(0, 1s);
  ASSERT_FALSE(bench.stops.at(1).too_slow);
  ASSERT_FALSE(bench.fault());
  stop_from(bench, 1);
  EXPECT_EQ(bench.fault(), Hindrance::BASE_STOPS_SLOWLY);
}

}  // namespace
}  // namespace leash::host
