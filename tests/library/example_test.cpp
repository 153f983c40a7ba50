#include <gmock/gmock.h>

#include "../examples/robot/pretend.h"

namespace {

using namespace std::chrono_literals;
using leash::RobotClock;

TEST(ExampleWheels, ShowRestOnceTheirWatchdogHasBraked) {
  ::Wheels wheels;
  wheels.send({0.8, 0.5, RobotClock::now() + 1h, RobotClock::now() + 1h});
  EXPECT_FLOAT_EQ(wheels.odometry()[3], 0.8);
  wheels.send({0.8, 0.5, RobotClock::now() - 1s, RobotClock::now() + 1h});
  EXPECT_TRUE(wheels.at_rest());
  EXPECT_THAT(wheels.odometry(), testing::ElementsAre(testing::_, testing::_, testing::_, 0, 0));
}

}  // namespace
