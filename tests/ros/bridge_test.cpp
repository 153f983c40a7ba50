#include "ros/bridge.h"

#include "ros/bridge_fixture.h"

namespace leash::ros {
namespace {

using testing::FloatNear;

TEST_F(BridgeTest, DrivesABaseOnAnotherDdsAndEndsAtRest) {
  const WallTime before = clock.wall();
  rolling = 0.005;
  turning = 0.015;
  start_all();
  ASSERT_TRUE(reaches(0.5));
  ASSERT_TRUE(twists.any([](const test::Twist& twist) { return twist.w == 0.25; }));
  const test::Twist twist = twists.all().back();
  EXPECT_EQ(twist.frame_id, "base_link");
  EXPECT_GT(twist.stamp, before);
  EXPECT_LT(twist.stamp, clock.wall());

  const wire::Observation seen = site.seen().all().front();
  EXPECT_EQ(seen.instruction(), "to aisle 7");
  EXPECT_EQ(seen.images(0), "\xff\xd8" + std::string(23'998, 'x'));
  EXPECT_THAT(seen.state(), testing::ElementsAre(1, -2, FloatNear(2.5, 1e-6), 0.005F, 0.015F));

  finish();
  const test::Logged logged = test::read_log(site.folder() / "log");
  EXPECT_EQ(logged.count(log::Record::kEnd), 1);
  EXPECT_TRUE(logged.count(log::Record::kMissed) > 0 || reaches(0));
}

TEST_F(BridgeTest, SendsAPlainTwistToABestEffortBase) {
  listen(false, Offer::kBestEffort);
  instruct();
  start("command_type = \"Twist\"\nstop_topics = []");
  EXPECT_TRUE(says("a Twist has no stamp"));
  EXPECT_TRUE(reaches(0.5));
}

TEST(Base, BrakesATwistBaseWhoseOdometryIsThreeGapsLate) {
  struct HandClock final : io::Clock {
    [[nodiscard]] Instant now() const override { return time; }
    [[nodiscard]] WallTime wall() const override { return {}; }
    void sleep_until(Instant /*time*/) const override {}
    Instant time{1h};
  } clock;
  for (const auto& [gap, patience] : {std::pair(20ms, 100ms), {50ms, 150ms}, {100ms, 200ms}}) {
    const BridgeConfig config{.ros = {.stamped = false}};
    Base base(clock, config);
    base.allow_until(kNever);
    base.sense();
    for (int i = 0; i < 1000; ++i) {
      clock.time += gap;
      EXPECT_FALSE(base.sense().local_stop);
      base.hear_odometry();
    }
    base.hear_odometry();  // They may come in pairs.
    clock.time += patience - 5ms;
    EXPECT_FALSE(base.sense().local_stop);
    clock.time += 6ms;
    EXPECT_TRUE(base.sense().local_stop);
    EXPECT_EQ(base.stop_reason(), log::Hindrance::BASE_UNWATCHED);
  }
}

TEST_F(BridgeTest, CarriesAnImageThatDdsMustCutUp) {
  image_bytes = 150'000;
  start_all();
  ASSERT_TRUE(reaches(0.5));
  EXPECT_EQ(site.seen().all().back().images(0).size(), 150'000U);
}

TEST_F(BridgeTest, ARepeatedInstructionIsNotANewOne) {
  start_all();
  ASSERT_TRUE(eventually([&] {
    instruct();
    return v == 0.5;
  }));
  finish();
  EXPECT_EQ(test::read_log(site.folder() / "log").count(log::Record::kInstruction), 1);
}

TEST_F(BridgeTest, PublishesNothingWhileTheBaseStillRolls) {
  rolling = 0.3;
  start_all();
  ASSERT_TRUE(eventually([&, until = clock.now() + 2s] { return clock.now() > until; }));
  EXPECT_TRUE(says("halted: the base does not report that it is at rest"));
  EXPECT_TRUE(says("never shows rest, but 0.300 m/s"));
  const std::size_t calls = site.seen().all().size();
  ASSERT_TRUE(eventually([&, until = clock.now() + 1s] { return clock.now() > until; }));
  EXPECT_EQ(site.seen().all().size(), calls);
  EXPECT_TRUE(twists.all().empty()) << "BROKEN PROMISE";
  rolling = 0.005;
  EXPECT_TRUE(reaches(0.5));
}

TEST_F(BridgeTest, StartsThoughOdometryFlickersAtRest) {
  flicker = 0.04;
  start_all();
  EXPECT_TRUE(reaches(0.5));
}

TEST_F(BridgeTest, TakesNoPlansUntilABaseListens) {
  instruct();
  set_stop(false);
  start();
  ASSERT_TRUE(says("no base subscribes"));
  EXPECT_TRUE(site.seen().all().empty());
  listen();
  EXPECT_TRUE(reaches(0.5));
}

TEST_F(BridgeTest, SaysSoIfTheBaseAsksForLatchedCommands) {
  listen(true, Offer::kLatched);
  start();
  EXPECT_TRUE(says("cmd_vel: a subscriber asks for other QoS"));
}

TEST_F(BridgeTest, AnImagesAgeCountsFromItsStamp) {
  camera_delay = 600ms;
  start_all();
  ASSERT_TRUE(says("dropped a frame that was already"));
  EXPECT_TRUE(site.seen().all().empty());
  camera_delay = 150ms;
  ASSERT_TRUE(reaches(0.5));
  finish();
  const test::Logged logged = test::read_log(site.folder() / "log");
  const std::int64_t origin_us = logged.records.front().boot().tick_origin_us();
  for (const log::Record& record : logged.records) {
    if (!record.has_schedule()) continue;
    const log::Schedule& plan = record.schedule();
    EXPECT_GE(origin_us + plan.first_tick() * 20'000 - plan.captured_us(), 150'000);
  }
}

TEST_F(BridgeTest, DrivesOnThroughStepsOfTheWallClock) {
  start_all();
  for (const Duration step : {3600s, -5s, -3600s, 0s}) {
    clock.step = step;
    const std::size_t seen = site.seen().all().size();
    ASSERT_TRUE(eventually([&] { return site.seen().all().size() > seen + 3; }));
    v = 0;
    ASSERT_TRUE(reaches(0.5)) << step.count();
  }
}

TEST_F(BridgeTest, AFrozenCameraStaysStaleWhenTheWallClockComesRoundAgain) {
  start_all();
  ASSERT_TRUE(reaches(0.5));
  const WallTime stamp = clock.wall();
  frozen_stamp = stamp;
  ASSERT_TRUE(eventually([&] { return v == 0 && clock.wall() > stamp + 2s; }));
  const std::size_t seen = site.seen().all().size();
  clock.step = clock.step.load() - (clock.wall() - stamp) - 200ms;
  ASSERT_TRUE(eventually([&] { return clock.wall() > stamp + 1s; }));
  EXPECT_EQ(site.seen().all().size(), seen);
}

TEST_F(BridgeTest, SaysWhatIsWrongWithItsInputs) {
  png = true;
  rolling = std::nan("");
  start_all();
  EXPECT_TRUE(says("not JPEG"));
  EXPECT_TRUE(says("not a number"));
  png = false;
  camera_delay = -2s;
  EXPECT_TRUE(says("use_sim_time"));
  EXPECT_TRUE(twists.all().empty());
}

TEST_F(BridgeTest, RefusesStampsFromAnotherClock) {
  camera_delay = -2s;
  start_all();
  EXPECT_TRUE(says("use_sim_time"));
  EXPECT_FALSE(moved());
}

TEST_F(BridgeTest, DrivesThoughTheBasesClockIsALittleAhead) {
  clock_lead = 20ms;
  start_all();
  EXPECT_TRUE(reaches(0.5));
}

TEST_F(BridgeTest, AllowsByDefaultForADriverThatStampsLate) {
  start_all();
  ASSERT_TRUE(reaches(0.5));
  finish();
  int plans = 0;
  for (const log::Record& record : test::read_log(site.folder() / "log").records) {
    if (!record.has_schedule()) continue;
    ++plans;
    const Instant captured{Duration(record.schedule().captured_us())};
    EXPECT_TRUE(stampings.any([&](const std::pair<Instant, Instant>& span) {
      return captured + 30ms > span.first - 1ms && captured + 30ms <= span.second;
    }));
  }
  EXPECT_GT(plans, 0);
}

TEST_F(BridgeTest, RefusesImagesWhoseFormatSaysThatThePixelsAreWrong) {
  format = "bayer_rggb8; jpeg compressed ";
  start_all();
  ASSERT_TRUE(says("raw Bayer mosaic"));
  format = "rgb8; jpeg compressed rgb8";
  ASSERT_TRUE(says("red and blue are swapped"));
  format = "yuv422_yuy2; jpeg compressed mono8";
  ASSERT_TRUE(says("a colour image was compressed as grey"));
  EXPECT_TRUE(site.seen().all().empty());
  format = "bayer_rggb8; jpeg compressed bgr8";
  EXPECT_TRUE(reaches(0.5));
}

TEST(Base, TrustsOdometryOnlyUntilTheWheelsCouldHaveTimedOut) {
  host::RobotConfig config;
  config.options.limits.base.timeout = 50ms;
  EXPECT_TRUE(surely_agree({0.5, 0}, {0.48, 0}, 30ms, config));
  EXPECT_FALSE(surely_agree({0.5, 0}, {0.5, 0}, 60ms, config));
  EXPECT_FALSE(surely_agree({0, 1}, {0, 1}, 150ms, config));
  EXPECT_FALSE(surely_agree({0, 0}, {0.5, 0}, 0ms, config));
}

TEST_F(BridgeTest, ANodeThatStartsWhileOdometryIsLateGetsNoMovingCommand) {
  struct StillClock final : io::Clock {
    [[nodiscard]] Instant now() const override { return time; }
    [[nodiscard]] WallTime wall() const override { return {}; }
    void sleep_until(Instant /*time*/) const override {}
    std::atomic<Instant> time = Instant(1s);
  } still;
  const BridgeConfig config{.ros = {.domain = domain(), .discovery = Discovery::kLoopback}};
  Participant dds(
      clock, config.ros.reach(),
      {.introducer = static_cast<std::uint16_t>(7410 + 250 * domain()), .on_return = [] {}});
  const TopicWriter writer = dds.open_writer(topic("cmd_vel"), kTwistStamped, {});
  const auto leaves = [&](Duration silence, bool node_starts) {
    Base base(still, config);
    base.set_writer(&writer);
    for (int beat = 0; beat < 100; ++beat) {
      still.time = still.now() + 20ms;
      base.hear_odometry();
    }
    still.time = still.now() + silence;
    if (node_starts) base.on_node();
    base.send({.velocity = {900'000, 0}, .valid_until = still.now() + 40ms});
    base.finish();
    return base.left_at() == still.now();
  };
  EXPECT_TRUE(leaves(20ms, true));
  EXPECT_TRUE(leaves(100ms, false));
  EXPECT_FALSE(leaves(100ms, true));

  // Nor does one that starts while another node's odometry shows that the wheels have slowed.
  BridgeConfig no_lag = config;
  no_lag.robot.odometry.lag = 0ms;
  for (const double wheels : {0.9, 0.5, 0.3, 0.0}) {
    Base base(still, no_lag);
    guard::Command too_late{.velocity = {900'000, 0}};
    too_late.accept_by = Instant{};
    base.send(too_late);
    base.set_writer(&writer);
    base.set_odometry(still.now(), {wheels, 0}, wheels == 0);
    base.on_node();
    base.send({.velocity = {900'000, 0}, .valid_until = still.now() + 40ms});
    base.finish();
    EXPECT_EQ(base.left_at() == still.now(), wheels > 0.4) << wheels;
  }

  // Nor does a ramp begin until it has had time to match.
  for (const Duration wait : {400ms, 500ms}) {
    Base base(still, config);
    base.set_writer(&writer);
    base.hear_odometry();
    still.time = still.now() + 1s;
    base.on_node();
    base.send({.valid_until = still.now() + 40ms});
    ASSERT_TRUE(eventually([&] { return base.left_at() == still.now(); }));
    still.time = still.now() + wait;
    base.set_odometry(still.now(), {}, true);
    EXPECT_EQ(base.sense().base_at_rest, wait == 500ms);
  }
}

TEST_F(BridgeTest, ABaseThatJoinsAfterARecorderRampsFromRest) {
  test::Shared<test::Twist> recorded;
  test::Peer recorder(domain());
  recorder.subscribe(topic("cmd_vel"), true, Offer::kReliable,
                     [&](const test::Twist& twist) { recorded.add(twist); });
  instruct();
  set_stop(false);
  start();
  ASSERT_TRUE(
      eventually([&] { return recorded.any([](const auto& twist) { return twist.v > 0.2; }); }));
  listen();
  ASSERT_TRUE(reaches(0.5));
  EXPECT_LE(twists.all().front().v, 0.03);
}

}  // namespace
}  // namespace leash::ros

// Fast DDS 2.9 deletes each reader's statistics through a base class with no virtual destructor.
// NOLINTNEXTLINE(bugprone-reserved-identifier)
extern "C" const char* __asan_default_options() { return "new_delete_type_mismatch=0"; }
