// What status says of nodes and figures that should be there, and are not.
#include "log/record.pb.h"
#include "ops/metrics.h"
#include "ops/node/sampler.h"
#include "ops/scene.h"
#include "orders/order.h"

namespace leash::ops {
namespace {

using Absence = Scene;
using testing::HasSubstr;
using testing::Not;

TEST_F(Absence, KeyringsDifferUntilTheSurvivorLoadsAnother) {
  relay(1).set_keyring_digest("ffff0000");
  ASSERT_EQ(next_verdict(), "warning keyrings_differ");
  kill_last_relay();
  for (int round = 0; round < 5; ++round) {
    EXPECT_THAT(next()["findings"].dump(), HasSubstr("0123abcd on a; ffff0000 on b"));
  }
  Monitor second;
  second.update(now_, 0, {monitor_.states()});
  EXPECT_THAT(status_json(second.fleet(), second.findings()).dump(), HasSubstr("keyrings_differ"));
  relay(0).set_keyring_digest("eeee0000");
  EXPECT_THAT(next()["findings"].dump(), Not(HasSubstr("keyrings_differ")));
}

TEST_F(Absence, ADeadRelaysKeyringIsNotHeldAgainstALaterOne) {
  kill_last_relay();
  next();
  relay(0).set_keyring_digest("eeee0000");
  EXPECT_THAT(next()["findings"].dump(), Not(HasSubstr("keyrings_differ")));
}

TEST_F(Absence, ARobotInABriefStopIsLeftOutWithItsUnseenRelay) {
  RobotState& stopped = *relay(1).mutable_robots(0);
  stopped.set_motion(wire::HALTED);
  stopped.mutable_telemetry()->set_hindrance(log::Hindrance::LOCAL_STOP);
  next();
  kill_last_relay();
  for (int round = 0; round < 90; ++round) next();
  EXPECT_THAT(next()["findings"].dump(), Not(HasSubstr("robots_unheard")));
  EXPECT_EQ(next_verdict(), "warning relays_unseen");
}

TEST_F(Absence, ARobotThatWasHaltedAsItsRelayWentOutOfSightIsNeitherWellNorSilent) {
  RobotState& halted = *relay(1).mutable_robots(0);
  halted.set_motion(wire::HALTED);
  halted.mutable_telemetry()->set_hindrance(log::Hindrance::CAMERA_SILENT);
  next();
  kill_last_relay();
  for (int round = 0; round < 90; ++round) next();
  const Json status = next();
  EXPECT_THAT(status["findings"].dump(), HasSubstr("robots_unheard"));
  EXPECT_THAT(status["findings"].dump(), HasSubstr("not known to be well"));
  EXPECT_THAT(status["findings"].dump(), Not(HasSubstr("silent")));
  EXPECT_THAT(status["robots_in_trouble"].dump(), HasSubstr("its relay went out of sight"));
}

TEST_F(Absence, TheRobotsOfARelayThatDiedBeforeTheFirstLookAreNotKnown) {
  SilentRelay& dead = *states_.add_silent();
  dead.set_name("c");
  ASSERT_EQ(next_verdict(), "warning relay_down");
  EXPECT_THAT(words_, HasSubstr("not known whether any robot"));
  dead.set_has_answered(true);
  ASSERT_EQ(next_verdict(), "warning relay_down");
  EXPECT_EQ(words_, "1 of 3 relays is down: c.");
}

TEST_F(Absence, AServerThatNoRobotTriesIsNotKnownToBeSlowStill) {
  first_servers(20, [](ServerState& server) {
    server.set_health(kSlow);
    server.set_unwell_ms(5000);
  });
  ASSERT_EQ(next_verdict(), "fault servers_slow");
  each_robot([](RobotState& robot) { robot.set_motion(wire::PARKED); });
  EXPECT_EQ(next_verdict(), "unknown servers_untried");
  robot(0).set_motion(wire::WAITING);
  EXPECT_EQ(next_verdict(), "fault servers_slow");
}

TEST_F(Absence, DemandIsNotKnownUnlessEveryRelayTellsItsOwn) {
  const auto is_told = [&] {
    next();
    return fleet_metrics(monitor_.fleet(), monitor_.findings()).find("slots_wanted") !=
           std::string::npos;
  };
  relay(0).add_wanted()->set_slots(5);
  EXPECT_FALSE(is_told());
  relay(1).add_wanted()->set_slots(5);
  EXPECT_TRUE(is_told());
  kill_last_relay();
  EXPECT_FALSE(is_told());
  relay(0).mutable_directory()->RemoveLast();
  EXPECT_TRUE(is_told());
}

TEST_F(Absence, TwoServersWithOneKeyAreFoundThoughNoRelayHearsBoth) {
  relay(0).mutable_servers(0)->set_boot(1);
  relay(1).mutable_servers(0)->set_boot(2);
  for (const std::uint32_t silent_ms : {0, 1000, 2000, 3000, 4000, 5000}) {
    relay(0).mutable_servers(0)->set_silent_ms(silent_ms);
    EXPECT_EQ(next_verdict(), "well none") << "it has restarted";
  }
  relay(0).mutable_servers(0)->set_silent_ms(0);
  for (int round = 0; round < 4; ++round) next();
  EXPECT_EQ(next_verdict(), "fault key_doubled");
}

class Held : public Scene {
 protected:
  Held() {
    wire::Order hold;
    hold.mutable_id()->set_number(7);
    for (const int each : {0, 1}) *relay(each).add_orders() = hold;
    each_robot([&](RobotState& robot) {
      robot.set_motion(wire::PARKED);
      robot.add_obeys(orders::id_text(hold));
    });
  }

  std::string count() {
    const Json order = next()["orders"][0];
    return order["obeying"].dump() + " and " + order["not_obeying"].dump();
  }
};

TEST_F(Held, ARobotThatFellSilentBeforeTheOrderIsNotKnownToObey) {
  EXPECT_EQ(count(), "40 and 0");
  now_ += 20s;
  robot(0).set_silent_ms(15'000);
  robot(0).clear_obeys();
  EXPECT_EQ(count(), "39 and 1");
}

TEST_F(Held, ARobotThatRollsOnDoesNotObey) {
  robot(0).mutable_telemetry()->set_hindrance(log::Hindrance::BASE_OVERRAN);
  robot(0).mutable_rates()->set_measured_m_s(0.5);
  EXPECT_EQ(count(), "39 and 1");
  robot(0).mutable_rates()->set_measured_m_s(0);
  EXPECT_EQ(count(), "40 and 0");
}

TEST_F(Held, TheOrderStaysListedUntilARelayKnowsOfItsEnd) {
  Region region;
  region.update(now_, 0, {{"york", {states_}}});
  region.update(now_ += 1s, 0, {{"york", {}}});
  EXPECT_THAT(region_json(region)["orders"].dump(), HasSubstr("not known at york"));
  const Monitor& york = *region.find("york");
  EXPECT_EQ(status_json(york.fleet(), york.findings())["orders"][0]["stale"], true);
  for (const int each : {0, 1}) relay(each).clear_orders();
  region.update(now_ += 1s, 0, {{"york", {states_}}});
  EXPECT_EQ(region_json(region)["orders"].size(), 0);
}

TEST(Sampler, ALongerRouteIsNoQueueOnceItHasProvedSteady) {
  host::RelayHost::Snapshot snapshot{.at = Instant(1h), .view = {.name = "a", .open = true}};
  snapshot.view.servers = {{.name = "gpu",
                            .health = relay::ServerHealth::kWell,
                            .shared = true,
                            .least_round_trip = 20ms}};
  Sampler sampler;
  const auto line_after = [&](int samples, Duration low, Duration high) {
    for (int sample = 0; sample < samples; ++sample) {
      snapshot.view.servers[0].heard = snapshot.at += Sampler::kPeriod;
      snapshot.view.servers[0].round_trip = sample % 2 == 0 ? low : high;
      sampler.take(snapshot);
    }
    Monitor monitor;
    monitor.update(Instant(9h), 0, {sampler.states()});
    return monitor.fleet().line.state;
  };
  EXPECT_EQ(line_after(5, 20ms, 22ms), Line::kWell);
  EXPECT_EQ(line_after(100, 45ms, 90ms), Line::kThin) << "a queue grows and shrinks";
  EXPECT_EQ(line_after(5, 60ms, 62ms), Line::kThin);
  EXPECT_EQ(line_after(15, 60ms, 62ms), Line::kWell);
  EXPECT_EQ(line_after(2, 20ms, 22ms), Line::kWell);
  EXPECT_EQ(line_after(2, 60ms, 62ms), Line::kThin);
}

}  // namespace
}  // namespace leash::ops
