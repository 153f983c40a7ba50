// A fault that the equipment failed to make would let every run pass.
#include <gmock/gmock.h>

#include <set>

#include "fleet/small_fleet.h"
#include "io/disk/posix_disk.h"
#include "lab/run/demo.h"
#include "lab/run/hardware/bay.h"
#include "lab/run/machines.h"
#include "lab/run/process/child.h"
#include "lab/world/camera.h"

namespace leash::lab {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

RunClock clock_at(Duration time) { return {io::system_clock().now() - time}; }

TEST(FaultyClock, StepsOnlyTheWallClock) {
  const Scenario scenario =
      small_fleet("[[faults]]\nat_s = 0\nkind = 'clock_step'\ntarget = 'pickers:0'\nby_ms = 9e6");
  const RunClock run = clock_at(1s);
  const FaultyClock stepped(scenario, 0, run);
  const FaultyClock other(scenario, 1, run);
  EXPECT_EQ(std::chrono::round<std::chrono::minutes>(stepped.wall() - other.wall()), 150min);
  EXPECT_EQ(std::chrono::round<std::chrono::minutes>(stepped.now() - other.now()), 0min);
}

TEST(FaultyDisk, PowerLossSparesOnlyWhatWasSynced) {
  const Scenario scenario = small_fleet();
  const std::string unsynced_bytes(5000, 'u');
  std::set<std::string> tails;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    const log::rig::ScratchFolder dir;
    UnsyncedFiles unsynced;
    const auto disk =
        make_faulty(or_throw(io::open_disk(dir.path())), scenario, 0, clock_at(0s), unsynced);
    const auto file = or_throw(disk->create("log"));
    or_throw(file->append("synced"));
    or_throw(file->sync());
    or_throw(file->append(unsynced_bytes));
    Random random(seed);
    or_throw(unsynced.lose_power(dir.path(), random));
    const std::string left = or_throw(disk->read("log", 0, 10'000));
    ASSERT_TRUE(left.starts_with("synced"));
    tails.insert(left.substr(6));
  }
  EXPECT_TRUE(tails.contains(""));
  EXPECT_GT(tails.size(), 2);
}

TEST(Recent, KnowsWhatItHasOverwritten) {
  Recent<int, 4> recent;
  EXPECT_EQ(recent.last(), std::nullopt);
  for (int item = 0; item < 10; ++item) recent.add(item);
  EXPECT_EQ(recent.last(), 9);
  EXPECT_EQ(recent.get(7), 7);
  EXPECT_EQ(recent.get(6), std::nullopt);  // The next item may be half written over it.
}

TEST(Bay, SensesCommandsThatThePhysicsHasNotSeenYet) {
  const Scenario scenario = small_fleet();
  const auto bay = std::make_unique<Bay>(Body(scenario, 0));
  const Instant sent = scenario.nodes[0].clock.read(1s);
  bay->commands.add(
      {1s, {BootId{1}, sent, guard::Command{.velocity = {30'000, 0}, .valid_until = sent + 40ms}}});
  EXPECT_TRUE(bay->sense(990ms).at_rest());
  EXPECT_FALSE(bay->sense(1030ms).at_rest());
  EXPECT_TRUE(bay->sense(1100ms).at_rest());
}

TEST(Bay, SensesAMomentThatThePhysicsHasPassed) {
  const Scenario scenario = small_fleet();
  const auto bay = std::make_unique<Bay>(Body(scenario, 0));
  const Instant sent = scenario.nodes[0].clock.read(1s);
  bay->commands.add(
      {1s, {BootId{1}, sent, guard::Command{.velocity = {30'000, 0}, .valid_until = sent + 40ms}}});
  const Motion at_capture = bay->sense(1010ms).motion();
  for (const Duration time : {1005ms, 1025ms, 1045ms}) bay->states.add({bay->sense(time), 1});
  EXPECT_EQ(state_of(bay->sense(1010ms).motion()), state_of(at_capture));
  EXPECT_NE(state_of(bay->sense(1030ms).motion()), state_of(at_capture));
}

TEST(Placement, DealsNodesInTurnUnlessARuleSaysOtherwise) {
  const Scenario scenario = small_fleet();
  const Placement placement =
      or_throw(place(scenario, {"127.0.0.1:7400", "127.0.0.2:7400", "127.0.0.3:7400"},
                     {"relays=2", "pool=0-1", "pool:3=2"}));
  EXPECT_THAT(placement.machine_of, ElementsAre(0, 1, 2, 0, 2, 2, 0, 1, 0, 2));
  EXPECT_EQ(io::to_string(placement.relay_addresses(scenario).at(1)), "127.0.0.3:7402");
}

TEST(Placement, RunsEachRadioAndLineBesideItsNodes) {
  const auto media_with = [](const std::string& faults) {
    const Scenario scenario = far_fleet(faults);
    return or_throw(place(scenario, {"127.0.0.1:7400", "127.0.0.2:7400", "127.0.0.3:7400"},
                          {"pickers=2", "pool=1"}))
        .machines_of_media(scenario);
  };
  EXPECT_THAT(media_with(""), ElementsAre(2, std::nullopt, std::nullopt));
  EXPECT_THAT(media_with("[[faults]]\nat_s = 1\nkind = 'line_rate'\ntarget = 'zone'\nto = 9"),
              ElementsAre(2, std::nullopt, 1));
}

TEST(Placement, RefusesWhatCannotWork) {
  const auto error = [](const std::string& second, const std::string& rule) {
    const Result<Placement> placement = place(small_fleet(), {"127.0.0.1:7400", second}, {rule});
    return placement ? "" : placement.error().message;
  };
  for (const char* rule :
       {"relays", "relays=", "relays=2", "relays=1-0", "relays=0-", "relays=0x"}) {
    EXPECT_THAT(error("127.0.0.2:7400", rule), HasSubstr("write it like")) << rule;
  }
  EXPECT_THAT(error("127.0.0.2:7400", "relay=0"), HasSubstr("no group is named"));
  EXPECT_THAT(error("127.0.0.1:7402", "relays=0"), HasSubstr("127.0.0.1:7402 is not free"));
  EXPECT_THAT(error("127.0.0.2:65535", "relays=1"), HasSubstr("is not free"));
  EXPECT_THAT(error("127.0.0.2", "relays=0"), HasSubstr("--machines"));
}

TEST(Child, OneThatIsStoppedIsNotWaitedFor) {
  Child child = or_throw(Child::start("leash-test", "test", []() -> Result<> {
    ::raise(SIGSTOP);
    return {};
  }));
  EXPECT_EQ(child.wait_unless_stopped().describe(), "was stopped");
}

TEST(Demo, ShrinksWithTheMachine) {
  EXPECT_EQ(demo_robots(64), kEverydayRobots);
  EXPECT_EQ(demo_robots(2), 50);
  EXPECT_EQ(or_throw(demo_scenario(kDemoCases[0], demo_robots(0.1), 30s)).slot_count(), 2);
  EXPECT_EQ(or_throw(demo_scenario(kDemoCases[1], demo_robots(0.1), 30s)).slot_count(), 5);
}

}  // namespace
}  // namespace leash::lab
