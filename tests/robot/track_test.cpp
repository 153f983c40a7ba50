// The track rides with the log's other syncs, so no plan waits for one of its own.
#include <gtest/gtest.h>

#include "rig/piloted.h"

namespace leash::rig {
namespace {

TEST(Track, StartsASyncOnlyIfTheRobotMovedWhileItTakesNoPlans) {
  Piloted robot;
  const auto next_sync_after = [&](bool moved) {
    robot.board.run_for(6s);
    robot.pilot.note_track(robot.board.now(), {}, moved);
    return robot.pilot.next_timer() - robot.board.now();
  };
  EXPECT_GT(next_sync_after(true), 30s);
  robot.pilot.set_instruction(robot.board.now(), "");
  EXPECT_GT(next_sync_after(false), 30s);
  EXPECT_EQ(next_sync_after(true), 5s);
}

}  // namespace
}  // namespace leash::rig
