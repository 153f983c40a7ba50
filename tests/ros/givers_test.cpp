// Whose task counts, among publishers and a fleet manager.
#include "ros/rules_fixture.h"

namespace leash::ros {
namespace {

struct GiversTest : RulesTest {
  GiversTest() { after(1min); }
};

TEST_F(GiversTest, OnlyWhatWasGivenAfterAFleetOrderReplacesIt) {
  const std::string before = state()["tasks_id"];
  const Origin delayed[] = {live(kNode), live(kOther)};
  rules.on_fleet_orders(now, 1);
  EXPECT_EQ(rules.on_instruction(now, delayed[0], "go"), kPassedOver);
  EXPECT_FALSE(replaces(delayed[1]));
  EXPECT_EQ(rules.on_instruction(now, remote({2, 1}), "go"), kPassedOver);
  EXPECT_FALSE(starts(remote(kDispatcher), 1));
  EXPECT_FALSE(starts(remote(kDispatcher), 2, false, before));
  EXPECT_TRUE(starts(remote(kDispatcher), 3, false, state()["tasks_id"]));
  rules.on_fleet_orders(now, 2);
  after(1s);
  EXPECT_EQ(rules.on_instruction(now, live(kPerson), "go"), kObey);
}

TEST_F(GiversTest, ARepeatedParkEndsAFleetOrder) {
  ASSERT_EQ(rules.on_instruction(now, live(kNode), ""), kObey);
  ASSERT_EQ(rules.on_instruction(now, live(kNode), ""), kRepeat);
  rules.on_fleet_orders(now, 1);
  EXPECT_EQ(state()["parked"], false);
  EXPECT_EQ(rules.on_instruction(now, live(kNode), ""), kObey);
  EXPECT_EQ(state()["parked"], true);
}

TEST_F(GiversTest, EachParkComesAfterTheTasksThatAreOnTheirWay) {
  rules.on_instruction(now, live(kPerson), "");
  const std::string first_park = state()["tasks_id"];
  rules.on_instruction(now, live(kPerson), "");
  EXPECT_FALSE(starts(remote(kDispatcher), 1, false, first_park));
  ASSERT_TRUE(starts(remote(kDispatcher), 2, true, state()["tasks_id"]));
  EXPECT_EQ(rules.on_instruction(now, live(kPerson), ""), kObey) << "so that none follows task 2";
  EXPECT_TRUE(starts(remote(kDispatcher), 3, false, state()["tasks_id"]));
}

TEST_F(GiversTest, AnOlderIdIsRefusedFromTheRobotsOwnComputerToo) {
  const nlohmann::json older = state();
  rules.on_instruction(now, live(kPerson), "");
  rules.on_pin(now, live(kNode), "v1");
  after(1s);
  EXPECT_FALSE(starts(live(kDispatcher), 1, false, older["tasks_id"]));
  EXPECT_TRUE(starts(live(kDispatcher), 2, false, state()["tasks_id"]));
  EXPECT_TRUE(rules.on_pin(now, live(kOther), "v2", older["model_id"]).passed_over);
  EXPECT_EQ(rules.on_pin(now, live(kOther), "v3", state()["model_id"]).pin, "v3");
}

TEST_F(GiversTest, AnotherComputerMustNameAPinThatHasOutlastedARestart) {
  rules.on_pin(now, live(kPerson), "v1");
  restart();
  after(1min);
  EXPECT_TRUE(rules.on_pin(now, remote(kNode), "v2").passed_over);
  EXPECT_EQ(rules.on_pin(now, remote(kNode), "v3", state()["model_id"]).pin, "v3");
}

TEST_F(GiversTest, ARefusedPinCostsNoGoodOneWhicheverComesFirst) {
  for (const std::string good : {"first", "last"}) {
    const Origin own = live(kNode);
    const Origin typo = live(kPerson);
    if (good == "last") rules.on_refused_pin(now, typo, "typo");
    rules.on_pin(now, own, good);
    if (good == "first") rules.on_refused_pin(now, typo, "typo");
    EXPECT_EQ(nlohmann::json::parse(rules.take_note(now).value_or("{}"))["pin"], good);
  }
}

TEST_F(GiversTest, AReleaseWithOneWrongIdSaysWhatItHasLifted) {
  rules.on_hold(now, live(kNode), true);
  const std::string release = release_of("software");
  const Result<Release> outcome = rules.on_release(now, live(kPerson), release + " 00000000-1");
  EXPECT_FALSE(held());
  ASSERT_FALSE(outcome);
  EXPECT_TRUE(outcome.error().message.ends_with("still lifted" + release.substr(4)));
}

TEST_F(GiversTest, ATaskThatHasEndedDoesNotStartAgainAfterARestart) {
  ASSERT_TRUE(starts(live(kDispatcher), 17));
  rules.on_task_end({kDispatcher, 17});
  EXPECT_TRUE(rules.take_note(now));
  restart();
  after(1min);
  EXPECT_FALSE(starts(live(kDispatcher), 17));
  EXPECT_TRUE(starts(live(kDispatcher), 18));
}

TEST_F(GiversTest, AnInstructionThatIsDoneMayBeGivenAgainUnlessItsNodeRepeatsItself) {
  ASSERT_EQ(rules.on_instruction(now, live(kNode), "go"), kObey);
  for (const auto& [idle, verdict] :
       {std::pair(true, kObey), {false, kRepeat}, {true, kPassedOver}}) {
    after(4s);
    EXPECT_EQ(rules.on_instruction(now, live(kNode), "go", idle), verdict);
  }
}

}  // namespace
}  // namespace leash::ros
