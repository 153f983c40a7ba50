// Servers whose models share one GPU by time slices, so that calls which overlap slow each other.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <list>
#include <optional>

#include "base/time.h"
#include "relay/relay.h"
#include "rig/steady_output.h"
#include "rig/test_robot.h"
#include "server/server.h"

namespace leash::relay {
namespace {

class SlicedGpu {
 public:
  class Slice final : public server::Model {
   public:
    explicit Slice(SlicedGpu& gpu) : gpu_(gpu) {}
    server::ModelListener* listener = nullptr;

   private:
    void open(Instant /*now*/, server::ModelListener& its) override { listener = &its; }
    void cancel(Instant /*now*/, server::CallId /*call*/) override {}
    void start(Instant /*now*/, const server::ModelCall& call) override {
      gpu_.running_.push_back({listener, call.id, gpu_.call_});
    }

    SlicedGpu& gpu_;
  };

  SlicedGpu(rig::Switchboard& board, Duration call) : board_(board), call_(call) { work(); }

  bool is_shared = true;  // Otherwise each slice has a GPU of its own.

 private:
  struct Running {
    server::ModelListener* listener;
    server::CallId id;
    Duration left;
  };

  void work() {
    board_.after(2ms, [this] { work(); });
    for (Running& call : running_)
      call.left -= Duration(2ms) / (is_shared ? std::ssize(running_) : 1);
    const auto ended = std::ranges::find_if(running_, [](auto& call) { return call.left <= 0s; });
    if (ended == running_.end()) return;
    const Running call = *ended;
    running_.erase(ended);
    call.listener->on_model_done(board_.now(), call.id, {rig::straight_ahead()});
  }

  rig::Switchboard& board_;
  Duration call_;
  std::list<Running> running_;
};

class SlicedFleet {
 public:
  SlicedFleet(Duration call, int seed) : gpu(board_, call) {
    rig::Port& port = board_.add("a", wire::Role::kRelay);
    port.plug(relay_.emplace(board_.now(), Options{.name = "a", .address = "a"}, port, seed));
    for (int i = 0; i < 8; ++i) {
      rig::TestRobot& robot = robots_.emplace_back(board_, fmt::format("r{}", i), guard::Limits{},
                                                   std::vector<std::string>{"a"});
      robot.frame_period = 66'000us + 100us * i;
      robot.pilot().set_instruction(board_.now(), "go");
      board_.run_for(7ms + 3ms * seed);
    }
  }

  ~SlicedFleet() {
    for (rig::TestRobot& robot : robots_) EXPECT_THAT(robot.broken_promises(), testing::IsEmpty());
  }

  void add_servers(int count) {
    while (count-- > 0) {
      const server::Options options{fmt::format("s{}", servers_.size()), {"a"}};
      rig::Port& port = board_.add(options.name, wire::Role::kServer);
      SlicedGpu::Slice& slice = slices_.emplace_back(gpu);
      port.plug(servers_.emplace_back(board_.now(), options, port, slice, servers_.size()));
      slice.listener->on_model_ready(board_.now(), "v1");
    }
  }

  // The fleet's metres each second, over the next `time`.
  double pace(Duration time) {
    const auto driven_m = [&] {
      double sum = 0;
      for (rig::TestRobot& robot : robots_)
        sum += static_cast<double>(robot.pilot().tally().driven_um) / 1e6;
      return sum;
    };
    const double before = driven_m();
    board_.run_for(time);
    return (driven_m() - before) / to_seconds(time);
  }

 private:
  rig::Switchboard board_;
  std::optional<Relay> relay_;
  std::deque<SlicedGpu::Slice> slices_;
  std::deque<server::Server> servers_;
  std::deque<rig::TestRobot> robots_;

 public:
  SlicedGpu gpu;
};

// From 20 to 60 s after the others join the first server.
double share_of_pace_with(int servers, Duration call, int seed) {
  SlicedFleet fleet(call, seed);
  fleet.add_servers(1);
  fleet.pace(5s);
  const double with_one = fleet.pace(10s);
  EXPECT_GT(with_one, 0.5);
  fleet.add_servers(servers - 1);
  fleet.pace(20s);
  return fleet.pace(40s) / with_one;
}

TEST(SharedGpu, ThatIsJammedDrivesAFleetNearlyAsFarAsBehindOneServer) {
  for (const auto& [servers, call] : {std::pair(6, 120ms), {3, 200ms}, {12, 70ms}})
    EXPECT_GT(share_of_pace_with(servers, call, servers), 0.7) << servers;
}

// Two or three of the servers stay in use, and their calls are slow but in time.
TEST(SharedGpu, DISABLED_ThatIsNotQuiteJammedDoesSoToo) {
  EXPECT_GT(share_of_pace_with(4, 150ms, 4), 0.7);
  EXPECT_GT(share_of_pace_with(3, 100ms, 3), 0.7);
}

TEST(SharedGpu, LeavesNoServerAtRestOnceEachHasAGpuOfItsOwn) {
  SlicedFleet fleet(120ms, 1);
  fleet.add_servers(6);
  fleet.pace(30s);
  const double shared = fleet.pace(10s);
  fleet.gpu.is_shared = false;
  fleet.pace(45s);
  EXPECT_GT(fleet.pace(20s), std::max(7.0, 2 * shared));
}

}  // namespace
}  // namespace leash::relay
