// What a `leash status` that has only just started says of shipped nodes, in virtual time.
#include <gmock/gmock.h>

#include <deque>

#include "ops/documents.h"
#include "ops/sampler.h"
#include "rig/test_robot.h"
#include "rig/test_server.h"

namespace leash::ops {
namespace {

class Cluster : public testing::Test {
 protected:
  struct Relay {
    Relay(rig::Switchboard& board, const std::string& name)
        : port(board.add(name, wire::Role::kRelay)),
          logic(board.now(), {.name = name, .address = name, .relays = {"a"}}, port,
                stable_hash(name)) {
      port.plug(logic);
    }

    rig::Port& port;
    relay::Relay logic;
    Sampler sampler;
  };

  // The model takes 300 ms.
  void start(int robots, int servers, Duration expiry) {
    for (const char* name : {"a", "b", "c"}) relays_.emplace_back(board_, name);
    for (int i = 0; i < servers; ++i) add_server();
    for (int i = 0; i < robots; ++i) {
      rig::TestRobot& robot =
          robots_.emplace_back(board_, fmt::format("r{}", i), guard::Limits{.expire_after = expiry},
                               std::vector<std::string>{"a"});
      robot.frame_period = 66'667us;
      robot.pilot().set_instruction(board_.now(), "go");
      board_.run_for(7ms);
    }
    ASSERT_GT(status_after(12s)["metres_per_s"], 0);
  }

  void add_server() {
    const std::string name = fmt::format("s{}", servers_.size());
    servers_.emplace_back(board_, server::Options{name, {"a"}}).warm_up();
  }

  Json status_after(Duration time) {
    Poll round;
    for (; time > 0s; time -= Sampler::kPeriod) {
      board_.run_for(Sampler::kPeriod);
      const Instant now = board_.now();
      for (Relay& relay : relays_) {
        relay.sampler.take(
            {.at = now, .view = relay.logic.view(now), .up = now - started_, .max_wait = 15s});
      }
    }
    for (const Relay& relay : relays_) round.states.MergeFrom(relay.sampler.states());
    Monitor monitor;
    monitor.update(Instant(9h), 0, round);
    return status_json(monitor.fleet(), monitor.findings());
  }

  rig::Switchboard board_;
  Instant started_ = board_.now();
  std::deque<Relay> relays_;
  std::deque<rig::TestServer> servers_;
  std::deque<rig::TestRobot> robots_;
};

class SlowingModel : public Cluster, public testing::WithParamInterface<bool> {};

TEST_P(SlowingModel, ShowsWithinSecondsAndSoDoesItsRecovery) {
  start(12, 10, 1500ms);
  EXPECT_NEAR(status_after(2s)["models"][0]["latency_ms"].get<double>(), 300, 15);
  for (rig::TestServer& server : servers_) {
    server.latency = 800ms;
    server.can_cancel = GetParam();
  }
  for (const Duration wait : {8s, 30s}) {
    const Json status = status_after(wait);
    EXPECT_EQ(status["verdict"]["level"], "fault") << status;
    EXPECT_EQ(status["verdict"]["cause"], "servers_slow") << status;
    EXPECT_EQ(status["models"][0]["well"], 0) << status;
    // A call that is cancelled shows only that it would have taken longer.
    EXPECT_GT(status["models"][0]["latency_ms"], GetParam() ? 440 : 700) << status;
    EXPECT_GT(status["models"][0]["outcomes"]["late"], 0) << status;
  }
  for (rig::TestServer& server : servers_) server.latency = 300ms;
  const Json status = status_after(20s);
  EXPECT_THAT(status["verdict"]["level"], testing::AnyOf("well", "short")) << status;
  EXPECT_NEAR(status["models"][0]["latency_ms"].get<double>(), 300, 30) << status;
}

INSTANTIATE_TEST_SUITE_P(ThatCancelsOrNot, SlowingModel, testing::Bool());

TEST_F(Cluster, AVersionThatFailsItsRobotsIsNamedWithItsOwnWords) {
  start(3, 6, 1500ms);
  add_server();
  servers_.back().warm_up("v2");
  servers_.back().output = [](std::uint64_t) { return fail("out of memory"); };
  for (rig::TestRobot& robot : robots_) robot.pilot().set_pin(board_.now(), {"v2", "v1"});
  const Json status = status_after(8s);
  EXPECT_THAT(status["findings"].dump(),
              testing::ContainsRegex("on the fallback, such as r.: .*v2.* .out of memory."));
  EXPECT_GT(status["fresh_share"], 0.95) << status;
}

TEST_F(Cluster, AShortPoolIsToldFromDeadServersAndFromDrainedOnes) {
  start(12, 8, 500ms);
  for (int look = 0; look < 15; ++look) {
    const Json status = status_after(2s);
    EXPECT_EQ(status["verdict"]["level"], "short") << status;
  }
  servers_[0].server.drain(board_.now());
  board_.run_until([&] { return servers_[0].server.drained(); });
  servers_[0].port.unplug();
  EXPECT_EQ(status_after(10s)["verdict"]["level"], "short");
  for (const int dead : {1, 2, 3}) servers_[dead].port.unplug();
  EXPECT_EQ(status_after(20s)["verdict"]["words"],
            "3 of 7 servers are dead or cut off: s1, s2, s3.");
}

TEST_F(Cluster, APoolThatIsFarTooShortIsOneSteadyWarningThatSaysWhatWouldHelp) {
  start(60, 6, 500ms);
  Json status = status_after(40s);
  for (int look = 0; look < 80; ++look) {
    status = status_after(2s);
    ASSERT_EQ(status["verdict"]["level"], "warning") << status;
    ASSERT_THAT(status["findings"].dump(), testing::HasSubstr("pool_too_short"));
  }
  const Json pool = status["short_pool"];
  EXPECT_EQ(pool["expire_after_ms"], 500);
  EXPECT_EQ(pool["longest_waits"][0]["waited_s"], status["wait_max_s"]);

  servers_[0].port.unplug();
  status = status_after(10s);
  EXPECT_EQ(status["verdict"]["cause"], "servers_unheard");
  EXPECT_EQ(status["short_pool"]["servers"], 5) << "another fault does not hide it";

  for (int i = 5; i < pool["servers_wanted"]; ++i) add_server();
  status = status_after(30s);
  EXPECT_GT(status["fresh_share"], 0.75) << pool;
  EXPECT_LT(pool["servers_wanted"], 4 * 60) << "every frame of every robot takes 4.5 servers";
}

TEST_F(Cluster, ASlowCameraIsNamedForAsLongAsItsRobotCreeps) {
  start(3, 20, 500ms);
  robots_[1].frame_period = 250ms;
  status_after(26s);
  for (int look = 0; look < 15; ++look) {
    const Json status = status_after(2s);
    ASSERT_EQ(status["verdict"]["cause"], "robots_creeping") << status;
    EXPECT_THAT(status["verdict"]["words"].get<std::string>(),
                testing::ContainsRegex("1 of 3 .* r1: its camera gives a frame every 2[45]. ms"));
  }
  robots_[1].frame_period = 66'667us;
  EXPECT_EQ(status_after(8s)["verdict"]["level"], "well");
}

TEST_F(Cluster, AShiftEndsWithoutAnAlarm) {
  start(4, 12, 1500ms);
  robots_[0].local_stop = robots_[0].only_held = true;
  const std::array<std::string_view, 1> unfinished{"go"};
  for (const int leaving : {1, 2}) {
    rig::TestRobot& robot = robots_[leaving];
    robot.logic().shut_down(board_.now(), unfinished);
    board_.run_until([&] { return robot.logic().done(); });
    robot.port.unplug();
  }
  const Json status = status_after(30s);
  EXPECT_EQ(status["verdict"]["level"], "well") << status;
  EXPECT_EQ(status["robots"]["signed_off"], 2) << status;
  EXPECT_GT(status["metres_per_s"], 0.5);
  const Json paused = status["robots_paused"]["first"];
  ASSERT_EQ(paused.size(), 3);
  EXPECT_THAT(paused[0]["pause"].get<std::string>(), testing::EndsWith(R"(task: "go")"));
  EXPECT_THAT(paused[2]["pause"].get<std::string>(), testing::MatchesRegex("held .* 3. s"));
}

TEST_F(Cluster, AnAmplePoolIsWellAndABadVersionStandsOut) {
  start(4, 12, 1500ms);
  EXPECT_EQ(status_after(2s)["verdict"]["level"], "well");
  rig::TestServer& canary = servers_.emplace_back(board_, server::Options{"canary", {"a"}, 4});
  canary.output = [](std::uint64_t) -> Result<wire::ModelOutput> { return fail("out of memory"); };
  canary.warm_up("v2");
  robots_[0].pilot().set_pin(board_.now(), {"v2"});
  const Json status = status_after(10s);
  EXPECT_GT(status["models"][0]["outcomes"]["planned"], 0) << status;
  EXPECT_EQ(status["models"][0]["outcomes"]["failed"], 0) << status;
  EXPECT_EQ(status["models"][1]["outcomes"]["planned"], 0) << status;
  EXPECT_GT(status["models"][1]["outcomes"]["failed"], 0) << status;
  EXPECT_EQ(status["robots_in_trouble"]["first"][0]["name"], "r0") << status;
}

}  // namespace
}  // namespace leash::ops
