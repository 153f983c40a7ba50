// What a `leash status` that has only just started says of shipped nodes, in virtual time.
#include <gmock/gmock.h>

#include <deque>
#include <functional>
#include <numeric>
#include <random>

#include "ops/documents.h"
#include "ops/node/sampler.h"
#include "rig/shaped_link.h"
#include "rig/test_robot.h"
#include "rig/test_server.h"

namespace leash::ops {
namespace {

class Cluster : public testing::Test {
 protected:
  struct Relay {
    Relay(rig::Switchboard& board, const std::string& name, const std::string& address,
          const std::vector<std::string>& hubs = {})
        : port(board.add(name, wire::Role::kRelay)),
          logic(board.now(), {.name = name, .address = address, .relays = {"a"}, .hubs = hubs},
                port, stable_hash(address)) {
      port.plug(logic);
    }

    rig::Port& port;
    relay::Relay logic;
    Sampler sampler;
  };

  // The model takes 300 ms.
  void start(int robots, int servers, Duration expiry) {
    for (const char* name : {"a", "b", "c"}) relays_.emplace_back(board_, name, name);
    for (int i = 0; i < servers; ++i) add_server();
    for (int i = 0; i < robots; ++i) add_robot(expiry);
    ASSERT_GT(status_after(12s)["metres_per_s"], 0);
  }

  void add_robot(Duration expiry) {
    rig::TestRobot& robot =
        robots_.emplace_back(board_, fmt::format("r{}", robots_.size()),
                             guard::Limits{.expire_after = expiry}, std::vector<std::string>{"a"});
    robot.frame_period = 66'667us;
    robot.pilot().set_instruction(board_.now(), "go");
    board_.run_for(7ms);
  }

  void add_server() {
    const std::string name = fmt::format("s{}", servers_.size());
    servers_.emplace_back(board_, server::Options{name, {"a"}}).warm_up();
  }

  Relay& steering() {
    return *std::ranges::max_element(relays_, {}, [](Relay& one) { return one.logic.steered(); });
  }

  void sample() {
    const Instant now = board_.now();
    for (Relay& relay : relays_) {
      relay.sampler.take(
          {.at = now, .view = relay.logic.view(now), .up = now - started_, .max_wait = 15s});
    }
  }

  Json status_after(Duration time) {
    Poll round;
    if (time == 0s) sample();
    for (; time > 0s; time -= Sampler::kPeriod) {
      board_.run_for(Sampler::kPeriod);
      sample();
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

// The share of answers that are late, and how many ms after a relay's sample that begins.
class LateAnswers : public Cluster, public testing::WithParamInterface<std::tuple<double, int>> {};

TEST_P(LateAnswers, LeaveNoVerdictGreenAfterFiveSeconds) {
  const auto [late_share, phase_ms] = GetParam();
  rig::TestServer& server =
      servers_.emplace_back(board_, server::Options{.name = "wide", .relays = {"a"}, .slots = 12});
  server.warm_up();
  start(2, 0, 500ms);
  ASSERT_EQ(status_after(2s)["verdict"]["level"], "well");
  board_.run_for(phase_ms * 1ms);
  const Instant began = board_.now();
  server.output = [&server, share = late_share,
                   random = std::mt19937(phase_ms)](std::uint64_t) mutable {
    server.latency = std::bernoulli_distribution(share)(random) ? 600ms : 350ms;
    return rig::straight_ahead();
  };
  board_.run_for(Sampler::kPeriod - phase_ms * 1ms);
  // A watcher shows a sample until the next one, and for up to a round longer.
  const Duration shown_for = Sampler::kPeriod + 1s;
  for (Json status = status_after(0s); board_.now() < began + 35s; status = status_after(2s)) {
    if (board_.now() + shown_for <= began + 5s) continue;
    EXPECT_THAT(status["verdict"]["level"], testing::Not(testing::AnyOf("well", "short")))
        << (board_.now() - began) / 1ms << " ms, " << status["metres_per_s"]
        << " m/s: " << status["verdict"];
  }
}

INSTANTIATE_TEST_SUITE_P(All, LateAnswers,
                         testing::Combine(testing::Values(1), testing::Range(0, 2000, 100)));
INSTANTIATE_TEST_SUITE_P(Half, LateAnswers,
                         testing::Combine(testing::Values(0.5), testing::Range(0, 2000, 100)));

TEST_F(Cluster, AModelsUsualTailRaisesNoDoubt) {
  rig::TestServer& server =
      servers_.emplace_back(board_, server::Options{.name = "wide", .relays = {"a"}, .slots = 12});
  server.warm_up();
  start(2, 0, 500ms);
  server.output = [&server, calls = 0](std::uint64_t) mutable {
    server.latency = ++calls % 15 == 0 ? 600ms : 300ms;
    return rig::straight_ahead();
  };
  for (int look = 0; look < 30; ++look) {
    const Json status = status_after(2s);
    EXPECT_EQ(status["verdict"]["level"], "well") << status["verdict"];
  }
  const Json calls = status_after(0s)["models"][0]["outcomes"];
  EXPECT_GT(calls["late"].get<int>() + calls["recalled"].get<int>(), 5);
}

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
            "3 of 7 servers are silent (stopped, dead or cut off): s1, s2, s3.");
}

TEST_F(Cluster, AnAmplePoolIsNotCalledShortAfterItsServersWereSlow) {
  start(2, 8, 500ms);
  for (const Duration slow_for : {1s, 2s, 3s, 5s, 8s}) {
    for (rig::TestServer& server : servers_) server.latency = 800ms;
    status_after(slow_for);
    for (rig::TestServer& server : servers_) server.latency = 380ms;
    for (int second = 0; second < 20; ++second) {
      const Json verdict = status_after(1s)["verdict"];
      EXPECT_NE(verdict["level"], "short") << slow_for / 1s << " s, then " << second << verdict;
    }
  }
  EXPECT_EQ(status_after(1s)["verdict"]["level"], "well");
}

TEST_F(Cluster, AnAmplePoolIsNotCalledShortAfterASlowSpellThatNoSampleSaw) {
  start(2, 8, 500ms);
  for (Duration slow_for = 600ms; slow_for < 8s; slow_for += 700ms) {
    for (rig::TestServer& server : servers_) server.latency = 800ms;
    board_.run_for(slow_for);
    for (rig::TestServer& server : servers_) server.latency = 380ms;
    board_.run_for(2s);
    for (int second = 0; second < 25; ++second) {
      const Json verdict = status_after(1s)["verdict"];
      ASSERT_NE(verdict["level"], "short") << slow_for / 1ms << " ms, then " << second << verdict;
    }
  }
  EXPECT_EQ(status_after(1s)["verdict"]["level"], "well");
}

TEST_F(Cluster, TurnsAfterASlowSpellAreNotGreenAndAskForNoServers) {
  start(2, 8, 500ms);
  for (rig::TestServer& server : servers_) server.latency = 800ms;
  status_after(8s);
  for (rig::TestServer& server : servers_) server.latency = 380ms;
  std::string causes;
  for (int look = 0; look < 20; ++look) {
    const Json status = status_after(2s);
    EXPECT_TRUE(status["short_pool"].is_null()) << status;
    causes += status["verdict"]["cause"].dump();
  }
  EXPECT_THAT(causes, testing::HasSubstr("pool_unknown"));
}

TEST_F(Cluster, APoolThatBecameShortInASlowSpellIsCalledShortSoonAfter) {
  start(2, 8, 500ms);
  for (rig::TestServer& server : servers_) server.latency = 800ms;
  status_after(6s);
  for (int i = 0; i < 10; ++i) add_robot(500ms);
  for (rig::TestServer& server : servers_) server.latency = 300ms;
  EXPECT_FALSE(status_after(30s)["short_pool"].is_null());
}

TEST_F(Cluster, APoolIsShortWhileMostOfItsServersStaySlow) {
  start(2, 8, 500ms);
  for (int i = 0; i < 6; ++i) servers_[i].latency = 800ms;
  status_after(30s);
  for (int look = 0; look < 15; ++look) EXPECT_FALSE(status_after(2s)["short_pool"].is_null());
}

TEST_F(Cluster, ARelayThatWasCutOffWhileAServerDrainedHearsOfItFromTheOthers) {
  start(12, 8, 500ms);
  Relay& relay = steering();
  rig::ShapedLink cut(board_, {.loss = 1});
  servers_[0].port.send_over(cut, relay.logic.view(board_.now()).name);
  servers_[0].server.drain(board_.now());
  board_.run_until([&] { return servers_[0].server.drained(); });
  servers_[0].port.unplug();
  status_after(20s);
  const Missing& missing = relay.sampler.states().relays(0).missing();
  ASSERT_EQ(missing.servers_size(), 1);
  EXPECT_TRUE(missing.servers(0).leaving());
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

TEST_F(Cluster, ACameraThatFallsToTwoFramesASecondIsNamedSoon) {
  start(3, 20, 500ms);
  robots_[1].frame_period = 500ms;
  EXPECT_EQ(status_after(6s)["verdict"]["cause"], "robots_creeping");
  robots_[1].pilot().set_instruction(board_.now(), "");
  EXPECT_EQ(status_after(2s)["verdict"]["level"], "well") << "a parked robot does not creep";
}

TEST_F(Cluster, ACameraThatFallsToHalfItsRateWithLongExposuresIsNamedWithinSixSeconds) {
  start(1, 8, 500ms);
  for (rig::TestServer& server : servers_) server.latency = 250ms;
  status_after(10s);
  robots_[0].frame_period = 0s;
  std::function<void()> film = [&] {
    robots_[0].show_frame(140ms);
    board_.after(133ms, film);
  };
  film();
  const Json status = status_after(6s);
  EXPECT_LT(status["metres_per_s"], 0.4);
  EXPECT_EQ(status["verdict"]["cause"], "robots_creeping") << status;
}

TEST_F(Cluster, TasksThatComeTooOftenToDriveOnAreNamed) {
  start(1, 4, 500ms);
  for (const Duration every : {500ms, 250ms}) {
    for (int second = 0; second < 20; ++second) {
      for (Duration time{}; time < 1s; time += every) {
        robots_[0].pilot().set_instruction(board_.now(), "go on");
        board_.run_for(every);
      }
      const Json verdict = status_after(0s)["verdict"];
      if (second < 6) continue;
      ASSERT_THAT(verdict["level"], testing::AnyOf("warning", "fault")) << verdict;
      ASSERT_THAT(verdict.dump(), testing::HasSubstr("gives it a new task, hold or stop"));
    }
  }
  EXPECT_EQ(status_after(8s)["verdict"]["level"], "well");
}

TEST_F(Cluster, ALateCameraIsNamedThoughItIsFast) {
  start(3, 20, 500ms);
  robots_[1].frame_period = 0s;
  std::function<void()> film = [&] {
    robots_[1].show_frame(145ms);
    board_.after(66'667us, film);
  };
  film();
  const Json status = status_after(26s);
  EXPECT_NEAR(status["metres_per_s"].get<double>(), 2.2, 0.2) << "it really crawls";
  EXPECT_EQ(status["verdict"]["cause"], "robots_creeping") << status;
  EXPECT_THAT(status["verdict"].dump(), testing::ContainsRegex("r1: .* its camera takes 14. ms"));
}

TEST_F(Cluster, AfterAnOutageGreenWaitsForDrivingAndThenStays) {
  start(1, 8, 500ms);
  for (Duration outage = 4s; outage < 16s; outage += 1s) {
    for (rig::TestServer& server : servers_) server.latency = 900ms;
    status_after(outage);
    for (rig::TestServer& server : servers_) server.latency = 300ms;
    const robot::Tally& tally = robots_[0].pilot().tally();
    const std::uint64_t fresh = tally.fresh_ticks;
    ASSERT_TRUE(board_.run_until([&] { return tally.fresh_ticks > fresh + 25; }, 20s));
    ASSERT_GE(status_after(0s)["robots_in_trouble"]["count"], 1) << "those may be lucky plans";
    board_.run_for(2s);
    for (int look = 0; look < 40; ++look) {
      ASSERT_THAT(status_after(1s).dump(), testing::Not(testing::HasSubstr("robots_creeping")));
    }
    ASSERT_GT(status_after(0s)["metres_per_s"], 0.5);
  }
}

TEST_F(Cluster, AModelThatIsTooSlowForAnyRobotIsNotBlamedOnACamera) {
  start(2, 12, 1500ms);
  robots_[1].frame_period = 0s;
  std::function<void()> film = [&] {
    robots_[1].show_frame(135ms);
    board_.after(66'667us, film);
  };
  film();
  for (rig::TestServer& server : servers_) {
    server.latency = 700ms;
    server.can_cancel = false;
  }
  const Json status = status_after(16s);
  EXPECT_THAT(status["robots_in_trouble"].dump(),
              testing::ContainsRegex("r1[^}]*the model gives it"));
  EXPECT_THAT(status.dump(), testing::Not(testing::HasSubstr("its camera")));
}

TEST_F(Cluster, ARelayCountsItsRobotsAsSoonAsTheyHaveMoved) {
  start(3, 12, 1500ms);
  Relay& first = steering();
  first.logic.drain(board_.now());
  for (int step = 0; step < 100; ++step) {
    board_.run_for(5ms);
    for (const Relay& relay : relays_) {
      if (&relay == &first) continue;
      ASSERT_EQ(relay.logic.steered(), relay.logic.view(board_.now()).robots.size()) << step;
    }
  }
  EXPECT_NE(&steering(), &first);
}

TEST_F(Cluster, AFleetThatIsPlannedToStandIsAFault) {
  start(3, 12, 1500ms);
  for (rig::TestServer& server : servers_) {
    server.output = [](std::uint64_t) { return rig::straight_ahead(0); };
  }
  EXPECT_EQ(status_after(56s)["verdict"]["level"], "well");
  for (rig::TestRobot& robot : robots_) robot.pilot().set_instruction(board_.now(), "go on");
  const Json verdict = status_after(10s)["verdict"];
  EXPECT_EQ(verdict["level"], "fault");
  EXPECT_THAT(verdict.dump(), testing::ContainsRegex("long_waits.*3 of 3 .* stay where they are"));
}

TEST_F(Cluster, PlansThatTellRobotsToStandAreNotBlamedOnAShortPool) {
  start(12, 8, 500ms);
  ASSERT_EQ(status_after(10s)["verdict"]["level"], "short");
  for (rig::TestServer& server : servers_) {
    server.output = [](std::uint64_t) { return rig::straight_ahead(0); };
  }
  const Json status = status_after(120s);
  EXPECT_EQ(status["verdict"]["level"], "fault");
  EXPECT_THAT(status["verdict"]["words"].get<std::string>(), testing::HasSubstr("model's plans"));
  EXPECT_THAT(status["findings"].dump(), testing::Not(testing::HasSubstr("pool_too_short")));
}

TEST_F(Cluster, StopsLimitsAndParksAreNoWaitForPlans) {
  start(3, 12, 1500ms);
  robots_[0].speed_limit_um_s = 10'000;
  robots_[1].local_stop = true;
  robots_[2].pilot().set_instruction(board_.now(), "");
  EXPECT_EQ(status_after(80s)["findings"].size(), 1) << "the stop";
  robots_[0].local_stop = true;
  status_after(6s);
  robots_[0].local_stop = robots_[1].local_stop = false;
  robots_[2].pilot().set_instruction(board_.now(), "go");
  board_.run_for(250ms);
  EXPECT_EQ(status_after(0s)["verdict"]["cause"], "none");
  EXPECT_GT(status_after(6s)["metres_per_s"], 1.9);
}

TEST_F(Cluster, ALocalStopKeepsItsAgeThroughAFailover) {
  start(3, 12, 1500ms);
  for (rig::TestRobot& robot : robots_) robot.local_stop = true;
  EXPECT_EQ(status_after(56s)["verdict"]["level"], "warning");
  steering().port.hold_until(board_.now() + 6s);
  const Json verdict = status_after(16s)["verdict"];
  EXPECT_EQ(verdict["level"], "fault");
  EXPECT_EQ(verdict["cause"], "robots_halted");
}

TEST_F(Cluster, JammedWheelsAreASteadyWarningAndDriveNoMetres) {
  start(5, 20, 1500ms);
  rig::TestRobot& robot = robots_[0];
  robot.pilot().set_stop_reason(log::Hindrance::BASE_ASTRAY);
  std::uint64_t driven_um = 0;
  for (int tries = 0; tries < 10; ++tries) {
    robot.local_stop = true;
    status_after(2s);
    if (tries == 0) driven_um = robot.pilot().tally().driven_um;
    robot.local_stop = false;
    board_.run_for(900ms);
    EXPECT_THAT(status_after(0s)["verdict"].dump(),
                testing::ContainsRegex("robots_halted.*r0: .*wheels do not follow"));
  }
  EXPECT_EQ(robot.pilot().tally().driven_um, driven_um);
  EXPECT_EQ(status_after(4s)["verdict"]["level"], "well") << "it has driven a metre";
  EXPECT_GT(robot.pilot().tally().driven_um, driven_um + 3'000'000);
}

TEST_F(Cluster, ARobotWhoseTurnsBringNothingIsWithoutPlans) {
  start(2, 12, 500ms);
  robots_[0].frame_period = 0s;
  bool lost = true;
  std::function<void()> film = [&] {
    // The camera is alive, and no frame of it reaches the relay.
    const Instant now = board_.now();
    lost ? robots_[0].pilot().note_frame(now, robots_[0].capture(now), now)
         : robots_[0].show_frame();
    board_.after(66'667us, film);
  };
  film();
  status_after(6s);
  for (int look = 0; look < 20; ++look) {
    const Json verdict = status_after(2s)["verdict"];
    ASSERT_EQ(verdict["level"], "fault");
    ASSERT_THAT(verdict.dump(), testing::ContainsRegex("robots_without_plans.*r0: .*not known"));
  }
  for (int hold = 0; hold < 10; ++hold) {
    robots_[0].local_stop = robots_[0].only_held = hold % 2 == 0;
    board_.run_for(hold % 2 == 0 ? 300ms : 2s);
    EXPECT_EQ(status_after(0s)["verdict"]["cause"], "robots_without_plans") << "holds mend nothing";
  }
  lost = false;
  EXPECT_EQ(status_after(4s)["verdict"]["level"], "well");
}

TEST_F(Cluster, ASlowDiskIsNotBlamedOnTheModel) {
  start(2, 12, 500ms);
  robots_[0].sync_time = [] { return 400ms; };
  status_after(20s);
  for (int look = 0; look < 10; ++look) {
    ASSERT_THAT(status_after(2s)["verdict"].dump(),
                testing::ContainsRegex("robots_without_plans.*r0: .*disk takes 4.. ms"));
  }
}

TEST_F(Cluster, ARobotWhoseInstructionOftenChangesKeepsItsPlaceInLine) {
  start(8, 4, 500ms);
  const auto metres = [&](int robot) {
    return static_cast<double>(robots_[robot].pilot().tally().driven_um) / 1e6;
  };
  for (int step = 0; step < 100; ++step) {
    robots_[0].pilot().chain_instruction(board_.now(), fmt::format("waypoint {}", step));
    board_.run_for(4s);
  }
  double others = 0;
  for (int robot = 1; robot < 8; ++robot) others += metres(robot) / 7;
  EXPECT_GT(others, 20);
  EXPECT_NEAR(metres(0) / others, 1, 0.1);
}

TEST_F(Cluster, SlowCallsThatAreOvertakenAreCountedOnce) {
  start(4, 24, 500ms);
  std::uint64_t asked = 0, slow = 0;
  for (rig::TestServer& server : servers_) {
    server.can_cancel = false;
    server.output = [&](std::uint64_t) {
      server.latency = ++asked % 10 == 0 ? (++slow, 900ms) : 300ms;
      return rig::straight_ahead();
    };
  }
  board_.run_for(30s);
  for (rig::TestRobot& robot : robots_) robot.pilot().set_instruction(board_.now(), "");
  board_.run_for(2s);
  std::uint64_t late = 0, counted = 0, calls = 0;
  for (const Relay& relay : relays_) {
    const relay::Outcomes its = relay.logic.view(board_.now()).outcomes["v1"];
    late += its.late;
    counted += its.planned + its.late + its.invalid + its.failed + its.recalled + its.unanswered;
  }
  for (const rig::TestServer& server : servers_) calls += server.frames.size();
  EXPECT_GT(slow, 50);
  EXPECT_GE(late, slow);
  EXPECT_LT(late, slow + 10);
  EXPECT_EQ(counted, calls);
}

TEST_F(Cluster, ADeadServersCallsAreUnanswered) {
  start(4, 6, 500ms);
  ASSERT_TRUE(board_.run_until([&] { return !servers_[0].running.empty(); }, 5s));
  servers_[0].port.unplug();
  const Json calls = status_after(10s)["models"][0]["outcomes"];
  EXPECT_GE(calls["unanswered"], 1) << calls;
  EXPECT_EQ(calls["failed"], 0) << calls;
}

TEST_F(Cluster, EachTickThatARobotWantedIsInOneBucket) {
  start(8, 4, 500ms);
  robots_[0].local_stop = true;
  robots_[1].local_stop = robots_[1].only_held = true;
  servers_[0].latency = 900ms;
  status_after(30s);
  std::array<std::uint64_t, kUses.size()> all{};
  for (const RobotState& robot : steering().sampler.states().relays(0).robots()) {
    const auto& ticks = robot.telemetry().spent().ticks();
    EXPECT_EQ(std::reduce(ticks.begin(), ticks.end()), robot.telemetry().wanting_ticks());
    EXPECT_EQ(ticks.at(wire::Spent::DROVE), robot.telemetry().fresh_ticks());
    std::ranges::transform(all, ticks, all.begin(), std::plus());
  }
  for (std::size_t use = 0; use <= wire::Spent::GAP; ++use) EXPECT_GT(all[use], 0) << kUses[use];
}

TEST_F(Cluster, AModelThatHasSlowedIsNamedInPlaceOfAShortPool) {
  start(8, 20, 500ms);
  for (rig::TestServer& server : servers_) server.latency = 100ms;
  EXPECT_EQ(status_after(30s)["verdict"]["level"], "well");
  for (rig::TestServer& server : servers_) server.latency = 400ms;
  status_after(10s);
  for (int look = 0; look < 30; ++look) {
    const Json verdict = status_after(2s)["verdict"];
    ASSERT_EQ(verdict["cause"], "model_slowed") << verdict;
    ASSERT_THAT(verdict.dump(),
                testing::ContainsRegex("takes (39|40). ms, and took (9|1[0-2]). ms"));
  }
}

TEST_F(Cluster, APathThatHasGrownTooLongIsNotPutDownToTheModel) {
  start(4, 4, 1500ms);
  for (rig::TestServer& server : servers_) server.latency = 100ms;
  EXPECT_EQ(status_after(30s)["verdict"]["level"], "well");
  rig::ShapedLink far(board_, {.delay = 500ms});
  for (Relay& relay : relays_) {
    for (const char* server : {"s0", "s1", "s2", "s3"}) relay.port.send_over(far, server);
  }
  const Json status = status_after(12s);
  EXPECT_EQ(status["verdict"]["level"], "fault");
  EXPECT_THAT(status["verdict"].dump(),
              testing::Not(testing::ContainsRegex("model_slowed|servers_wrong")));
  EXPECT_NEAR(status["models"][0]["latency_ms"].get<double>(), 100, 15);
  far.shape = {};
  EXPECT_GT(status_after(4s)["metres_per_s"], 0);
}

TEST_F(Cluster, GoalImagesCountInTheRateOfALine) {
  rig::ShapedLink line(board_, {.mbit_s = 8, .queue = 100, .delay = 10ms});
  relays_.emplace_back(board_, "a", "a").port.send_over(line, "far");
  rig::TestServer& server = servers_.emplace_back(
      board_, server::Options{.name = "far", .slots = 12, .sites = {{"york", {"a"}, 12}}});
  server.latency = 100ms;
  server.warm_up();
  for (int i = 0; i < 8; ++i) {
    add_robot(500ms);
    robots_.back().pilot().set_instruction(board_.now(), "go", std::string(50'000, 'g'));
  }
  double most_mbit_s = 0;
  for (int look = 0; look < 20; ++look) {
    status_after(2s);
    most_mbit_s =
        std::max<double>(most_mbit_s, steering().sampler.states().relays(0).line_mbit_s());
  }
  EXPECT_GT(most_mbit_s, 2.5);
  EXPECT_LT(most_mbit_s, 12);
  EXPECT_GT(steering().sampler.counts().driven_mm, 10'000);
}

TEST_F(Cluster, NamesEachCustomersThinLineAndFramesThatFitIt) {
  relays_.emplace_back(board_, "a", "a", std::vector<std::string>{"a"});
  servers_.emplace_back(board_, server::Options{.name = "gpu", .relays = {"a"}, .slots = 12});
  servers_.back().latency = 90ms;
  servers_.back().warm_up();
  std::map<std::string, rig::ShapedLink> lines;
  for (const auto& [site, mbit_s] : {std::pair{"c1", 5.0}, {"c2", 1.5}, {"c3", 20.0}}) {
    rig::ShapedLink& line =
        lines.try_emplace(site, board_, rig::Shape{.mbit_s = mbit_s, .delay = 10ms}).first->second;
    for (int i = 0; i < 4; ++i) {
      rig::TestRobot& robot = robots_.emplace_back(board_, fmt::format("{}/r{}", site, i),
                                                   guard::Limits{}, std::vector<std::string>{"a"});
      robot.port.set_site(site);
      robot.port.send_over(line, "a");
      robot.frame_period = 66'667us;
      robot.frame_bytes = 60'000;
      robot.pilot().set_instruction(board_.now(), "go");
      board_.run_for(7ms);
    }
  }
  const Json status = status_after(16s);
  const Json& thin = status["thin_lines"];
  ASSERT_EQ(thin.size(), 2) << status;
  EXPECT_EQ(thin[0]["site"], "c2");
  EXPECT_EQ(thin[0]["carries_one_robot"], false);
  EXPECT_EQ(thin[1]["site"], "c1");
  EXPECT_EQ(thin[1]["carries_one_robot"], true);
  EXPECT_NEAR(thin[1]["mbit_s"].get<double>(), 5, 0.6);
  EXPECT_THAT(status["findings"].dump(), testing::HasSubstr("lines_thin"));
  EXPECT_THAT(thin[1]["words"].dump(), testing::ContainsRegex("Frames of .. kB would fit"));

  for (std::size_t i = 0; i < 8; ++i) robots_[i].frame_bytes = thin[1 - i / 4]["fitting_bytes"];
  const Json mended = status_after(30s);
  EXPECT_THAT(mended["thin_lines"], testing::IsEmpty()) << mended;
  EXPECT_GT(mended["metres_per_s"], 0.85 * 12) << mended;
}

TEST_F(Cluster, PlansThatEndBeforeTheyArriveAreTooShortAndNotMalformed) {
  start(1, 6, 500ms);
  for (rig::TestServer& server : servers_) {
    server.output = [](std::uint64_t) {
      wire::ModelOutput plan = rig::straight_ahead();
      plan.set_step_us(250'000 / (plan.values_size() / 2));
      return plan;
    };
  }
  status_after(10s);
  for (int look = 0; look < 10; ++look) {
    ASSERT_THAT(status_after(2s)["robots_in_trouble"].dump(),
                testing::ContainsRegex("too short: they last 250 ms .* after 3.. ms"));
  }
}

TEST_F(Cluster, AServerSaysHowManySlotsItsConfigAllows) {
  start(1, 6, 500ms);
  servers_.emplace_back(board_, server::Options{"wide", {"a"}, 16}).warm_up();
  status_after(4s);
  const auto& servers = steering().sampler.states().relays(0).servers();
  const auto wide = std::ranges::find(servers, "wide", &ServerState::name);
  ASSERT_NE(wide, servers.end());
  EXPECT_EQ(wide->slots_configured(), 16);
  EXPECT_EQ(wide->slots(), servers_.back().server.view().slots);
}

TEST_F(Cluster, ALimitOfThisBootIsShown) {
  start(2, 12, 1500ms);
  robots_[1].speed_limit_um_s = 300'000;
  EXPECT_EQ(status_after(2s)["robots_with_notes"]["first"].dump(),
            R"([{"name":"r1","notes":"limited to 0.3 m/s"}])");
  robots_[1].speed_limit_um_s = guard::kNoSpeedLimit;
  EXPECT_EQ(status_after(4s)["robots_with_notes"]["count"], 0);
}

TEST_F(Cluster, FarewellsAreDialledAgainAfterAnOutage) {
  start(2, 6, 1500ms);
  robots_[0].port.hold_until(board_.now() + 11s);
  servers_[0].port.hold_until(board_.now() + 11s);
  status_after(10s);
  robots_[0].logic().shut_down(board_.now(), {});
  servers_[0].server.drain(board_.now());
  ASSERT_TRUE(board_.run_until([&] { return servers_[0].server.drained(); }, 4s));
  servers_[0].port.unplug();
  ASSERT_TRUE(board_.run_until([&] { return robots_[0].logic().done(); }, 4s));
  robots_[0].port.unplug();
  const Json status = status_after(10s);
  EXPECT_EQ(status["verdict"]["level"], "well") << status;
  EXPECT_EQ(status["robots"]["signed_off"], 1);
}

TEST_F(Cluster, ARelayTellsOfACleanExitThatNoSampleSaw) {
  start(1, 4, 1500ms);
  const Instant exited = board_.now();
  robots_[0].logic().shut_down(board_.now(), {});
  ASSERT_TRUE(board_.run_until([&] { return robots_[0].logic().done(); }, 4s));
  robots_[0].port.unplug();
  robots_.emplace_back(board_, "r0", guard::Limits{}, std::vector<std::string>{"a"});
  status_after(3s);
  const RobotState& robot = steering().sampler.states().relays(0).robots().at(0);
  // It signs off once it has braked.
  EXPECT_LE(robot.clean_exit_ms(), (board_.now() - exited) / 1ms);
  EXPECT_GE(robot.clean_exit_ms(), (board_.now() - exited - guard::kStopWithin) / 1ms);
}

TEST_F(Cluster, ARobotThatReturnsToARelayHasEachMetreCountedOnce) {
  start(3, 12, 1500ms);
  const auto uncounted_m = [&] {
    double metres = 0;
    for (rig::TestRobot& robot : robots_) {
      metres += static_cast<double>(robot.pilot().tally().driven_um) / 1e6;
    }
    for (const Relay& relay : relays_) {
      metres -= static_cast<double>(relay.sampler.counts().driven_mm) / 1e3;
    }
    return metres;
  };
  const double before = uncounted_m();
  for (int pause = 0; pause < 4; ++pause) {
    steering().port.hold_until(board_.now() + 500ms);
    for (int look = 0; look < 1000; ++look) {
      board_.run_for(20ms);
      if (look % 100 == 0) sample();
      for (const relay::RobotView& robot : steering().logic.view(board_.now()).robots) {
        if (robot.telemetry == nullptr) continue;
        const auto& its = *std::ranges::find(
            robots_, robot.name, [](rig::TestRobot& one) { return one.pilot().settings().robot; });
        ASSERT_LT(its.grid.tick_at(board_.now()) - static_cast<Tick>(robot.telemetry->ticks()),
                  2s / kTickPeriod);
      }
    }
  }
  EXPECT_GT(uncounted_m() - before, -3);
}

TEST_F(Cluster, WhatWaitedThroughARelaysPauseIsNoNewsOfARobot) {
  start(3, 12, 1500ms);
  Relay& paused = steering();
  const Instant began = board_.now();
  for (Relay& relay : relays_) relay.port.unplug();
  paused.port.hold_until(began + 4s + 1ms);
  board_.run_for(150ms);
  for (rig::TestRobot& robot : robots_) robot.port.unplug();  // A full socket takes no more.
  board_.run_for(3850ms);
  paused.port.plug(paused.logic);
  board_.run_for(2ms);
  const relay::View view = paused.logic.view(board_.now());
  ASSERT_EQ(view.robots.size(), 3);
  for (const relay::RobotView& robot : view.robots) EXPECT_LT(robot.heard, began + 500ms);
}

TEST_F(Cluster, WorkBeforeARelaysFirstSampleOfARobotIsCounted) {
  start(1, 12, 1500ms);
  add_robot(1500ms);
  board_.run_for(10s);
  for (rig::TestRobot& robot : robots_) robot.pilot().set_instruction(board_.now(), "");
  const Json status = status_after(6s);
  double metres = 0;
  for (rig::TestRobot& robot : robots_) {
    metres += static_cast<double>(robot.pilot().tally().driven_um) / 1e6;
  }
  EXPECT_NEAR(status["versions"][0]["metres"].get<double>(), metres, 0.01);
}

TEST_F(Cluster, DISABLED_AChangeOfRelayLosesNoWorkOfAVersion) {
  start(3, 12, 1500ms);
  for (int pause = 0; pause < 4; ++pause) {
    board_.run_for(Sampler::kPeriod / 2);
    steering().port.hold_until(board_.now() + 500ms);
    status_after(10s);
  }
  for (rig::TestRobot& robot : robots_) robot.pilot().set_instruction(board_.now(), "");
  const Json status = status_after(6s);
  double metres = 0;
  for (rig::TestRobot& robot : robots_) {
    metres += static_cast<double>(robot.pilot().tally().driven_um) / 1e6;
  }
  EXPECT_NEAR(status["versions"][0]["metres"].get<double>(), metres, 0.05);
}

TEST_F(Cluster, ABusyRobotsTimelineHoldsHalfAMinute) {
  start(1, 12, 500ms);
  board_.run_for(40s);
  const auto events = steering().logic.timeline("r0");
  EXPECT_GT(events.size(), 400);
  EXPECT_GE(board_.now() - events.front().at, 30s);
  EXPECT_LT(board_.now() - events.front().at, 35s);
}

TEST_F(Cluster, TwoRelaysWithOneNameAreAFaultThatEitherKnows) {
  start(2, 6, 1500ms);
  relays_.emplace_back(board_, "a", "a2");
  for (const Duration wait : {6s, 60s}) {
    status_after(wait);
    for (const int asked : {0, 3}) {
      Monitor monitor;
      monitor.update(Instant(9h), 0, {relays_[asked].sampler.states()});
      EXPECT_EQ(monitor.findings().front().cause, "relay_name_doubled");
    }
  }
  relays_.back().port.unplug();
  board_.run_for(40s);
  for (const int place : {0, 1, 2}) {
    EXPECT_THAT(relays_[place].logic.view(board_.now()).doubled_relays, testing::IsEmpty());
  }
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
