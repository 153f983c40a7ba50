#include "relay/scheduler/turns.h"

#include <gmock/gmock.h>

#include "relay/market.h"

namespace leash::relay {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class TurnsTest : public Market {
 protected:

  RobotLink* line_up(Duration due_in) {
    RobotLink& robot = add_robot();
    turns_.wait(robot, now_ + due_in);
    return &robot;
  }

  // With idle slots for so many turns.
  std::vector<RobotLink*> admit(double turns) {
    tier_.room.watch(100, turns * fleet_.robots().front().prospect.need);
    std::vector<RobotLink*> started;
    turns_.admit(now_, [&](RobotLink& robot) {
      turns_.count(robot);
      started.push_back(&robot);
    });
    return started;
  }

  Tier& tier_ = add_tier(350ms, 100, 0.6);
  Turns turns_{fleet_, pool_};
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

}  // namespace
}  // namespace leash::relay
