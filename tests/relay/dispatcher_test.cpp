#include "relay/scheduler/dispatcher.h"

#include "relay/market.h"
#include "relay/scheduler/turns.h"

namespace leash::relay {
namespace {

class DispatcherTest : public Market {
 protected:
  void plan_batches_of_four(int slots, double price) {
    add_tier(200ms, slots, price, "v1", 4).batch = 4;
  }

  // From a robot that has just begun its turn. True if the frame has gone to a server.
  bool frame_goes() {
    RobotLink& robot = add_robot();
    Turns::begin(now_, robot);
    hand_frame(robot, 3ms);
    dispatcher_.on_frame(now_, robot);
    return !robot.outlook.flights.empty();
  }

  Shares shares_{15s};
  Counts counts_;
  Dispatcher dispatcher_{fleet_, pool_, shares_, counts_, [](Instant, RobotLink&) {}};
};

TEST_F(DispatcherTest, ADearSlotWaitsUntilItsBatchIsFull) {
  plan_batches_of_four(1, 1);
  for (int frames = 1; frames <= 4; ++frames) EXPECT_EQ(frame_goes(), frames == 4);
  EXPECT_EQ(counts_.by_name().at("requests"), 4);
}

TEST_F(DispatcherTest, ACheapSlotTakesALoneFrame) {
  plan_batches_of_four(1, Price::kFloor);
  EXPECT_TRUE(frame_goes());
}

TEST_F(DispatcherTest, ALoneFrameGoesWhileMostSlotsAreIdle) {
  plan_batches_of_four(4, 1);
  EXPECT_TRUE(frame_goes());
}

}  // namespace
}  // namespace leash::relay
