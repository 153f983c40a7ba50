// Relays between shipped robots and servers. Only what an operator could see is looked at, so the
// pacing is free to change.
#include "relay/relay.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <limits>
#include <string>
#include <vector>

#include "rig/puppet.h"
#include "rig/test_robot.h"
#include "rig/test_server.h"

namespace leash::relay {
namespace {

using testing::IsEmpty;

struct TestRelay {
  TestRelay(rig::Switchboard& board, const std::string& name)
      : port(board.add(name, wire::Role::kRelay)),
        relay(board.now(),
              {.name = name,
               .address = name,
               .relays = {"relay-0"},
               .on_plan = [this](const wire::Plan& plan) { plans.push_back(plan); }},
              port, stable_hash(name)) {
    port.plug(relay);
  }

  rig::Port& port;
  Relay relay;
  std::vector<wire::Plan> plans;
};

// Every node is told only of relay-0.
class RelayTest : public testing::Test {
 protected:
  void TearDown() override {
    for (rig::TestRobot& robot : robots_) {
      EXPECT_THAT(robot.broken_promises(), IsEmpty());
      EXPECT_GT(robot.pilot().tally().driven_um, 0);
    }
  }

  void start(int relays, int servers, int robots) {
    while (relays-- > 0) add_relay();
    while (servers-- > 0) add_server().warm_up();
    while (robots-- > 0) {
      rig::TestRobot& robot = robots_.emplace_back(board_, fmt::format("robot-{}", robots_.size()),
                                                   guard::Limits{.expire_after = 1500ms}, kSeeds);
      robot.frame_period = 66'667us;
      robot.pilot().set_instruction(board_.now(), "go");
      board_.run_for(7ms);
    }
    board_.run_for(10s);
  }

  TestRelay& add_relay() {
    return relays_.emplace_back(board_, fmt::format("relay-{}", relays_.size()));
  }

  rig::TestServer& add_server() {
    return servers_.emplace_back(
        board_, server::Options{fmt::format("server-{}", servers_.size()), kSeeds});
  }

  // Runs for that long, and gives the share of it that the worst-served robot drove on a plan.
  double least_fresh_share(Duration time) {
    std::vector<std::uint64_t> before;
    before.reserve(robots_.size());
    for (rig::TestRobot& robot : robots_) before.push_back(robot.pilot().tally().fresh_ticks);
    board_.run_for(time);
    std::uint64_t least = std::numeric_limits<std::uint64_t>::max();
    for (std::size_t i = 0; i < robots_.size(); ++i) {
      least = std::min(least, robots_[i].pilot().tally().fresh_ticks - before[i]);
    }
    return static_cast<double>(least) / static_cast<double>(time / kTickPeriod);
  }

  // Runs for that long with relay-0 that busy, and gives the datagrams that it received.
  std::uint64_t load_for(double busy_share, Duration time) {
    const std::uint64_t before = relays_[0].port.received();
    for (Duration passed{}; passed < time; passed += 250ms) {
      relays_[0].relay.on_load(board_.now(), busy_share);
      board_.run_for(250ms);
    }
    return relays_[0].port.received() - before;
  }

  void park_all() {
    for (rig::TestRobot& robot : robots_) robot.pilot().set_instruction(board_.now(), "");
  }

  [[nodiscard]] std::vector<Epoch> epochs() {
    std::vector<Epoch> all;
    all.reserve(robots_.size());
    for (rig::TestRobot& robot : robots_) all.push_back(robot.pilot().epoch());
    return all;
  }

  [[nodiscard]] View view(int relay = 0) const { return relays_[relay].relay.view(board_.now()); }

  [[nodiscard]] std::size_t calls() const {
    std::size_t count = 0;
    for (const rig::TestServer& host : servers_) count += host.frames.size();
    return count;
  }

  static inline const std::vector<std::string> kSeeds{"relay-0"};
  rig::Switchboard board_;
  std::deque<TestRelay> relays_;
  std::deque<rig::TestServer> servers_;
  std::deque<rig::TestRobot> robots_;
};

TEST_F(RelayTest, KeepsRobotsDrivingAndSendsWorkOnlyToFreeSlots) {
  start(1, 4, 4);
  EXPECT_GT(least_fresh_share(10s), 0.97);
  for (const rig::TestServer& host : servers_) EXPECT_EQ(host.server.view().refused, 0);
}

TEST_F(RelayTest, AShortPoolStarvesNobody) {
  start(1, 1, 8);
  EXPECT_GT(least_fresh_share(60s), 0.2);
}

TEST_F(RelayTest, AParkedRobotCostsNothing) {
  start(1, 2, 1);
  robots_[0].pilot().set_instruction(board_.now(), "");
  board_.run_for(1s);
  const std::size_t before = calls();
  const std::uint64_t frames = view().counts.at("frames_received");
  board_.run_for(10s);
  EXPECT_EQ(calls(), before);
  EXPECT_EQ(view().counts.at("frames_received"), frames);
  robots_[0].pilot().set_instruction(board_.now(), "go on");
  EXPECT_GT(least_fresh_share(5s), 0.85);
}

TEST_F(RelayTest, BadAnswersNeverBecomePlans) {
  start(1, 2, 1);
  wire::ModelOutput nameless = rig::straight_ahead();
  nameless.clear_version();
  for (const wire::ModelOutput& bad : {rig::straight_ahead(std::numeric_limits<float>::quiet_NaN()),
                                       rig::straight_ahead(2), wire::ModelOutput(), nameless}) {
    for (rig::TestServer& host : servers_) host.output = [&](std::uint64_t) { return bad; };
    board_.run_for(1s);
    const std::size_t plans = relays_[0].plans.size();
    const std::uint64_t invalid = view().counts.at("answers_invalid");
    board_.run_for(5s);
    EXPECT_EQ(relays_[0].plans.size(), plans);
    EXPECT_GT(view().counts.at("answers_invalid"), invalid);
  }
  for (rig::TestServer& host : servers_) {
    host.output = [](std::uint64_t) { return rig::straight_ahead(); };
  }
  board_.run_for(3s);
  EXPECT_GT(least_fresh_share(5s), 0.97);
}

TEST_F(RelayTest, ShowsWhyARobotsCallsComeToNothingUntilTheyDoNot) {
  start(1, 2, 1);
  const auto after = [&](const Result<wire::ModelOutput>& output, Duration latency) {
    for (rig::TestServer& host : servers_) {
      host.output = [=](std::uint64_t) { return output; };
      host.latency = latency;
    }
    board_.run_for(30s);
    return view().robots.at(0).cause;
  };
  EXPECT_EQ(after(rig::straight_ahead(2), 300ms), wire::OVER_LIMITS);
  EXPECT_EQ(after(fail("no JPEG"), 300ms), wire::MODEL_FAILS);
  EXPECT_EQ(after(rig::straight_ahead(), 900ms), wire::TOO_LATE);
  EXPECT_EQ(after(rig::straight_ahead(), 300ms), wire::NO_CAUSE);
}

TEST_F(RelayTest, AnAnswerToAFrameFarAheadDoesNotHoldUpTheTrueOnes) {
  start(1, 2, 1);
  struct Stray final : rig::Puppet {
    using Puppet::Puppet;
    void hear(const std::string& /*peer*/, const wire::Envelope& /*message*/) override {}
  } stray(board_, "stray", wire::Role::kServer);
  stray.port.dial("relay-0");
  board_.run_for(100ms);

  wire::Envelope message;
  wire::Answer& copy = *message.mutable_answer();
  copy.set_robot("robot-0");
  copy.set_copy_for("relay-0");
  copy.set_outcome(wire::Answer::ANSWERED);
  *copy.mutable_output() = rig::straight_ahead();
  *copy.mutable_frame() = relays_[0].plans.back().frame();
  copy.mutable_frame()->set_number(1'000'000);
  stray.send("relay-0", message);
  board_.run_for(2s);
  ASSERT_EQ(view().counts.at("answers_rescued"), 1);
  EXPECT_GT(least_fresh_share(5s), 0.97);
}

TEST_F(RelayTest, AnswersThatComeTooLateNeverBecomePlans) {
  start(1, 2, 1);
  for (rig::TestServer& host : servers_) {
    host.latency = 600ms;
    host.can_cancel = false;
  }
  board_.run_for(2s);
  const std::size_t plans = relays_[0].plans.size();
  EXPECT_EQ(least_fresh_share(5s), 0);
  EXPECT_EQ(relays_[0].plans.size(), plans);
}

TEST_F(RelayTest, AServerGetsNoWorkUntilItsModelIsWarm) {
  rig::TestServer& cold = add_server();
  start(1, 0, 1);
  board_.run_for(45s);
  EXPECT_THAT(cold.frames, IsEmpty());
  EXPECT_EQ(cold.server.view().refused, 0);
  cold.warm_up();
  board_.run_for(2s);
  EXPECT_GT(least_fresh_share(5s), 0.97);
}

TEST_F(RelayTest, ASilentModelCostsOneRequestAndItsServerReturnsWhenWell) {
  start(1, 3, 3);
  rig::TestServer& silent = servers_[0];
  silent.can_cancel = false;
  silent.latency = 20s;
  const std::size_t before = silent.frames.size();
  EXPECT_GT(least_fresh_share(15s), 0.9);
  EXPECT_LE(silent.frames.size(), before + 1);
  silent.latency = 300ms;
  servers_[1].port.unplug();
  servers_[2].port.unplug();
  EXPECT_GT(least_fresh_share(40s), 0.3);
}

TEST_F(RelayTest, KeepsWorkFromAFastButWrongServerUntilItMends) {
  start(1, 4, 8);
  rig::TestServer& wrong = servers_[0];
  wrong.latency = 5ms;
  wrong.output = [](std::uint64_t) { return rig::straight_ahead(9); };
  board_.run_for(5s);
  const auto is_wrong = [&] {
    return std::ranges::count(view().servers, ServerHealth::kWrong, &ServerView::health) > 0;
  };
  EXPECT_TRUE(is_wrong());
  EXPECT_GT(least_fresh_share(10s), 0.9);

  wrong.output = [](std::uint64_t) { return rig::straight_ahead(); };
  board_.run_for(15s);
  EXPECT_FALSE(is_wrong());
}

TEST_F(RelayTest, NodesLearnEveryRelayFromOneAndStandbysDrawNoSlots) {
  start(3, 12, 18);
  for (int relay = 0; relay < 3; ++relay) {
    EXPECT_EQ(view(relay).relays.size(), 3);
    EXPECT_EQ(view(relay).duty, static_cast<Duty>(relay));
    EXPECT_EQ(view(relay).robots.size(), relay == 0 ? 18 : 0);
    EXPECT_EQ(view(relay).standbys, relay == 1 ? 18 : 0);
    ASSERT_EQ(view(relay).servers.size(), 12);
    for (const ServerView& server : view(relay).servers) EXPECT_EQ(server.lent, relay == 0 ? 1 : 0);
  }
  EXPECT_GT(least_fresh_share(10s), 0.95);
}

TEST_F(RelayTest, TheFleetOutlivesADeadRelay) {
  start(2, 8, 8);
  ASSERT_FALSE(view(0).robots.empty());
  relays_[0].port.unplug();
  EXPECT_GT(least_fresh_share(5s), 0.8);
  EXPECT_EQ(view(1).robots.size(), 8);
}

TEST_F(RelayTest, ARelayThatWakesBesideItsReplacementBreaksNothing) {
  start(2, 8, 8);
  TestRelay& paused = relays_[0];
  paused.port.hold_until(board_.now() + 5s);
  paused.port.unplug();
  board_.run_for(5s - 1ms);
  paused.port.plug(paused.relay);
  EXPECT_GT(least_fresh_share(15s), 0.9);
}

TEST_F(RelayTest, ADrainingRelayHandsOverItsRobotsWithoutStoppingThem) {
  start(2, 8, 8);
  ASSERT_FALSE(view(0).robots.empty());
  relays_[0].relay.drain(board_.now());
  EXPECT_GT(least_fresh_share(2s), 0.85);
  EXPECT_TRUE(relays_[0].relay.drained());
  EXPECT_THAT(view(0).robots, IsEmpty());
}

TEST_F(RelayTest, AnOverloadedRelaySendsRobotsElsewhereAndTheFleetEndsUpTogether) {
  start(2, 16, 16);
  const std::size_t before = view(0).robots.size();
  ASSERT_GT(before, 3);
  load_for(1.0, 8s);
  EXPECT_LT(view(0).robots.size(), before / 2);
  load_for(0.3, 10s);
  EXPECT_EQ(std::max(view(0).robots.size(), view(1).robots.size()), before);
  EXPECT_GT(least_fresh_share(5s), 0.9);
}

TEST_F(RelayTest, ABusyRelayHearsLessOftenFromIdleNodesAndLosesNone) {
  start(2, 16, 16);
  park_all();
  load_for(0.5, 5s);
  const std::vector<Epoch> settled = epochs();
  const std::uint64_t usual = load_for(0.5, 10s);
  load_for(0.9, 5s);
  EXPECT_LT(load_for(0.9, 10s), usual / 2);
  for (const ServerView& server : view().servers) EXPECT_EQ(server.health, ServerHealth::kWell);
  load_for(0.5, 5s);
  EXPECT_GT(load_for(0.5, 10s), usual * 9 / 10);
  EXPECT_EQ(epochs(), settled);
}

TEST_F(RelayTest, ABusyRelayStillGivesEveryRobotItsTurns) {
  start(1, 1, 8);
  load_for(0.9, 5s);
  EXPECT_GT(least_fresh_share(60s), 0.2);
}

TEST_F(RelayTest, RobotsThatDriveLeaveABusyRelayAtOnceWhenItDies) {
  start(2, 16, 8);
  load_for(0.9, 5s);
  ASSERT_FALSE(view(0).robots.empty());
  relays_[0].port.unplug();
  board_.run_for(300ms);
  EXPECT_EQ(view(1).robots.size(), 8);
  EXPECT_GT(least_fresh_share(5s), 0.8);
}

TEST_F(RelayTest, ParkedRobotsLeaveABusyRelayWithinThreeSecondsWhenItDies) {
  start(2, 8, 8);
  park_all();
  load_for(0.9, 5s);
  ASSERT_FALSE(view(0).robots.empty());
  relays_[0].port.unplug();
  board_.run_for(3s);
  EXPECT_EQ(view(1).robots.size(), 8);
}

TEST_F(RelayTest, ARelayAddedUnderLoadMovesNobodyAndIsReadyToTakeOver) {
  start(1, 12, 18);
  const std::vector<Epoch> settled = epochs();
  add_relay();
  EXPECT_GT(least_fresh_share(10s), 0.8);
  EXPECT_EQ(epochs(), settled);
  relays_[0].port.unplug();
  EXPECT_GT(least_fresh_share(5s), 0.8);
  EXPECT_EQ(view(1).robots.size(), 18);
}

TEST_F(RelayTest, AHeldRobotDrawsNoServersAndASignOffOutlastsItsLink) {
  start(1, 2, 1);
  robots_[0].local_stop = robots_[0].only_held = true;
  board_.run_for(1s);
  const std::size_t before = calls();
  board_.run_for(9s);
  EXPECT_EQ(calls(), before);
  EXPECT_GT(view().robots.at(0).held, 9500ms);

  robots_[0].logic().shut_down(board_.now(), std::vector<std::string_view>{"go"});
  ASSERT_TRUE(board_.run_until([&] { return robots_[0].logic().done(); }, 200ms));
  robots_[0].freeze_for(1h);
  board_.run_for(20s);
  EXPECT_THAT(view().robots, IsEmpty());
  EXPECT_THAT(view().signed_off.at(0).sign_off.tasks(), testing::ElementsAre("go"));
}

}  // namespace
}  // namespace leash::relay
