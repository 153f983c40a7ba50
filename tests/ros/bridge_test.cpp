#include "ros/bridge.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <cmath>
#include <thread>

#include "ros/peer/peer.h"
#include "site/site.h"

namespace leash::ros {
namespace {

using test::eventually;
using test::Offer;
using testing::FloatNear;

class SteppedClock final : public io::Clock {
 public:
  [[nodiscard]] Instant now() const override { return real_.now(); }
  [[nodiscard]] WallTime wall() const override { return real_.wall() + step.load(); }
  void sleep_until(Instant time) const override { real_.sleep_until(time); }

  std::atomic<Duration> step = 0us;

 private:
  const io::Clock& real_ = io::system_clock();
};

class BridgeTest : public testing::Test {
 protected:
  BridgeTest() { unsetenv("CYCLONEDDS_URI"); }

  void start(const std::string& more = "") {
    const std::string table =
        fmt::format("[ros]\ndiscovery = \"loopback\"\ndomain_id = {}\nnamespace = \"{}\"\n{}",
                    domain_, space_, more);
    const auto tell = [this](const std::string& sentence) { notices_.add(sentence); };
    bridge_.emplace(loop_,
                    host::load_config(site.write_robot_config(100, table), read_config).value(),
                    host::Voice{tell, tell});
    thread_ = std::thread([this] { loop_.run(); });
  }

  void listen(bool stamped = true, Offer offer = Offer::kReliable) {
    peer.subscribe(topic("cmd_vel"), stamped, offer, [this](const test::Twist& twist) {
      twists.add(twist);
      v = twist.v;
    });
  }

  void instruct() { peer.text(topic("leash/instruction"), "to aisle 7", Offer::kLatched); }
  void set_stop(bool stop) { peer.flag(topic("leash/stop"), stop, Offer::kLatched); }

  void start_all() {
    listen();
    instruct();
    set_stop(false);
    start();
  }

  void finish() {
    if (!bridge_) return;
    bridge_->robot().shut_down();
    thread_.join();
    bridge_.reset();
  }

  void TearDown() override { finish(); }

  [[nodiscard]] std::string topic(const std::string& name) const { return space_ + "/" + name; }
  [[nodiscard]] std::uint32_t domain() const { return domain_; }
  log::Hindrance::Reason hindrance() { return bridge_->robot().hindrance(); }
  bool reaches(double speed) {
    return eventually([&] { return v == speed; });
  }
  bool says(const std::string& part) {
    return eventually([&] {
      return notices_.any([&](const std::string& text) { return text.find(part) != text.npos; });
    });
  }
  bool moved() {
    return twists.any([](const test::Twist& twist) { return twist.v != 0; });
  }

 private:
  // Tests that run side by side may share a domain, and never a namespace.
  const std::uint32_t domain_ = 1 + getpid() % 100;
  const std::string space_ = fmt::format("/test{}", getpid());

 protected:
  test::Site site;
  SteppedClock clock;
  test::Shared<test::Twist> twists;
  std::atomic<double> v = 0;
  std::atomic<double> rolling = 0;  // What odometry reports.
  std::atomic<double> flicker = 0;  // Added to that and taken from it, in turn.
  std::atomic<Duration> camera_delay = 0us;
  std::atomic<WallTime> frozen_stamp = WallTime{};
  std::atomic<bool> png = false;
  std::atomic<std::size_t> image_bytes = 24'000;
  test::Peer peer{domain_};

 private:
  void sense(const std::stop_token& stop) {
    for (int turn = 0; !stop.stop_requested(); ++turn, std::this_thread::sleep_for(22ms)) {
      const double speed = rolling + (turn % 2 == 0 ? 1 : -1) * flicker;
      peer.odometry(topic("odom"), clock.wall(), {.x = 1, .y = -2, .yaw = 2.5, .v = speed});
      if (turn % 3 != 0) continue;
      std::string image = png ? "\x89PNG" : "\xff\xd8";
      image.resize(image_bytes, 'x');
      const WallTime frozen = frozen_stamp;
      peer.image(topic("image_raw/compressed"),
                 frozen != WallTime{} ? frozen : clock.wall() - camera_delay.load(), image);
    }
  }

  test::Shared<std::string> notices_;
  io::Loop loop_{clock};
  std::optional<Bridge> bridge_;
  std::thread thread_;
  std::jthread sensors_{[this](const std::stop_token& stop) { sense(stop); }};
};

TEST_F(BridgeTest, DrivesABaseOnAnotherDdsAndEndsAtRest) {
  const WallTime before = clock.wall();
  start_all();
  ASSERT_TRUE(reaches(0.5));
  ASSERT_TRUE(twists.any([](const test::Twist& twist) { return twist.w == 0.25; }));
  const test::Twist twist = twists.all().back();
  EXPECT_EQ(twist.frame_id, "base_link");
  EXPECT_GT(twist.stamp, before);
  EXPECT_LT(twist.stamp, clock.wall());

  const wire::Observation seen = site.seen().all().back();
  EXPECT_EQ(seen.instruction(), "to aisle 7");
  EXPECT_EQ(seen.images(0), "\xff\xd8" + std::string(23'998, 'x'));
  EXPECT_THAT(seen.state(), testing::ElementsAre(1, -2, FloatNear(2.5, 1e-6), 0, 0));

  finish();
  const test::Logged logged = test::read_log(site.folder() / "log");
  EXPECT_EQ(logged.count(log::Record::kEnd), 1);
  EXPECT_TRUE(logged.count(log::Record::kMissed) > 0 || reaches(0));
}

TEST_F(BridgeTest, SendsAPlainTwistToABestEffortBase) {
  listen(false, Offer::kBestEffort);
  instruct();
  start("command_type = \"Twist\"\nstop_topics = []");
  EXPECT_TRUE(reaches(0.5));
}

TEST_F(BridgeTest, CarriesAnImageThatDdsMustCutUp) {
  image_bytes = 150'000;
  start_all();
  ASSERT_TRUE(reaches(0.5));
  EXPECT_EQ(site.seen().all().back().images(0).size(), 150'000U);
}

TEST_F(BridgeTest, HearsStopsFromEveryKindOfPublisher) {
  const std::vector<std::pair<std::string, Offer>> stops{
      {"a", Offer::kBestEffort}, {"b", Offer::kReliable}, {"c", Offer::kLatched}};
  const auto drives_with_only = [&](const std::string& pressed, double speed) {
    return eventually([&] {
      for (const auto& [name, offer] : stops) peer.flag(topic(name), name == pressed, offer);
      return v == speed;
    });
  };
  listen();
  instruct();
  start(R"(stop_topics = ["a", "b", "c"])");
  for (const auto& [name, offer] : stops) {
    ASSERT_TRUE(drives_with_only("", 0.5));
    ASSERT_TRUE(drives_with_only(name, 0)) << name;
  }
}

TEST_F(BridgeTest, HearsAStopFromANodeThatOnlyAnnouncesItselfByMulticast) {
  start_all();
  ASSERT_TRUE(reaches(0.5));
  test::Peer button(domain(), test::Presence::kOnlyMulticast);
  button.flag(topic("leash/stop"), true, Offer::kLatched);
  EXPECT_TRUE(eventually([&] { return hindrance() == log::Hindrance::LOCAL_STOP; }));
}

TEST_F(BridgeTest, IsHeldUntilItsStopTopicHasSpoken) {
  listen();
  instruct();
  start();
  ASSERT_TRUE(says("until this topic first says false"));
  EXPECT_FALSE(moved());
  set_stop(false);
  EXPECT_TRUE(reaches(0.5));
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
  EXPECT_TRUE(twists.all().empty());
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

}  // namespace
}  // namespace leash::ros

// Fast DDS 2.9 deletes each reader's statistics through a base class with no virtual destructor.
// NOLINTNEXTLINE(bugprone-reserved-identifier)
extern "C" const char* __asan_default_options() { return "new_delete_type_mismatch=0"; }
