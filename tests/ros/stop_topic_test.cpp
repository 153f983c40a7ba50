#include "ros/stop_topic.h"

#include <gtest/gtest.h>

namespace leash::ros {
namespace {

using enum StopTopic::State;

class StopTopicTest : public testing::Test {
 protected:
  PublisherId join() {
    const PublisherId id{++publishers_};
    topic.on_presence(now, id, Presence::kAlive);
    return id;
  }
  PublisherId join(bool stop) {
    const PublisherId id = join();
    say(id, stop);
    return id;
  }
  void say(PublisherId id, bool stop) {
    for (const Delivery by : {Delivery::kBestEffort, Delivery::kReliable, Delivery::kLatched}) {
      topic.on_word(now, {id, by}, stop);
    }
  }
  void repeat(PublisherId id, Duration gap, int times) {
    for (int i = 0; i < times; ++i) {
      after(gap);
      say(id, false);
    }
  }
  void leave(PublisherId id) { topic.on_presence(now, id, Presence::kLeft); }
  StopTopic::State by_hand(bool stop) {
    const PublisherId hand = join(stop);
    after(4s);
    leave(hand);
    return after(100ms);
  }
  StopTopic::State after(Duration span) { return topic.review(now += span); }

  Instant now{1h};
  StopTopic topic{false};

 private:
  std::uint64_t publishers_ = 0;
};

TEST_F(StopTopicTest, AHandAloneReleasesAndStops) {
  EXPECT_EQ(after(1s), kUnheard);
  EXPECT_EQ(by_hand(false), kClear);
  EXPECT_EQ(after(1h), kClear);
  EXPECT_EQ(by_hand(true), kStoppedByHand);
  EXPECT_EQ(by_hand(false), kClear);
  EXPECT_EQ(topic.releases_by_hand(), 2U);
}

TEST_F(StopTopicTest, NoSourceUndoesAStopByHand) {
  const PublisherId scanner = join(false);
  const PublisherId hand = join(true);
  say(scanner, false);
  EXPECT_EQ(after(1s), kPressed);
  leave(hand);
  say(scanner, true);
  say(scanner, false);
  join(false);
  EXPECT_EQ(after(1h), kStoppedByHand);
}

TEST_F(StopTopicTest, NoHandUndoesALiveSourcesStop) {
  const PublisherId scanner = join(true);
  EXPECT_EQ(by_hand(false), kPressed);
  say(scanner, false);
  EXPECT_EQ(after(0s), kClear);
}

TEST_F(StopTopicTest, OfTwoHandsTheLaterWordWinsWhicheverLeavesLast) {
  for (const bool later : {false, true}) {
    const PublisherId first = join(!later);
    after(1s);
    leave(join(later));
    after(1s);
    leave(first);
    EXPECT_EQ(after(1s), later ? kStoppedByHand : kClear);
  }
}

TEST_F(StopTopicTest, AHandWhoseWordIsLostCountsAsAStop) {
  join(false);
  leave(join());
  EXPECT_EQ(after(100ms), kStoppedByHand);
}

TEST_F(StopTopicTest, ASourceThatLeavesHoldsTheRobotThoughAnotherGoesOn) {
  const PublisherId other = join(false);
  after(1s);
  const PublisherId scanner = join(false);
  EXPECT_EQ(after(1min), kClear);
  leave(scanner);
  EXPECT_EQ(after(100ms), kSourceLost);
  say(other, false);
  EXPECT_EQ(after(1s), kSourceLost);
  EXPECT_EQ(by_hand(false), kClear);
}

TEST_F(StopTopicTest, ASourceThatRepeatsItselfIsMissedAfterThreeGaps) {
  const PublisherId scanner = join(false);
  repeat(scanner, 1s, 4);
  EXPECT_EQ(after(3s), kClear);
  EXPECT_EQ(after(1ms), kSourceLost);
  repeat(scanner, 50ms, 50);
  EXPECT_FALSE(topic.has_quiet_source(now));
  EXPECT_EQ(after(500ms), kClear);
  EXPECT_EQ(after(1ms), kSourceLost);
}

TEST_F(StopTopicTest, ABurstIsNoPromiseToRepeat) {
  repeat(join(false), 100ms, 5);
  EXPECT_FALSE(topic.has_quiet_source(now));
  EXPECT_EQ(after(1h), kClear);
  EXPECT_TRUE(topic.has_quiet_source(now));
}

TEST_F(StopTopicTest, ANodeThatIsStartedAgainReplacesItsDeadSelf) {
  const PublisherId quiet = join(false);
  after(1h);
  const PublisherId repeating = join(false);
  after(19s);
  leave(quiet);
  EXPECT_EQ(after(1s), kClear);

  repeat(repeating, 100ms, 20);
  EXPECT_EQ(after(1s), kSourceLost);
  join(false);
  EXPECT_EQ(after(19s), kClear);
  leave(repeating);
  EXPECT_EQ(after(1s), kClear);
}

TEST_F(StopTopicTest, ALesserReadersLateCopyIsIgnored) {
  const PublisherId scanner = join(true);
  topic.on_word(now, {scanner, Delivery::kBestEffort}, false);
  EXPECT_EQ(after(0s), kPressed);
}

TEST_F(StopTopicTest, WithNewReadersEachSourceMustSpeakAgainAndNoHand) {
  by_hand(false);
  topic.forget_publishers(now);
  EXPECT_EQ(after(1s), kClear);
  join(false);
  topic.forget_publishers(now);
  EXPECT_EQ(after(1s), kSourceLost);
  join(false);
  EXPECT_EQ(after(1s), kClear);
}

}  // namespace
}  // namespace leash::ros
