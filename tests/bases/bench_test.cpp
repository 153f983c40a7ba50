// The bench test in virtual time, on wheels whose true behaviour is known.
#include "bases/bench_test.h"

#include <gmock/gmock.h>

#include <functional>

#include "base/random.h"
#include "config/limits.h"

namespace leash::bases {
namespace {

using testing::HasSubstr;
using enum guard::BaseContract::Kind;

// The base, its encoders, the clock that moves them, and the person who watches.
class BenchTest : public testing::Test, public host::MotorBase, public io::Clock, public Attendant {
 public:
  Instant now() const override { return time; }
  WallTime wall() const override { return {}; }
  void sleep_until(Instant until) const override {
    while (time < until) advance();
  }

  guard::Senses sense() override { return {.base_at_rest = speeds == std::array{0.0, 0.0}}; }
  void send(const guard::Command& command) override {
    told = {command.velocity.linear_um_s / 1e6, command.velocity.angular_urad_s / 1e6};
    lapses = reads_deadlines ? command.valid_until + lag : time + timeout();
    leap = std::max(leap, std::abs(told[0]) - std::abs(speeds[0]));
    tightness = std::max(tightness, std::abs(told[1]) / (std::abs(told[0]) + 1e-4));
    sleep_until(time + stall());
  }

  void tell(const std::string& /*text*/) override {}
  std::string ask(const std::string& /*question*/) override { return answer; }
  Wish wish(Instant /*now*/) override { return wishes(); }

  void step() {
    time += 1ms;
    for (const int axis : {0, 1}) {
      const double most =
          std::min(brakes.at(axis), rate(std::abs(speeds.at(axis)), std::abs(told.at(axis)))) / 1e3;
      speeds.at(axis) +=
          std::clamp((time > lapses ? 0 : told.at(axis)) - speeds.at(axis), -most, most);
    }
    past.push_back(speeds);
    way_m += speeds[0] / 1e3;
    furthest_m = std::max(furthest_m, std::abs(way_m));
    fastest = std::max(fastest, std::abs(speeds[0]));
    if (time.time_since_epoch() % odometry_period != 0ms || fastest > encoders_die_at) return;
    const auto read = [&](int axis) {
      const double speed = past.front().at(axis);
      if (is_quiet_at_rest && speed == 0) return 0.0;
      return encoder_scale * speed + noise * (2 * random.uniform() - 1);
    };
    odometry.add(time - clock_behind, clock_behind, read(0), read(1));
  }

  Result<std::string> run() {
    Result<std::string> lines = run_bench_test(*this, *this, odometry, *this, claims, 10);
    EXPECT_EQ(speeds, (std::array{0.0, 0.0}));
    return lines;
  }
  std::string complaint() {
    const Result<std::string> lines = run();
    return lines ? "none: " + *lines : lines.error().message;
  }
  // As a robot would read them.
  guard::Limits advised() {
    config::Document document = or_throw(config::Document::parse(or_throw(run()), "advice"));
    const guard::Limits limits =
        config::read_limits(document.root().table("limits"), claims.limits);
    document.root().table("odometry").duration("lag_ms", 0ms, {20, 500});
    or_throw(document.finish());
    return limits;
  }

  // The truth: from the last command until rest.
  Duration stop_from(const guard::Limits& limits) {
    speeds = {limits.linear.max_per_s / 1e6, limits.angular.max_per_s / 1e6};
    const Instant start = time;
    send({.velocity = {limits.linear.max_per_s, limits.angular.max_per_s}});
    while (speeds[0] > 0.01 || speeds[1] > 0.02) step();
    return time - start;
  }

  BenchClaims claims;
  std::string answer = "lifted";
  std::function<Wish()> wishes = [] { return Wish::kGo; };
  std::function<Duration()> timeout = [] { return 48ms; };
  std::function<Duration()> stall = [] { return 0ms; };
  std::function<double(double speed, double told)> rate = [](double, double) { return HUGE_VAL; };
  bool reads_deadlines = false, is_quiet_at_rest = false;
  boost::circular_buffer<std::array<double, 2>> past{1};  // Odometry shows the oldest.
  Duration lag{}, clock_behind{};
  Duration odometry_period = 10ms;
  std::array<double, 2> brakes{4, 6};
  double encoder_scale = 1, noise = 0, encoders_die_at = 9;

  std::function<void()> advance = [this] { step(); };
  Instant time{10s}, lapses;
  std::array<double, 2> told{}, speeds{};
  double way_m = 0, furthest_m = 0, fastest = 0, leap = 0, tightness = 0;
  Random random{1};
  BenchOdometry odometry;
};

TEST_F(BenchTest, MeasuresATimeoutMoreFinelyThanOdometryComes) {
  odometry_period = 23ms;
  const guard::Limits limits = advised();
  EXPECT_THAT(limits.base.timeout, testing::AnyOf(48ms, 49ms));
  EXPECT_EQ(limits.linear.max_per_s, 1'000'000);
  EXPECT_EQ(limits.angular.brake_per_s2, 6'000'000);
  EXPECT_DOUBLE_EQ(fastest, 1);
  EXPECT_LE(leap, 0.0301);
}

TEST_F(BenchTest, AdvisesOnlyLimitsUnderWhichTheBaseStopsInTime) {
  for (int trial = 0; trial < 40; ++trial) {
    const Duration truth = (40 + random() % 160) * 1ms;
    timeout = [&] { return truth; };
    brakes = {2 + 4 * random.uniform(), 3.5 + 5 * random.uniform()};
    noise = 0.005 * random.uniform();
    odometry_period = (5 + random() % 16) * 1ms;
    const guard::Limits limits = advised();
    EXPECT_NEAR(limits.base.timeout / 1.0ms, truth / 1.0ms + 3, 4);
    const double ramp_s = to_seconds(302ms - truth);
    EXPECT_LE(limits.linear.max_per_s / 1e6, brakes[0] * ramp_s);
    EXPECT_GE(limits.linear.max_per_s / 1e6, 0.85 * std::min(brakes[0], 4.0) * ramp_s);
    EXPECT_LE(limits.angular.max_per_s / 1e6, brakes[1] * ramp_s);
  }
}

TEST_F(BenchTest, RefusesAWatchdogThatWorksInOnlyOneDirection) {
  for (const char* place : {"lifted", "floor"}) {
    for (const int axis : {0, 1}) {
      answer = place;
      timeout = [&]() -> Duration { return told.at(axis) < 0 ? 1h : 48ms; };
      EXPECT_THAT(complaint(), HasSubstr("must brake by itself")) << place << axis;
    }
  }
}

TEST_F(BenchTest, DoesNotFlatterABaseThatStopsBetweenTwoReadings) {
  brakes = {1000, 1500};
  odometry_period = 20ms;
  for (Duration truth = 41ms; truth < 60ms; truth += 3ms) {
    timeout = [&] { return truth; };
    EXPECT_NEAR(advised().base.timeout / 1.0ms, truth / 1.0ms + 10, 10);
  }
}

TEST_F(BenchTest, SaysThatAFilterMayBeWhyItLowersASpeed) {
  EXPECT_THAT(or_throw(run()), testing::Not(HasSubstr("filter")));
  brakes = {3, 6};
  EXPECT_THAT(or_throw(run()), HasSubstr("filter"));
}

TEST_F(BenchTest, DoesNotFlatterABrakeThatFadesWithSpeed) {
  brakes = {100, 100};
  for (const double per_s : {6, 9, 12}) {  // Shorted windings, and some friction.
    rate = [&](double speed, double) { return time > lapses ? 0.3 + per_s * speed : 9; };
    EXPECT_THAT(stop_from(advised()) / 1ms, testing::AllOf(testing::Gt(240), testing::Le(302)));
  }
}

TEST_F(BenchTest, SeesACreepThatIsBelowTheNoiseAtSpeed) {
  brakes = {100, 100};
  rate = [&](double speed, double) { return time > lapses ? 0.3 + 12 * speed : 9; };
  noise = 0.02;
  odometry_period = 5ms;
  is_quiet_at_rest = true;
  EXPECT_LE(stop_from(advised()) / 1ms, 302);
}

TEST_F(BenchTest, WaitsForOdometryThatLags) {
  past.resize(100);
  EXPECT_NEAR(advised().base.timeout / 1.0ms, 148, 1);
}

TEST_F(BenchTest, RefusesABaseWhoseRampTakesTooLongFromAnySpeed) {
  rate = [&](double, double from) { return time > lapses ? from / 0.4 : 9; };
  EXPECT_THAT(complaint(), HasSubstr("cannot stop within 300 ms"));
}

TEST_F(BenchTest, DoesNotFlatterABaseWhoseEncodersReadHigh) {
  brakes = {3, 4.5};
  encoder_scale = 1.12;
  EXPECT_LE(stop_from(advised()) / 1ms, 302);
}

TEST_F(BenchTest, DoesNotFlatterABaseWhoseClockIsBehind) {
  timeout = [] { return 120ms; };
  clock_behind = 70ms;
  EXPECT_NEAR(advised().base.timeout / 1.0ms, 121, 1);
}

TEST_F(BenchTest, RefusesOdometryWhoseDelayHidesTheTimeout) {
  clock_behind = 100ms;
  past.set_capacity(101);  // So its stamps are true.
  EXPECT_THAT(complaint(), testing::HasSubstr("odometry arrives up to 100 ms late"));
  EXPECT_DOUBLE_EQ(fastest, 1);
}

TEST_F(BenchTest, TakesNoLoneReadingOfZeroForRest) {
  std::vector<SpeedAt> read;
  for (int ms = -300; ms < 600; ms += 10) {
    read.push_back({time + ms * 1ms, ms == 150 ? 0 : std::clamp(1.1 - ms / 500.0, 0.0, 1.0)});
  }
  EXPECT_NEAR(find_fall(read, time).value_or(Fall{}).took / 1.0ms, 550, 1);
}

TEST_F(BenchTest, GivesASteeredBaseBrakesThatARobotAccepts) {
  claims.limits.min_radius_um = 900'000;
  brakes = {3, 3.2};
  EXPECT_LE(stop_from(advised()) / 1ms, 302);
}

TEST_F(BenchTest, TakesNoSlowRiseAsAnExcuseForIgnoringDeadlines) {
  claims.kind = kDeadlines;
  timeout = [] { return 150ms; };
  rate = [&](double speed, double wanted) { return time <= lapses && wanted > speed ? 1.2 : 9; };
  EXPECT_THAT(complaint(), HasSubstr("does not obey deadlines"));
}

TEST_F(BenchTest, BrakesABaseWithNoWatchdogBeforeItIsFast) {
  timeout = [] { return 1h; };
  EXPECT_THAT(complaint(), HasSubstr("must brake by itself"));
  EXPECT_DOUBLE_EQ(fastest, 0.25);
}

TEST_F(BenchTest, RefusesATimeoutThatVaries) {
  timeout = [&] { return (40 + random() % 60) * 1ms; };
  EXPECT_THAT(complaint(), HasSubstr("the same to within 20"));
}

TEST_F(BenchTest, TellsWhetherABaseObeysDeadlines) {
  claims.kind = kDeadlines;
  timeout = [] { return 100ms; };
  EXPECT_THAT(complaint(), HasSubstr("does not obey deadlines"));
  reads_deadlines = true;
  EXPECT_EQ(advised().base.timeout, 0ms);
}

TEST_F(BenchTest, TellsWhetherABaseReadsStamps) {
  claims = {.kind = kStamped, .stamp_timeout = 40ms};
  EXPECT_THAT(complaint(), HasSubstr("whose stamp had timed out"));
  reads_deadlines = true;
  lag = 9ms;
  EXPECT_THAT(advised().base.timeout, testing::AnyOf(49ms, 50ms));
  claims.stamp_timeout = 100ms;
  EXPECT_THAT(advised().base.timeout, testing::AnyOf(109ms, 110ms));
}

TEST_F(BenchTest, SendsNothingWithoutConsent) {
  answer = "y";
  EXPECT_THAT(complaint(), HasSubstr("nothing was driven"));
  EXPECT_EQ(lapses, Instant());
}

TEST_F(BenchTest, BrakesAtOnceWhenEnded) {
  Instant ended = kNever;
  wishes = [&] {
    if (speeds[0] > 0.9) ended = std::min(ended, time);
    return ended == kNever ? Wish::kGo : Wish::kEnd;
  };
  EXPECT_THAT(complaint(), HasSubstr("ended before"));
  EXPECT_LE(time - ended, 280ms);
}

TEST_F(BenchTest, StaysOnItsFloorHoweverOftenItIsPaused) {
  answer = "floor";
  int pauses = 0;
  wishes = [&] { return std::abs(speeds[0]) > 0.95 && ++pauses < 30 ? Wish::kPause : Wish::kGo; };
  EXPECT_THAT(or_throw(run()), HasSubstr("lag_ms = 6"));
  EXPECT_GE(pauses, 30);
  EXPECT_LT(furthest_m, 1.4);
}

TEST_F(BenchTest, TurnsASteeredBaseNoTighterThanItCan) {
  answer = "floor";
  claims.limits.min_radius_um = 900'000;
  EXPECT_EQ(advised().angular.brake_per_s2, 6'000'000);
  EXPECT_NEAR(tightness, 1 / 0.9, 0.001);
}

TEST_F(BenchTest, StopsForEncodersThatCountBackward) {
  encoder_scale = -1;
  EXPECT_THAT(complaint(), HasSubstr("check the signs"));
  EXPECT_THAT(fastest, testing::DoubleNear(0.2, 0.05));
}

TEST_F(BenchTest, StopsWhenOdometryCeases) {
  encoders_die_at = 0.3;
  EXPECT_THAT(complaint(), HasSubstr("odometry ceased"));
  EXPECT_LE(fastest, 0.5);
}

TEST_F(BenchTest, NeverLeapsAfterAStallOfItsOwn) {
  stall = [&] { return random.chance(0.005) ? from_seconds(0.2 * random.uniform()) : 0ms; };
  EXPECT_THAT(advised().base.timeout / 1ms, testing::AllOf(testing::Ge(48), testing::Le(62)));
  EXPECT_LE(leap, 0.0301);
}

}  // namespace
}  // namespace leash::bases
