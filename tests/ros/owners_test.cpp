// Other computers, and orders that may have been lost.
#include "ros/rules_fixture.h"

namespace leash::ros {
namespace {

TEST_F(RulesTest, AnotherComputersHoldEndsOnlyByItsOwnLaterWordOrByName) {
  after(10s);
  const Origin early = remote(kNode);
  const Origin hold = remote(kNode);
  rules.on_hold(now, hold, true);
  for (const bool restarted : {false, true}) {
    if (restarted) restart();
    after(10s);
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
  after(10s);
  rules.on_hold(now, remote(kNode), true);
  const std::string note = rules.note();
  const orders::Set saved = set;
  const Origin lost = remote(kNode);
  rules.on_hold(now, remote(kNode), true);
  EXPECT_FALSE(saved.covers(set)) << "so it is saved at once";
  start({{false}}, note, set.save());
  rules.on_hold(now, replayed(lost), false);
  after(10s);
  EXPECT_TRUE(held());
  rules.on_hold(now, remote(kNode), false);
  EXPECT_FALSE(held());
}

TEST_F(RulesTest, AnotherComputerLiftsTheRobotsOwnLimitOnlyByItsLatestName) {
  after(10s);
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
  after(10s);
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
  EXPECT_FALSE(after(10s).free);
}

TEST_F(RulesTest, AnotherComputersTaskNamesTheParkOrTaskThatItEnds) {
  after(10s);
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
  after(10s);
  ASSERT_EQ(rules.on_instruction(now, live(kPerson), "go"), kObey);
  EXPECT_EQ(rules.on_instruction(now, remote(kNode), "go on"), kPassedOver);
  EXPECT_NE(rules.on_instruction(now, remote(kNode), "go on", true), kObey);
  EXPECT_EQ(rules.on_instruction(now, remote(kOther), "go on", true), kObey);
}

TEST_F(RulesTest, AnotherComputersPinNamesTheOneThatItReplaces) {
  after(10s);
  ASSERT_EQ(rules.on_pin(now, live(kPerson), "v1").pin, "v1");
  EXPECT_TRUE(rules.on_pin(now, remote(kNode), "v2").passed_over);
  EXPECT_EQ(rules.on_pin(now, remote(kNode), "v3", state()["model_id"]).pin, "v3");
}

}  // namespace
}  // namespace leash::ros
