// When a relay sends a plan again, and when it must not.
#include "relay/by_hand.h"

namespace leash::relay {
namespace {

class LostPlan : public ByHand {
 protected:
  LostPlan() {
    send_plan();
    wire::Receipt receipt;
    receipt.set_newest(robot_.channel.next_sequence() - 1);
    receipt.set_arrived(1);
    robot_.repeater.on_receipt(now_ += 4ms, receipt);
    send_plan();
  }

  void send_plan() {
    hand_frame(robot_);
    wire::Envelope message;
    *message.mutable_plan()->mutable_frame() = robot_.held.id;
    robot_.send_plan(now_, message, robot_.held.window);
  }

  // The robot is heard all the while.
  wire::Sequence copies_in(Duration time) {
    const wire::Sequence before = robot_.channel.next_sequence();
    for (const Instant end = now_ + time; now_ < end; now_ += 20ms) {
      hear(robot_);
      robot_.repeat_plan(now_);
    }
    return robot_.channel.next_sequence() - before;
  }

  RobotLink& robot_ = add_robot();
};

TEST_F(LostPlan, GoesAgainOnlyWhileItCouldStillDrive) {
  EXPECT_GT(copies_in(480ms), 15);
  EXPECT_EQ(copies_in(1s), 0);
}

TEST_F(LostPlan, IsGivenUpForGoodOnceAnOrderWithholdsPlans) {
  robot_.orders.withheld = true;
  EXPECT_EQ(copies_in(60ms), 0);
  robot_.orders.withheld = false;
  EXPECT_EQ(copies_in(400ms), 0);
}

TEST_F(LostPlan, IsGivenUpForANewInstruction) {
  says(robot_).set_instruction(2);
  EXPECT_EQ(copies_in(400ms), 0);
}

TEST_F(LostPlan, IsGivenUpForANewEpoch) {
  says(robot_).set_epoch(2);
  EXPECT_EQ(copies_in(400ms), 0);
}

}  // namespace
}  // namespace leash::relay
