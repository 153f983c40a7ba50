#include "ros/stop_topic.h"

#include <gtest/gtest.h>

#include <map>
#include <nlohmann/json.hpp>

namespace leash::ros {
namespace {

using enum StopTopic::State;

class StopTopicTest : public testing::Test {
 protected:
  PublisherId join(Presence presence = Presence::kAlive) {
    const PublisherId id{1, ++publishers_};
    tell(id, presence);
    return id;
  }
  PublisherId join(bool stop, Presence presence = Presence::kAlive) {
    const PublisherId id = join(presence);
    say(id, stop);
    return id;
  }
  // It says its word at 10 Hz from now on.
  PublisherId start_source(bool stop) {
    const PublisherId id = join(stop);
    repeating[id] = stop;
    after(300ms);
    return id;
  }
  void tell(PublisherId id, Presence presence) {
    topic.on_presence(now, id, QosLevel::kReliable, presence);
  }
  void say(PublisherId id, bool stop) {
    ++number;
    for (const QosLevel by : {QosLevel::kBestEffort, QosLevel::kReliable, QosLevel::kLatched}) {
      topic.on_word(now, {id, by, number, now, kLongAgo, ++stamp}, stop);
      topic.review(now);
    }
  }
  void leave(PublisherId id) {
    repeating.erase(id);
    tell(id, Presence::kLeft);
  }
  // Says it that often, and exits.
  StopTopic::State pass_by(bool stop, int times = 1, Duration gap = 100ms) {
    const PublisherId id = join();
    for (int i = 0; i < times; ++i) {
      say(id, stop);
      after(gap);
    }
    leave(id);
    return after(100ms);
  }
  StopTopic::State after(Duration span) {
    for (const Instant end = now + span; now < end;) {
      now = std::min(end, now + 100ms);
      for (const auto& [id, stop] : repeating) say(id, stop);
      topic.review(now);
    }
    return topic.review(now);
  }
  void restart() {
    const StopTopic old = std::exchange(topic, StopTopic());
    topic.load(old.save());
    topic.inherit(old.stopped_by_hand());
  }
  StopTopic::State release_all() {
    topic.unlatch();
    topic.do_without_lost_sources(now);
    return after(0s);
  }

  Instant now{1h};
  StopTopic topic;
  std::uint64_t number = 0;
  std::int64_t stamp = 0;
  std::map<PublisherId, bool> repeating;

 private:
  std::uint64_t publishers_ = 0;
};

TEST_F(StopTopicTest, NoTimingOfFalsePassesForARelease) {
  for (const int times : {1, 2, 5, 50}) {
    for (const Duration gap : {0ms, 10ms, 100ms, 1000ms, 4000ms}) {
      topic = StopTopic();
      EXPECT_EQ(pass_by(false, times, gap), kSourceLost);
      topic = StopTopic();
      topic.inherit(true);
      EXPECT_EQ(pass_by(false, times, gap), kLatched);
    }
  }
}

TEST_F(StopTopicTest, APersonCanDoWithoutASourceUntilOneComesAndGoes) {
  EXPECT_EQ(after(1s), kUnheard);
  topic.unlatch();
  EXPECT_EQ(after(0s), kUnheard);
  topic.do_without_lost_sources(now);
  EXPECT_EQ(after(1min), kClear);
  const PublisherId scanner = start_source(false);
  repeating.erase(scanner);
  EXPECT_EQ(after(1s), kSourceLost);
  EXPECT_EQ(release_all(), kClear);
  leave(scanner);
  EXPECT_EQ(after(1s), kClear);
  leave(start_source(false));
  EXPECT_EQ(after(0s), kSourceLost);
}

TEST_F(StopTopicTest, ATrueByHandLatchesHoweverItIsSaid) {
  start_source(false);
  for (const int times : {1, 5, 200}) {
    for (const Duration gap : {100ms, 1000ms}) {
      ASSERT_EQ(after(1s), kClear);
      EXPECT_EQ(pass_by(true, times, gap), kLatched);
      EXPECT_TRUE(topic.stopped_by_hand());
      topic.unlatch();
    }
  }
}

TEST_F(StopTopicTest, NoSourceUndoesAStopByHand) {
  const PublisherId scanner = start_source(false);
  const PublisherId hand = join(true);
  EXPECT_TRUE(topic.stopped_by_hand()) << "the bridge may die before the command exits";
  EXPECT_EQ(after(1s), kPressed);
  leave(hand);
  say(scanner, true);
  start_source(false);
  topic.do_without_lost_sources(now);
  EXPECT_EQ(after(1min), kLatched);
}

TEST_F(StopTopicTest, NoReleaseUndoesALiveTrue) {
  const PublisherId scanner = start_source(true);
  EXPECT_TRUE(topic.stopped_by_hand()) << "nothing tells it from a person's command yet";
  EXPECT_EQ(release_all(), kPressed);
  repeating[scanner] = false;
  EXPECT_EQ(after(100ms), kClear);
  EXPECT_FALSE(topic.stopped_by_hand());

  const PublisherId hand = join(true);
  EXPECT_EQ(release_all(), kPressed);
  leave(hand);
  EXPECT_EQ(after(0s), kLatched);

  say(scanner, true);
  repeating.erase(scanner);
  after(1s);
  EXPECT_EQ(release_all(), kSourceLost);
}

TEST_F(StopTopicTest, AHandWhoseWordIsLostOrLateCountsAsAStop) {
  start_source(false);
  leave(join());
  EXPECT_EQ(after(0s), kLatched);
  const PublisherId hand = join(false);
  leave(hand);
  EXPECT_EQ(release_all(), kClear);
  say(hand, true);
  EXPECT_EQ(after(0s), kLatched);
  EXPECT_EQ(release_all(), kClear);
}

TEST_F(StopTopicTest, ASourceThatLeavesHoldsTheRobotThoughAnotherGoesOn) {
  for (const bool leased : {false, true}) {
    topic = StopTopic();
    repeating.clear();
    const PublisherId scanner =
        leased ? join(false, Presence::kAliveOnShortLease) : start_source(false);
    after(5s);
    start_source(false);
    EXPECT_EQ(after(1min), kClear);
    leave(scanner);
    EXPECT_EQ(after(1min), kSourceLost);
  }
}

TEST_F(StopTopicTest, ARobotIsNeverClearForOverASecondWithoutAWord) {
  for (Duration gap = 10ms; gap < 3s; gap += 10ms) {
    topic = StopTopic();
    const PublisherId scanner = join(false);
    for (int i = 0; i < 30; ++i) {
      after(gap);
      say(scanner, false);
    }
    if (gap > 600ms) {
      EXPECT_EQ(release_all(), kUnwatched);
      continue;
    }
    const Instant until = topic.clear_until();
    EXPECT_LE(until - now, gap <= 100ms ? 500ms : 900ms);
    EXPECT_GT(until - now, gap);
    EXPECT_EQ(after(until - now), kClear);
    EXPECT_EQ(after(1ms), kSourceLost);
  }
}

TEST_F(StopTopicTest, APublisherThatIsQuietHoldsTheRobotBesideAGoodOne) {
  for (const int words : {0, 1, 10}) {
    topic = StopTopic();
    repeating.clear();
    const PublisherId quiet = join();
    for (int i = 0; i < words; ++i) say(quiet, false);
    start_source(false);
    EXPECT_EQ(after(0s), kUnheard);
    EXPECT_EQ(after(1s), kUnwatched);
    EXPECT_EQ(release_all(), kUnwatched);
    leave(quiet);
    EXPECT_NE(after(1s), kClear);
  }
}

TEST_F(StopTopicTest, FalsesThatComeOutOfAQueueKeepNoSourceWatched) {
  const PublisherId scanner = join();
  for (const Duration delay : {0ms, 500ms, 1000ms, 3000ms, 0ms}) {
    for (int i = 0; i < 15; ++i) {
      after(100ms);
      topic.on_word(now, {.publisher = scanner, .number = ++number, .current_at = now - delay},
                    false);
    }
    EXPECT_EQ(after(0s), delay < 1s ? kClear : kSourceLost) << delay / 1ms;
  }
}

TEST_F(StopTopicTest, AShortLeaseStandsInForRepeats) {
  const PublisherId button = join(false, Presence::kAliveOnShortLease);
  EXPECT_EQ(after(1min), kClear);
  EXPECT_EQ(topic.clear_until(), kNever);
  tell(button, Presence::kUnresponsive);
  EXPECT_EQ(after(0s), kSourceLost);
  EXPECT_TRUE(topic.awaits_lease());
  tell(button, Presence::kAliveOnShortLease);
  EXPECT_EQ(after(1s), kSourceLost) << "its history alone renews the lease, even if it has hung";
  EXPECT_EQ(after(1s), kClear);
  tell(button, Presence::kUnresponsive);
  tell(button, Presence::kAliveOnShortLease);
  say(button, false);
  EXPECT_EQ(after(0s), kClear);
}

TEST_F(StopTopicTest, ANodeThatIsStartedAgainReplacesItsDeadSelf) {
  const PublisherId killed = start_source(false);
  repeating.erase(killed);
  EXPECT_EQ(after(1s), kSourceLost);
  start_source(false);
  EXPECT_EQ(after(19s), kClear);
  leave(killed);
  EXPECT_EQ(after(1s), kClear);
}

TEST_F(StopTopicTest, ANodeThatCrashesAfterOneWordIsReplacedByItsRespawn) {
  const PublisherId crashed = join(false);
  after(100ms);
  start_source(false);
  EXPECT_EQ(after(10s), kUnwatched);
  leave(crashed);
  EXPECT_EQ(after(0s), kClear);
}

TEST_F(StopTopicTest, ALesserReadersLateCopyIsIgnored) {
  const PublisherId scanner = start_source(true);
  topic.on_word(now, {scanner, QosLevel::kBestEffort, number - 1}, false);
  EXPECT_EQ(after(0s), kPressed);
}

TEST_F(StopTopicTest, WithNewReadersEachSourceMustSpeakAgainAndNoHand) {
  release_all();
  topic.forget_publishers(now);
  EXPECT_EQ(after(1s), kClear);
  say(start_source(false), true);
  repeating.clear();
  topic.forget_publishers(now);
  EXPECT_EQ(after(1s), kSourceLost);
  start_source(false);
  EXPECT_EQ(after(1s), kClear);
  const PublisherId pressed_from_its_start = start_source(true);
  repeating.erase(pressed_from_its_start);
  topic.forget_publishers(now);
  EXPECT_EQ(after(1s), kLatched);
  for (const auto& [id, stop] : repeating) tell(id, Presence::kAlive);
  tell(pressed_from_its_start, Presence::kAlive);
  repeating[pressed_from_its_start] = false;
  EXPECT_EQ(after(1s), kClear);
  join(true);
  topic.forget_publishers(now);
  EXPECT_EQ(after(0s), kLatched);
}

TEST_F(StopTopicTest, ALeaseDoesNotExcuseARepeaterThatHangs) {
  const PublisherId scanner = join(false, Presence::kAliveOnShortLease);
  repeating[scanner] = false;
  ASSERT_EQ(after(1s), kClear);
  repeating.clear();
  EXPECT_EQ(topic.clear_until(), now + 500ms);
  EXPECT_EQ(after(600ms), kSourceLost);
  restart();
  tell(scanner, Presence::kAliveOnShortLease);
  say(scanner, false);
  EXPECT_EQ(after(1min), kSourceLost);
}

TEST_F(StopTopicTest, ASwitchThatBouncesUnderALeaseIsNoRepeater) {
  const PublisherId button = join(Presence::kAliveOnShortLease);
  for (int i = 0; i <= 10; ++i) {
    say(button, i % 2 == 1);
    after(100ms);
  }
  EXPECT_EQ(after(1min), kClear);
}

TEST_F(StopTopicTest, AHandIsNoSuccessor) {
  leave(start_source(false));
  pass_by(true, 20);
  topic.unlatch();
  EXPECT_EQ(after(1s), kSourceLost);
}

TEST_F(StopTopicTest, EachLostSourceNeedsASuccessorOfItsOwnWhateverRestarts) {
  const PublisherId survivor = start_source(false);
  const std::array dead{start_source(false), start_source(false)};
  ASSERT_EQ(after(1s), kClear);
  for (const PublisherId id : dead) leave(id);
  topic.forget_publishers(now);
  tell(survivor, Presence::kAlive);
  EXPECT_EQ(after(5s), kSourceLost);
  restart();
  tell(survivor, Presence::kAlive);
  EXPECT_EQ(after(5s), kSourceLost);
  start_source(false);
  EXPECT_EQ(after(5s), kSourceLost);
  start_source(false);
  EXPECT_EQ(after(0s), kClear);
}

TEST_F(StopTopicTest, ASourceThatComesBackTakesNoOthersPlace) {
  enum class Way : std::uint8_t { kWaiver, kStandIn, kStandInAndRestart };
  for (const Way way : {Way::kWaiver, Way::kStandIn, Way::kStandInAndRestart}) {
    topic = StopTopic();
    repeating.clear();
    const PublisherId bumper = start_source(false);
    const PublisherId scanner = start_source(false);
    repeating.erase(bumper);
    after(1s);
    if (way == Way::kWaiver) {
      release_all();
    } else {
      start_source(false);
    }
    if (way == Way::kStandInAndRestart) restart();
    for (const auto& [id, stop] : repeating) tell(id, Presence::kAlive);
    ASSERT_EQ(after(1s), kClear);
    leave(scanner);
    after(1s);
    tell(bumper, Presence::kAlive);
    repeating[bumper] = false;
    EXPECT_EQ(after(5s), kSourceLost) << static_cast<int>(way);
    start_source(false);
    EXPECT_EQ(after(1s), kClear);
  }
}

TEST_F(StopTopicTest, ATopicsOnlySourceTakesItsPlaceBackFromAStandIn) {
  const PublisherId scanner = start_source(false);
  repeating.clear();
  after(1s);
  const PublisherId stand_in = start_source(false);
  ASSERT_EQ(after(1s), kClear);
  leave(stand_in);
  repeating[scanner] = false;
  EXPECT_EQ(after(1s), kClear);
}

TEST_F(StopTopicTest, AWaiverLastsUntilARestartAndASecondOneForGood) {
  const PublisherId survivor = start_source(false);
  const PublisherId dead = start_source(false);
  leave(dead);
  for (const StopTopic::State after_restart : {kSourceLost, kClear}) {
    EXPECT_EQ(release_all(), kClear);
    restart();
    tell(survivor, Presence::kAlive);
    EXPECT_EQ(after(5s), after_restart);
  }
}

TEST_F(StopTopicTest, AWaiverWhoseSourceWasMendedMakesNoLaterOneTheSecond) {
  const PublisherId scanner = start_source(false);
  const PublisherId bumper = start_source(false);
  repeating.erase(bumper);
  after(1s);
  ASSERT_EQ(release_all(), kClear);
  topic.take_change();
  repeating[bumper] = false;
  after(1s);
  EXPECT_TRUE(topic.take_change());
  leave(scanner);
  for (int restarts = 0; restarts < 2; ++restarts) {
    restart();
    tell(bumper, Presence::kAlive);
    EXPECT_EQ(after(5s), kSourceLost);
    EXPECT_EQ(release_all(), kClear);
  }
}

TEST_F(StopTopicTest, ASourceThatWasReplacedOrWaivedCanStillStopTheRobot) {
  for (const bool replaced : {false, true}) {
    topic = StopTopic();
    const PublisherId hung = start_source(false);
    repeating.clear();
    after(1s);
    if (replaced) start_source(false);
    ASSERT_EQ(replaced ? after(1s) : release_all(), kClear);
    say(hung, true);
    EXPECT_NE(after(0s), kClear);
    EXPECT_NE(after(1min), kClear);
  }
}

TEST_F(StopTopicTest, ASourceWhoseClockHasSteppedBackIsHeardByNewReaders) {
  stamp = 1'000'000;
  const PublisherId scanner = start_source(false);
  stamp = 0;
  ASSERT_EQ(after(5s), kClear);
  topic.forget_publishers(now);
  tell(scanner, Presence::kAlive);
  ++number;
  for (const QosLevel by : {QosLevel::kBestEffort, QosLevel::kReliable, QosLevel::kLatched}) {
    topic.on_word(now, {scanner, by, number, now, kLongAgo, stamp}, false);
  }
  EXPECT_EQ(after(2s), kClear);
}

TEST_F(StopTopicTest, ALateFalseFromBeforeAStepBackUndoesNoTrue) {
  const PublisherId scanner = start_source(false);
  topic.on_word(now, {scanner, QosLevel::kBestEffort, number + 2, now, kLongAgo, stamp - 1000},
                true);
  topic.on_word(now, {scanner, QosLevel::kReliable, number + 1, now, kLongAgo, stamp + 1}, false);
  EXPECT_EQ(after(0s), kPressed);
}

TEST_F(StopTopicTest, ARespawnIsNoSecondSourceThoughItsDeadSelfIsNotYetMissed) {
  const PublisherId scanner = start_source(false);
  join(false, Presence::kAliveOnShortLease);
  ASSERT_EQ(after(5s), kClear);
  leave(scanner);
  after(1s);
  join(false, Presence::kAliveOnShortLease);
  EXPECT_EQ(after(900ms), kSourceLost);
}

TEST_F(StopTopicTest, ADeadNodesBacklogDoesNotPutItBesideItsSuccessor) {
  const PublisherId killed = start_source(false);
  repeating.clear();
  after(2s);
  repeating[join(false)] = false;
  now += 10ms;
  for (int i = 0; i < 5; ++i) say(killed, false);
  EXPECT_EQ(after(1s), kClear);
}

TEST_F(StopTopicTest, ASlowNodesHistoryDoesNotMakeItARepeater) {
  const PublisherId slow = join(Presence::kAliveOnShortLease);
  for (int i = 0; i < 11; ++i) {
    if (i == 10) after(400ms);
    stamp += 1'000'000'000;
    say(slow, false);
  }
  EXPECT_EQ(after(1min), kClear);
}

TEST_F(StopTopicTest, AFirstWaiverEndsAtARestartThoughItsSourceWasLostBeforeTheLast) {
  const PublisherId survivor = start_source(false);
  const PublisherId dead = start_source(false);
  leave(dead);
  for (int restarts = 0; restarts < 2; ++restarts) {
    restart();
    tell(survivor, Presence::kAlive);
    EXPECT_EQ(after(5s), kSourceLost);
    EXPECT_EQ(release_all(), kClear);
  }
}

TEST_F(StopTopicTest, AHandsOlderFalseLiftsNothingAfterARestart) {
  const PublisherId hand = join(false);
  say(hand, true);
  restart();
  tell(hand, Presence::kAlive);
  topic.on_word(now, {hand, QosLevel::kLatched, number - 1}, false);
  leave(hand);
  EXPECT_EQ(after(0s), kLatched);
}

TEST_F(StopTopicTest, ATrueIsObeyedAheadOfAWordThatWasLost) {
  const PublisherId scanner = start_source(false);
  repeating.clear();
  topic.on_word(now, {scanner, QosLevel::kBestEffort, number + 2}, true);
  EXPECT_EQ(after(0s), kPressed);
  topic.on_word(now, {scanner, QosLevel::kLatched, number + 1}, false);
  EXPECT_EQ(after(0s), kPressed);
}

}  // namespace
}  // namespace leash::ros
