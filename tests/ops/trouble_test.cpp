#include "ops/trouble.h"

#include <gmock/gmock.h>

#include "relay/view.h"

namespace leash::ops {
namespace {

using testing::HasSubstr;
using testing::Optional;

TEST(Trouble, NamesAPinOnlyIfNoServerCanHaveIt) {
  States states;
  states.add_relays()->add_servers()->set_model_version("old");
  RobotState robot;
  robot.set_motion(wire::WAITING);
  robot.set_model_version("new\xff");
  EXPECT_THAT(trouble_of(robot, versions_in(states)),
              Optional(HasSubstr(R"("new\xff", which no server has)")));
  EXPECT_EQ(trouble_of(robot, std::nullopt), std::nullopt);
  states.add_relays()->add_servers()->set_model_version("new\xff");
  EXPECT_EQ(trouble_of(robot, versions_in(states)), std::nullopt);
}

TEST(Trouble, SaysWhyAWaitingRobotsCallsComeToNothing) {
  RobotState robot;
  robot.set_motion(wire::WAITING);
  const auto trouble = [&](relay::Fruitless how) {
    robot.set_fruitless(static_cast<std::uint32_t>(how));
    return trouble_of(robot, Versions{});
  };
  EXPECT_EQ(trouble(relay::Fruitless::kNo), std::nullopt);
  EXPECT_THAT(trouble(relay::Fruitless::kFailed), Optional(HasSubstr("fails on its frames")));
  EXPECT_THAT(trouble(relay::Fruitless::kInvalid), Optional(HasSubstr("max_speed")));
  EXPECT_THAT(trouble(relay::Fruitless::kLate), Optional(HasSubstr("too late")));
  robot.set_motion(wire::PARKED);
  EXPECT_EQ(trouble(relay::Fruitless::kLate), std::nullopt);
}

}  // namespace
}  // namespace leash::ops
