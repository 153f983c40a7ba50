// The level comes from all that is out of work, and every reader gets that one level.
#include <random>

#include "log/record.pb.h"
#include "ops/metrics.h"
#include "ops/scene.h"

namespace leash::ops {
namespace {

using log::Hindrance;
using testing::HasSubstr;
using testing::StartsWith;

class OneVerdict : public Scene {
 protected:
  void halt(int place) {
    robot(place).set_motion(wire::HALTED);
    robot(place).mutable_telemetry()->set_hindrance(Hindrance::CAMERA_SILENT);
  }
  void starve(int place) {
    robot(place).set_motion(wire::WAITING);
    robot(place).set_cause(wire::MODEL_FAILS);
  }
  void park_all() {
    each_robot([](RobotState& robot) { robot.set_motion(wire::PARKED); });
  }
  void change_server(int place, std::size_t health, std::uint32_t silent_ms = 0) {
    for (const int each : {0, 1}) {
      ServerState& server = *relay(each).mutable_servers(place);
      server.set_health(health);
      server.set_unwell_ms(5000);
      server.set_silent_ms(silent_ms);
    }
  }
  std::string metrics() { return fleet_metrics(monitor_.fleet(), monitor_.findings()); }
};

TEST_F(OneVerdict, RobotsThatAreOutOfWorkAreSummedOverTheirCauses) {
  now_ += 5s;
  for (const int place : {0, 1, 2}) halt(place);
  for (const int place : {3, 4, 5}) starve(place);
  for (const int place : {6, 7, 8}) robot(place).set_silent_ms(3000);
  robot(3).set_waited_ms(61'000);
  EXPECT_THAT(next_verdict(), StartsWith("warning")) << "each robot counts once";
  robot(9).set_waited_ms(61'000);
  EXPECT_THAT(next_verdict(), StartsWith("fault"));
}

TEST_F(OneVerdict, SoAreServers) {
  now_ += 5s;
  change_server(0, kSlow);
  change_server(1, kWrong);
  EXPECT_THAT(next_verdict(), StartsWith("warning"));
  for (const int place : {2, 3}) change_server(place, kCold);
  change_server(4, 0, 3000);
  EXPECT_THAT(next_verdict(), StartsWith("warning"));
  change_server(5, kCold);
  EXPECT_THAT(next_verdict(), StartsWith("fault"));
}

class AddedFailures : public OneVerdict, public testing::WithParamInterface<int> {};

TEST_P(AddedFailures, NeverLowerTheLevel) {
  std::mt19937 draw(GetParam());
  first_servers(GetParam() % 3 * 10, [](ServerState& server) {
    server.set_pool("zone");
    server.set_slots(1);
  });
  // Each node's failures come in this order.
  std::array<int, 20> robots{}, servers{};
  Level level = Level::kWell;
  for (int failure = 0; failure < 150; ++failure) {
    const int place = static_cast<int>(draw() % 20);
    if (GetParam() % 2 == 0) {
      const int nth = robots[place]++;
      if (nth == 0) starve(place);
      if (nth == 1) halt(place);
      if (nth == 2) robot(place).set_silent_ms(3000);
    } else if (const int nth = servers[place]++; nth < 3) {
      change_server(place, std::array{kSlow, kWrong, kCold}[nth]);
    } else {
      change_server(place, kCold, 3000);
    }
    now_ += 5s;
    const std::string verdict = next_verdict();
    ASSERT_GE(monitor_.findings().front().level, level) << failure << ": " << verdict;
    level = monitor_.findings().front().level;
  }
  EXPECT_EQ(level, Level::kFault);
}

INSTANTIATE_TEST_SUITE_P(Seeds, AddedFailures, testing::Range(0, 12));

TEST_F(OneVerdict, HaltedRobotsStayAFaultWhenTheirRelayGoesOutOfSight) {
  for (int place = 0; place < 10; ++place) halt(place);
  ASSERT_EQ(next_verdict(), "fault robots_halted");
  states_.mutable_relays()->SwapElements(0, 1);
  kill_last_relay();
  for (int round = 0; round < 20; ++round) EXPECT_THAT(next_verdict(), StartsWith("fault"));
}

TEST_F(OneVerdict, ALostSecondRadioKeepsNobodyFromWork) {
  each_robot([](RobotState& robot) { robot.mutable_telemetry()->set_silent_interfaces(2); });
  EXPECT_EQ(next_verdict(), "warning radio_down");
}

TEST_F(OneVerdict, ACauseThatIsFoundTwiceIsOneInTheMetrics) {
  for (const int each : {0, 1}) relay(each).set_orders_unsaved("no room");
  next();
  EXPECT_THAT(metrics(), HasSubstr("{cause=\"orders_unsaved\",level=\"warning\"} 1\n"));
}

TEST_F(OneVerdict, AWatcherNamesTheRobotsThatAlertsAreAbout) {
  robot(0).set_doubled(true);
  robot(1).mutable_telemetry()->set_log_hours_left(1);
  now_ += 5s;
  robot(1).set_silent_ms(3000);
  next();
  EXPECT_THAT(metrics(), HasSubstr(R"(leash_fleet_robot_key_doubled{robot="a10"} 1)"));
  EXPECT_THAT(metrics(), HasSubstr(R"(leash_fleet_robot_log_left_seconds{robot="a11"} 3600)"));
}

TEST_F(OneVerdict, APoolThatScaledToNothingIsAFaultOnlyOnceItIsWanted) {
  park_all();
  first_servers(20, [](ServerState& server) { server.set_leaving(true); });
  EXPECT_EQ(next_verdict(), "fault no_servers") << "nothing would start these again";
  relay(0).set_has_pool(true);
  EXPECT_EQ(next_verdict(), "unknown pool_empty");
  relay(1).add_wanted()->set_slots(1);
  EXPECT_EQ(next_verdict(), "fault no_servers");
}

TEST_F(OneVerdict, ARelayThatCatchesUpIsNotOpenAndItsRobotsLackNoServer) {
  relay(0).set_catching_up(true);
  robot(0).set_relay_catching_up(true);
  robot(0).set_motion(wire::WAITING);
  const Json status = next();
  EXPECT_EQ(status["relays"][0]["state"], "catching_up");
  EXPECT_THAT(status["robots_in_trouble"].dump(), HasSubstr("missed an order"));
  EXPECT_THAT(relay_metrics({}, relay(0), {}), HasSubstr(R"(leash_relay_open{relay="a"} 0)"));
}

TEST_F(OneVerdict, ARobotThatKeepsRestartingIsInTroubleThoughEachBootBeginsParked) {
  park_all();
  for (std::uint64_t boot = 2; boot < 12; ++boot) {
    robot(0).set_boot(boot);
    robot(0).clear_telemetry();
    EXPECT_EQ(next_verdict(), boot < 4 ? "well none" : "fault robots_halted") << boot;
  }
  now_ += 30s;
  EXPECT_EQ(next_verdict(), "well none");
}

TEST_F(OneVerdict, ARobotThatCrashesEveryFewMinutesIsInTroubleUntilABootOutlastsThose) {
  park_all();
  for (std::uint64_t boot = 2; boot < 8; ++boot) {
    robot(0).set_boot(boot);
    robot(0).clear_telemetry();
    next();
    now_ += 5min;
    EXPECT_EQ(next_verdict(), boot < 4 ? "well none" : "fault robots_halted") << boot;
  }
  now_ += 6min;
  EXPECT_EQ(next_verdict(), "well none");
}

TEST_F(OneVerdict, AParkedRobotThatIsRestartedOnPurposeEveryFewMinutesIsWell) {
  park_all();
  for (std::uint64_t boot = 2; boot < 8; ++boot) {
    robot(0).set_clean_exit_ms(200);
    robot(0).set_boot(boot);
    robot(0).clear_telemetry();
    EXPECT_EQ(next_verdict(), "well none") << boot;
    now_ += 5min;
  }
  robot(0).clear_clean_exit_ms();
  EXPECT_EQ(next_verdict(), "well none") << "a relay that has restarted knows of no exit";
}

TEST_F(OneVerdict, AParkedRobotsLogAndBaseAreWarningsAndItsCameraIsANote) {
  park_all();
  for (const auto reason : {Hindrance::LOG_FAILED, Hindrance::KEEPER_UNHEARD}) {
    robot(0).mutable_telemetry()->set_hindrance(reason);
    EXPECT_EQ(next_verdict(), "warning robots_halted");
  }
  robot(0).mutable_telemetry()->set_hindrance(Hindrance::CAMERA_SILENT);
  EXPECT_EQ(next_verdict(), "well none");
  EXPECT_THAT(next()["robots_with_notes"].dump(), HasSubstr("the camera gives no fresh frames"));
}

TEST_F(OneVerdict, AMemberThatNobodyHearsIsNamedWhileTheOthersStillSteer) {
  relay(0).add_awaited("b");
  relay(0).add_awaited("old");
  EXPECT_EQ(next_verdict(), "well none") << "a site with no orders waits for no member";
  relay(0).set_gives_orders(true);
  EXPECT_EQ(next_verdict(), "warning relay_down");
  EXPECT_THAT(words_, testing::ContainsRegex(": old\\. .*`retired`"));
}

TEST_F(OneVerdict, ARelayThatIsNotReadyForItsSitesOrdersIsNamed) {
  relay(1).set_orders_unready(true);
  EXPECT_EQ(next_verdict(), "well none");
  relay(0).set_gives_orders(true);
  EXPECT_EQ(next_verdict(), "warning orders_unready");
}

}  // namespace
}  // namespace leash::ops
