// One robot's task crashes or hangs any model that is given it.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <numeric>
#include <ranges>
#include <set>
#include <string>

#include "base/random.h"
#include "base/time.h"
#include "relay/relay.h"
#include "relay/robots/strikes.h"
#include "rig/steady_output.h"
#include "rig/test_robot.h"
#include "server/server.h"

namespace leash::relay {
namespace {

using testing::HasSubstr;

// It runs the calls that it is given side by side, and cannot cancel one.
class FrailGpu final : public server::Model {
 public:
  FrailGpu(rig::Switchboard& board, Duration first_row) : board_(board), first_row_(first_row) {}

  void load() { listener_->on_model_ready(board_.now(), "v1"); }
  void crash(Duration down_for) {
    if (std::exchange(is_down_, true)) return;
    listener_->on_model_lost(board_.now());
    server::Failure failure({"the connection was lost"});
    failure.lost = true;
    for (const auto& [id, rows] : std::exchange(running_, {}))
      listener_->on_model_done(board_.now(), id, {rows, tl::unexpected(failure)});
    board_.after(down_for, [this] {
      is_down_ = false;
      load();
    });
  }
  [[nodiscard]] bool is_at_work() const { return !running_.empty(); }

  int bad_calls = 0;
  Duration stall{};  // Of every call.
  std::string hangs_on = "hang";
  std::string crashes_for = "nobody";
  Duration loads_in = 15s;  // After a call has crashed it.

 private:
  void open(Instant /*now*/, server::ModelListener& its) override { listener_ = &its; }
  void cancel(Instant /*now*/, server::CallId /*call*/) override {}
  int stated_width() override { return 8; }

  void start(Instant /*now*/, const server::ModelCall& call) override {
    server::ModelOutputs outputs;
    std::set<std::string> tasks;
    for (const server::ModelRow& row : call.rows) {
      const std::string& task = *tasks.insert(row.observation.instruction()).first;
      Random random(stable_hash(row.observation.images(0) + task));
      outputs.emplace_back(rig::straight_ahead(static_cast<float>(random.uniform(0.8, 1))));
    }
    const bool hangs = tasks.contains(hangs_on);
    const bool crashes = std::ranges::any_of(call.rows, [&](const server::ModelRow& row) {
      return row.robot == crashes_for || row.observation.instruction().starts_with("crash");
    });
    bad_calls += hangs || crashes ? 1 : 0;
    running_[call.id] = outputs.size();
    const Duration takes = hangs ? 3s : stall + first_row_ * (3 + std::ssize(outputs)) / 4;
    board_.after(takes, [=, this, id = call.id] {
      if (crashes && running_.contains(id)) return crash(loads_in);
      if (running_.erase(id) > 0) listener_->on_model_done(board_.now(), id, outputs);
    });
  }

  rig::Switchboard& board_;
  Duration first_row_;
  server::ModelListener* listener_ = nullptr;
  std::map<server::CallId, std::size_t> running_;  // With their numbers of rows.
  bool is_down_ = false;
};

struct Layout {
  std::string name;
  int servers = 6;
  int gpus = 1;  // Of each.
  int max_batch = 1;
  int robots = 4;
  int slots = 1;
};

class FrailFleet {
 public:
  explicit FrailFleet(const Layout& layout, int seed = 0) {
    for (const char* name : {"a", "b"}) {
      rig::Port& port = *ports_.emplace_back(&board.add(name, wire::Role::kRelay));
      port.plug(relays_.emplace_back(
          board.now(), Options{.name = name, .address = name, .relays = {"a"}}, port, seed));
    }
    for (int i = 0; i < layout.servers; ++i) {
      std::vector<server::Model*> models(layout.gpus);
      for (server::Model*& model : models) model = &gpus.emplace_back(board, 45ms);
      const server::Options options{.name = fmt::format("s{}", i),
                                    .relays = {"a"},
                                    .slots = layout.slots,
                                    .max_batch = layout.max_batch};
      rig::Port& port = board.add(options.name, wire::Role::kServer);
      port.plug(servers_.emplace_back(board.now(), options, port, models, 100 * seed + i));
    }
    for (FrailGpu& gpu : gpus) gpu.load();
    for (int i = 0; i < layout.robots; ++i) {
      robots_.emplace_back(board, fmt::format("r{}", i), guard::Limits{},
                           std::vector<std::string>{"a"});
      robots_.back().frame_period = 66'000us + 100us * i;
      set_task(i, fmt::format("go to {}", i));
      board.run_for(7ms + 3ms * seed);
    }
    board.run_for(10s + 41ms * seed);
  }

  ~FrailFleet() {
    for (rig::TestRobot& robot : robots_) EXPECT_THAT(robot.broken_promises(), testing::IsEmpty());
  }

  void set_task(int robot, const std::string& task) {
    robots_[robot].pilot().set_instruction(board.now(), task);
  }

  // For each robot, the share of the next `time` for which plans drive it.
  std::vector<double> fresh_shares(Duration time) {
    const auto fresh_s = [](rig::TestRobot& robot) {
      return to_seconds(kTickPeriod * robot.pilot().tally().fresh_ticks);
    };
    std::vector<double> shares(robots_.size());
    std::ranges::transform(robots_, shares.begin(), fresh_s);
    board.run_for(time);
    for (std::size_t i = 0; i < shares.size(); ++i)
      shares[i] = (fresh_s(robots_[i]) - shares[i]) / to_seconds(time);
    return shares;
  }
  double least_fresh_share(Duration time, int first = 0) {
    return std::ranges::min(fresh_shares(time) | std::views::drop(first));
  }

  [[nodiscard]] int bad_calls() const {
    int calls = 0;
    for (const FrailGpu& gpu : gpus) calls += gpu.bad_calls;
    return calls;
  }

  // As the relay that last heard it has it.
  [[nodiscard]] RobotView view_of_first() const {
    RobotView last{.heard = Instant::min()};
    for (const Relay& relay : relays_) {
      for (const RobotView& robot : relay.view(board.now()).robots) {
        if (robot.name == "r0" && robot.heard > last.heard) last = robot;
      }
    }
    return last;
  }

  void kill_relay_of_first() {
    for (std::size_t i = 0; i < relays_.size(); ++i) {
      const View view = relays_[i].view(board.now());
      if (std::ranges::count(view.robots, "r0", &RobotView::name) > 0) return ports_[i]->unplug();
    }
    FAIL();
  }

  rig::Switchboard board;
  std::deque<FrailGpu> gpus;

 private:
  std::vector<rig::Port*> ports_;
  std::deque<Relay> relays_;
  std::deque<server::Server> servers_;
  std::deque<rig::TestRobot> robots_;
};

class BadTask : public testing::TestWithParam<Layout> {};

TEST_P(BadTask, StrikesTwoGpusAndIsNamedWhileTheOthersDriveOn) {
  for (int seed = 0; seed < (GetParam().robots > 8 ? 2 : 8); ++seed) {
    const std::string task = seed % 2 == 0 ? "crash" : "hang";
    SCOPED_TRACE(fmt::format("{} {}", task, seed));
    FrailFleet fleet(GetParam(), seed);
    fleet.set_task(0, task);
    const std::vector shares = fleet.fresh_shares(18s);
    EXPECT_GT(std::accumulate(shares.begin() + 1, shares.end(), 0.0) / (shares.size() - 1), 0.9);
    EXPECT_GT(*std::min_element(shares.begin() + 1, shares.end()), 0.75);
    EXPECT_EQ(fleet.bad_calls(), 2);
    EXPECT_EQ(fleet.view_of_first().cause, wire::MODEL_FAILS);
    EXPECT_THAT(fleet.view_of_first().reason, HasSubstr("its task is \"" + task));

    fleet.kill_relay_of_first();
    EXPECT_GT(fleet.least_fresh_share(8s, 1), 0.7);
    EXPECT_EQ(fleet.bad_calls(), 2);

    fleet.set_task(0, "go home");
    fleet.board.run_for(1s);
    EXPECT_GT(fleet.least_fresh_share(2s), 0.8);
  }
}

TEST_P(BadTask, IsNotSeenInRobotsWhoseGpusFailOfOtherCauses) {
  FrailFleet fleet(GetParam());
  const auto expect_all_to_drive = [&](const char* after) {
    fleet.board.run_for(2500ms);
    EXPECT_GT(fleet.least_fresh_share(2s), 0.7) << after;
  };
  for (FrailGpu& gpu : fleet.gpus) gpu.stall = 2s;
  fleet.board.run_for(5s);
  for (FrailGpu& gpu : fleet.gpus) gpu.stall = 0s;
  fleet.board.run_for(3s);
  expect_all_to_drive("all GPUs hung");
  for (FrailGpu& gpu : fleet.gpus) gpu.crash(1s);
  expect_all_to_drive("all crashed");
  // Each GPU dies of whatever it is given.
  for (int step = 0; step < 500; ++step) {
    fleet.board.run_for(10ms);
    for (FrailGpu& gpu : fleet.gpus) gpu.is_at_work() ? gpu.crash(500ms) : void();
  }
  expect_all_to_drive("all crashed again and again");
}

INSTANTIATE_TEST_SUITE_P(Strikes, BadTask,
                         testing::Values(Layout{"LoneGpus"}, Layout{"Batching", 6, 1, 5, 24},
                                         Layout{"WholeSlots", 2, 3}, Layout{"QuietPod", 1, 6, 5},
                                         Layout{"Pods", 2, 3, 5, 24},
                                         Layout{"WideModels", 4, 1, 1, 8, 3}),
                         [](const auto& one) { return one.param.name; });

TEST(Strikes, BarARobotForLongerEachTime) {
  FrailFleet fleet({});
  fleet.set_task(0, "crash");
  fleet.board.run_for(110s);
  EXPECT_EQ(fleet.bad_calls(), 2);
  fleet.board.run_for(20s);
  EXPECT_EQ(fleet.bad_calls(), 3);
  EXPECT_GT(fleet.least_fresh_share(150s, 1), 0.97);
  EXPECT_EQ(fleet.bad_calls(), 3);
}

// Each GPU is down for 15 s. The second bar waits four times as long, and the third sixteen.
TEST(Strikes, LetAStreamOfBadTasksTakeGpusEverMoreRarely) {
  FrailFleet fleet({});
  double least_share = 1;
  for (int task = 0; task < 30; ++task) {
    fleet.set_task(0, fmt::format("crash {}", task));
    least_share = std::min(least_share, fleet.least_fresh_share(5s, 1));
    EXPECT_LE(fleet.bad_calls(), task < 6 ? 3 : 4) << task;
  }
  EXPECT_GT(least_share, 0.9);
}

TEST_P(BadTask, ThatComesTwiceDoesNotOutlastASoundOne) {
  FrailFleet fleet(GetParam());
  for (FrailGpu& gpu : fleet.gpus) gpu.loads_in = 2s;
  for (const std::string task : {"crash 1", "crash 2"}) {
    fleet.set_task(0, task);
    fleet.board.run_for(6s);
    EXPECT_THAT(fleet.view_of_first().reason, HasSubstr("for now; its task is \"" + task));
  }
  fleet.set_task(0, "go home");
  fleet.board.run_for(12s);
  EXPECT_GT(fleet.least_fresh_share(2s), 0.8);
  EXPECT_EQ(fleet.bad_calls(), 3);
}

// Models that are killed one after another can do the same to a sound task.
TEST_P(BadTask, ThatTheModelHadAnsweredIsTestedAgainOnceItsGpusAreBack) {
  for (const bool is_sound : {true, false}) {
    FrailFleet fleet(GetParam());
    for (FrailGpu& gpu : fleet.gpus) {
      gpu.crashes_for = "r0";
      gpu.loads_in = 5s;
    }
    fleet.board.run_for(4s);
    EXPECT_EQ(fleet.bad_calls(), 2);
    EXPECT_THAT(fleet.view_of_first().reason, HasSubstr("waits for their return"));

    for (FrailGpu& gpu : fleet.gpus) gpu.crashes_for = is_sound ? "nobody" : "r0";
    fleet.board.run_for(8s);
    EXPECT_GT(fleet.least_fresh_share(is_sound ? 2s : 10s, is_sound ? 0 : 1), 0.8);
    EXPECT_EQ(fleet.bad_calls(), is_sound ? 2 : 3);
  }
}

TEST(Strikes, ANewTaskLiftsAFirstBarThatIsInDoubt) {
  FrailFleet fleet({});
  for (FrailGpu& gpu : fleet.gpus) {
    gpu.crashes_for = "r0";
    gpu.loads_in = 10min;
  }
  fleet.board.run_for(4s);
  ASSERT_THAT(fleet.view_of_first().reason, HasSubstr("waits for their return"));

  for (FrailGpu& gpu : fleet.gpus) gpu.crashes_for = "nobody";
  fleet.set_task(0, "go home");
  fleet.board.run_for(4s);
  EXPECT_GT(fleet.least_fresh_share(2s), 0.8);
  EXPECT_EQ(fleet.bad_calls(), 2);
}

TEST(Strikes, BarEachOfSeveralRobotsThatAreGivenTheTask) {
  FrailFleet fleet({.servers = 2, .gpus = 6, .max_batch = 5, .robots = 24});
  for (int robot = 0; robot < 3; ++robot) fleet.set_task(robot, "crash");
  EXPECT_GT(fleet.least_fresh_share(20s, 3), 0.9);
  EXPECT_LE(fleet.bad_calls(), 6);
}

TEST(Strikes, BarATaskThatTheModelHasAnsweredAtItsThirdHangOnly) {
  FrailFleet fleet({});
  for (FrailGpu& gpu : fleet.gpus) gpu.hangs_on = "go to 0";
  EXPECT_GT(fleet.least_fresh_share(18s, 1), 0.75);
  EXPECT_EQ(fleet.bad_calls(), 3);
  EXPECT_THAT(fleet.view_of_first().reason, HasSubstr("its task is"));
}

// Or a robot that tries relay after relay would keep a strike for good.
TEST(Strikes, GoToOneMoreRelayOnlyUnlessTheRobotHasBeenBarred) {
  const auto handed_on = [](int bars) {
    wire::Ticket ticket;
    ticket.set_strikes(2);
    ticket.set_bars(bars);
    Strikes strikes;
    strikes.take_over(Instant(1h), ticket);
    strikes.describe(Instant(1h), ticket);
    return ticket.strikes();
  };
  EXPECT_EQ(handed_on(0), 0);
  EXPECT_EQ(handed_on(1), 2);
}

}  // namespace
}  // namespace leash::relay
