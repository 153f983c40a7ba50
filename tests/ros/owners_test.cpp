// Other computers, and orders that may have been lost.
#include "ros/rules_fixture.h"

namespace leash::ros {
namespace {

TEST_F(RulesTest, AnotherComputersHoldEndsOnlyByItsOwnLaterWordOrByName) {
  after(5s);
  const Origin early = remote(kNode);
  const Origin hold = remote(kNode);
  rules.on_hold(now, hold, true);
  for (const bool restarted : {false, true}) {
    if (restarted) restart();
    after(5s);
    rules.on_hold(now, early, false);
    EXPECT_FALSE(rules.on_hold(now, remote({2, restarted ? 1U : 2U}), false));
    EXPECT_FALSE(rules.on_hold(now, live({3, restarted ? 1U : 2U}), false));
    EXPECT_TRUE(held());
  }
  EXPECT_TRUE(releases_remotely(release_of("other_computer")));
  restart();
  rules.on_hold(now, replayed(hold), true);
  EXPECT_FALSE(held());
  rules.on_hold(now, remote(kNode), true);
  EXPECT_TRUE(held());
  rules.on_hold(now, remote(kNode), false);
  EXPECT_FALSE(held());
}

// The note is saved seldom, so after a kill only the restraint knows how far its owner had come.
TEST_F(RulesTest, AFalseThatWasLostUndoesNoLaterTrueAfterAKill) {
  after(5s);
  rules.on_hold(now, remote(kNode), true);
  const std::string note = rules.note();
  const orders::Set saved = set;
  const Origin lost = remote(kNode);
  rules.on_hold(now, remote(kNode), true);
  EXPECT_FALSE(saved.covers(set)) << "so it is saved at once";
  start({{false}}, note, set.save());
  rules.on_hold(now, replayed(lost), false);
  after(5s);
  EXPECT_TRUE(held());
  rules.on_hold(now, remote(kNode), false);
  EXPECT_FALSE(held());
}

TEST_F(RulesTest, AnotherComputerLiftsTheRobotsOwnLimitOnlyByItsLatestName) {
  after(5s);
  rules.on_limit(now, live(kNode), 300);
  rules.on_limit(now, remote(kOther), 500);
  EXPECT_EQ(limit(), 300);
  const std::string late = release_of("software");
  rules.on_limit(now, live(kPerson), 300);
  EXPECT_FALSE(releases_remotely(late));
  EXPECT_TRUE(releases_remotely(release_of("software")));
  EXPECT_EQ(limit(), 500);
  restart();
  EXPECT_EQ(limit(), 500);
}

TEST_F(RulesTest, NoBareReleaseCountsFromAnotherComputer) {
  after(5s);
  rules.on_stop(now, 0, live(kPerson), true);
  fault();
  for (const char* what :
       {"stop", "fault", "without /stop", "lift", "lift ", "without  ", "lift 1"}) {
    EXPECT_FALSE(releases_remotely(what));
  }
  EXPECT_EQ(state()["restraints"].size(), 3U);
  const std::string waiver = release_of("no_stop_node");
  EXPECT_FALSE(releases_remotely("lift" + waiver.substr(waiver.find(' '))));
  for (const char* source : {"hand", "base", "no_stop_node"}) {
    EXPECT_TRUE(releases_remotely(release_of(source)));
  }
  EXPECT_TRUE(after(0s).free);
  restart();
  EXPECT_FALSE(releases_remotely(waiver));
  EXPECT_FALSE(after(5s).free);
}

TEST_F(RulesTest, AnotherComputersTaskNamesTheParkOrTaskThatItEnds) {
  after(5s);
  ASSERT_TRUE(starts(remote(kDispatcher), 1));
  ASSERT_TRUE(starts(remote(kDispatcher), 2)) << "it may replace its own";
  Word id = 2;
  for (const char* text : {"", "go"}) {
    const std::string late = state()["tasks_id"];
    ASSERT_EQ(rules.on_instruction(now, live(kPerson), text), kObey);
    EXPECT_EQ(rules.on_instruction(now, remote({2, id}), "go on"), kPassedOver);
    EXPECT_FALSE(starts(remote(kDispatcher), ++id));
    EXPECT_FALSE(starts(remote(kDispatcher), id, false, late));
    EXPECT_TRUE(starts(remote(kDispatcher), id, false, state()["tasks_id"]));
  }
  ASSERT_TRUE(starts(remote(kDispatcher), ++id, true));
  const std::string before_restart = state()["tasks_id"];
  restart();
  EXPECT_FALSE(starts(remote(kDispatcher), ++id, false, before_restart)) << "even its own park";
  EXPECT_TRUE(starts(remote(kDispatcher), id, false, state()["tasks_id"]));
}

TEST_F(RulesTest, AnotherComputerNeedsNoNameOnceTheRobotHasNothingToDo) {
  after(5s);
  ASSERT_EQ(rules.on_instruction(now, live(kPerson), "go"), kObey);
  EXPECT_EQ(rules.on_instruction(now, remote(kNode), "go on"), kPassedOver);
  EXPECT_NE(rules.on_instruction(now, remote(kNode), "go on", true), kObey);
  EXPECT_EQ(rules.on_instruction(now, remote(kOther), "go on", true), kObey);
}

TEST_F(RulesTest, AnotherComputersPinNamesTheOneThatItReplaces) {
  after(5s);
  ASSERT_EQ(rules.on_pin(now, live(kPerson), "v1").pin, "v1");
  EXPECT_TRUE(rules.on_pin(now, remote(kNode), "v2").passed_over);
  EXPECT_EQ(rules.on_pin(now, remote(kNode), "v3", state()["model_id"]).pin, "v3");
}

class LossTest : public RulesTest {
 protected:
  LossTest() {
    after(5s);
    EXPECT_TRUE(releases(kPerson, "without /stop"));
  }
  void is_there(QosLevel offer, bool there) {
    rules.on_restrainer(now, kNode, "/limit", offer, there);
  }
};

TEST_F(LossTest, APublisherThatLeavesAroundALossStopsTheRobotThroughARestart) {
  is_there(QosLevel::kBestEffort, true);
  after(10s);
  is_there(QosLevel::kBestEffort, false);
  after(100ms);
  rules.on_drops(now, false);
  EXPECT_TRUE(after(0s).awaits_release);
  restart();
  EXPECT_TRUE(after(1min).awaits_release);
  EXPECT_TRUE(releases(kPerson, "stop"));
  EXPECT_FALSE(after(1min).awaits_release);
}

TEST_F(LossTest, ABestEffortPublisherMustSpeakAgainAndItsBacklogDoesNotCount) {
  is_there(QosLevel::kBestEffort, true);
  rules.on_drops(now, false);
  now += 3s;
  rules.on_limit(now, live(kNode), 400);
  EXPECT_TRUE(after(1s).free);
  EXPECT_FALSE(after(1s).free);
  rules.on_limit(now, live(kNode), 400);
  EXPECT_TRUE(after(1min).free);
}

TEST_F(LossTest, ARepeaterDrivesOnThroughSteadyLosses) {
  is_there(QosLevel::kBestEffort, true);
  for (int i = 0; i < 300; ++i) {
    rules.on_drops(now, false);
    if (i % 5 == 0) rules.on_limit(now, live(kNode), 400);
    ASSERT_TRUE(after(100ms).free);
  }
}

TEST_F(LossTest, AReliablePublisherIsDoubtedOnlyUntilItHasHadTimeToSendAgain) {
  is_there(QosLevel::kReliable, true);
  rules.on_drops(now, true);
  EXPECT_TRUE(after(6s).free);
  rules.on_drops(now, false);
  is_there(QosLevel::kReliable, false);
  EXPECT_TRUE(after(6s).free);
}

TEST_F(LossTest, AfterALongPauseOnlyALatchedPublisherNeedNotSpeak) {
  for (const QosLevel offer : {QosLevel::kReliable, QosLevel::kLatched}) {
    is_there(offer, true);
    now += 20s;
    is_there(offer, false);
    EXPECT_FALSE(after(1s).free);
    is_there(offer, true);
    EXPECT_EQ(after(6s).free, offer == QosLevel::kLatched);
    rules.on_limit(now, live(kNode), 400);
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
