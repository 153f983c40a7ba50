#include "ops/fleet/monitor.h"

#include <gmock/gmock.h>

#include "log/record.pb.h"
#include "ops/documents.h"
#include "ops/metrics.h"
#include "ops/names.h"

namespace leash::ops {
namespace {

struct Sighting {
  std::string relay = "a";
  std::uint64_t boot = 1;
  std::uint32_t epoch = 1;
  std::optional<std::uint64_t> driven_mm;
  std::uint32_t silent_ms = 0;
  std::optional<int> halted_by;
};

class OneRobot : public testing::Test {
 protected:
  // A second passes.
  Json see(const std::vector<Sighting>& sightings) {
    Poll round;
    round.states.add_relays()->set_name("idle");
    if (partial_) round.states.mutable_relays(0)->add_directory()->set_name("unseen");
    for (const Sighting& sighting : sightings) {
      RelayState& relay = *round.states.add_relays();
      relay.set_name(sighting.relay);
      RobotState& robot = *relay.add_robots();
      robot.set_name("r");
      robot.set_boot(sighting.boot);
      robot.set_epoch(sighting.epoch);
      robot.set_motion(wire::DRIVING);
      robot.set_silent_ms(sighting.silent_ms);
      if (sighting.driven_mm) {
        robot.mutable_telemetry()->set_driven_mm(*sighting.driven_mm);
        robot.mutable_telemetry()->set_x_m(0);
        robot.mutable_telemetry()->set_ticks(*sighting.driven_mm / 20);
      }
      if (sighting.halted_by) {
        robot.set_motion(wire::HALTED);
        robot.mutable_telemetry()->set_hindrance(*sighting.halted_by);
      }
    }
    monitor_.update(now_ += 1s, 0, round);
    return status_json(monitor_.fleet(), monitor_.findings());
  }
  Json robot() const { return robots_json(monitor_.fleet()).at(0); }

  Monitor monitor_;
  Instant now_{1h};
  bool partial_ = false;
};

TEST_F(OneRobot, ItsPastIsNoSpikeAndAFailoverLosesNoMetre) {
  EXPECT_TRUE(see({{}})["metres_per_s"].is_null());
  EXPECT_TRUE(see({{.driven_mm = 90'000}})["metres_per_s"].is_null());
  EXPECT_EQ(see({{.driven_mm = 91'000}})["metres_per_s"], 1);
  const Sighting left_behind{.driven_mm = 91'000, .silent_ms = 900};
  const Json status = see({{.relay = "b", .epoch = 2}, left_behind});
  EXPECT_EQ(status["robots"]["driving"], 1);
  EXPECT_EQ(robot()["relay"], "b");
  EXPECT_EQ(floor_json(monitor_.fleet())["name"].size(), 1);
  EXPECT_EQ(see({{.relay = "b", .epoch = 2, .driven_mm = 93'000}, left_behind})["metres_per_s"], 1);
}

TEST_F(OneRobot, SaysWhyItIsHalted) {
  const auto trouble = [&](int reason) {
    return see({{.halted_by = reason}})["robots_in_trouble"]["first"][0]["trouble"];
  };
  EXPECT_EQ(trouble(log::Hindrance::BASE_NOT_AT_REST),
            "halted: the base does not report that it is at rest");
  EXPECT_EQ(robot()["hindrance"], "the base does not report that it is at rest");
  EXPECT_EQ(trouble(log::Hindrance::NONE), "halted");
  EXPECT_EQ(trouble(999), "halted: a hindrance that this release does not know");
}

TEST_F(OneRobot, ANewBootReplacesTheOldWhateverItsEpoch) {
  const Sighting old{.epoch = 7, .driven_mm = 90'000};
  see({old});
  Sighting stale = old;
  stale.silent_ms = 1000;
  EXPECT_TRUE(see({{.relay = "b", .boot = 2, .driven_mm = 5}, stale})["metres_per_s"].is_null());
  EXPECT_EQ(robot()["epoch"], 1);
}

TEST_F(OneRobot, OnceUnheardItIsNamedAndLaterForgotten) {
  see({{.driven_mm = 1}});
  now_ += 5s;
  const Json status = see({});
  EXPECT_EQ(status["robots"]["unheard"], 1);
  EXPECT_EQ(status["robots_in_trouble"]["first"][0]["trouble"], "unheard for 6 s");
  now_ += 1h;
  EXPECT_EQ(see({})["robots"]["unheard"], 0);
}

TEST_F(OneRobot, ThatMayHaveMovedToAnUnseenRelayIsNotInTrouble) {
  partial_ = true;
  EXPECT_EQ(see({{.relay = "idle"}})["unseen_relays"], 1);
  now_ += 5s;
  EXPECT_EQ(see({})["robots_in_trouble"]["count"], 0);
  see({{.relay = "idle", .silent_ms = 3000}});
  EXPECT_EQ(see({})["robots_in_trouble"]["count"], 1);
}

TEST(Monitor, AServerThatTwoRelaysKnowCountsOnce) {
  Poll round;
  for (const std::uint32_t lent : {0, 1}) {
    ServerState& server = *round.states.add_relays()->add_servers();
    server.set_name("s");
    server.set_model_version("v\xff");
    server.set_lent(lent);
    server.set_health(lent * 2);
  }
  Monitor monitor;
  monitor.update({}, 0, round);
  EXPECT_EQ(status_json(monitor.fleet(), monitor.findings())["models"].dump(),
            R"([{"version":"v�","well":0,"cold":0,"slow":1,"wrong":0,"unheard":0,"late":0,)"
            R"("first_unwell":[{"name":"s","health":"slow"}],"latency_ms":null,"cut_short":false,)"
            R"("outcomes":{"planned":0,"late":0,"invalid":0,"failed":0,"recalled":0,)"
            R"("unanswered":0},)"
            R"("pinned_robots":0}])");
}

TEST(Monitor, ASlowServerIsNotWellJustBecauseItsSlotHasMoved) {
  for (const bool is_new : {true, false}) {
    Poll round;
    for (const std::uint32_t lent : {0, 1}) {
      ServerState& server = *round.states.add_relays()->add_servers();
      server.set_lent(lent);
      server.set_loan_is_new(is_new);
      server.set_health(lent == 0 ? kSlow : 0);
    }
    Monitor monitor;
    monitor.update({}, 0, round);
    EXPECT_EQ(health_of(*monitor.fleet().servers.at(0)), is_new ? kSlow : 0);
  }
}

TEST(Metrics, NameOnlyTheRobotsThatNeedAttention) {
  RelayState state;
  for (const char* name : {"well", "a\"b"}) {
    RobotState& robot = *state.add_robots();
    robot.set_name(name);
    robot.mutable_telemetry()->set_log_hours_left(1000);
  }
  wire::Telemetry& telemetry = *state.mutable_robots(1)->mutable_telemetry();
  telemetry.set_log_hours_left(2);
  telemetry.set_missed_ticks(3);
  const std::string text = relay_metrics({}, state, {});
  EXPECT_THAT(text, testing::HasSubstr(
                        R"(leash_robot_missed_ticks{robot="a\"b",boot="0000000000000000"} 3)"));
  EXPECT_THAT(text, testing::HasSubstr(R"(leash_robot_log_left_seconds{robot="a\"b"} 7200)"));
  EXPECT_THAT(text, testing::HasSubstr("leash_relay_least_log_left_seconds 7200"));
  EXPECT_THAT(text, testing::HasSubstr(R"(leash_relay_robots{state="parked"} 2)"));
  EXPECT_THAT(text, testing::Not(testing::HasSubstr("well")));
}

TEST(Text, KeepsWordsAndLosesControls) {
  EXPECT_EQ(as_text("Gång 3 <b>倉庫"), "Gång 3 <b>倉庫");
  EXPECT_EQ(as_text("a\x1b[2J\n\xc2\x9b"), "a�[2J��");
  EXPECT_EQ(as_text("cut \xe5\x80"), "cut �");
}

}  // namespace
}  // namespace leash::ops
