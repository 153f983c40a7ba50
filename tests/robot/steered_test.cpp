// A steered robot does not rely on its relay to drop a turn that it cannot take.
#include <gmock/gmock.h>

#include "rig/piloted.h"

namespace leash::robot {
namespace {

class SteeredRobot : public testing::Test, protected rig::Piloted {
 protected:
  SteeredRobot() : Piloted({.expire_after = 1500ms, .min_radius_um = 2'000'000}) {}
};

TEST_F(SteeredRobot, WidensATurnThatIsALittleTooTight) {
  drive_for(2s, {1'000'000, 660'000});
  EXPECT_EQ(speed(), (Velocity{1'000'000, 500'000}));
  EXPECT_EQ(robot.refused(guard::Refusal::kOutsideEnvelope), 0);
}

TEST_F(SteeredRobot, RefusesATurnThatIsFarTooTight) {
  drive_for(1s, {500'000, 0});
  ASSERT_EQ(speed(), (Velocity{500'000, 0}));
  drive_for(3s, {500'000, -1'000'000});
  EXPECT_EQ(speed(), Velocity{});
  EXPECT_GT(robot.refused(guard::Refusal::kOutsideEnvelope), 0);
}

}  // namespace
}  // namespace leash::robot
