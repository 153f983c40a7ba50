#include "ros/rules_fixture.h"

namespace leash::ros {
namespace {

using enum StopTopic::State;

class StopTopicTest : public RulesTest {
 protected:
  StopTopicTest() { after(10s); }

  void comes(PublisherId id) { rules.on_presence(now, 0, id, true); }
  void leaves(PublisherId id) { rules.on_presence(now, 0, id, false); }
  void says(PublisherId id, bool stop) {
    const Origin origin = id == kFar ? remote(id) : live(id);
    comes(id);
    rules.on_stop(now, 0, origin, stop);
  }
  // In turn, for a second each. Returns whether the robot may then drive.
  bool repeat(std::initializer_list<PublisherId> ids, bool stop = false) {
    for (int i = 0; i < 10; ++i) {
      for (const PublisherId id : ids) says(id, stop);
    }
    return after(0s).free;
  }
  bool released(const char* what) { return releases({7, ++commands_}, what); }

  static constexpr PublisherId kFar{8, 8};

 private:
  std::uint64_t commands_ = 0;
};

TEST_F(StopTopicTest, ARobotIsNeverFreeForASecondWithoutAWord) {
  for (const Duration gap : {0ms, 100ms, 400ms}) {
    for (int i = 0; i < 10; ++i, after(gap)) says(kNode, false);
    says(kNode, false);
    ASSERT_TRUE(after(0s).free);
    EXPECT_LE(after(0s).until, now + 900ms);
    EXPECT_EQ(after(1s).stops[0], kNodeLost);
    says(kNode, false);
    EXPECT_FALSE(after(0s).free) << "one false may be a backlog";
  }
}

TEST_F(StopTopicTest, APublisherThatIsSlowOrQuietHoldsTheRobotBesideAGoodOneOrAWaiver) {
  for (int i = 0; i < 10; ++i, after(700ms)) says(kOther, false);
  EXPECT_EQ(after(0s).stops[0], kUnwatched);
  released("without /stop");
  EXPECT_FALSE(after(0s).free);
  EXPECT_FALSE(repeat({kNode}));
  leaves(kOther);
  EXPECT_TRUE(after(0s).free);
}

TEST_F(StopTopicTest, ANodesTrueStopsOnlyWhileItIsSaidAndNoReleaseEndsIt) {
  ASSERT_TRUE(repeat({kNode}));
  EXPECT_FALSE(repeat({kNode}, true));
  for (const nlohmann::json all = state()["restraints"]; const nlohmann::json& one : all) {
    EXPECT_FALSE(releases_remotely("lift " + one.value("id", "")));
  }
  released("stop");
  after(2s);
  released("without /stop");
  EXPECT_FALSE(after(0s).free);
  EXPECT_TRUE(repeat({kNode}));
}

TEST_F(StopTopicTest, AHandsTrueOutlastsEveryFalseButItsOwnLaterOne) {
  const Origin older = live(kPerson);
  says(kPerson, true);
  released("stop");
  EXPECT_FALSE(repeat({kNode})) << "it is still there";
  restart();
  comes(kPerson);
  rules.on_stop(now, 0, replayed(older), false);
  EXPECT_TRUE(after(6s).awaits_release);
  says(kPerson, false);
  leaves(kPerson);
  EXPECT_TRUE(repeat({kNode}));
}

TEST_F(StopTopicTest, AHandIsNoSuccessorAndOneWhoseWordIsLostCountsAsAStop) {
  ASSERT_TRUE(repeat({kNode}));
  leaves(kNode);
  repeat({kPerson}, true);
  const std::string while_it_ran = release_of("hand");
  leaves(kPerson);
  EXPECT_FALSE(releases_remotely(while_it_ran));
  EXPECT_TRUE(released("stop"));
  EXPECT_EQ(after(0s).stops[0], kNodeLost);
  comes(kOther);
  leaves(kOther);
  EXPECT_FALSE(repeat({kNode}));
  EXPECT_TRUE(released("stop"));
  EXPECT_TRUE(repeat({kNode}));
}

TEST_F(StopTopicTest, AWaiverEndsOnceANodeComesAndAtEachRestart) {
  for (int boot = 0; boot < 3; ++boot) {
    EXPECT_FALSE(after(10s).free);
    EXPECT_TRUE(released("without /stop"));
    EXPECT_TRUE(after(1min).free);
    restart();
  }
  after(10s);
  ASSERT_TRUE(released("without /stop") && repeat({kNode}));
  leaves(kNode);
  EXPECT_FALSE(after(0s).free);
}

TEST_F(StopTopicTest, ARespawnReplacesItsDeadSelfWhichCanStillStopTheRobot) {
  repeat({kNode});
  repeat({kNode}, true);
  EXPECT_TRUE(repeat({kOther}));
  says(kNode, true);
  EXPECT_FALSE(repeat({kOther}));
  leaves(kNode);
  EXPECT_TRUE(repeat({kOther}));
}

TEST_F(StopTopicTest, ATapMakesNoNodeOfAButton) {
  says(kPerson, true);
  after(200ms);
  says(kPerson, false);
  EXPECT_FALSE(after(0s).free);
}

TEST_F(StopTopicTest, ATrueAfterASilenceIsAStopByHandWhichNoNewNodeOverrules) {
  ASSERT_TRUE(repeat({kPerson}));
  after(2s);
  says(kPerson, true);
  EXPECT_FALSE(repeat({kNode}));
  released("stop");
  EXPECT_FALSE(repeat({kNode}));
  says(kPerson, false);
  leaves(kPerson);
  EXPECT_TRUE(repeat({kNode}));
}

TEST_F(StopTopicTest, AWordThatWaitedInASocketCountsFromWhenItWasSent) {
  ASSERT_TRUE(repeat({kNode}));
  const Origin last = live(kNode);
  now += 390ms;
  rules.on_stop(now, 0, last, false);
  EXPECT_EQ(after(0s).until, last.sent + 500ms);
}

TEST_F(StopTopicTest, ANodeIsWatchedThoughOnlyTheSecondCopyOfEachWordHasADate) {
  comes(kNode);
  for (int i = 0; i < 20; ++i) {
    const Origin word = live(kNode);
    rules.on_stop(now, 0, undated(word), false);
    rules.on_stop(now, 0, word, false);
    EXPECT_EQ(after(0s).free, i >= 2) << i;
  }
}

TEST_F(StopTopicTest, ADeadNodesBacklogDoesNotPutItBesideItsSuccessor) {
  repeat({kNode});
  const Origin backlog = live(kNode);
  says(kOther, false);
  rules.on_stop(now, 0, backlog, false);
  EXPECT_TRUE(repeat({kOther}));
}

TEST_F(StopTopicTest, TwoNodesOnATopicAreAStopThatOutlastsEitherAndARestart) {
  EXPECT_FALSE(repeat({kNode, kOther}));
  releases_remotely(release_of("shared_topic"));
  EXPECT_FALSE(after(0s).free);
  const std::string while_shared = release_of("shared_topic");
  leaves(kOther);
  EXPECT_FALSE(repeat({kNode}));
  EXPECT_FALSE(releases_remotely(while_shared));
  restart();
  after(10s);
  EXPECT_FALSE(repeat({kNode}));
  EXPECT_TRUE(released("stop"));
  EXPECT_TRUE(repeat({kNode}));
}

TEST_F(StopTopicTest, AnotherComputersTrueStopsAndItsFalsePermitsNothing) {
  repeat({kFar});
  EXPECT_FALSE(repeat({kFar}));
  EXPECT_EQ(after(0s).stops[0], kRemote);
  says(kFar, true);
  says(kFar, false);
  leaves(kFar);
  EXPECT_FALSE(repeat({kNode}));
  EXPECT_TRUE(releases_remotely(release_of("hand")));
  EXPECT_TRUE(repeat({kNode}));
}

TEST_F(StopTopicTest, ALesserReadersLateFalseUndoesNoTrue) {
  repeat({kNode});
  const Origin late = live(kNode);
  says(kNode, true);
  rules.on_stop(now, 0, late, false);
  EXPECT_EQ(after(0s).stops[0], kPressed);
}

TEST_F(StopTopicTest, WithNewReadersANodeMustSpeakAgain) {
  ASSERT_TRUE(repeat({kNode}));
  rules.forget_publishers();
  EXPECT_FALSE(after(0s).free);
  EXPECT_TRUE(repeat({kNode}));
}

}  // namespace
}  // namespace leash::ros
