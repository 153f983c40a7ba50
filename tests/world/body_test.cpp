#include "lab/world/body.h"

#include <gmock/gmock.h>

#include "lab/world/camera.h"
#include "lab/world/conditions.h"

namespace leash::lab {
namespace {

struct Notebook : Witness {
  void see(const records::Motor& motor) override { motors.push_back(motor); }
  void see(const records::Trip& trip) override { trips.push_back(trip); }

  std::vector<records::Motor> motors;
  std::vector<records::Trip> trips;
};

class BodyTest : public testing::Test {
 protected:
  // Sends at `now` the command of the tick that started at `start`.
  void command(Duration start, Duration now, Velocity velocity) {
    const Instant began = scenario_.nodes[0].clock.read(start);
    body_.write(now,
                {BootId{1}, began,
                 guard::Command{.tick = start / kTickPeriod,
                                .velocity = velocity,
                                .source = guard::Source::kPlan,
                                .valid_until = began + 40ms}},
                seen_);
  }

  Scenario scenario_ =
      parse_scenario("robots = [{count = 1, trip_m = 3, dwell_s = 2, clock_drift_ppm = 0}]")
          .value();
  Body body_{scenario_, 0};
  Notebook seen_;
};

TEST_F(BodyTest, BrakesByItselfFromTheInstantThatACommandLapses) {
  const Pose before = body_.motion().pose;
  command(0ms, 0ms, {1'000'000, 0});
  body_.advance(1s, seen_);

  ASSERT_EQ(seen_.motors.size(), 14);
  EXPECT_EQ(seen_.motors[1].at, 60ms);
  EXPECT_EQ(seen_.motors[1].source, records::Source::kWatchdog);
  EXPECT_EQ(seen_.motors[1].velocity.linear_um_s, 920'000);
  EXPECT_EQ(seen_.motors.back().velocity, Velocity{});
  EXPECT_NEAR(before.distance_to(body_.motion().pose.position), 0.04 + 0.125, 1e-6);
}

TEST_F(BodyTest, DiscardsACommandThatComesLate) {
  command(0ms, 41ms, {30'000, 0});
  EXPECT_TRUE(seen_.motors.at(0).discarded);
  EXPECT_TRUE(body_.at_rest());
}

TEST_F(BodyTest, EndsUpInOnePlaceHoweverOftenItIsAdvanced) {
  command(0ms, 0ms, {800'000, 1'000'000});
  Body often = body_;
  for (Duration time{}; time < 500ms; time += 777us) often.advance(time, seen_);
  body_.advance(500ms, seen_);
  EXPECT_EQ(often.motion().pose.position.x_m, body_.motion().pose.position.x_m);
  EXPECT_EQ(often.motion().pose.yaw_rad, body_.motion().pose.yaw_rad);
}

class OtherBaseTest : public BodyTest {
 protected:
  void use(const std::string& base, const std::string& more = "") {
    scenario_ = parse_scenario(
                    "limits.base_timeout_ms = 50\n[[robots]]\ncount = 1\n"
                    "clock_drift_ppm = 0\nbase = '" +
                    base + "'\n" + more)
                    .value();
    body_ = Body(scenario_, 0);
  }
  [[nodiscard]] Duration begins_to_brake() const { return seen_.motors.at(1).at - kTickPeriod; }
};

TEST_F(OtherBaseTest, OneThatOnlyTimesOutTakesALateCommandAndCountsFromItsArrival) {
  use("timeout");
  command(0ms, 700ms, {500'000, 0});
  body_.advance(2s, seen_);
  EXPECT_FALSE(seen_.motors.at(0).discarded);
  EXPECT_EQ(begins_to_brake(), 750ms);
}

TEST_F(OtherBaseTest, AStampedOneCountsFromTheStampAndActsOnlyWhenItLooks) {
  use("stamped", "base_limiter = false");
  command(0ms, 25ms, {500'000, 0});
  body_.advance(1s, seen_);
  const Duration looked = seen_.motors.at(0).at;
  EXPECT_TRUE(looked >= 25ms && looked < 35ms) << looked.count();
  EXPECT_TRUE(begins_to_brake() >= 50ms && begins_to_brake() < 60ms);
  EXPECT_EQ((begins_to_brake() - looked) % 10ms, 0ms);
  command(1s, 1s + 60ms, {500'000, 0});
  body_.advance(2s, seen_);
  EXPECT_TRUE(seen_.motors.back().discarded);
}

TEST_F(OtherBaseTest, ALimiterChangesEachSpeedWithinItsRatesAtEachLook) {
  use("stamped");
  command(0ms, 0ms, {500'000, -100'000});
  body_.advance(10ms - 1us, seen_);
  const Duration looked = seen_.motors.at(0).at;
  const auto speed_after = [&](Duration time) {
    body_.advance(looked + time, seen_);
    return body_.motion().velocity;
  };
  EXPECT_EQ(speed_after(10ms - 1us), (Velocity{15'000, -30'000}));
  EXPECT_EQ(speed_after(45ms), (Velocity{75'000, -100'000}));
  EXPECT_EQ(speed_after(55ms), (Velocity{35'000, -40'000})) << "the command has timed out";
  EXPECT_EQ(speed_after(65ms), Velocity{});
}

TEST_F(OtherBaseTest, AKeeperSlewsBehindItsLinkAndEndsUpInOnePlaceHoweverOftenItIsAdvanced) {
  use("keeper");
  const SkewedClock clock = scenario_.nodes[0].clock;
  const Pose before = body_.motion().pose;
  keeper::Link link(scenario_.robots[0].limits, 7);
  std::uint64_t read = 0;
  body_.write(0ms, {.frame = link.hello(clock.read(0ms)).value()}, seen_);
  body_.advance(100ms, seen_);
  body_.firmware().deliver(100ms, clock, link, read);
  const Instant sent = clock.read(100ms);
  const guard::Command go{
      .velocity = {1'000'000, 0}, .source = guard::Source::kPlan, .valid_until = sent + 40ms};
  body_.write(100ms, {BootId{1}, sent, go, link.command(sent, go).value()}, seen_);
  Body often = body_;
  body_.advance(121ms, seen_);
  EXPECT_EQ(seen_.motors.at(0).at, 101ms);
  EXPECT_LE(seen_.motors.at(0).valid_until, go.valid_until);
  EXPECT_EQ(body_.motion().velocity.linear_um_s, 30'000);
  body_.advance(1s, seen_);
  EXPECT_TRUE(body_.at_rest());
  EXPECT_NEAR(before.distance_to(body_.motion().pose.position), 0.0014, 0.0001);
  for (Duration time = 100ms; time < 1s; time += 777us) often.advance(time, seen_);
  EXPECT_EQ(often.motion().pose.position.x_m, body_.motion().pose.position.x_m);
}

TEST_F(BodyTest, ATripEndsNearItsGoalAndTheNextFollowsTheDwell) {
  body_.advance(0s, seen_);
  const std::string first = body_.instruction();
  const Point goal = goal_in(first).value_or(Point{});
  Duration time{};
  for (; body_.trip() == 1 && time < 20s; time += kTickPeriod) {
    const double turn = body_.motion().pose.turn_to(goal);
    command(time, time,
            {std::abs(turn) < 0.1 ? 500'000 : 0, static_cast<std::int32_t>(turn * 4e5)});
  }
  EXPECT_EQ(body_.instruction(), "");
  body_.advance(time + 3s, seen_);

  ASSERT_EQ(seen_.trips.size(), 3);
  EXPECT_NEAR(seen_.trips[0].to_goal_um, 3'000'000, 1);
  EXPECT_NEAR(seen_.trips[1].to_goal_um, 495'000, 5'000);
  EXPECT_EQ(seen_.trips[2].at - seen_.trips[1].at, 2s);
  EXPECT_NE(body_.instruction(), first);
}

TEST(Shutter, FiresAtItsRateAndInStepOnlyIfAsked) {
  const Scenario scenario =
      parse_scenario("robots = [{count = 2}, {name = 'b', count = 2, in_step = true}]").value();
  EXPECT_NE(Shutter(scenario, 0).next_capture(1s), Shutter(scenario, 1).next_capture(1s));
  EXPECT_EQ(Shutter(scenario, 2).next_capture(1s), Shutter(scenario, 3).next_capture(1s));
  const Shutter shutter(scenario, 0);
  int frames = 0;
  for (Duration at = shutter.next_capture(0s); at < 100s; at = shutter.next_capture(at)) ++frames;
  EXPECT_NEAR(frames, 1500, 1);
}

TEST(Picture, HasTheSizeAskedForAndDiffersByFrame) {
  for (const std::size_t bytes : {512, 24 * 1024, 60'400, 512 * 1024}) {
    Picture picture(bytes);
    const std::string first = picture.take(FrameNumber{1}, {});
    EXPECT_EQ(first.size(), bytes);
    EXPECT_TRUE(first.starts_with("\xff\xd8") && first.ends_with("\xff\xd9"));
    EXPECT_NE(first, picture.take(FrameNumber{2}, {}));
  }
}

TEST(Conditions, ACutOrAWorseLinkTouchesOnlyItsOwnLinksAndTime) {
  const Scenario scenario = parse_scenario(R"(faults = [
    {at_s = 1, for_s = 1, kind = "cut", target = "relays:0", from = "pickers", one_way = true},
    {at_s = 3, kind = "link", target = "pickers:0", loss = 0.5}])")
                                .value();
  const NodeIndex relay = scenario.relays.nodes.first;
  EXPECT_FALSE(link_quality(scenario, relay, 0, 1s));
  EXPECT_TRUE(link_quality(scenario, 0, relay, 1s));
  EXPECT_TRUE(link_quality(scenario, relay, 500, 1s));
  EXPECT_TRUE(link_quality(scenario, relay, 0, 2s));
  const LinkQuality worse = link_quality(scenario, relay, 0, 3s).value_or(LinkQuality{});
  EXPECT_EQ(worse.loss, 0.5);
  EXPECT_EQ(worse.delay, 3ms);
  EXPECT_EQ(link_quality(scenario, relay, 1, 3s).value_or(worse).loss, 0);
}

}  // namespace
}  // namespace leash::lab
