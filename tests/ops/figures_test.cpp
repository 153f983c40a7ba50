// The figures of the live page and of `leash status`.
#include "log/record.pb.h"
#include "ops/metrics.h"
#include "ops/scene.h"

namespace leash::ops {
namespace {

using Figure = Scene;

TEST_F(Figure, SpeedHoldsHoweverReportsFallAmongRounds) {
  for (const int ticks : {45, 0, 90, 45, 0, 0, 200}) {
    EXPECT_EQ(next(ticks)["metres_per_s"], 40) << ticks;
  }
}

TEST_F(Figure, SpeedHoldsWhenARelayDiesAndItsRobotsMove) {
  RelayState dead = relay(1);
  kill_last_relay();
  EXPECT_EQ(next()["metres_per_s"], 40);
  for (RobotState& moved : *dead.mutable_robots()) {
    moved.set_epoch(2);
    *relay(0).add_robots() = moved;
  }
  EXPECT_EQ(next(100)["metres_per_s"], 40);
  EXPECT_EQ(next()["relays"][1]["robots"], 40);
}

TEST_F(Figure, ARobotThatMovesToADyingRelayIsNotForgotten) {
  relay(0).mutable_robots()->DeleteSubrange(0, 10);
  kill_last_relay();
  EXPECT_EQ(next()["metres_per_s"], 40);
}

TEST_F(Figure, NothingIsKnownWhileNoRelayAnswers) {
  kill_last_relay();
  kill_last_relay();
  const Json status = next();
  EXPECT_TRUE(status["wait_max_s"].is_null());
  EXPECT_TRUE(status["metres_per_s"].is_null());
  EXPECT_TRUE(history_json(monitor_.history()).back()["wait_p50_s"].is_null());
}

TEST_F(Figure, RobotsThatDieWithTheirRelayStayOnTheFloor) {
  kill_last_relay();
  for (int round = 0; round < 15; ++round) {
    if (round == 2) relay(0).mutable_directory()->RemoveLast();
    next();
    EXPECT_EQ(floor_json(monitor_.fleet())["name"].size(), 40) << round;
  }
  EXPECT_EQ(next()["robots"]["unheard"], 20);

  Monitor second_hand;
  second_hand.update(Instant(9h), 0, {monitor_.states()});
  EXPECT_EQ(second_hand.fleet().robots_by_state[kUnheard], 20);
}

TEST_F(Figure, AFullDiskIsFull) {
  robot(0).mutable_telemetry()->set_log_hours_left(0);
  robot(1).mutable_telemetry()->set_log_hours_left(0.04F);
  const Json first = next()["robots_in_trouble"]["first"];
  EXPECT_EQ(first[0]["trouble"], "its disk is full");
  EXPECT_EQ(first[1]["trouble"], "its disk is full in 2 min");
}

TEST_F(Figure, TheWorstTroubleIsFirst) {
  each_robot([](RobotState& robot) { robot.mutable_telemetry()->set_log_hours_left(1); });
  RobotState& last = *relay(1).mutable_robots(19);
  last.set_motion(wire::HALTED);
  last.mutable_telemetry()->set_hindrance(log::Hindrance::LOG_FAILED);
  last.mutable_telemetry()->set_log_hours_left(0);
  const Json trouble = next()["robots_in_trouble"];
  EXPECT_EQ(trouble["count"], 40);
  EXPECT_EQ(trouble["first"].size(), 20);
  EXPECT_EQ(trouble["first"][0]["name"], "b29");
  EXPECT_EQ(trouble["first"][0]["kind"], "halted");
  EXPECT_EQ(troubles_json(monitor_.fleet()).size(), 40);
}

TEST_F(Figure, OldMissedTicksAndLimitsAreNotesAndNoTrouble) {
  each_robot([](RobotState& robot) { robot.mutable_telemetry()->set_missed_ticks(1); });
  relay(1).mutable_robots(19)->set_speed_limit_m_s(0.3F);
  const Json status = next();
  EXPECT_EQ(status["verdict"]["level"], "well");
  EXPECT_EQ(status["robots_in_trouble"]["count"], 0);
  const Json& notes = status["robots_with_notes"];
  EXPECT_EQ(notes["count"], 40);
  EXPECT_EQ(notes["limited"], 1);
  EXPECT_EQ(notes["first"][0]["notes"], "limited to 0.3 m/s; missed 1 tick since its boot");
}

TEST_F(Figure, RestraintsHaveTheirOwnersAndStopsTheirTimes) {
  EXPECT_TRUE(next()["slowest_stop_s"].is_null());
  robot(0).set_speed_limit_m_s(0.3F);
  robot(0).mutable_telemetry()->set_restraints("a limit of 0.3 m/s from 10.0.0.7");
  for (const auto& [place, ms] : {std::pair{1, 530}, {2, 260}}) {
    wire::Telemetry& stops = *robot(place).mutable_telemetry();
    stops.set_timed_stops(4);
    stops.set_last_stop_ms(250);
    stops.set_slowest_stop_ms(ms);
  }
  const Json status = next();
  EXPECT_EQ(status["slowest_stop_s"], 0.53);
  const Json& notes = status["robots_with_notes"]["first"];
  ASSERT_EQ(notes.size(), 2);
  EXPECT_EQ(notes[0]["notes"], "under a limit of 0.3 m/s from 10.0.0.7");
  EXPECT_EQ(notes[1]["notes"], "the slowest of its 4 timed stops took 530 ms, and the last 250 ms");
  EXPECT_THAT(fleet_metrics(monitor_.fleet(), monitor_.findings()),
              testing::HasSubstr("leash_fleet_slowest_stop_seconds 0.53"));
}

TEST_F(Figure, ADeadRelaysCallsStayForTheRestOfTheirMinute) {
  for (const std::uint32_t ago_ms : {50'000, 1000}) {
    Outcomes& calls = *relay(1).add_outcomes();
    calls.set_model_version("v1");
    calls.set_planned(5);
    calls.set_ago_ms(ago_ms);
  }
  const auto planned = [](const Json& status) {
    return status["models"][0]["outcomes"]["planned"];
  };
  EXPECT_EQ(planned(next()), 10);
  kill_last_relay();
  EXPECT_EQ(planned(next()), 10);
  Monitor second_hand;
  second_hand.update(Instant(9h), 0, {monitor_.states()});
  EXPECT_EQ(planned(status_json(second_hand.fleet(), second_hand.findings())), 10);
  now_ += 20s;
  EXPECT_EQ(planned(next()), 5);
  now_ += 40s;
  EXPECT_EQ(planned(next()), 0);
}

TEST_F(Figure, EachVersionHasItsOutcomesAndEachBuildItsNodes) {
  first_servers(2, [](ServerState& server) {
    server.set_model_version("v2");
    server.set_build("new");
  });
  robot(0).set_model_version("v2");
  for (const int place : {0, 1}) {
    Outcomes& calls = *relay(place).add_outcomes();
    calls.set_model_version("v2");
    calls.set_planned(5);
    calls.set_invalid(place);
  }
  const Json status = next();
  EXPECT_EQ(status["models"][0]["outcomes"]["planned"], 0);
  EXPECT_EQ(status["models"][1]["outcomes"].dump(),
            R"({"planned":10,"late":0,"invalid":1,"failed":0,"recalled":0,"unanswered":0})");
  EXPECT_EQ(status["models"][1]["pinned_robots"], 1);
  EXPECT_EQ(status["builds"][1].dump(), R"({"build":"new","relays":0,"servers":2,"robots":0})");
}

}  // namespace
}  // namespace leash::ops
