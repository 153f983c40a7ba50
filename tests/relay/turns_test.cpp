#include "relay/scheduler/turns.h"

#include <gmock/gmock.h>

#include "relay/market.h"

namespace leash::relay {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class TurnsTest : public Market {
 protected:
  TurnsTest() { tier_.backlog.forgiven_s(now_ - 1min, 0); }

  RobotLink* line_up(Duration due_in) {
    RobotLink& robot = add_robot();
    turns_.wait(robot, now_ + due_in);
    return &robot;
  }

  // With idle slots for so many turns.
  std::vector<RobotLink*> admit(double turns) {
    tier_.room.watch(100, turns * fleet_.robots().front().prospect.need);
    std::vector<RobotLink*> started;
    turns_.admit(now_, tier_, [&](RobotLink& robot) {
      turns_.count(now_, robot);
      started.push_back(&robot);
    });
    return started;
  }

  Tier& tier_ = add_tier(350ms, 100, 0.6);
  Mesh mesh_{"relay", "relay", {}, port_};
  Turns turns_{fleet_, pool_, mesh_};
};

TEST_F(TurnsTest, TheMostOverdueStartFirstAndOnlyAsManyAsHaveRoom) {
  RobotLink* second = line_up(-1s);
  RobotLink* first = line_up(-2s);
  EXPECT_THAT(admit(0.5), IsEmpty());
  EXPECT_THAT(admit(1), ElementsAre(first));
  EXPECT_THAT(admit(1), ElementsAre(second));
}

TEST_F(TurnsTest, ARobotThatIsNotDueStartsOnlyIfSlotsAreCheap) {
  RobotLink* early = line_up(10s);
  EXPECT_THAT(admit(10), IsEmpty());
  set_price(tier_, 0.1);
  EXPECT_THAT(admit(10), ElementsAre(early));
}

TEST_F(TurnsTest, TheLastRoomIsLeftToARelayWhoseLineIsFarMoreOverdue) {
  RobotLink* robot = line_up(-1s);
  tier_.latest_elsewhere_s = 6;
  EXPECT_THAT(admit(1), IsEmpty());
  tier_.latest_elsewhere_s = 1.5;
  EXPECT_THAT(admit(1), ElementsAre(robot));
}

TEST_F(TurnsTest, AFewSlotsThatAreIdleForAMomentAreNoRoomForAnotherTurn) {
  Tier& few = add_tier(350ms, 4, 0.6, "v2");
  wire::Profile pinned = usual_profile();
  pinned.set_model_version("v2");
  for (const bool first : {true, false}) {
    RobotLink& robot = add_robot(pinned);
    turns_.wait(robot, now_);
    few.room = {};
    few.room.watch(0.3, 4);
    turns_.admit(now_, few, [&](RobotLink& started) { turns_.count(now_, started); });
    EXPECT_EQ(robot.in_turn, first);
  }
}

TEST_F(TurnsTest, ABacklogDoesNotOutbidTheTurnsUnderWay) {
  RobotLink* robot = line_up(-8s);
  set_price(tier_, 1);
  const Backlog settled = std::exchange(tier_.backlog, {});
  EXPECT_THAT(admit(10), IsEmpty());
  tier_.backlog = settled;
  EXPECT_THAT(admit(10), ElementsAre(robot));
}

}  // namespace
}  // namespace leash::relay
