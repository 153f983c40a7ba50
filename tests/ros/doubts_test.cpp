#include "ros/rules_fixture.h"

namespace leash::ros {
namespace {

using enum QosLevel;

class LossTest : public RulesTest {
 protected:
  LossTest() { catch_up(); }

  void catch_up() {
    after(10s);
    EXPECT_TRUE(releases({7, ++commands_}, "without /stop"));
  }
  void is_there(QosLevel offer, bool there = true) {
    rules.on_restrainer(now, kNode, "/limit", offer, there);
  }
  // Its packet comes at once.
  void counts(std::uint64_t number) { rules.on_count(now, kNode, number, now); }
  void hears(const Origin& word) {
    rules.on_count(now, kNode, word.number, word.sent);
    rules.on_limit(now, word, 400);
  }
  void comes_and_speaks(QosLevel offer) {
    is_there(offer);
    hears(live(kNode));
    EXPECT_TRUE(after(1s).free);
  }
  bool stands_for(Duration span) {
    for (const Instant end = now + span; now < end; after(100ms)) {
      if (after(0s).free) return false;
    }
    return true;
  }

 private:
  std::uint64_t commands_ = 0;
};

TEST_F(LossTest, ANewPublisherHoldsTheRobotUntilItHasToldItsCount) {
  is_there(kReliable);
  EXPECT_TRUE(stands_for(1min));
  EXPECT_EQ(rules.topics_to_ask(), std::set<std::string>{"/limit"});
  counts(0);
  EXPECT_TRUE(after(0s).free);
  EXPECT_TRUE(rules.topics_to_ask().empty());
}

TEST_F(LossTest, ACountThatComesBeforeItsPublisherIsFoundWillDo) {
  counts(0);
  is_there(kReliable);
  EXPECT_TRUE(after(0s).free);
}

TEST_F(LossTest, AHistoryMustBeHeardToItsEnd) {
  const std::array history{live(kNode), live(kNode)};
  is_there(kLatched);
  counts(2);
  rules.on_limit(now, replayed(history[0]), kNone);
  EXPECT_TRUE(stands_for(1min));
  rules.on_limit(now, replayed(history[1]), 400);
  EXPECT_TRUE(after(0s).free);
}

TEST_F(LossTest, AReleaseOutlastsRestartsButCoversNoLaterMessage) {
  is_there(kReliable);
  counts(1);
  EXPECT_TRUE(stands_for(10s));
  for (const auto& [person, outcome] :
       {std::pair(kPerson, Release::kDone), std::pair(kOther, Release::kNoneStood)}) {
    const Origin origin = live(person);
    EXPECT_EQ(rules.on_release(now, origin, "stop"), outcome);
    rules.review(now);
    EXPECT_TRUE(rules.take_note(now));
  }
  for (const std::uint64_t last : {1, 1, 2}) {
    restart();
    is_there(kReliable);
    counts(last);
    catch_up();
    EXPECT_EQ(after(0s).free, last == 1);
  }
}

TEST_F(LossTest, AMessageThatWasSentDuringARestartIsMissed) {
  comes_and_speaks(kReliable);
  for (const std::uint64_t last : {1, 2}) {
    restart();
    is_there(kReliable);
    counts(last);
    catch_up();
    EXPECT_EQ(after(0s).free, last == 1);
  }
  EXPECT_TRUE(stands_for(1min));
  EXPECT_TRUE(releases(kPerson, "stop"));
  EXPECT_TRUE(after(0s).free);
  EXPECT_TRUE(after(1min).free);
}

TEST_F(LossTest, AReleaseDoesNotCoverAMessageThatIsLostAfterIt) {
  comes_and_speaks(kReliable);
  counts(2);
  EXPECT_FALSE(after(500ms).free);
  after(2s);
  const std::string release = release_of("lost_order");
  counts(3);
  EXPECT_FALSE(releases_remotely(release));
  EXPECT_TRUE(releases_remotely(release_of("lost_order")));
  EXPECT_TRUE(after(0s).free);
}

TEST_F(LossTest, APublisherThatComesBackToAnyReaderMustCountAgain) {
  comes_and_speaks(kReliable);
  is_there(kLatched);
  is_there(kLatched, false);
  EXPECT_TRUE(after(1s).free);
  is_there(kLatched);
  EXPECT_TRUE(stands_for(1min));
  counts(1);
  EXPECT_TRUE(after(0s).free);
}

TEST_F(LossTest, APublisherThatNewReadersNeverFindIsAStop) {
  comes_and_speaks(kReliable);
  rules.go_deaf(now);
  rules.forget_publishers();
  rules.listen(now);
  EXPECT_TRUE(stands_for(1min));
  EXPECT_TRUE(releases(kPerson, "stop"));
  EXPECT_TRUE(after(0s).free);
}

TEST_F(LossTest, APublisherThatLeavesAroundALossStopsTheRobotThroughARestart) {
  comes_and_speaks(kBestEffort);
  is_there(kBestEffort, false);
  after(100ms);
  rules.on_drops(now, now - 100ms, false);
  EXPECT_TRUE(after(0s).awaits_release);
  restart();
  EXPECT_TRUE(after(1min).awaits_release);
  EXPECT_TRUE(releases(kPerson, "stop"));
  EXPECT_FALSE(after(1min).awaits_release);
}

TEST_F(LossTest, AStopFromBeforeARestartEndsWhenItsPublisherSpeaks) {
  is_there(kBestEffort);
  ASSERT_TRUE(after(2s).awaits_release);
  restart();
  catch_up();
  EXPECT_FALSE(after(0s).free);
  comes_and_speaks(kBestEffort);
}

TEST_F(LossTest, ABestEffortPublisherMustSpeakAgainAndItsBacklogDoesNotCount) {
  comes_and_speaks(kBestEffort);
  const Origin backlog = live(kNode);
  after(100ms);
  rules.on_drops(now, now, false);
  after(400ms);
  hears(backlog);
  after(100ms);
  EXPECT_TRUE(stands_for(1min));
  hears(live(kNode));
  EXPECT_TRUE(after(1min).free);
}

TEST_F(LossTest, ARepeaterDrivesOnThroughSteadyLosses) {
  comes_and_speaks(kBestEffort);
  for (int i = 0; i < 300; ++i) {
    rules.on_drops(now, now, false);
    if (i % 5 == 0) hears(live(kNode));
    ASSERT_TRUE(after(100ms).free);
  }
}

TEST_F(LossTest, AReliablePublisherIsDoubtedUntilItHasCountedAgain) {
  comes_and_speaks(kReliable);
  rules.on_drops(now, now, true);
  EXPECT_FALSE(after(6s).free);
  counts(1);
  EXPECT_TRUE(after(1s).free);
  rules.on_drops(now, now, false);
  is_there(kReliable, false);
  EXPECT_TRUE(after(6s).free);
}

TEST_F(LossTest, AfterAPauseNeitherSilenceNorAnOldCountWillDo) {
  std::uint64_t words = 0;
  for (const QosLevel offer : {kReliable, kLatched}) {
    comes_and_speaks(offer);
    now += 20s;
    rules.on_count(now, kNode, ++words, now - 20s);
    EXPECT_TRUE(stands_for(1min));
    counts(words);
    EXPECT_TRUE(after(0s).free);
  }
}

TEST_F(LossTest, ARobotWithNoStopTopicStopsToo) {
  set = orders::Set(7);
  rules = Rules(now, set, {});
  rules.on_restraint(now, kNode, 1, false);
  rules.review(now);
  EXPECT_TRUE(set.strictest().stopped);
}

}  // namespace
}  // namespace leash::ros
