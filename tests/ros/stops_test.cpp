#include <dlfcn.h>
#include <pthread.h>

#include "ros/bridge_fixture.h"

namespace {
std::atomic<int> steps_back = 0;
}

// To Cyclone's threads for leases and timers, a step back makes their present waits an hour longer.
extern "C" int pthread_cond_timedwait(pthread_cond_t* cond, pthread_mutex_t* mutex,
                                      const timespec* abstime) {
  static auto* const wait = reinterpret_cast<decltype(&pthread_cond_timedwait)>(
      dlsym(RTLD_NEXT, "pthread_cond_timedwait"));
  const int before = steps_back;
  const int result = wait(cond, mutex, abstime);
  if (result != ETIMEDOUT || steps_back == before) return result;
  std::array<char, 16> name{};
  pthread_getname_np(pthread_self(), name.data(), name.size());
  const timespec later{abstime->tv_sec + 3600, 0};
  const std::string_view thread = name.data();
  return thread == "gc" || thread == "tev" ? wait(cond, mutex, &later) : result;
}

namespace leash::ros {
namespace {

using log::Hindrance;

TEST_F(BridgeTest, HearsStopsFromEveryKindOfPublisher) {
  const std::vector<std::pair<std::string, Offer>> stops{
      {"a", Offer::kBestEffort}, {"b", Offer::kReliable}, {"c", Offer::kLatched}};
  const auto drives_with_only = [&](const std::string& pressed, double speed) {
    return eventually([&] {
      for (const auto& [name, offer] : stops) peer.flag(topic(name), name == pressed, offer);
      return v == speed && (speed > 0 || hindrance() == Hindrance::LOCAL_STOP);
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
  {
    test::Peer button(domain(), test::Presence::kOnlyMulticast);
    button.flag(topic("leash/stop"), true, Offer::kLatched);
    EXPECT_TRUE(eventually([&] { return exists(saved_stop()); }));
  }
  EXPECT_TRUE(reaches(0));
}

TEST_F(BridgeTest, IsHeldUntilItsStopTopicHasSpoken) {
  listen();
  instruct();
  start();
  ASSERT_TRUE(says("held until a node repeats false"));
  EXPECT_FALSE(moved()) << "BROKEN PROMISE";
  set_stop(false);
  EXPECT_TRUE(reaches(0.5));
}

TEST_F(BridgeTest, AStopSourceThatHasGoneHoldsTheRobotUntilItIsBack) {
  listen();
  instruct();
  start();
  {
    test::Peer scanner(domain());
    ASSERT_TRUE(eventually([&] {
      scanner.flag(topic("leash/stop"), false, Offer::kReliable);
      return v == 0.5;
    }));
    // It hangs, and DDS cannot tell.
    ASSERT_TRUE(halts_for("a source of stops has gone"));
  }
  EXPECT_TRUE(stays_at_rest());
  set_stop(false);
  EXPECT_TRUE(reaches(0.5));
  EXPECT_TRUE(logged(Hindrance::STOP_SOURCE_LOST));
}

TEST_F(BridgeTest, ALeaseDoesNotStandInForRepeats) {
  peer.promise_liveliness(topic("leash/stop"), 1s, true);
  peer.flag(topic("leash/stop"), false, Offer::kLatched);
  listen();
  instruct();
  start();
  EXPECT_TRUE(eventually([&] { return hindrance() == Hindrance::STOP_SOURCE_UNWATCHED; }));
  EXPECT_FALSE(moved()) << "BROKEN PROMISE";
  set_stop(false);
  EXPECT_TRUE(reaches(0.5));
}

TEST_F(BridgeTest, ASourceWhoseDeathWouldGoUnseenHoldsTheRobot) {
  listen();
  instruct();
  peer.promise_liveliness(topic("leash/stop"), 1h);
  peer.flag(topic("leash/stop"), false, Offer::kLatched);
  start();
  ASSERT_TRUE(says("would not be seen within a second; have each repeat its word at 10 Hz"));
  EXPECT_TRUE(halts_for("a source of stops could die unnoticed"));
  release("without " + topic("leash/stop"));
  EXPECT_TRUE(stays_at_rest());
  EXPECT_FALSE(moved()) << "BROKEN PROMISE";
  set_stop(false);
  EXPECT_TRUE(reaches(0.5));
}

TEST_F(BridgeTest, ANodeThatSaysFalseAndExitsReleasesNothing) {
  listen();
  instruct();
  start();
  say_and_exit(true);
  say_and_exit(false, 5);
  EXPECT_TRUE(stays_at_rest());
  EXPECT_TRUE(exists(saved_stop()));
  release("stop");
  EXPECT_TRUE(stays_at_rest()) << "it has no source of stops";
  EXPECT_FALSE(moved()) << "BROKEN PROMISE";
  release("without " + topic("leash/stop"));
  EXPECT_TRUE(reaches(0.5));
}

TEST_F(BridgeTest, AStopByHandOutlastsOtherPublishersARestartAndALatchedRelease) {
  start_all();
  ASSERT_TRUE(reaches(0.5));
  peer.text(topic("leash/release"), "stop", Offer::kLatched);
  ASSERT_TRUE(eventually([&] { return peer.delivered(topic("leash/release"), 2); }));
  say_and_exit(true);
  ASSERT_TRUE(says("held by a stop from a person"));
  EXPECT_TRUE(stays_at_rest());
  finish();
  start();
  EXPECT_TRUE(says("stands from before the restart; to release it: ros2 topic pub"));
  ASSERT_TRUE(says("held by a stop from a person", 2));
  expect_still_held();
  release("stop");
  EXPECT_TRUE(reaches(0.5));
  finish();
  EXPECT_FALSE(exists(saved_stop()));
}

TEST_F(BridgeTest, AReleaseThatIsLeftRepeatingUndoesNoLaterStop) {
  start_all();
  const std::jthread forgotten([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(100ms)) {
      peer.text(topic("leash/release"), "stop", Offer::kReliable);
    }
  });
  ASSERT_TRUE(says("nothing stood") && reaches(0.5));
  say_and_exit(true);
  ASSERT_TRUE(says("held by a stop from a person"));
  EXPECT_TRUE(stays_at_rest());
  finish();
  start();
  ASSERT_TRUE(eventually([&] { return has_caught_up(); }));
  expect_still_held();
  EXPECT_TRUE(exists(saved_stop()));
}

TEST_F(BridgeTest, AHoldOutlastsARestartThoughAnotherNodeLatchedFalseBefore) {
  start_all();
  peer.flag(topic("leash/hold"), false, Offer::kLatched);
  ASSERT_TRUE(reaches(0.5));
  // It stays while the bridge runs. One that left just after a stall would rightly be a lost order.
  std::optional<test::Peer> hand;
  const auto say = [&](bool hold) {
    hand.emplace(domain()).flag(topic("leash/hold"), hold, Offer::kLatched);
    return eventually([&] { return exists(site.folder() / "log" / "held") == hold; });
  };
  ASSERT_TRUE(say(true));
  ASSERT_TRUE(eventually([&] { return hindrance() == Hindrance::HELD; }));
  finish();
  hand.reset();
  start();
  EXPECT_TRUE(says("a hold stands from before the restart; to lift it: ros2 topic pub"));
  ASSERT_TRUE(eventually([&] { return hindrance() == Hindrance::HELD; }));
  expect_still_held();
  EXPECT_TRUE(say(false));
  EXPECT_TRUE(reaches(0.5));
}

TEST_F(BridgeTest, ABaseOnCycloneIsStillDrivenAfterTheWallClockStepsBack) {
  std::atomic<int> commands = 0;
  const auto own_port = static_cast<std::uint16_t>(7410 + 250 * domain());
  Participant base(clock, {.domain = domain(), .discovery = Discovery::kLoopback},
                   {.instance = 9, .introducer = own_port, .on_return = [] {}});
  base.read(topic("cmd_vel"), Type<TwistStamped>{kTwistStamped}, QosLevel::kBestEffort,
            [&](const TwistStamped&, const Origin&) { ++commands; });
  start_all();
  ASSERT_TRUE(reaches(0.5));
  ++steps_back;
  clock.step = -1h;
  commands = 0;
  EXPECT_TRUE(eventually([&] { return commands > 11 * kTicksPerSecond; })) << "its lease is 10 s";
}

TEST_F(BridgeTest, AReleaseNeverOverridesALiveTrue) {
  start_all();
  ASSERT_TRUE(reaches(0.5));
  set_stop(true);
  ASSERT_TRUE(reaches(0));
  for (const std::string& what : {"stop"s, "fault"s, "without " + topic("leash/stop")}) {
    release(what);
  }
  EXPECT_TRUE(says("still says true"));
  EXPECT_TRUE(stays_at_rest());
  release("false");
  EXPECT_TRUE(says(R"(a release was refused: "false" is not "stop")"));
  set_stop(false);
  EXPECT_TRUE(reaches(0.5));
}

TEST_F(BridgeTest, ABaseWithItsOwnLimiterHaltsTheRobotUntilItsFaultIsReleased) {
  start_all();
  ASSERT_TRUE(reaches(0.5));
  ASSERT_EQ(count("ran faster"), 0U);
  braking = 0.5;
  // A freeze of the machine is a stop too, and may come first.
  ASSERT_TRUE(eventually([&] { return wheel_speed == 0.5 || count("ran faster") > 0; }));
  set_stop(true);
  ASSERT_TRUE(halts_for("the base ran faster than it was told"));
  set_stop(false);
  braking = 1000;
  ASSERT_TRUE(eventually([&] { return wheel_speed == 0; }));
  finish();
  start();
  EXPECT_TRUE(says("the base's fault stands from before the restart; to clear it: ros2 topic pub"));
  say_and_exit(false, 5);
  release("stop");
  release("without " + topic("leash/stop"));
  EXPECT_TRUE(stays_at_rest());
  release("fault");
  EXPECT_TRUE(reaches(0.5));
  EXPECT_TRUE(logged(Hindrance::BASE_OVERRAN));
}

TEST_F(BridgeTest, ASpeedLimitThatIsNeverRepeatedOutlastsARestart) {
  start_all();
  ASSERT_TRUE(eventually([&] {
    peer.speed_limit(topic("speed_limit"), false, 0.2);
    return cruises_at(0.2);
  }));
  finish();
  const std::size_t before = twists.all().size();
  start();
  EXPECT_TRUE(says("a speed limit of 0.2 m/s stands from before the restart"));
  ASSERT_TRUE(eventually([&] { return twists.all().size() > before + 5 && cruises_at(0.2); }));
  for (const test::Twist& twist : twists.all() | std::views::drop(before)) EXPECT_LE(twist.v, 0.2);
  EXPECT_TRUE(eventually([&] {
    peer.speed_limit(topic("speed_limit"), false, 0);
    return v == 0.5;
  }));
}

}  // namespace
}  // namespace leash::ros
