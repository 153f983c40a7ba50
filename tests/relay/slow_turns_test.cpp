// Robots that cannot soon make a metre, beside others, on a pool that holds one turn.
#include <gtest/gtest.h>

#include <deque>

#include "relay/relay.h"
#include "rig/test_robot.h"
#include "rig/test_server.h"

namespace leash::relay {
namespace {

class SlowTurns : public testing::Test {
 protected:
  SlowTurns() {
    port_.plug(relay_);
    host_.latency = 200ms;
    host_.output = [this](std::uint64_t) {
      const std::string& order = host_.last_seen.instruction();
      return rig::straight_ahead(order == "stay" ? 0 : order == "creep" ? 0.02F : 1);
    };
    host_.warm_up();
  }

  rig::TestRobot& add_robot(const char* order, const guard::Limits& limits = {}) {
    rig::TestRobot& robot = robots_.emplace_back(board_, fmt::format("r{}", robots_.size()), limits,
                                                 std::vector<std::string>{"a"});
    robot.frame_period = 66'667us;
    robot.pilot().set_instruction(board_.now(), order);
    board_.run_for(2s);
    return robot;
  }

  // In the next three minutes.
  int longest_stand_s(rig::TestRobot& robot) {
    int longest = 0;
    for (int second = 0, stood = 0; second < 180; ++second) {
      const auto before = robot.pilot().tally().driven_um;
      board_.run_for(1s);
      stood = robot.pilot().tally().driven_um == before ? stood + 1 : 0;
      longest = std::max(longest, stood);
    }
    return longest;
  }

  rig::Switchboard board_;
  rig::Port& port_ = board_.add("a", wire::Role::kRelay);
  Relay relay_{board_.now(), Options{.name = "a", .address = "a", .relays = {"a"}}, port_, 1};
  rig::TestServer host_{board_, server::Options{"s", {"a"}}};
  std::deque<rig::TestRobot> robots_;
};

TEST_F(SlowTurns, RobotsThatAreToldToStayHoldNobodyUpAndDriveOnceToldToGo) {
  rig::TestRobot& first = add_robot("stay");
  add_robot("stay");
  add_robot("go");
  EXPECT_LE(longest_stand_s(add_robot("go")), 17);
  host_.output = [](std::uint64_t) { return rig::straight_ahead(); };
  EXPECT_LE(longest_stand_s(first), 17);
}

TEST_F(SlowTurns, ARobotThatMayOnlyCreepHoldsNobodyUp) {
  guard::Limits slow;
  slow.linear.max_per_s = 20'000;
  rig::TestRobot& creeper = add_robot("creep", slow);
  EXPECT_LE(longest_stand_s(add_robot("go")), 15);
  EXPECT_GT(creeper.pilot().tally().driven_um, 1'000'000);
}

TEST_F(SlowTurns, NorDoesOneThatIsOnlyToldTo) {
  rig::TestRobot& creeper = add_robot("creep");
  add_robot("creep");
  EXPECT_LE(longest_stand_s(add_robot("go")), 15);
  EXPECT_GT(creeper.pilot().tally().driven_um, 500'000);
}

TEST_F(SlowTurns, NorDoOnesThatWouldTakeLongerThanATurnToTurnRound) {
  guard::Limits slow;
  slow.angular.max_per_s = 400'000;
  rig::TestRobot& creeper = add_robot("creep", slow);
  add_robot("creep", slow);
  add_robot("go");
  EXPECT_LE(longest_stand_s(add_robot("go")), 17);
  EXPECT_GT(creeper.pilot().tally().driven_um, 500'000);
}

}  // namespace
}  // namespace leash::relay
