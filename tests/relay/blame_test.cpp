// Whose fault a failed call is, and how soon that is forgotten once it has been mended.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <ranges>
#include <string>
#include <utility>

#include "relay/relay.h"
#include "rig/test_robot.h"
#include "rig/test_server.h"

namespace leash::relay {
namespace {

using server::Failure;
using server::RowOutput;

RowOutput plan_of(const std::string& version, float speed = 1) {
  wire::ModelOutput output = rig::straight_ahead(speed);
  output.mutable_version()->set_name(version);
  return output;
}

RowOutput rejection() { return tl::unexpected(Failure({"no such aisle"}, Failure::kRejected)); }

class Blame : public testing::Test {
 protected:
  Blame() {
    for (const char* name : {"a", "b", "c"}) {
      rig::Port& port = board_.add(name, wire::Role::kRelay);
      port.plug(relays_.emplace_back(
          board_.now(), Options{.name = name, .address = name, .relays = {"a"}}, port, 1));
    }
  }

  void TearDown() override {
    for (rig::TestRobot& robot : robots_) EXPECT_THAT(robot.broken_promises(), testing::IsEmpty());
  }

  // Each rejects the order "nonsense". Those of v2 give `v2_` for any other.
  void add_servers(int count, const std::string& version, int slots, int rows = 1) {
    while (count-- > 0) {
      server::Options options{fmt::format("s{}", servers_.size()), {"a"}};
      options.slots = slots;
      options.max_batch = rows;
      rig::TestServer& host = servers_.emplace_back(board_, options);
      host.output = [this, &host, version, rows](std::uint64_t frame) {
        if (host.last_seen.instruction() == "nonsense") return rejection();
        // Only plans that differ can show the order of a batch.
        if (rows > 1) return plan_of(version, 1 - static_cast<float>(frame % 16) / 64);
        return version == "v2" ? v2_ : plan_of(version);
      };
      host.warm_up(version);
    }
  }

  void add_robots(int count, const robot::Pin& pin = {}) {
    while (count-- > 0) {
      rig::TestRobot& robot = robots_.emplace_back(board_, fmt::format("r{}", robots_.size()),
                                                   guard::Limits{.expire_after = expiry_},
                                                   std::vector<std::string>{"a"});
      robot.frame_period = 66'667us;
      robot.pilot().set_pin(board_.now(), pin);
      robot.pilot().set_instruction(board_.now(), "go");
      board_.run_for(7ms);
    }
  }

  // The share of the next `time` for which plans drive the robots from the `first` on.
  double fresh_share(Duration time, std::size_t first = 0) {
    const auto ticks = [&] {
      double sum = 0;
      for (std::size_t i = first; i < robots_.size(); ++i) {
        sum += static_cast<double>(robots_[i].pilot().tally().fresh_ticks);
      }
      return sum / static_cast<double>(robots_.size() - first);
    };
    const double before = ticks();
    board_.run_for(time);
    return (ticks() - before) / static_cast<double>(time / kTickPeriod);
  }

  [[nodiscard]] View view() const { return relays_[0].view(board_.now()); }

  [[nodiscard]] RobotView view_of(const std::string& name) const {
    const View all = view();
    const auto found = std::ranges::find(all.robots, name, &RobotView::name);
    return found == all.robots.end() ? throw std::out_of_range(name) : *found;
  }

  log::Hindrance::Reason logged_hindrance(std::size_t index, Instant at) const {
    const rig::TestRobot& robot = robots_[index];
    log::Hindrance::Reason last = log::Hindrance::NONE;
    for (const log::Batch& batch : robot.synced) {
      for (const log::Record& record : batch.records()) {
        if (record.has_hindrance() && robot.grid.start_of(Tick{record.tick()}) <= at)
          last = record.hindrance().reason();
      }
    }
    return last;
  }

  void expect_in_line_within_a_second() {
    const auto before = robots_[0].pilot().tally().driven_um;
    board_.run_for(1s);
    const Instant then = board_.now();
    EXPECT_THAT(view_of("r0").cause, testing::AnyOf(wire::NO_CAUSE, wire::NO_TURN));
    board_.run_for(5s);
    EXPECT_THAT(logged_hindrance(0, then),
                testing::AnyOf(log::Hindrance::NONE, log::Hindrance::NO_TURN));
    EXPECT_GT(robots_[0].pilot().tally().driven_um, before);
  }

  rig::Switchboard board_;
  Duration expiry_ = 1500ms;
  RowOutput v2_ = plan_of("v2");
  std::deque<Relay> relays_;
  std::deque<rig::TestServer> servers_;
  std::deque<rig::TestRobot> robots_;
};

class BrokenPin : public Blame, public testing::WithParamInterface<RowOutput> {};

TEST_P(BrokenPin, LeavesItsRobotsToTheirFallbackUntilItIsMended) {
  add_servers(4, "v1", 4);
  add_servers(2, "v2", 4);
  v2_ = GetParam();
  add_robots(12, {"v2", "v1"});
  const auto on_fallback = [&] {
    return std::ranges::count(view().robots, true, &RobotView::on_fallback);
  };
  // At first it has never worked, and then it has.
  for (const Duration broken_for : {20s, 200s}) {
    v2_ = GetParam();
    board_.run_for(5s);
    EXPECT_GT(fresh_share(broken_for), 0.97);
    EXPECT_EQ(on_fallback(), 12) << broken_for / 1s;

    v2_ = plan_of("v2");
    board_.run_for(7s);
    EXPECT_EQ(on_fallback(), 0) << broken_for / 1s;
    EXPECT_GT(fresh_share(5s), 0.9);
  }
}

INSTANTIATE_TEST_SUITE_P(ThatFailsRejectsOrSpeeds, BrokenPin,
                         testing::Values(RowOutput(fail("out of memory")), rejection(),
                                         plan_of("v2", 9)),
                         [](const auto& test) { return std::to_string(test.index); });

TEST_F(Blame, ARejectedOrderCostsNeitherNeighboursNorServers) {
  add_servers(2, "v1", 2);
  add_robots(22);
  for (int i = 0; i < 3; ++i) robots_[i].pilot().set_instruction(board_.now(), "");
  board_.run_for(20s);
  const double without = fresh_share(60s, 3);
  EXPECT_GT(without, 0.3);

  for (int i = 0; i < 3; ++i) robots_[i].pilot().set_instruction(board_.now(), "nonsense");
  double with = 0;
  for (int look = 0; look < 600; ++look) {
    with += fresh_share(100ms, 3) / 600;
    for (const ServerView& server : view().servers) ASSERT_EQ(server.health, ServerHealth::kWell);
  }
  EXPECT_GT(with, 0.95 * without);
  for (int i = 0; i < 3; ++i)
    EXPECT_EQ(logged_hindrance(i, board_.now()), log::Hindrance::MODEL_FAILS);
  EXPECT_EQ(view_of("r0").reason, "no such aisle");
}

TEST_F(Blame, ARobotWhoseFramesLeaveNoTimeMakesNoServerSlow) {
  expiry_ = 500ms;
  add_servers(2, "v1", 4);
  for (rig::TestServer& host : servers_) host.latency = 100ms;
  add_robots(1);
  for (const Duration lag : {390ms, 420ms, 460ms}) {
    robots_[0].frame_period = 0s;
    const auto before = robots_[0].pilot().tally().driven_um;
    int unwell = 0;
    for (int frame = 0; frame < 400; ++frame) {
      robots_[0].show_frame(frame < 100 ? 0s : lag);
      board_.run_for(66'667us);
      for (const ServerView& server : view().servers)
        unwell += server.health > ServerHealth::kCold ? 1 : 0;
    }
    EXPECT_EQ(unwell, 0) << lag / 1ms;
    EXPECT_GT(robots_[0].pilot().tally().driven_um, before);
  }
}

struct HardFrames {
  int slow = 0;  // Robots.
  int sound = 0;
  int servers = 0;
  int slots = 0;
  bool can_cancel = true;
};

class SlowForTheModel : public Blame, public testing::WithParamInterface<HardFrames> {};

TEST_P(SlowForTheModel, CostTheOtherRobotsLittleAndDriveOnceMended) {
  const auto [slow, sound, servers, slots, can_cancel] = GetParam();
  expiry_ = 500ms;
  add_servers(servers, "v1", slots);
  Duration search_takes = 80ms;
  for (rig::TestServer& host : servers_) {
    host.can_cancel = can_cancel;
    host.output = [&](std::uint64_t) {
      host.latency = host.last_seen.instruction() == "search" ? search_takes : 80ms;
      return plan_of("v1");
    };
  }
  add_robots(slow + sound);
  for (int i = 0; i < slow; ++i) robots_[i].pilot().set_instruction(board_.now(), "search");
  board_.run_for(8s);
  search_takes = 600ms;
  EXPECT_GT(fresh_share(10s, slow), 0.8);
  EXPECT_GT(fresh_share(60s, slow), 0.95);
  for (const ServerView& server : view().servers) EXPECT_EQ(server.health, ServerHealth::kWell);
  search_takes = 80ms;
  board_.run_for(5s);
  EXPECT_GT(fresh_share(10s), 0.9);
}

INSTANTIATE_TEST_SUITE_P(RobotsWhoseFramesAre, SlowForTheModel,
                         testing::Values(HardFrames{2, 2, 1, 6}, HardFrames{1, 1, 1, 3},
                                         HardFrames{2, 4, 6, 1}, HardFrames{2, 2, 2, 3},
                                         HardFrames{2, 2, 1, 6, false},
                                         HardFrames{1, 1, 1, 3, false},
                                         HardFrames{2, 2, 2, 3, false}, HardFrames{3, 1, 1, 8},
                                         HardFrames{5, 1, 1, 8, false}),
                         [](const auto& test) { return std::to_string(test.index); });

INSTANTIATE_TEST_SUITE_P(DISABLED_MostRobotsFramesAre, SlowForTheModel,
                         testing::Values(HardFrames{5, 1, 1, 8}));

TEST_F(Blame, ARejectedFrameIsKeptOutOfBatchesAndItsRobotIsBatchedOnceMended) {
  add_servers(2, "v1", 1, 8);
  add_robots(30);
  board_.run_for(20s);
  robots_[0].pilot().set_instruction(board_.now(), "nonsense");
  board_.run_for(20s);
  ASSERT_EQ(view_of("r0").cause, wire::MODEL_FAILS);
  robots_[0].pilot().set_instruction(board_.now(), "go");
  board_.run_for(5s);
  const auto before = robots_[0].pilot().tally().fresh_ticks;
  const double others = fresh_share(60s, 1);
  EXPECT_GT(others, 0.4) << "more than single calls give";
  EXPECT_GT(robots_[0].pilot().tally().fresh_ticks - before, 0.8 * others * (60s / kTickPeriod));
}

TEST_F(Blame, ARobotIsInLineOnceItsOrderIsCorrected) {
  add_servers(2, "v1", 1);
  add_robots(8);
  robots_[0].pilot().set_instruction(board_.now(), "nonsense");
  board_.run_for(50s);
  ASSERT_EQ(logged_hindrance(0, board_.now()), log::Hindrance::MODEL_FAILS);
  robots_[0].pilot().set_instruction(board_.now(), "go");
  expect_in_line_within_a_second();
}

TEST_F(Blame, ARobotIsInLineOnceItsPinIsRolledBack) {
  add_servers(2, "v1", 1);
  add_servers(1, "v2", 1);
  v2_ = plan_of("v2", 9);
  add_robots(1, {"v2", ""});
  add_robots(7, {"v1", ""});
  board_.run_for(50s);
  ASSERT_EQ(logged_hindrance(0, board_.now()), log::Hindrance::OVER_LIMITS);
  robots_[0].pilot().set_pin(board_.now(), {"v1", ""});
  expect_in_line_within_a_second();
}

TEST_F(Blame, ARobotThatWasRejectedIsSoonTriedOnTheTierThatHasRoom) {
  add_servers(1, "v1", 1);
  servers_[0].latency = 150ms;
  add_servers(4, "v1", 8);
  add_robots(12);
  board_.run_for(8s);
  add_robots(1);
  robots_.back().pilot().set_instruction(board_.now(), "nonsense");
  board_.run_for(8s);
  ASSERT_EQ(view_of("r12").cause, wire::MODEL_FAILS);
  for (rig::TestServer& host : servers_) host.output = [](std::uint64_t) { return plan_of("v1"); };
  board_.run_for(2500ms);
  EXPECT_GT(fresh_share(2s, 12), 0.9);
}

TEST_F(Blame, TheTrialsOfManyFailingRobotsLeaveASoundOneItsSlots) {
  add_servers(1, "v1", 4);
  servers_[0].latency = 200ms;
  add_robots(41);
  for (rig::TestRobot& robot : robots_ | std::views::take(40)) {
    robot.pilot().set_instruction(board_.now(), "nonsense");
  }
  board_.run_for(40s);
  const auto before_um = robots_.back().pilot().tally().driven_um;
  board_.run_for(30s);
  EXPECT_GT(robots_.back().pilot().tally().driven_um - before_um, 25'000'000);
}

TEST_F(Blame, ATrialThatGotNoSlotIsMadeUp) {
  add_servers(1, "v1", 1);
  int trials = 0;
  servers_[0].latency = 380ms;
  servers_[0].output = [&](std::uint64_t) {
    if (servers_[0].last_seen.instruction() != "nonsense") return plan_of("v1");
    ++trials;
    return rejection();
  };
  add_robots(4);
  robots_[0].pilot().set_instruction(board_.now(), "nonsense");
  board_.run_for(40s);
  trials = 0;
  EXPECT_GT(fresh_share(300s, 1), 0.1);
  EXPECT_GE(trials, 19);
  EXPECT_LE(trials, 0.03 * 300 / 0.38 + 1) << "the budget";
}

TEST_F(Blame, ARobotThatOnlyABrokenServerFailedIsBackInLineOnceThatIsMended) {
  add_servers(1, "v1", 1);
  const auto is_first = [&] { return servers_[0].last_seen.instruction() == "first"; };
  servers_[0].output = [&](std::uint64_t) { return plan_of("v1", is_first() ? 9 : 1); };
  add_robots(1, {"v1", ""});
  add_robots(3);
  robots_[0].pilot().set_instruction(board_.now(), "first");
  board_.run_for(30s);
  ASSERT_TRUE(board_.run_until(is_first, 20s));
  board_.run_for(1s);
  add_servers(1, "v2", 1);
  servers_[0].output = [](std::uint64_t) { return plan_of("v1", 9); };
  board_.run_for(6s);
  ASSERT_EQ(view_of("r0").cause, wire::OVER_LIMITS);
  servers_[0].output = [](std::uint64_t) { return plan_of("v1"); };
  ASSERT_TRUE(board_.run_until(
      [&] {
        return std::ranges::count(view().servers, ServerHealth::kWrong, &ServerView::health) == 0;
      },
      5s));
  board_.run_for(500ms);
  EXPECT_THAT(view_of("r0").cause, testing::AnyOf(wire::NO_CAUSE, wire::NO_TURN));
}

TEST_F(Blame, ARobotThatFailsEverywhereAndAServerThatFailsEveryoneAreToldApartAndBothReturn) {
  add_servers(4, "v1", 4);
  bool robot_fails = true;
  bool server_fails = true;
  for (rig::TestServer& host : servers_) {
    host.output = [&, &host = host](std::uint64_t) {
      const bool fails = (server_fails && &host == &servers_.front()) ||
                         (robot_fails && host.last_seen.instruction() == "first");
      return plan_of("v1", fails ? 9 : 1);
    };
  }
  const auto wrong_servers = [&] {
    return std::ranges::count(view().servers, ServerHealth::kWrong, &ServerView::health);
  };
  add_robots(4);
  robots_[0].pilot().set_instruction(board_.now(), "first");
  board_.run_for(20s);
  EXPECT_GT(fresh_share(20s, 1), 0.95);
  EXPECT_EQ(view_of("r0").cause, wire::OVER_LIMITS);
  EXPECT_EQ(wrong_servers(), 1);
  robot_fails = false;
  board_.run_for(5s);
  EXPECT_GT(fresh_share(10s), 0.95);
  server_fails = false;
  EXPECT_TRUE(board_.run_until([&] { return wrong_servers() == 0; }, 15s));
}

TEST_F(Blame, ARobotWhoseCallsHoldTheirSlotsIsTriedRarely) {
  add_servers(2, "v1", 1);
  for (rig::TestServer& host : servers_) {
    host.can_cancel = false;
    host.output = [&host](std::uint64_t) {
      host.latency = host.last_seen.instruction() == "ponder" ? 2s : 100ms;
      return plan_of("v1");
    };
  }
  add_robots(12);
  board_.run_for(8s);
  robots_[0].pilot().set_instruction(board_.now(), "ponder");
  board_.run_for(4s);
  EXPECT_GT(fresh_share(40s, 1), 0.85);
}

TEST_F(Blame, ARobotSomeOfWhoseCallsHangLeavesTheRestTheirSlotsUntilItIsMended) {
  add_servers(6, "v1", 1);
  Random random(1);
  for (rig::TestServer& host : servers_) {
    host.can_cancel = false;
    host.output = [&](std::uint64_t) {
      host.latency = host.last_seen.instruction() == "ponder" && random.chance(0.3) ? 3s : 200ms;
      return plan_of("v1");
    };
  }
  expiry_ = 500ms;
  add_robots(5);
  board_.run_for(8s);
  robots_[0].pilot().set_instruction(board_.now(), "ponder");
  board_.run_for(15s);
  const auto driven = robots_[0].pilot().tally().driven_um;
  EXPECT_GT(fresh_share(100s, 1), 0.95);
  EXPECT_GT(robots_[0].pilot().tally().driven_um, driven + 5'000'000) << "it has its own share";
  ASSERT_TRUE(board_.run_until([&] { return view_of("r0").cause == wire::MODEL_FAILS; }, 20s));
  EXPECT_THAT(view_of("r0").reason, testing::HasSubstr("run on"));
  robots_[0].pilot().set_instruction(board_.now(), "go");
  board_.run_for(15s);
  EXPECT_GT(fresh_share(20s), 0.97);
}

TEST_F(Blame, ARobotSomeOfWhoseCallsHangCostsTheOtherNothingOnThreeSlots) {
  add_servers(3, "v1", 1);
  Random random(1);
  for (rig::TestServer& host : servers_) {
    host.can_cancel = false;
    host.output = [&](std::uint64_t) {
      host.latency = host.last_seen.instruction() == "ponder" && random.chance(0.3) ? 3s : 200ms;
      return plan_of("v1");
    };
  }
  expiry_ = 500ms;
  add_robots(2);
  board_.run_for(8s);
  const double usual = fresh_share(30s, 1);
  robots_[0].pilot().set_instruction(board_.now(), "ponder");
  board_.run_for(15s);
  EXPECT_GT(fresh_share(100s, 1), 0.95 * usual);
}

TEST_F(Blame, APauseOfTheModelIsNotHeldAgainstTheRobotsThatWereInTurn) {
  add_servers(1, "v1", 4);
  rig::TestServer& host = servers_[0];
  host.can_cancel = false;
  Instant resumes = Instant::min();
  host.output = [&](std::uint64_t) {
    host.latency = std::max(resumes, board_.now()) - board_.now() + 300ms;
    return plan_of("v1");
  };
  expiry_ = 500ms;
  add_robots(10);
  board_.run_for(30s);
  resumes = board_.now() + 9500ms;
  board_.run_for(12s);
  for (int look = 0; look < 10; ++look) {
    EXPECT_GT(fresh_share(1s), 0.1);
    EXPECT_EQ(std::ranges::count(view().robots, wire::MODEL_FAILS, &RobotView::cause), 0) << look;
  }
}

TEST_F(Blame, ARobotLeavesAPinThatHangsOnItsFramesAlone) {
  add_servers(1, "v1", 4);
  add_servers(2, "v2", 8);
  for (rig::TestServer& host : servers_ | std::views::drop(1)) {
    host.output = [&host](std::uint64_t) {
      host.latency = host.last_seen.instruction() == "ponder" ? 900ms : 100ms;
      return plan_of("v2");
    };
  }
  add_robots(2, {"v2", "v1"});
  board_.run_for(5s);
  robots_[1].pilot().set_instruction(board_.now(), "ponder");
  board_.run_for(6s);
  EXPECT_GT(fresh_share(30s), 0.95);
  EXPECT_FALSE(view_of("r0").on_fallback);
  EXPECT_TRUE(view_of("r1").on_fallback);
  EXPECT_EQ(view_of("r1").pin_cause, wire::TOO_LATE);
}

TEST_F(Blame, AServerThatRejectsWhatOthersAnswerIsCalledWrong) {
  add_servers(4, "v1", 2);
  add_robots(8);
  board_.run_for(5s);
  for (rig::TestServer& bad : servers_) {
    const auto sound = std::exchange(bad.output, [](std::uint64_t) { return rejection(); });
    board_.run_for(40s);
    for (const ServerView& server : view().servers) {
      EXPECT_EQ(server.health == ServerHealth::kWrong, server.name == bad.server.view().name);
    }
    EXPECT_GT(fresh_share(2s), 0.97);
    bad.output = sound;
  }
}

TEST_F(Blame, ATaskWithAGoalGoesToTheServersOfItsVersionThatTakeGoals) {
  expiry_ = 500ms;
  for (int i = 0; i < 4; ++i) {
    rig::TestServer& blind =
        servers_.emplace_back(board_, server::Options{.name = fmt::format("blind{}", i),
                                                      .relays = {"a"},
                                                      .tasks = wire::Offer::WITHOUT_GOAL});
    blind.latency = 200ms;
    blind.output = [&](std::uint64_t) {
      return blind.last_seen.goal().empty() ? plan_of("v1") : rejection();
    };
    blind.warm_up("v1");
  }
  add_robots(4);
  board_.run_for(5s);
  robots_[3].pilot().set_instruction(board_.now(), "go there", "a goal");
  EXPECT_LT(fresh_share(10s, 3), 0.1);
  EXPECT_EQ(view_of("r3").reason, "no such aisle");
  add_servers(1, "v1", 1);
  servers_.back().latency = 200ms;
  board_.run_for(5s);
  EXPECT_GT(fresh_share(20s, 3), 0.8);
  for (const ServerView& server : view().servers) EXPECT_EQ(server.health, ServerHealth::kWell);
}

TEST_F(Blame, ARobotGoesToTheServersOfItsVersionWhoseCamerasAndStateItHas) {
  expiry_ = 500ms;
  for (const server::Sensors& takes :
       {server::Sensors{.cameras = {"rear"}}, {.state_values = 10}}) {
    for (int i = 0; i < 2; ++i) {
      rig::TestServer& choosy = servers_.emplace_back(
          board_, server::Options{fmt::format("choosy{}", servers_.size()), {"a"}}, takes);
      choosy.latency = 200ms;
      // The instruction tells this model whose frames lack its input.
      choosy.output = [&](std::uint64_t) {
        return choosy.last_seen.instruction() == "go" ? plan_of("v1") : rejection();
      };
      choosy.warm_up("v1");
    }
  }
  add_robots(4);
  robots_[3].pilot().set_instruction(board_.now(), "go blind");
  EXPECT_LT(fresh_share(10s, 3), 0.1);
  add_servers(1, "v1", 1);
  servers_.back().latency = 200ms;
  board_.run_for(5s);
  EXPECT_GT(fresh_share(30s, 3), 0.8);
  for (const ServerView& server : view().servers) EXPECT_EQ(server.health, ServerHealth::kWell);
}

TEST_F(Blame, AServerIsNotBlamedForFramesThatLackTheCommittedSteps) {
  add_servers(1, "v1", 2);
  rig::TestServer& asker = servers_.emplace_back(
      board_, server::Options{.name = "asker", .relays = {"a"}, .slots = 2, .wants_running = true});
  asker.output = [&](std::uint64_t) {
    return asker.last_seen.has_running() ? plan_of("v2") : rejection();
  };
  asker.warm_up("v2");
  add_robots(4);
  for (int ms = 0; ms < 20'000; ++ms) {
    // They do not send what the relay asks for.
    for (rig::TestRobot& robot : robots_) robot.pilot().commitment().set_wanted(false);
    board_.run_for(1ms);
    if (ms % 100 != 0) continue;
    for (const ServerView& server : view().servers) ASSERT_NE(server.health, ServerHealth::kWrong);
  }
  EXPECT_GT(view().outcomes.at("v2").failed, 3);
  EXPECT_GT(view().outcomes.at("v1").planned, 50);
}

TEST_F(Blame, CallsThatDieWithTheirServerAreCountedAsUnanswered) {
  add_servers(1, "v1", 8);
  add_robots(12);
  board_.run_for(5s);
  ASSERT_EQ(view().outcomes.at("v1").unanswered, 0);
  ASSERT_TRUE(board_.run_until([&] { return servers_[0].running.size() > 1; }));
  const std::size_t running = servers_[0].running.size();
  servers_[0].port.unplug();
  servers_[0].running.clear();
  board_.run_for(6s);
  EXPECT_GE(view().outcomes.at("v1").unanswered, running);
  EXPECT_LE(view().outcomes.at("v1").unanswered, 8);
  EXPECT_EQ(view().outcomes.at("v1").failed, 0);
}

TEST_F(Blame, RobotsWhoseOrdersKeepChangingLeaveTheRestTheirShare) {
  add_servers(1, "v1", 1);
  add_robots(12);
  board_.run_for(20s);
  const double usual = fresh_share(120s, 4);
  EXPECT_GT(usual, 0.2);
  for (const auto change : {&robot::Pilot::set_instruction, &robot::Pilot::chain_instruction}) {
    double share = 0;
    for (int step = 0; step < 1000; ++step) {
      (robots_[step % 4].pilot().*change)(board_.now(), fmt::format("follow {}", step), "");
      share += fresh_share(120ms, 4) / 1000;
    }
    EXPECT_NEAR(share / usual, 1, 0.1);
  }
}

TEST_F(Blame, ARobotThatOftenParksKeepsItsPlaceInLine) {
  add_servers(1, "v1", 1);
  add_robots(24);
  const auto metres = [&](int robot) {
    return static_cast<double>(robots_[robot].pilot().tally().driven_um) / 1e6;
  };
  for (int round = 0; round < 30; ++round) {
    board_.run_for(4500ms);
    robots_[0].pilot().set_instruction(board_.now(), "");
    board_.run_for(1500ms);
    robots_[0].pilot().set_instruction(board_.now(), "go");
  }
  EXPECT_GT(metres(1), 10);
  EXPECT_GT(metres(0), 0.5 * metres(1));
  EXPECT_LT(metres(0), 1.1 * metres(1));
}

TEST_F(Blame, AQuickServerThatFailsHalfOfItsCallsIsLeftUntilItIsMended) {
  add_servers(4, "v1", 3);
  rig::TestServer& quick = servers_[0];
  quick.latency = 100ms;
  add_robots(8);
  board_.run_for(8s);
  Random random(1);
  quick.output = [&](std::uint64_t) { return random.chance(0.5) ? rejection() : plan_of("v1"); };
  const auto is_wrong = [&] {
    return std::ranges::count(view().servers, ServerHealth::kWrong, &ServerView::health) == 1;
  };
  board_.run_for(8s);
  int wrong = 0;
  for (int look = 0; look < 100; ++look) {
    EXPECT_GT(fresh_share(500ms), 0.9);
    wrong += is_wrong() ? 1 : 0;
  }
  EXPECT_GT(wrong, 85);
  quick.output = [](std::uint64_t) { return plan_of("v1"); };
  EXPECT_TRUE(board_.run_until([&] { return !is_wrong(); }, 10s));
}

TEST_F(Blame, ARobotLeavesAPinThatFailsHalfOfItsCallsUntilItIsMended) {
  add_servers(1, "v1", 4);
  add_servers(1, "v2", 4);
  add_robots(3, {"v2", "v1"});
  board_.run_for(5s);
  Random random(1);
  servers_[1].output = [&](std::uint64_t) { return plan_of("v2", random.chance(0.5) ? 9 : 1); };
  board_.run_for(10s);
  int on_fallback = 0;
  for (int look = 0; look < 100; ++look) {
    EXPECT_GT(fresh_share(500ms), 0.9);
    on_fallback += view_of("r0").on_fallback && view_of("r0").pin_cause != wire::TOO_LATE ? 1 : 0;
  }
  EXPECT_GT(on_fallback, 85);
  servers_[1].output = [](std::uint64_t) { return plan_of("v2"); };
  EXPECT_TRUE(board_.run_until([&] { return !view_of("r0").on_fallback; }, 15s));
}

}  // namespace
}  // namespace leash::relay
