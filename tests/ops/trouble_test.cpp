#include "ops/fleet/trouble.h"

#include <gmock/gmock.h>

namespace leash::ops {
namespace {

using testing::HasSubstr;
using testing::Optional;

std::optional<std::string> words_for(const RobotState& robot,
                                     const std::optional<Versions>& served) {
  const auto trouble = trouble_of(robot, served);
  return trouble ? std::optional(trouble->words) : std::nullopt;
}

TEST(Trouble, NamesAPinOnlyIfNoServerCanHaveIt) {
  States states;
  states.add_relays()->add_servers()->set_model_version("old");
  RobotState robot;
  robot.set_motion(wire::WAITING);
  robot.set_model_version("new\xff");
  EXPECT_EQ(words_for(robot, versions_in(states)), std::nullopt) << "its fallback serves it";
  robot.set_cause(wire::NO_SERVERS);
  EXPECT_THAT(words_for(robot, versions_in(states)),
              Optional(HasSubstr(R"("new\xff", which no server has)")));
  EXPECT_EQ(words_for(robot, std::nullopt), "its relay has no server for it");
  states.add_relays()->add_servers()->set_model_version("new\xff");
  EXPECT_EQ(words_for(robot, versions_in(states)), "its relay has no server for it");
}

TEST(Trouble, SaysWhyAWaitingRobotsCallsComeToNothing) {
  RobotState robot;
  robot.set_motion(wire::WAITING);
  const auto trouble = [&](wire::Cause how) {
    robot.set_cause(how);
    return words_for(robot, Versions{});
  };
  EXPECT_EQ(trouble(wire::NO_TURN), std::nullopt);
  EXPECT_THAT(trouble(wire::FRAMES_LOST), Optional(HasSubstr("loses its frames")));
  EXPECT_THAT(trouble(wire::MODEL_FAILS), Optional(HasSubstr("fails on its frames")));
  EXPECT_THAT(trouble(wire::OVER_LIMITS), Optional(HasSubstr("max_speed")));
  EXPECT_THAT(trouble(wire::TOO_LATE), Optional(HasSubstr("too late")));
  robot.set_motion(wire::PARKED);
  EXPECT_EQ(trouble(wire::TOO_LATE), std::nullopt);
}

TEST(Trouble, ShowsWhatARobotInheritedWhetherOrNotItIsHalted) {
  RobotState robot;
  robot.set_motion(wire::DRIVING);
  robot.mutable_telemetry()->set_note("a speed limit stands");
  EXPECT_EQ(words_for(robot, Versions{}), std::nullopt);
  EXPECT_THAT(notes_of(robot), testing::ElementsAre("a speed limit stands"));
  robot.set_motion(wire::HALTED);
  robot.mutable_telemetry()->set_hindrance(1);
  EXPECT_EQ(words_for(robot, Versions{}), "halted: the local stop is on; a speed limit stands");
}

}  // namespace
}  // namespace leash::ops
