// Shipped robots, relays and servers, over links that have a rate, a queue and loss.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <string>
#include <vector>

#include "base/time.h"
#include "relay/relay.h"
#include "rig/shaped_link.h"
#include "rig/test_robot.h"
#include "rig/test_server.h"
#include "wire/transport/datagram.h"

namespace leash {
namespace {

using rig::Shape;
using enum Shape::Order;

struct PluggedRelay {
  PluggedRelay(rig::Switchboard& board, const std::string& own_name)
      : name(own_name),
        port(board.add(name, wire::Role::kRelay)),
        relay(board.now(), {.name = name, .address = name, .relays = {"a"}}, port,
              stable_hash(name)) {
    port.plug(relay);
  }

  std::string name;
  rig::Port& port;
  relay::Relay relay;
};

struct Site {
  int robots = 1;
  std::size_t frame_bytes = 24'000;
  Duration model = 150ms;
  Duration expiry = 500ms;
  int slots = 8;
  int max_batch = 1;
};

class Paths : public testing::Test {
 protected:
  void TearDown() override {
    for (rig::TestRobot& robot : robots_) {
      EXPECT_THAT(robot.broken_promises(), testing::IsEmpty());
      EXPECT_GT(robot.pilot().tally().driven_um, 0);
    }
  }

  // All robots share `radio_`.
  void start(const Site& site) {
    for (const char* name : {"a", "b"}) {
      relays_.emplace_back(board_, name).port.send_over(to_server_, "server");
    }
    server_.emplace(
        board_,
        server::Options{
            .name = "server", .relays = {"a"}, .slots = site.slots, .max_batch = site.max_batch});
    server_->latency = site.model;
    // Batches are proved only by answers that differ.
    server_->output = [](std::uint64_t frame) {
      return rig::steady_output(1, static_cast<float>(frame % 97) / 1000);
    };
    server_->warm_up();
    for (int i = 0; i < site.robots; ++i) {
      rig::TestRobot& robot = robots_.emplace_back(board_, fmt::format("robot-{}", i),
                                                   guard::Limits{.expire_after = site.expiry},
                                                   std::vector<std::string>{"a", "b"});
      robot.port.send_over(radio_);
      robot.frame_period = 66'667us;
      robot.frame_bytes = site.frame_bytes;
      robot.pilot().set_instruction(board_.now(), "go");
      board_.run_for(17ms);
    }
    board_.run_for(8s);
  }

  // Runs for that long, and gives the robots' mean speed in m/s, of at most 1.
  double speed_for(Duration time) {
    const auto driven_m = [&] {
      double sum = 0;
      for (rig::TestRobot& robot : robots_)
        sum += static_cast<double>(robot.pilot().tally().driven_um);
      return sum / 1e6 / static_cast<double>(robots_.size());
    };
    const double before_m = driven_m();
    board_.run_for(time);
    return (driven_m() - before_m) / to_seconds(time);
  }

  // Likewise, what they offered the radio in full packets.
  double mbit_s_for(Duration time) {
    const std::uint64_t before = radio_.offered_bytes;
    board_.run_for(time);
    return 8e-6 * static_cast<double>(radio_.offered_bytes - before) / to_seconds(time);
  }

  [[nodiscard]] Epoch epoch() { return robots_[0].pilot().epoch(); }

  PluggedRelay& steering() {
    return *std::ranges::find_if(relays_, [&](const PluggedRelay& each) {
      return !each.relay.view(board_.now()).robots.empty();
    });
  }
  wire::Cause cause() { return steering().relay.view(board_.now()).robots[0].cause; }

  rig::Switchboard board_;
  rig::ShapedLink radio_{board_};
  rig::ShapedLink to_server_{board_};
  std::deque<PluggedRelay> relays_;
  std::optional<rig::TestServer> server_;
  std::deque<rig::TestRobot> robots_;
};

struct Case {
  std::string name;
  Shape shape;
  std::size_t bytes = 0;
};

std::string name_of(const testing::TestParamInfo<Case>& info) { return info.param.name; }
// NOLINTNEXTLINE(readability-identifier-naming): GoogleTest's name.
void PrintTo(const Case& each, std::ostream* out) { *out << each.name; }

class Goals : public Paths, public testing::WithParamInterface<Case> {};

TEST_P(Goals, ArriveAtThePathsRateWithNoMoveAndLittleRepeated) {
  const Shape& shape = radio_.shape = GetParam().shape;
  start({.frame_bytes = 500});
  const Epoch before = epoch();
  const std::string goal(GetParam().bytes, 'g');
  const double bytes = 1.0 * static_cast<double>(goal.size()) / (1 - shape.loss);
  robots_[0].pilot().set_instruction(board_.now(), "go on", goal);
  EXPECT_TRUE(board_.run_until([&] { return server_->last_seen.goal() == goal; },
                               400ms + from_seconds(1.3 * 8e-6 * bytes / shape.mbit_s)));
  board_.run_for(2s);
  EXPECT_GT(speed_for(3s), 0.95);
  EXPECT_EQ(epoch(), before);
  EXPECT_LT(radio_.offered_bytes, 1.5 * bytes);
}

INSTANTIATE_TEST_SUITE_P(
    Over, Goals,
    testing::Values(Case{"AShortQueue", {.mbit_s = 50, .queue = 128}, 256 << 10},
                    Case{"ATinyQueue", {.mbit_s = 20, .queue = 8}, 256 << 10},
                    Case{"Wmm", {.mbit_s = 5, .order = kSmallFirst}, 240'000},
                    Case{"ASlowLink", {.mbit_s = 1}, 256 << 10},
                    Case{"FairQueues", {.mbit_s = 5, .order = kByTurns}, 150'000},
                    Case{"SlowFairQueues", {.mbit_s = 1, .order = kByTurns}, 256 << 10},
                    Case{"ALossyLink", {.mbit_s = 10, .loss = 0.05}, 256 << 10},
                    Case{"AReorderingLink", {.mbit_s = 10, .jitter = 5ms}, 256 << 10},
                    Case{"ALongPath", {.mbit_s = 10, .delay = 40ms}, 256 << 10}),
    name_of);

class Frames : public Paths, public testing::WithParamInterface<Case> {};

TEST_P(Frames, KeepTheRobotDrivingWithItsRelay) {
  radio_.shape = GetParam().shape;
  start({.frame_bytes = GetParam().bytes});
  const Epoch before = epoch();
  EXPECT_GT(speed_for(25s), 0.85);
  EXPECT_EQ(epoch(), before);
}

INSTANTIATE_TEST_SUITE_P(
    Over, Frames,
    testing::Values(Case{"AShortQueue", {.mbit_s = 100, .queue = 100}, 200'000},
                    Case{"AShortQueueAtTheLimit", {.mbit_s = 100, .queue = 50}, 512 << 10},
                    Case{"AQueueJustTooShort", {.mbit_s = 20, .queue = 18}, 24'000},
                    Case{"ATinyQueue", {.mbit_s = 20, .queue = 6}, 24'000},
                    Case{"ALinkSlowerThanTheCamera", {.mbit_s = 5}, 80'000},
                    Case{"ASlowLink", {.mbit_s = 2}, 24'000},
                    Case{"Wmm", {.mbit_s = 10, .order = kSmallFirst}, 120'000},
                    Case{"FairQueues", {.mbit_s = 10, .order = kByTurns}, 120'000},
                    Case{"SlowFairQueues", {.mbit_s = 2, .order = kByTurns}, 24'000},
                    Case{"AReorderingLink", {.mbit_s = 20, .delay = 5ms, .jitter = 15ms}, 100'000},
                    Case{"ALossyLink", {.mbit_s = 50, .loss = 0.03}, 100'000}),
    name_of);

TEST_F(Paths, ARoundThatWouldWaitBehindAFrameIsNotRun) {
  radio_.shape = {.mbit_s = 10, .order = kByTurns};
  start({.frame_bytes = 120'000});
  const Epoch before = epoch();
  for (int phase = 0; phase < 12; ++phase) {
    robots_[0].frame_period = 66'667us + 5ms;
    board_.run_for(67ms);
    robots_[0].frame_period = 66'667us;
    EXPECT_GT(speed_for(8s), 0.85);
  }
  EXPECT_EQ(epoch(), before);
}

TEST_F(Paths, ALoneRobotsTimeInTheAirIsNoQueue) {
  radio_.shape = {.mbit_s = 3.7};
  start({.model = 50ms});
  for (int second = 0; second < 20; ++second) {
    board_.run_for(1s);
    ASSERT_EQ(steering().relay.view(board_.now()).robots[0].air_lacking, 0) << second;
  }
  EXPECT_GT(speed_for(10s), 0.95);
}

class Dips : public Paths, public testing::WithParamInterface<Case> {};

TEST_P(Dips, LeaveTheFleetDrivingWithinTwoSecondsOfTheirEnd) {
  start({.robots = 4, .model = 350ms, .expiry = 1500ms, .slots = 16});
  radio_.shape = GetParam().shape;
  board_.run_for(2s);
  for (int dip = 0; dip < 4; ++dip) {
    radio_.shape.mbit_s = 0.2;
    board_.run_for(1s);
    radio_.shape = GetParam().shape;
    board_.run_for(2s);
    EXPECT_GT(speed_for(2s), 0.85) << dip;
    EXPECT_LT(mbit_s_for(3s), 2.5) << dip;
  }
}

INSTANTIATE_TEST_SUITE_P(Over, Dips,
                         testing::Values(Case{"AShortQueue", {.mbit_s = 5, .queue = 80}},
                                         Case{"ADeepQueue", {.mbit_s = 5}},
                                         Case{"Wmm", {.mbit_s = 5, .order = kSmallFirst}}),
                         name_of);

TEST_F(Paths, ARadioThatLosesEveryFrameIsSentLessAndIsNamed) {
  start({});
  const double usual_mbit_s = mbit_s_for(5s);
  radio_.shape.loses_full_packets = true;
  board_.run_for(4s);
  EXPECT_EQ(cause(), wire::FRAMES_LOST);
  EXPECT_LT(mbit_s_for(10s), usual_mbit_s / 2);
  radio_.shape.loses_full_packets = false;
  board_.run_for(2s);
  EXPECT_GT(speed_for(2s), 0.95);
  EXPECT_NE(cause(), wire::FRAMES_LOST);
  EXPECT_GT(speed_for(8s), 0.95);
}

TEST_F(Paths, SuchARadioMovesNobodyAndTheRobotIsAtFullSpeedTwoSecondsAfter) {
  start({});
  for (Duration fault = 1s; fault < 5s; fault += 473ms) {
    const Epoch before = epoch();
    radio_.shape.loses_full_packets = true;
    board_.run_for(fault);
    EXPECT_EQ(epoch(), before);
    radio_.shape.loses_full_packets = false;
    board_.run_for(2s);
    EXPECT_GT(speed_for(2s), 0.95) << fault / 1ms;
  }
}

TEST_F(Paths, ARadioThatLosesAGoalImageIsSentLittleAndIsNamed) {
  start({.frame_bytes = 500});
  radio_.shape.loses_full_packets = true;
  robots_[0].pilot().set_instruction(board_.now(), "go on", std::string(100'000, 'g'));
  board_.run_for(4s);
  EXPECT_EQ(cause(), wire::FRAMES_LOST);
  EXPECT_LT(mbit_s_for(10s), 0.2);
  radio_.shape.loses_full_packets = false;
  board_.run_for(2s);
  EXPECT_GT(speed_for(2s), 0.95);
}

TEST_F(Paths, ARobotLeavesARelayWhosePathLosesItsFrames) {
  start({});
  rig::ShapedLink bad(board_, {.loses_full_packets = true});
  const Epoch before = epoch();
  robots_[0].port.send_over(bad, steering().name);
  radio_.shape.delay = 30ms;  // So the other relay loses every race.
  EXPECT_TRUE(board_.run_until([&] { return epoch() != before; }, 2s));
  board_.run_for(2s);
  EXPECT_GT(speed_for(25s), 0.95);
  EXPECT_GT(speed_for(25s), 0.95);
}

TEST_F(Paths, AndStaysAwayFromOneWhosePathHoldsThemUp) {
  start({});
  rig::ShapedLink bad(board_, {.holds_full_packets = 1500ms});
  robots_[0].port.send_over(bad, steering().name);
  radio_.shape.delay = 30ms;
  board_.run_for(5s);
  EXPECT_GT(speed_for(20s), 0.95);
}

TEST_F(Paths, ARobotLeavesARelayWhosePathLosesMostOfItsFrames) {
  start({.model = 300ms});
  rig::ShapedLink bad(board_, {.full_packet_loss = 0.7});
  robots_[0].port.send_over(bad, steering().name);
  board_.run_for(5s);
  EXPECT_GT(speed_for(30s), 0.9);
}

TEST_F(Paths, AndStaysAwayFromItUntilItPassesThemAll) {
  start({});
  rig::ShapedLink bad(board_, {.full_packet_loss = 0.7});
  const std::string first = steering().name;
  robots_[0].port.send_over(bad, first);
  radio_.shape.delay = 30ms;  // So the other relay loses every race.
  board_.run_for(8s);
  const Epoch moved = epoch();
  EXPECT_GT(speed_for(60s), 0.95);
  EXPECT_EQ(epoch(), moved);
  bad.shape.full_packet_loss = 0;
  board_.run_for(6s);
  EXPECT_EQ(steering().name, first);
}

TEST_F(Paths, ARobotLeavesARelayThatItsFramesReachLate) {
  start({.frame_bytes = 3000, .model = 300ms});
  rig::ShapedLink bad(board_, {.holds_full_packets = 160ms});
  robots_[0].port.send_over(bad, steering().name);
  board_.run_for(10s);
  EXPECT_GT(speed_for(30s), 0.9);
}

TEST_F(Paths, DISABLED_ARobotLeavesARelayWhoseRequestsReachTheServersLate) {
  start({.frame_bytes = 3000, .model = 300ms});
  rig::ShapedLink bad(board_, {.holds_full_packets = 160ms});
  steering().port.send_over(bad, "server");
  board_.run_for(10s);
  EXPECT_GT(speed_for(30s), 0.9);
}

TEST_F(Paths, RobotsLeaveARelayWhoseRequestsAreLostAndStayAway) {
  start({.robots = 2});
  rig::ShapedLink bad(board_, {.loses_full_packets = true});
  steering().port.send_over(bad, "server");
  board_.run_for(6s);
  const Epoch away = epoch();
  EXPECT_GT(speed_for(3s), 0.9);
  EXPECT_GT(speed_for(120s), 0.95);
  EXPECT_EQ(epoch(), away);
}

TEST_F(Paths, LostRequestsAreNoFaultOfTheModel) {
  start({});
  to_server_.shape.loses_full_packets = true;
  board_.run_for(20s);
  const Epoch settled = epoch();
  for (int look = 0; look < 30; ++look) {
    board_.run_for(1s);
    ASSERT_EQ(steering().relay.view(board_.now()).servers.at(0).health,
              relay::ServerHealth::kUnreached);
  }
  EXPECT_EQ(epoch(), settled);
  to_server_.shape = {};
  board_.run_for(3s);
  EXPECT_GT(speed_for(5s), 0.9);
}

TEST_F(Paths, ASlowRadioMovesNobodyToARelayThatIsNearerButFarFromTheServers) {
  start({.frame_bytes = 3000, .model = 250ms});
  rig::ShapedLink far(board_, {.delay = 60ms});
  rig::ShapedLink further(board_, {.delay = 40ms});
  PluggedRelay& standby = relays_[steering().name == "a" ? 1 : 0];
  standby.port.send_over(far, "server");
  server_->port.send_over(far, standby.name);
  board_.run_for(10s);
  steering().port.send_over(further, "robot-0");
  const Epoch before = epoch();
  board_.run_for(10s);
  ASSERT_EQ(epoch(), before);
  radio_.shape.holds_full_packets = 160ms;
  board_.run_for(30s);
  EXPECT_EQ(epoch(), before);
}

TEST_F(Paths, ARobotReturnsFromAFarRelayOnceFramesPassAgain) {
  start({.model = 350ms, .expiry = 1500ms});
  rig::ShapedLink far(board_, {.delay = 200ms});
  robots_[0].port.send_over(far, steering().name == "a" ? "b" : "a");
  board_.run_for(5s);
  radio_.shape.loses_full_packets = true;
  board_.run_for(3s);
  radio_.shape.loses_full_packets = false;
  board_.run_for(3s);
  EXPECT_GT(speed_for(3s), 0.9);
}

TEST_F(Paths, AndFromOneThatIsFarFromTheServers) {
  start({.model = 300ms});
  rig::ShapedLink far(board_, {.delay = 100ms});
  PluggedRelay& standby = relays_[steering().name == "a" ? 1 : 0];
  standby.port.send_over(far, "server");
  server_->port.send_over(far, standby.name);
  board_.run_for(5s);
  rig::ShapedLink bad(board_, {.loses_full_packets = true});
  robots_[0].port.send_over(bad, steering().name);
  const Epoch before = epoch();
  board_.run_for(2500ms);
  EXPECT_NE(epoch(), before);
  bad.shape.loses_full_packets = false;
  board_.run_for(3s);
  EXPECT_GT(speed_for(3s), 0.9);
}

class Detours : public Paths, public testing::WithParamInterface<Case> {};

TEST_P(Detours, ToTheServersOutweighAStandbyThatIsALittleFurther) {
  start({.model = 330ms});
  rig::ShapedLink further(board_, {.delay = 30ms});
  robots_[0].port.send_over(further, steering().name == "a" ? "b" : "a");
  board_.run_for(5s);
  rig::ShapedLink poor(board_, GetParam().shape);
  server_->port.send_over(poor, steering().name);
  board_.run_for(10s);
  EXPECT_GT(speed_for(20s), 0.9);
}

INSTANTIATE_TEST_SUITE_P(Over, Detours,
                         testing::Values(Case{"ASlowPath", {.delay = 120ms}},
                                         Case{"ALossyPath", {.loss = 0.5}}),
                         name_of);

TEST_F(Paths, ADetourThatHasEndedKeepsNoRobotAway) {
  start({.model = 300ms});
  const std::string first = steering().name;
  rig::ShapedLink queue(board_);
  server_->port.send_over(queue, first);
  for (; queue.shape.delay < 240ms; queue.shape.delay += 6ms) board_.run_for(200ms);
  queue.shape.delay = 0ms;
  board_.run_for(10s);
  ASSERT_NE(steering().name, first);
  rig::ShapedLink slow(board_);
  robots_[0].port.send_over(slow, steering().name);
  for (; slow.shape.delay < 140ms; slow.shape.delay += 7ms) board_.run_for(100ms);
  board_.run_for(3s);
  EXPECT_GT(speed_for(10s), 0.9);
}

TEST_F(Paths, ARobotReturnsFromARelayWhoseServersAreLateOnceItsOwnPathIsQuickAgain) {
  start({.model = 300ms});
  const std::string first = steering().name;
  // The standby hears only a slow server, and its relay only the quick one.
  rig::TestServer slow(board_, {.name = "slow", .relays = {"a", "b"}, .slots = 8});
  slow.latency = 600ms;
  slow.warm_up();
  rig::ShapedLink cut(board_, {.loss = 1});
  slow.port.send_over(cut, first);
  server_->port.send_over(cut, first == "a" ? "b" : "a");
  board_.run_for(10s);
  rig::ShapedLink spell(board_, {.delay = 120ms});
  robots_[0].port.send_over(spell, first);
  const Epoch before = epoch();
  board_.run_for(2s);
  EXPECT_NE(epoch(), before);
  spell.shape.delay = 0ms;
  board_.run_for(3s);
  EXPECT_GT(speed_for(3s), 0.9);
}

TEST_F(Paths, ARobotReturnsFromARelayWhoseServersNeverAnswer) {
  start({.model = 300ms});
  const std::string first = steering().name;
  rig::TestServer hung(board_, {.name = "hung", .relays = {"a", "b"}, .slots = 8});
  hung.output = [](std::uint64_t) { return fail("broken"); };
  hung.warm_up();
  rig::ShapedLink cut(board_, {.loss = 1});
  hung.port.send_over(cut, first);
  server_->port.send_over(cut, first == "a" ? "b" : "a");
  board_.run_for(10s);
  rig::ShapedLink spell(board_, {.loss = 1});
  robots_[0].port.send_over(spell, first);
  board_.run_for(800ms);
  spell.shape.loss = 0;
  board_.run_for(10s);
  EXPECT_GT(speed_for(20s), 0.9);
}

TEST_F(Paths, ARobotLeavesItsFirstRelayWhenOnlyAnotherHearsASoundServerAndComesBackLikewise) {
  start({.model = 300ms});
  const std::string first = steering().name;
  rig::TestServer other(board_, {.name = "other", .relays = {"a", "b"}, .slots = 8});
  other.warm_up();
  rig::ShapedLink cut(board_, {.loss = 1});
  other.port.send_over(cut, first);
  server_->port.send_over(cut, first == "a" ? "b" : "a");
  board_.run_for(10s);
  const auto sound = server_->output;
  server_->output = [](std::uint64_t) { return fail("broken"); };
  board_.run_for(4s);
  EXPECT_GT(speed_for(90s), 0.9);
  other.output = std::exchange(server_->output, sound);
  board_.run_for(35s);
  EXPECT_GT(speed_for(60s), 0.9);
}

TEST_F(Paths, RobotsSoonDriveOnAMendedServerIfTheOtherRelaysIsSlowOrSmall) {
  start({.robots = 6, .model = 300ms, .slots = 24});
  const std::string first = steering().name;
  rig::TestServer other(board_, {.name = "other", .relays = {"a", "b"}, .slots = 2});
  other.warm_up();
  rig::ShapedLink cut(board_, {.loss = 1});
  other.port.send_over(cut, first);
  server_->port.send_over(cut, first == "a" ? "b" : "a");
  const auto sound = server_->output;
  for (const auto& [latency, fault] : {std::pair(300ms, 3s), std::pair(600ms, 40s)}) {
    other.latency = latency;
    board_.run_for(10s);
    server_->output = [](std::uint64_t) { return fail("broken"); };
    board_.run_for(fault);
    server_->output = sound;
    board_.run_for(4s);
    EXPECT_GT(speed_for(5s), 0.85) << latency / 1ms;
  }
}

TEST_F(Paths, AndTheTimeForWhichThatServerIdledDoesNotCountAgainstIt) {
  start({.robots = 6, .model = 300ms, .slots = 24});
  const std::string first = steering().name;
  rig::TestServer other(board_, {.name = "other", .relays = {"a", "b"}, .slots = 2});
  other.warm_up();
  rig::ShapedLink cut(board_, {.loss = 1});
  other.port.send_over(cut, first);
  server_->port.send_over(cut, first == "a" ? "b" : "a");
  for (rig::TestRobot& robot : robots_) robot.pilot().set_instruction(board_.now(), "");
  board_.run_for(35s);
  const auto sound = std::exchange(server_->output, [](std::uint64_t) { return fail("broken"); });
  for (rig::TestRobot& robot : robots_) robot.pilot().set_instruction(board_.now(), "go");
  board_.run_for(3s);
  server_->output = sound;
  board_.run_for(4s);
  EXPECT_GT(speed_for(5s), 0.85);
}

// A relay with no robots makes no calls, so only samples show that its server is quick again.
TEST_F(Paths, RobotsReturnToAWideServerAfterItsSlowSpell) {
  start({.robots = 6, .model = 300ms, .slots = 24});
  const std::string first = steering().name;
  rig::TestServer other(board_, {.name = "other", .relays = {"a", "b"}, .slots = 2});
  other.warm_up();
  rig::ShapedLink cut(board_, {.loss = 1});
  other.port.send_over(cut, first);
  server_->port.send_over(cut, first == "a" ? "b" : "a");
  server_->can_cancel = false;
  for (const Duration spell : {1s, 2s, 4s}) {
    board_.run_for(10s);
    server_->latency = 900ms;
    board_.run_for(spell);
    server_->latency = 300ms;
    board_.run_for(20s);
    EXPECT_GT(speed_for(10s), 0.85) << spell / 1s;
  }
}

TEST_F(Paths, ARobotLeavesBrokenServersForASingleSoundSlot) {
  start({});
  const std::string first = steering().name;
  rig::TestServer other(board_, {.name = "other", .relays = {"a", "b"}, .slots = 1});
  other.warm_up();
  rig::ShapedLink cut(board_, {.loss = 1});
  other.port.send_over(cut, first);
  server_->port.send_over(cut, first == "a" ? "b" : "a");
  board_.run_for(10s);
  server_->output = [](std::uint64_t) { return fail("broken"); };
  board_.run_for(10s);
  EXPECT_GT(speed_for(20s), 0.1);
}

// Each relay hears a server of its own, and the robot's relay hears the wider one.
class Samples : public Paths {
 protected:
  void split(Site site) {
    site.slots = 16;
    start(site);
    const std::string first = steering().name;
    other_.emplace(board_, server::Options{.name = "other", .relays = {"a", "b"}, .slots = 8});
    other_->latency = site.model;
    other_->warm_up();
    other_->port.send_over(cut_, first);
    server_->port.send_over(cut_, first == "a" ? "b" : "a");
    board_.run_for(10s);
  }

  // Once the robot has left, it drives on at the other relay until soon after `mend`.
  void expect_away_until(const std::function<void()>& mend) {
    board_.run_for(10s);
    const Epoch away = epoch();
    EXPECT_GT(speed_for(100s), 0.9);
    EXPECT_EQ(epoch(), away);
    mend();
    board_.run_for(8s);
    EXPECT_GT(epoch(), away);
  }

  void expect_away_while_broken() {
    const auto sound = std::exchange(server_->output, [](std::uint64_t) { return fail("broken"); });
    expect_away_until([&] { server_->output = sound; });
  }

  rig::ShapedLink cut_{board_, {.loss = 1}};
  std::optional<rig::TestServer> other_;
};

TEST_F(Samples, KeepARobotFromBrokenServersAndShowTheirMend) {
  split({.model = 300ms});
  expect_away_while_broken();
}

TEST_F(Samples, GoOnThoughTheRobotHasANewGoalImage) {
  split({.model = 300ms});
  const std::string goal(50'000, 'g');
  board_.after(20s, [&] { robots_[0].pilot().set_instruction(board_.now(), "go on", goal); });
  expect_away_while_broken();
  EXPECT_TRUE(server_->last_seen.goal() == goal);
}

TEST_F(Samples, PassAQueueThatIsShorterThanAFrame) {
  radio_.shape = {.mbit_s = 50, .queue = 50};
  split({.frame_bytes = 150'000, .model = 100ms});
  expect_away_while_broken();
}

TEST_F(Samples, LeaveRoomForFramesOnASlowLink) {
  radio_.shape = {.mbit_s = 5};
  split({.frame_bytes = 80'000, .model = 100ms});
  expect_away_while_broken();
}

// The server takes the spell for a queue and cuts its slots. Only a load could raise them again.
TEST_F(Samples, DISABLED_BringARobotBackToAServerThatASlowSpellNarrowed) {
  radio_.shape = {.mbit_s = 5};
  split({.frame_bytes = 80'000, .model = 100ms});
  const Duration usual = std::exchange(server_->latency, 900ms);
  expect_away_until([&] { server_->latency = usual; });
}

TEST_F(Paths, BrokenServersThatAllRelaysHearMoveNobody) {
  start({});
  const Epoch before = epoch();
  server_->output = [](std::uint64_t) { return fail("broken"); };
  board_.run_for(60s);
  EXPECT_EQ(epoch(), before);
}

TEST_F(Paths, LargeFramesEarnTheirParityOnALongAndLossyPath) {
  radio_.shape = {.mbit_s = 200, .loss = 0.05, .delay = 80ms};
  start({.frame_bytes = 400'000, .expiry = 1000ms});
  EXPECT_GT(speed_for(20s), 0.9);
}

TEST_F(Paths, NoRobotIsLeftInPartsByHeavyRandomLoss) {
  radio_.shape.delay = 60ms;
  start({.robots = 8, .frame_bytes = 30'000, .model = 300ms, .expiry = 1500ms, .slots = 24});
  // It begins with no parity, so bursts are lost.
  radio_.shape.loss = 0.2;
  board_.run_for(15s);
  EXPECT_GT(speed_for(20s), 0.95);
}

TEST_F(Paths, NorIsABusyServerThrottledByLossThatComesInRuns) {
  to_server_.shape.delay = 20ms;
  start({.robots = 8, .frame_bytes = 30'000, .model = 250ms, .slots = 32});
  to_server_.shape.loss = 0.01;
  to_server_.shape.lost_in_a_row = 5;
  board_.run_for(10s);
  EXPECT_GT(speed_for(20s), 0.9);
}

TEST_F(Paths, AFarServerIsUsedWithinTwoSecondsOfItsPathPassingRequestsAgain) {
  to_server_.shape.delay = 40ms;
  start({.robots = 6, .frame_bytes = 30'000, .model = 300ms, .expiry = 1500ms, .slots = 16});
  to_server_.shape.loses_full_packets = true;
  board_.run_for(2s);
  to_server_.shape.loses_full_packets = false;
  board_.run_for(2s);
  EXPECT_GT(speed_for(2s), 0.7);
}

TEST_F(Paths, LargeFramesCrossALongPathWithAShortQueueInTime) {
  radio_.shape = {.mbit_s = 100, .queue = 20, .delay = 50ms};
  start({.frame_bytes = 250'000, .expiry = 1000ms});
  EXPECT_GT(speed_for(20s), 0.8);
}

TEST_F(Paths, SoDoLargeRequests) {
  to_server_.shape = {.mbit_s = 100, .queue = 20, .delay = 50ms};
  start({.frame_bytes = 250'000, .expiry = 1000ms});
  EXPECT_GT(speed_for(20s), 0.8);
}

TEST_F(Paths, PartsThatAreOnlyOvertakenDoNotSlowThePace) {
  radio_.shape = {.mbit_s = 50, .queue = 10, .loss = 0.05, .jitter = 10ms};
  start({.frame_bytes = 400'000, .expiry = 1000ms});
  EXPECT_GT(speed_for(20s), 0.9);
}

TEST_F(Paths, LostPartsCostNoRoundTripsOnALongPath) {
  radio_.shape = {.mbit_s = 50, .loss = 0.05, .delay = 60ms};
  start({.frame_bytes = 500'000, .expiry = 1000ms});
  EXPECT_GT(speed_for(20s), 0.9);
}

// Heartbeats to the standby pass, in a queue of their own.
TEST_F(Paths, RobotsDoNotFloodACrowdedRadioWithFairQueues) {
  radio_.shape = {.mbit_s = 2, .queue = 64, .order = kByTurns, .loss = 0.05, .delay = 25ms};
  start({.robots = 4, .frame_bytes = 20'800, .expiry = 1000ms, .slots = 16});
  rig::ShapedLink down(board_, {.loss = 0.05, .delay = 25ms});
  for (PluggedRelay& each : relays_) each.port.send_over(down);
  board_.run_for(5s);
  EXPECT_LT(mbit_s_for(20s), 2);
}

TEST_F(Paths, RobotsKeepTheirPaceOnARadioThatTheyMostlyFill) {
  radio_.shape = {.mbit_s = 2, .loss = 0.05, .delay = 50ms};
  start({.robots = 8, .frame_bytes = 6000, .expiry = 1000ms, .slots = 16});
  EXPECT_GT(speed_for(30s), 0.8);
}

// Three echoes in a row go missing by chance.
TEST_F(Paths, RandomLossOnTheRadioMovesNobody) {
  radio_.shape.loss = 0.1;
  start({.robots = 16, .frame_bytes = 500, .slots = 32});
  const auto epochs = [&] {
    int sum = 0;
    for (rig::TestRobot& robot : robots_) sum += static_cast<int>(robot.pilot().epoch());
    return sum;
  };
  board_.run_for(20s);
  const int before = epochs();
  board_.run_for(300s);
  EXPECT_EQ(epochs(), before);
}

// Heartbeats wait behind the robot's own frame, so only receipts show that its relay lives.
TEST_F(Paths, ASlowRadioWithFairQueuesMovesNobody) {
  start({.model = 250ms, .expiry = 1000ms});
  const Epoch before = epoch();
  radio_.shape = {.mbit_s = 0.25, .order = kByTurns};
  board_.run_for(100s);
  EXPECT_EQ(epoch(), before);
}

TEST_F(Paths, AnOutageIsNotTakenForAPathThatLosesFrames) {
  start({});
  const Epoch before = epoch();
  for (int outage = 0; outage < 10; ++outage) {
    radio_.shape.loss = 1;
    board_.run_for(500ms);
    radio_.shape.loss = 0;
    board_.run_for(1500ms);
    EXPECT_GT(speed_for(1s), 0.95);
  }
  EXPECT_EQ(epoch(), before);
}

TEST_F(Paths, RequestsReachAServerBehindAShortQueue) {
  to_server_.shape = {.mbit_s = 100, .queue = 100};
  start({.frame_bytes = 200'000});
  EXPECT_GT(speed_for(25s), 0.9);
}

class FullLinks : public Paths, public testing::WithParamInterface<Case> {};

TEST_P(FullLinks, ToAServerAreSentNoMoreThanTheyCarry) {
  to_server_.shape = GetParam().shape;
  start({.robots = 16, .frame_bytes = GetParam().bytes, .expiry = 1000ms, .slots = 32});
  board_.run_for(5s);
  EXPECT_GT(speed_for(10s), 0.6);
}

INSTANTIATE_TEST_SUITE_P(
    Over, FullLinks,
    testing::Values(Case{"AShortQueue", {.mbit_s = 5, .queue = 30, .delay = 10ms}, 18'000},
                    Case{"Wmm", {.mbit_s = 10, .queue = 1000, .order = kSmallFirst}, 40'000}),
    name_of);

TEST_F(Paths, ABusyLinkToAServerKeepsItsRateWhenItsPathGrowsLonger) {
  to_server_.shape = {.mbit_s = 100, .queue = 30, .delay = 10ms};
  start({.robots = 8, .frame_bytes = 60'000, .expiry = 1000ms, .slots = 32});
  to_server_.shape.delay = 90ms;
  board_.run_for(10s);
  EXPECT_GT(speed_for(10s), 0.9);
}

// The idle standby's path seems the better, until the robots get there.
TEST_F(Paths, AFleetThatFillsEachRelaysPathToTheServerDoesNotMoveBackAndForth) {
  to_server_.shape = {.mbit_s = 2, .queue = 1000, .order = kByTurns};
  start({.robots = 16, .frame_bytes = 30'000, .expiry = 1000ms, .slots = 32});
  std::vector<int> before;
  before.reserve(robots_.size());
  for (rig::TestRobot& robot : robots_) before.push_back(static_cast<int>(robot.pilot().epoch()));
  board_.run_for(40s);
  for (std::size_t i = 0; i < robots_.size(); ++i) {
    EXPECT_LE(static_cast<int>(robots_[i].pilot().epoch()), before[i] + 1);
  }
}

TEST_F(Paths, FramesThatCannotReachTheServerInTimeCostOtherRobotsLittle) {
  to_server_.shape = {.mbit_s = 10, .queue = 200};
  start({.robots = 4, .frame_bytes = 8000, .model = 100ms});
  robots_[0].frame_bytes = 480'000;
  board_.run_for(10s);
  EXPECT_GT(speed_for(15s), 0.8 * 3 / 4);
  EXPECT_GT(speed_for(60s), 0.9 * 3 / 4);
  robots_[0].frame_bytes = 8000;
  board_.run_for(5s);
  EXPECT_GT(speed_for(5s), 0.9);
}

TEST_F(Paths, RequestsThatWereHeldPastTheirUseStartNoCall) {
  start({.frame_bytes = 500});
  const std::uint64_t cancelled = server_->server.view().cancelled;
  for (int spell = 0; spell < 10; ++spell) {
    to_server_.shape.delay = 600ms;
    board_.run_for(140ms);
    to_server_.shape.delay = 0ms;
    board_.run_for(1500ms);
  }
  EXPECT_GT(server_->server.view().cancelled, cancelled);
  EXPECT_TRUE(std::ranges::is_sorted(server_->frames));
  EXPECT_GT(speed_for(2s), 0.9);
}

class Batches : public Paths, public testing::WithParamInterface<Case> {};

TEST_P(Batches, FormOnTheWayToTheServer) {
  to_server_.shape = GetParam().shape;
  start({.robots = 8, .frame_bytes = GetParam().bytes, .model = 120ms, .slots = 1, .max_batch = 8});
  board_.run_for(8s);
  EXPECT_GT(speed_for(8s), 0.85);
}

INSTANTIATE_TEST_SUITE_P(Over, Batches,
                         testing::Values(Case{"ASlowLink", {.mbit_s = 100}, 50'000},
                                         Case{"AShortQueue", {.mbit_s = 100, .queue = 60}, 24'000},
                                         Case{"AReorderingLink", {.jitter = 1ms}, 5000}),
                         name_of);

}  // namespace
}  // namespace leash
