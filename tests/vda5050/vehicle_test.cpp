#include <gmock/gmock.h>

#include "vda5050/floor.h"

namespace leash::vda5050 {
namespace {

using Json = nlohmann::json;
using testing::HasSubstr;

std::string column(const Json& list, const char* key) {
  std::string words;
  for (const Json& one : list) words += (words.empty() ? "" : " ") + one[key].get<std::string>();
  return words;
}

struct VehicleTest : testing::Test, Floor {
  std::string nodes() { return column(state["nodeStates"], "nodeId"); }
  std::string errors() { return column(state["errors"], "errorType"); }
  std::string actions() { return column(state["actionStates"], "actionStatus"); }
  void say_done() { tasks.finish(tasks.head().task->id, "the model said that it was done"); }
  void wait_for(Duration time) {
    for (auto left = time / 100ms; left > 0; --left) wait();
  }
};

TEST_F(VehicleTest, DrivesTheBaseWithNoStopAndNeverTheHorizon) {
  send(line("a", 0, 0, 2, 3));
  EXPECT_EQ(task(), "drive to n1 at x=10 y=0");
  EXPECT_EQ(tasks.head().task->name, "a/n1");
  EXPECT_EQ(state["lastNodeId"], "n0");
  EXPECT_EQ(state["newBaseRequest"], false);
  move_to(9.4);
  EXPECT_EQ(nodes(), "n1 n2 n3");
  move_to(9.6);
  EXPECT_EQ(task(), "drive to n2 at x=20 y=0");
  EXPECT_EQ(tasks.head().cuts, 0);
  EXPECT_EQ(state["newBaseRequest"], true);
  move_to(20);
  wait_for(5s);
  EXPECT_EQ(task(), "");
  EXPECT_EQ(state["lastNodeSequenceId"], 4);
  EXPECT_EQ(state["edgeStates"], R"([{"edgeId": "e3", "sequenceId": 5, "released": false}])"_json);
}

TEST_F(VehicleTest, AnUpdateReplacesTheHorizonAndKeepsTheBase) {
  send(line("a", 0, 0, 1, 5));
  send(line("a", 1, 1, 2, 2));
  EXPECT_EQ(nodes(), "n1 n2");
  EXPECT_EQ(ids, 1);
  move_to(10);
  move_to(20);
  EXPECT_EQ(nodes(), "");
  send(line("a", 7, 2, 3, 3));
  EXPECT_EQ(task(), "drive to n3 at x=30 y=0");
  EXPECT_EQ(state["orderUpdateId"], 7);
}

TEST_F(VehicleTest, RefusalsChangeNothingAndStandUntilAnOrderIsAccepted) {
  send(line("a", 2, 0, 1, 2));
  send(line("a", 2, 0, 2, 2));  // A repeat, by its numbers.
  EXPECT_EQ(errors(), "");
  send(line("a", 1, 1, 2, 2));
  send(line("a", 3, 0, 2, 2));
  send(line("a", 4, 2, 3, 3));
  send(line("b", 0, 0, 1, 1));
  EXPECT_EQ(errors(), "orderUpdateError orderUpdateError orderUpdateError orderError");
  EXPECT_EQ(column(state["errors"][3]["errorReferences"], "referenceValue"), "b 0 order");
  move_to(10);
  EXPECT_EQ(task(), "");
  send(line("a", 3, 1, 2, 2));
  EXPECT_EQ(errors(), "");
}

TEST_F(VehicleTest, AnOrderMustBeginWhereTheRobotIsKnownToBe) {
  move_to(3);
  Json order = line("a", 0, 0, 1, 1);
  send(order);
  EXPECT_EQ(errors(), "noRouteError");
  order["nodes"][0]["nodePosition"]["allowedDeviationXY"] = 4;
  sees = false;
  wait_for(3s);
  send(order);
  EXPECT_EQ(errors(), "noRouteError noRouteError positionUnknown");
  EXPECT_EQ(state["agvPosition"]["positionInitialized"], false);
  sees = true;
  wait();
  send(order);
  EXPECT_NE(task(), "");
}

TEST_F(VehicleTest, ARobotThatWasMovedFromTheEndOfItsBaseTakesNoUpdate) {
  send(line("a", 0, 0, 0, 1));
  move_to(-5);
  send(line("a", 1, 0, 1, 1));
  EXPECT_EQ(errors(), "noRouteError");
  move_to(-0.7);  // As after braking.
  send(line("a", 1, 0, 1, 1));
  EXPECT_NE(task(), "");
}

TEST_F(VehicleTest, ACancellationEndsOnlyAtRestAndNoLateMessageUndoesIt) {
  Json order = line("a", 0, 0, 0, 2);
  order["nodes"][2]["actions"] += pick("p");
  send(order);
  rests = false;
  send(instant("cancelOrder", "c"));
  EXPECT_EQ(actions(), "WAITING RUNNING");
  EXPECT_EQ(nodes(), "n1 n2");
  send(line("b", 0, 0, 1, 1));
  rests = true;
  send(line("a", 1, 0, 1, 1));
  EXPECT_EQ(actions(), "FAILED FINISHED");
  send(line("a", 2, 0, 1, 1));
  send(order);
  send(instant("cancelOrder", "d"));
  EXPECT_EQ(errors(), "orderError orderUpdateError orderUpdateError noOrderToCancel");
  EXPECT_EQ(ids, 0);
  EXPECT_EQ(state["orderId"], "a");

  send(line("b", 0, 0, 1, 1));
  send(instant("cancelOrder", "c"));
  EXPECT_NE(task(), "");
  send(instant("cancelOrder", "e"));
  send(line("a", 3, 0, 1, 1));
  EXPECT_EQ(task(), "");
}

TEST_F(VehicleTest, OnlyANewStopPauseEndsAPause) {
  rests = false;
  send(instant("startPause", "1"));
  EXPECT_EQ(actions(), "RUNNING");
  send(instant("stopPause", "2"));
  EXPECT_FALSE(paused);
  rests = true;
  send(instant("startPause", "3"), true);
  EXPECT_EQ(actions(), "FAILED FINISHED FINISHED");
  send(instant("stopPause", "2"));
  send(line("a", 0, 0, 1, 1));
  send(instant("stopPause", "2"));
  send(instant("stopPause", "4"), true);
  EXPECT_TRUE(paused);
  EXPECT_EQ(state["paused"], true);
  send(instant("stopPause", "4"));
  EXPECT_FALSE(paused);
  send(instant("startPause", "3"));
  EXPECT_TRUE(paused);
}

TEST_F(VehicleTest, APauseAndItsEndAreFinishedOnlyOnceTheyAreSaved) {
  for (const char* type : {"startPause", "stopPause"}) {
    disk_works = false;
    send(instant(type, type));
    wait();
    EXPECT_THAT(actions(), testing::EndsWith("RUNNING"));
    disk_works = true;
    wait();
    EXPECT_THAT(actions(), testing::EndsWith("FINISHED"));
  }
}

TEST_F(VehicleTest, AModelsDoneEndsAnActionOnlyOnceItIsLogged) {
  Json order = line("a", 0, 0, 0, 0);
  order["nodes"][0]["actions"] = {pick("p"), pick("q")};
  send(order);
  ASSERT_TRUE(tasks.finish_by_model(tasks.named("a/p")));
  wait();
  EXPECT_EQ(actions(), "RUNNING WAITING");
  tasks.settle_models_ends(true);
  wait();
  ASSERT_TRUE(tasks.finish_by_model(tasks.named("a/q")));
  send(instant("cancelOrder", "c"));
  EXPECT_EQ(actions(), "FINISHED RUNNING RUNNING");
  tasks.settle_models_ends(false);
  wait();
  EXPECT_EQ(actions(), "FINISHED FAILED FINISHED");
}

TEST_F(VehicleTest, AnIdThatIsUsedAgainCancelsAnOrderButEndsNoPause) {
  send(line("a", 0, 0, 1, 1));
  send(instant("stopPause", "0"));
  send(instant("startPause", "1"));
  send(instant("stopPause", "0"));
  send(instant("stopPause", "1"));
  EXPECT_TRUE(paused);
  EXPECT_EQ(errors(), "instantActionError instantActionError");
  ASSERT_NE(task(), "");
  Json cancel = instant("cancelOrder", "1");
  send(cancel);
  EXPECT_EQ(task(), "");
  send(line("b", 0, 0, 1, 1));
  ASSERT_NE(task(), "");
  cancel["timestamp"] = "2026-01-01T00:01:00.00Z";
  send(cancel);
  EXPECT_EQ(task(), "");
}

TEST_F(VehicleTest, OnlyWhatIsKnownToBeNewLetsTheRobotMove) {
  const auto dated = [](Json message, const char* timestamp) {
    message["timestamp"] = timestamp;
    return message;
  };
  for (const char* time :
       {"2025-12-31T23:59:50.00Z", "2026-01-01T00:00:10Z", "now", "2026-01-01T00:00:00.00+01:00"}) {
    send(dated(line("a", 0, 0, 1, 1), time));
    send(dated(instant("startPause", std::string("p") + time), time));
    send(dated(instant("stopPause", time), time));
    EXPECT_TRUE(paused && task().empty()) << time;
  }
  const auto queue = [&](const char* topic, const Json& message) {
    vehicle.on_message(facts, topic, message.dump(), Delivery::kQueued);
    wait();
  };
  queue("order", line("a", 0, 0, 1, 1));
  queue("instantActions", instant("stopPause", "queued"));
  EXPECT_TRUE(paused && task().empty());
  send(dated(line("a", 0, 0, 1, 1), "2026-01-01T01:00:02.123456+01:00"));
  send(dated(instant("stopPause", "new"), "2025-12-31T23:59:58Z"));
  EXPECT_FALSE(paused || task().empty());
  queue("instantActions", dated(instant("cancelOrder", "c"), "2025-12-31T23:00:00Z"));
  EXPECT_EQ(task(), "");
}

// Its clock was never set, so it has only its memory of messages to go by.
struct ClocklessFloor : Floor {
  explicit ClocklessFloor(const std::string& saved = "") : Floor("max_order_age_s = 1e10", saved) {
    facts.wall = {};
  }
};

TEST(Vehicle, NoOldMessageFreesARestartedRobot) {
  const std::string order = line("old", 0, 0, 1, 1).dump();
  const std::string go_on = instant("stopPause", "old").dump();
  const auto later = [](Json message) {
    message["timestamp"] = "2026-01-02T00:00:00.00Z";
    return message;
  };
  for (const std::size_t since : {std::size_t{1}, 2 * Replays::kKept}) {
    ClocklessFloor before;
    before.hear("order", order);
    before.hear("instantActions", go_on, true);
    ASSERT_NE(before.task(), "");
    for (std::size_t i = 0; i < since; ++i) {
      before.send(later(line("other", 0, 0, 1, 1)));
      before.send(later(instant("startPause", std::to_string(i))));
    }
    for (const std::string& saved : {before.replays, std::string("{")}) {
      ClocklessFloor after(saved);
      after.paused = true;
      for (int twice = 0; twice < 2; ++twice) {
        after.hear("order", order);
        after.hear("instantActions", go_on);
      }
      EXPECT_EQ(after.task(), "");
      EXPECT_TRUE(after.paused);
      after.facts.wall = WallTime(1'767'225'600s);
      after.send(line("new", 0, 0, 1, 1));  // As by a clock that was set back, to the robot's.
      EXPECT_NE(after.task(), "");
    }
  }
}

TEST_F(VehicleTest, ARetainedOrderIsNotDriven) {
  send(line("a", 0, 0, 1, 1), true);
  EXPECT_EQ(task(), "");
  EXPECT_EQ(errors(), "orderError");
  send(line("a", 0, 0, 1, 1));
  send(line("a", 0, 0, 1, 1), true);  // As at each new connection.
  hear("order", "");
  EXPECT_EQ(errors(), "");
}

TEST_F(VehicleTest, AnEdgesLimitBeginsBeforeTheEdgeAndEndsAfterIt) {
  Json order = line("a", 0, 0, 3, 4);
  order["edges"][0]["maxSpeed"] = 0.8;
  order["edges"][1]["maxSpeed"] = 0.2;
  order["edges"][3]["maxSpeed"] = 0.1;
  send(order);
  EXPECT_EQ(limit_when_given, 0.8);
  for (const auto& [x, m_s] :
       {std::pair(8.9, 0.8), {9.1, 0.2}, {9.6, 0.2}, {19.6, 0.2}, {20.4, 0.2}}) {
    move_to(x);
    EXPECT_EQ(limit, m_s) << x;
  }
  for (const double x : {20.6, 29.4, 30.0}) {
    move_to(x);
    EXPECT_FALSE(limit) << x;
  }
}

TEST_F(VehicleTest, AsItsPositionAgesItSlowsEarlyAndThenStands) {
  Json order = line("a", 0, 0, 2, 2);
  order["edges"][1]["maxSpeed"] = 0.2;
  send(order);
  move_to(8);
  EXPECT_FALSE(limit);
  sees = false;
  wait_for(1100ms);
  EXPECT_EQ(limit, 0.2);
  wait_for(1s);
  EXPECT_EQ(limit, 0);
  send(instant("cancelOrder", "c"));
  EXPECT_FALSE(limit);
}

TEST_F(VehicleTest, AModelsDoneFarFromTheNodeTraversesNothing) {
  send(line("a", 0, 0, 3, 3));
  move_to(9.45);
  say_done();
  wait_for(300ms);
  move_to(9.55);
  wait_for(2s);
  EXPECT_EQ(errors(), "");
  say_done();
  wait_for(2s);
  EXPECT_EQ(errors(), "orderStuck");
  EXPECT_EQ(state["errors"][0]["errorLevel"], "FATAL");
  move_to(20);
  EXPECT_EQ(nodes(), "n2 n3");
  EXPECT_EQ(task(), "");
  send(instant("cancelOrder", "c"));
  send(line("b", 0, 2, 3, 3));
  EXPECT_NE(task(), "");
}

TEST_F(VehicleTest, NodesThatArePassedBetweenTwoFramesAreTraversed) {
  Json order = line("a", 0, 0, 3, 4);
  for (int k = 1; k <= 3; ++k) {
    order["nodes"][k]["nodePosition"].update({{"x", 10 + 0.02 * k}, {"allowedDeviationXY", 0.002}});
  }
  send(order);
  move_to(11);  // No drive is that quick, so this one passed nothing.
  move_to(10);
  EXPECT_EQ(nodes(), "n1 n2 n3 n4");
  move_to(10.3);  // Poses are not quite as of their times.
  EXPECT_EQ(nodes(), "n4");
  EXPECT_EQ(task(), "");
}

TEST_F(VehicleTest, AModelThatMissesItsNodeCannotDriveOnForEver) {
  send(line("a", 0, 0, 1, 2));
  move_to(12.4);
  EXPECT_NE(task(), "");
  move_to(12.6);
  EXPECT_EQ(task(), "");
  EXPECT_EQ(errors(), "orderStuck");
  EXPECT_THAT(state["errors"].dump(), HasSubstr("max_detour_m"));
  EXPECT_EQ(nodes(), "n1 n2");
}

TEST_F(VehicleTest, AnActionGoesOnAfterAnotherTaskOnlyAtItsNode) {
  Json order = line("a", 0, 0, 1, 1);
  order["nodes"][0]["actions"] += pick("p");
  send(order);
  for (const double x : {0.9, 1.1}) {
    EXPECT_EQ(actions(), "RUNNING");
    ASSERT_TRUE(tasks.insert({TaskId{100}, "give way"}));
    move_to(x);
    say_done();
    wait();
  }
  EXPECT_EQ(actions(), "FAILED");
  EXPECT_EQ(errors(), "orderStuck");
  EXPECT_EQ(task(), "");
}

TEST_F(VehicleTest, TheLastEdgesLimitStandsUntilTheRobotDoes) {
  Json order = line("a", 0, 0, 1, 1);
  order["edges"][0]["maxSpeed"] = 0.2;
  send(order);
  rests = false;
  move_to(9.6);
  EXPECT_EQ(limit, 0.2);
  rests = true;
  wait();
  EXPECT_FALSE(limit);
}

TEST_F(VehicleTest, ANodesActionsAreTasksInTheirOrder) {
  Json order = line("a", 0, 0, 1, 1);
  order["nodes"][1]["actions"] = {pick("p", "{height} {0} %s"), pick("q", 12345678901234567890ULL)};
  send(order);
  Json update = line("a", 1, 1, 2, 2);
  update["nodes"][0]["actions"] = {pick("q"), pick("r")};
  send(update);
  EXPECT_EQ(actions(), "WAITING WAITING WAITING");
  move_to(10);
  EXPECT_EQ(tasks.head().cuts, 1);
  EXPECT_EQ(actions(), "RUNNING WAITING WAITING");
  for (const std::string load : {"{height} {0} %s", "12345678901234567890", "box"}) {
    EXPECT_EQ(task(), "pick up the " + load + " at 1.0 m");
    say_done();
    wait();
  }
  EXPECT_EQ(actions(), "FINISHED FINISHED FINISHED");
  EXPECT_EQ(task(), "drive to n2 at x=20 y=0");
}

TEST_F(VehicleTest, NoStepOutlivesAParkByTheRobotsSoftware) {
  Json order = line("a", 0, 0, 1, 1);
  order["nodes"][0]["actions"] += pick("p");
  send(order);
  say_done();
  ASSERT_TRUE(tasks.replace({TaskId{100}}));  // Before the vehicle has heard of the end.
  wait();
  EXPECT_EQ(task(), "");
  wait();
  EXPECT_EQ(errors(), "orderStuck");
}

TEST_F(VehicleTest, NoUpdateOutlivesAParkAtTheEndOfTheBase) {
  send(line("a", 0, 0, 1, 2));
  ASSERT_NE(task(), "");
  move_to(10);
  ASSERT_TRUE(tasks.replace({TaskId{100}}));
  send(line("a", 1, 1, 2, 2));  // Before the vehicle has heard of the park.
  EXPECT_EQ(task(), "");
  EXPECT_EQ(errors(), "orderStuck");
  send(instant("cancelOrder", "c"));
  send(line("b", 0, 1, 2, 2));
  EXPECT_NE(task(), "");
}

TEST(Vehicle, ATaskThatIsInsertedOnArrivalLeavesNoStepBehind) {
  struct Racing : Floor {
    TaskStatus status(TaskId id) override {
      TaskStatus seen = tasks.status(id);
      if (std::exchange(inserts, false)) std::ignore = tasks.insert({TaskId{100}, "give way"});
      return seen;
    }
    bool inserts = false;
  } floor;
  floor.send(line("a", 0, 0, 1, 2));
  floor.inserts = true;
  floor.move_to(10);
  EXPECT_EQ(floor.state["lastNodeId"], "n1");
  EXPECT_TRUE(floor.tasks.finish(TaskId{100}));
  EXPECT_EQ(floor.task(), "");
}

TEST_F(VehicleTest, ACancellationSaysWhoseItIsAndFailsNoActionThatWasDone) {
  Json order = line("a", 0, 0, 0, 0);
  order["nodes"][0]["actions"] = {pick("p"), pick("q")};
  send(order);
  say_done();
  send(instant("cancelOrder", "c"));
  EXPECT_EQ(actions(), "FINISHED FAILED FINISHED");
  send(line("b", 0, 0, 1, 1));
  send(instant("cancelOrder", "d"));
  EXPECT_EQ(tasks.status(tasks.named("b/n1")).reason, "the fleet manager cancelled its order");
}

TEST_F(VehicleTest, ATaskWhoseGiverHadNotSeenTheOrderIsRefused) {
  const std::uint64_t seen = tasks.fleet_orders().begun;
  send(line("a", 0, 0, 1, 1));
  EXPECT_FALSE(tasks.insert({.id = TaskId{100}, .instruction = "go", .orders_seen = seen}));
  EXPECT_TRUE(tasks.insert({.id = TaskId{101}, .instruction = "go", .orders_seen = seen + 1}));
}

TEST_F(VehicleTest, TheRobotsOwnTasksComeFirst) {
  ASSERT_TRUE(tasks.replace({TaskId{100}, "charge"}));
  send(line("a", 0, 0, 1, 1));
  EXPECT_EQ(state["operatingMode"], "MANUAL");
  EXPECT_EQ(errors(), "orderError");
  say_done();
  send(line("a", 0, 0, 2, 2));
  ASSERT_TRUE(tasks.insert({TaskId{101}, "see to a spill"}));
  ASSERT_TRUE(tasks.queue({TaskId{102}, "charge"}));
  move_to(10);
  EXPECT_EQ(nodes(), "n1 n2");
  say_done();
  wait();
  EXPECT_EQ(task(), "drive to n2 at x=20 y=0");
}

TEST_F(VehicleTest, ANodesActionsTogetherStayWithinTheDetour) {
  Json order = line("a", 0, 0, 0, 1);
  order["nodes"][0]["actions"] = {pick("p"), pick("q")};
  send(order);
  move_to(1.6);
  say_done();
  move_to(2.4);
  EXPECT_EQ(actions(), "FINISHED RUNNING");
  move_to(2.6);
  EXPECT_EQ(errors(), "orderStuck");
  EXPECT_EQ(task(), "");
}

TEST_F(VehicleTest, AnUpdateGoesOnFromWhereAnActionLeftTheRobotButWithinItsEdgesDetour) {
  Json order = line("a", 0, 0, 0, 1);
  order["nodes"][0]["actions"] += pick("p");
  send(order);
  move_to(-2);
  say_done();
  wait();
  send(line("a", 1, 0, 1, 1));
  EXPECT_EQ(task(), "drive to n1 at x=10 y=0");
  move_to(-2.6);
  EXPECT_EQ(errors(), "orderStuck");
}

TEST_F(VehicleTest, AnEdgesLimitHoldsWheneverTheRobotIsOnThatEdge) {
  Json order = line("a", 0, 0, 3, 3);
  order["edges"][1]["maxSpeed"] = 0.2;
  send(order);
  move_to(12);  // Past a node that it has yet to traverse.
  EXPECT_EQ(nodes(), "n1 n2 n3");
  for (const double x : {12.0, 10.0, 19.51, 19.49, 18.5, 20.51, 19.9}) {
    move_to(x);
    EXPECT_EQ(limit, x < 20.5 ? std::optional(0.2) : std::nullopt) << x;
  }
}

TEST_F(VehicleTest, TheLastEdgesLimitHoldsAgainAsTheNextOrderLeavesIt) {
  Json order = line("a", 0, 0, 1, 1);
  order["edges"][0]["maxSpeed"] = 0.2;
  send(order);
  move_to(9.6);
  send(line("b", 0, 1, 2, 2));
  EXPECT_EQ(limit_when_given, 0.2);
  move_to(10.6);
  EXPECT_FALSE(limit);
}

TEST_F(VehicleTest, ACancelledOrdersLimitDoesNotSlowTheRobotsOwnTask) {
  Json order = line("a", 0, 0, 1, 1);
  order["edges"][0]["maxSpeed"] = 0.2;
  send(order);
  rests = false;
  ASSERT_TRUE(tasks.insert({TaskId{100}, "give way"}));
  send(instant("cancelOrder", "c"));
  EXPECT_FALSE(limit);
}

TEST_F(VehicleTest, APositionThatIsFoundAgainCrossesNoNode) {
  Json order = line("a", 0, 0, 2, 2);
  order["nodes"][2]["nodePosition"]["allowedDeviationXY"] = 0.1;
  order["nodes"][2]["actions"] += pick("p");
  send(order);
  const auto jumps = [&](double from, double to) {
    move_to(from);
    sees = false;
    wait_for(2500ms);
    sees = true;
    move_to(to);
  };
  jumps(9.3, 11.6);
  EXPECT_EQ(nodes(), "n1 n2");
  move_to(10);
  jumps(19.85, 20.25);
  EXPECT_EQ(actions(), "WAITING");
  move_to(20.05);
  EXPECT_EQ(actions(), "RUNNING");
}

TEST_F(VehicleTest, APositionThatIsFrozenEndsTheOrder) {
  send(line("a", 0, 0, 1, 2));
  for (const double unseen_m : {0.0, 0.0, 1.5, 3.0}) {
    EXPECT_NE(task(), "");
    facts.unseen_m = unseen_m;
    move_to(0.5);
  }
  EXPECT_EQ(task(), "");
  EXPECT_EQ(errors(), "orderStuck");
  send(instant("cancelOrder", "c"));
  send(line("b", 0, 0, 1, 2));
  EXPECT_EQ(errors(), "noRouteError positionUnknown");
  facts.unseen_m = 0;
  send(line("b", 0, 0, 1, 2));
  wait();
  EXPECT_NE(task(), "");
}

TEST_F(VehicleTest, TheFirstNodeIsReachedAsAnyOther) {
  Json order = line("a", 0, 0, 1, 1);
  order["nodes"][0]["nodePosition"]["allowedDeviationXY"] = 0.02;
  order["nodes"][0]["actions"] += pick("p");
  move_to(0.45);
  send(order);
  EXPECT_EQ(task(), "drive to n0 at x=0 y=0");
  EXPECT_EQ(column(state["edgeStates"], "edgeId"), "e1");
  move_to(0.01);
  EXPECT_EQ(actions(), "RUNNING");

  order["nodes"][0]["nodePosition"]["theta"] = 1.5;
  Floor turning(R"(instruction_with_theta = "face {theta}")");
  turning.send(order);
  EXPECT_EQ(turning.task(), "face 1.5");
  turning.move_to(0, 1.5);
  EXPECT_THAT(turning.task(), HasSubstr("pick"));
  Floor unable;
  unable.send(order);
  EXPECT_EQ(column(unable.state["errors"], "errorType"), "noRouteError");
  unable.move_to(0, 1.5);
  unable.send(order);
  EXPECT_THAT(unable.task(), HasSubstr("pick"));
}

TEST_F(VehicleTest, AnUpdateRepeatsNoActionAndNoActionsId) {
  Json order = line("a", 0, 0, 1, 1);
  order["nodes"][1]["actions"] += pick("p");
  send(order);
  move_to(10);
  say_done();
  for (const auto& [node, id] : {std::pair(0, "q"), {1, "p"}, {0, "p"}}) {
    EXPECT_EQ(task(), "");
    Json update = line("a", 1, 1, 2, 2);
    update["nodes"][node]["actions"] += pick(id);
    send(update);
  }
  EXPECT_EQ(actions(), "FINISHED");
  EXPECT_EQ(task(), "drive to n2 at x=20 y=0");
}

TEST_F(VehicleTest, AnUpdatesActionWaitsUntilTheRobotIsBackAtItsNode) {
  send(line("a", 0, 0, 1, 2));
  move_to(10);
  move_to(11.8);
  Json update = line("a", 1, 1, 1, 2);
  update["nodes"][0]["actions"] += pick("p");
  send(update);
  EXPECT_EQ(task(), "drive to n1 at x=10 y=0");
  EXPECT_EQ(actions(), "WAITING");
  send(line("a", 2, 1, 2, 2));
  move_to(10.3);
  EXPECT_EQ(actions(), "RUNNING");
  say_done();
  wait();
  EXPECT_EQ(task(), "drive to n2 at x=20 y=0");
}

TEST(Vehicle, NoUpdateOutlivesAParkThoughTheOrderHasNoHorizon) {
  for (const int end : {0, 1}) {
    Floor floor;
    floor.send(line("a", 0, 0, end, end));
    floor.move_to(10 * end);
    ASSERT_TRUE(floor.tasks.replace({TaskId{100}}));
    floor.wait();
    floor.send(line("a", 1, end, 2, 2));
    EXPECT_EQ(floor.task(), "");
    EXPECT_THAT(floor.state["errors"].dump(), HasSubstr("parked"));
    floor.send(instant("cancelOrder", "c"));
    floor.send(line("b", 0, end, end, end));
    floor.send(line("b", 1, end, 2, 2));
    EXPECT_NE(floor.task(), "");
  }
}

TEST_F(VehicleTest, AnActionBeginsOnlyOnceARestartWouldKnowItsOrder) {
  Json order = line("a", 0, 0, 0, 0);
  order["nodes"][0]["actions"] += pick("p");
  disk_works = false;
  hear("order", order.dump());
  EXPECT_EQ(task(), "");
  disk_works = true;
  wait();
  EXPECT_EQ(actions(), "RUNNING");
  Floor restarted("", replays);
  restarted.hear("order", order.dump());
  EXPECT_EQ(restarted.task(), "");
}

TEST(Vehicle, NoRunOfOldMessagesEndsAPause) {
  const auto message = [](int number) {
    Json one = instant(number % 2 == 0 ? "startPause" : "stopPause", std::to_string(number));
    one["timestamp"] = fmt::format("1970-01-01T01:{:02}:00.00Z", number);
    return one;
  };
  ClocklessFloor before;
  for (int number = 0; number <= 40; ++number) before.send(message(number));
  for (const std::string& saved : {before.replays, std::string("{")}) {
    ClocklessFloor after(saved);
    for (int number = 0; number <= 40; ++number) {
      after.send(message(number));
      EXPECT_TRUE(after.paused) << number;
    }
    Json go_on = instant("stopPause", "new");
    go_on["timestamp"] = "1970-01-01T00:00:03.00Z";  // Its clock was set back, to the robot's.
    after.send(go_on);
    EXPECT_FALSE(after.paused);
  }
}

TEST_F(VehicleTest, NoOrderClearsAResultThatNoStateHasCarried) {
  vehicle.on_message(facts, "instantActions", instant("stateRequest", "s").dump(), Delivery::kLive);
  vehicle.on_message(facts, "order", line("far", 0, 5, 5, 5).dump(), Delivery::kLive);
  send(line("a", 0, 0, 1, 1));
  EXPECT_EQ(actions(), "FINISHED");
  EXPECT_EQ(errors(), "noRouteError");
  wait();
  EXPECT_EQ(errors(), "");
}

TEST_F(VehicleTest, InstantActionsCrowdOutNeitherAnOrdersRefusalNorOneThatRuns) {
  send(line("far", 0, 5, 5, 5));
  disk_works = false;
  send(instant("startPause", "p"));
  Json many = with_header({{"actions", Json::array()}});
  for (std::size_t i = 0; i < kMaxActions; ++i)
    many["actions"] += action("beep", std::to_string(i));
  send(many);
  EXPECT_THAT(errors(), HasSubstr("noRouteError"));
  EXPECT_EQ(state["actionStates"][0]["actionStatus"], "RUNNING");
}

TEST_F(VehicleTest, TheTasksOfLongIdsHaveDifferentNames) {
  Json order = line(std::string(200, 'a'), 0, 0, 0, 0);
  order["nodes"][0]["actions"] = {pick("p"), pick("q")};
  send(order);
  const std::string first = tasks.head().task->name;
  say_done();
  wait();
  EXPECT_NE(tasks.head().task->name, first);
}

TEST_F(VehicleTest, NoControlCharacterOfUnicodeReachesTheModel) {
  Json order = line("a", 0, 0, 0, 0);
  for (const char* load : {"\u0085", "\u009b", "\u2028", "\u2029", "\u00a0\u0105"}) {
    EXPECT_EQ(task(), "");
    order["nodes"][0]["actions"] = Json::array({pick("p", load)});
    send(order);
  }
  EXPECT_NE(task(), "");
}

TEST(Factsheet, TellsASteeredRobotFromADifferentialOne) {
  Settings settings = settings_from(kTable).value();
  EXPECT_THAT(Reports(settings).factsheet({}).text, HasSubstr("DIFF"));
  settings.limits.min_radius_um = 1'500'000;
  EXPECT_THAT(Reports(settings).factsheet({}).text, HasSubstr("THREEWHEEL"));
}

TEST_F(VehicleTest, ABaseThatIsToldToStandButReportsNoRestIsAnError) {
  rests = false;
  for (int i = 0; i < 30; ++i, wait()) facts.driven_at = facts.now;
  EXPECT_EQ(errors(), "");
  wait_for(3s);
  EXPECT_EQ(errors(), "base_not_at_rest");
  rests = true;
  wait();
  EXPECT_EQ(errors(), "");
}

TEST_F(VehicleTest, TheSafetyStateIsNotClearUnderALocalStop) {
  EXPECT_EQ(state["safetyState"]["eStop"], "NONE");
  facts.halts = {{"local_stop"}};
  wait();
  EXPECT_EQ(state["safetyState"]["eStop"], "AUTOACK");
}

TEST_F(VehicleTest, AnActionGoesOnAfterAPauseOnlyIfNothingTookTheRobotFromItsNode) {
  Json order = line("a", 0, 0, 0, 0);
  order["nodes"][0]["actions"] += pick("p");
  send(order);
  move_to(1.5);  // By the action itself.
  for (const double x : {1.7, -1.8}) {
    EXPECT_THAT(task(), HasSubstr("pick"));
    send(instant("startPause", fmt::format("start {}", x)));
    move_to(x);
    send(instant("stopPause", fmt::format("stop {}", x)));
  }
  EXPECT_EQ(task(), "");
  EXPECT_EQ(errors(), "orderStuck");
}

TEST_F(VehicleTest, ABatterysReadingLapses) {
  facts.last_battery = {facts.now, 90, true};
  wait_for(59s);
  EXPECT_EQ(state["batteryState"], R"({"batteryCharge": 90, "charging": true})"_json);
  wait_for(3s);
  EXPECT_EQ(state["batteryState"], R"({"batteryCharge": 0, "charging": false})"_json);
  EXPECT_EQ(column(state["information"], "infoType"), "batteryUnknown");
}

TEST_F(VehicleTest, StateLeavesEachSecondAndAtEachChange) {
  int states = 0;
  for (int i = 0; i < 30; ++i, states += due.state ? 1 : 0) wait();
  EXPECT_EQ(states, 3);
  facts.halts = {{"camera_silent", "\xff"}};
  move_to(0, 7);
  EXPECT_EQ(errors(), "camera_silent");
  EXPECT_NEAR(state["agvPosition"]["theta"], 0.717, 0.001);
  EXPECT_EQ(state["headerId"], 4);
  EXPECT_EQ(state["timestamp"], "1970-01-01T00:00:00.00Z");
  send(instant("factsheetRequest", "f"));
  EXPECT_TRUE(due.factsheet);
  send(instant("initPosition", "i"));
  EXPECT_EQ(actions(), "FINISHED FAILED");
}

Json changed(const std::string& pointer, const Json& value) {
  Json order = line("a", 0, 0, 1, 2);
  order[Json::json_pointer(pointer)] = value;
  return order;
}

TEST(Orders, WhatIsMalformedOrUnsupportedIsRefusedByItsField) {
  const Settings settings = settings_from(kTable).value();
  const auto expect = [&](const char* type, const char* pointer, const Json& value,
                          const char* field) {
    const auto order = read_order(changed(pointer, value).dump(), settings);
    ASSERT_FALSE(order) << pointer;
    EXPECT_EQ(order.error().type, type) << pointer;
    EXPECT_THAT(order.error().references.at("field"), testing::EndsWith(field));
  };
  const auto malformed = std::bind_front(expect, "validationError");
  const auto unsupported = std::bind_front(expect, "orderError");
  malformed("/serialNumber", "other", "serialNumber");
  malformed("/version", "3.0.0", "version");
  malformed("/orderUpdateId", 0.5, "orderUpdateId");
  malformed("/orderId", std::string(201, 'a'), "orderId");
  malformed("/nodes", Json::array(), "edges");
  malformed("/nodes/0/released", false, "nodes[0].released");
  malformed("/nodes/1/nodePosition/x", "10", "nodePosition.x");
  malformed("/nodes/2/released", true, "edges[1].released");
  malformed("/nodes/1/actions", Json{pick("p"), pick("p")}, "actionId");
  malformed("/edges/0/endNodeId", "n2", "endNodeId");
  malformed("/edges/0/sequenceId", 3, "sequenceId");
  unsupported("/zoneSetId", "z", "zoneSetId");
  unsupported("/nodes/1/nodePosition", nullptr, "nodePosition");
  unsupported("/nodes/1/nodePosition/theta", 1, "theta");
  unsupported("/nodes/2/nodePosition/mapId", "roof", "mapId");
  unsupported("/nodes/1/actions/0", action("drop", "d"), "actionType");
  unsupported("/nodes/1/actions/0", action("pick", "p"), "actions[0]");
  unsupported("/nodes/1/actions/0", pick("p", "box\nthen leave"), "actions[0]");
  unsupported("/nodes/1/actions/0", pick("p", std::string(5000, 'x')), "actions[0]");
  unsupported("/edges/0/actions/0", pick("p"), "edges[0].actions");
  unsupported("/edges/1/trajectory", Json::object(), "trajectory");
  unsupported("/edges/0/maxspeed", 0.1, "maxspeed");
  unsupported("/edges/0/maxSpeed", 0, "maxSpeed");
  unsupported("/edges/0/maxHeight", 1.1, "maxHeight");
  unsupported("/edges/0/maxRotationSpeed", 0.1, "maxRotationSpeed");
  unsupported("/edges/0/rotationAllowed", false, "rotationAllowed");
  EXPECT_TRUE(read_order(changed("/edges/0/maxHeight", 2).dump(), settings));
  EXPECT_TRUE(read_order(changed("/edges/0/trajectory", nullptr).dump(), settings));
  EXPECT_TRUE(read_order(line("a", 0, 0, 999, 999).dump(), settings));
  EXPECT_FALSE(read_order(line("a", 0, 0, 1, 1000).dump(), settings));
  EXPECT_FALSE(read_order(std::string(50'000, '[') + std::string(50'000, ']'), settings));
}

TEST(Orders, ThetaIsAwaitedOrIgnoredAsTheConfigSays) {
  const Json order = changed("/nodes/1/nodePosition/theta", 3.1);
  Floor turning(R"(instruction_with_theta = "stand at {x:.1f}, facing {theta}")");
  Floor ignoring(R"(ignore = ["theta"])");
  for (Floor* floor : {&turning, &ignoring}) {
    floor->send(order);
    floor->move_to(10);
  }
  EXPECT_EQ(ignoring.state["lastNodeId"], "n1");
  EXPECT_EQ(turning.task(), "stand at 10.0, facing 3.1");
  turning.move_to(10, -3.1);
  EXPECT_EQ(turning.state["lastNodeId"], "n1");
}

TEST(Config, EachMistakeIsNamed) {
  const auto with = [](const std::string& old, const std::string& text) {
    std::string table = kTable;
    return settings_from(table.replace(table.find(old), old.size(), text));
  };
  EXPECT_EQ(with("localhost", "[::1]:9")->broker.host, "::1");
  EXPECT_EQ(with("mqtts", "mqtt")->broker.port, 1883);
  for (const auto& [old, text, complaint] : std::vector<std::array<std::string, 3>>{
           {"mqtts://", "", "mqtts://HOST"},
           {"localhost", "localhost:70000", "mqtts://HOST"},
           {"localhost", "me:secret@localhost", "mqtts://HOST"},
           {"{node}", "{theta}", "needs {theta}"},
           {"{node}", "{}", "needs {}"},
           {"{node}", "{node:.1f}", "cannot be filled"},
           {"{loadType}", "}", "cannot be filled"},
           {"width_m = 0.5", "", "width_m"},
           {"map_id", "serial_number = 'a/#'\nmap_id", "A-Z"},
           {"map_id", "ca_file = 'none.pem'\nmap_id", "cannot read"}}) {
    const Result<Settings> settings = with(old, text);
    EXPECT_THAT(settings ? "" : settings.error().message, HasSubstr(complaint)) << text;
  }
}

}  // namespace
}  // namespace leash::vda5050
