#include "leash/robot.h"

#include <gmock/gmock.h>

#include <atomic>
#include <limits>
#include <optional>
#include <thread>

#include "site/site.h"

namespace leash {
namespace {

using test::eventually;
using testing::HasSubstr;
using testing::ThrowsMessage;

class Wheels final : public DeadlineMotorBase {
 public:
  bool at_rest() noexcept override { return true; }
  void send(const MotorCommand& command) noexcept override {
    furthest_deadline = std::max(furthest_deadline.load(), command.valid_until - RobotClock::now());
    linear = command.linear_m_s;
    angular = command.angular_rad_s;
    if (linear < 0.5) slowed = true;
    if (blocks) std::this_thread::sleep_for(50ms);
  }

  std::atomic<double> linear = 0;
  std::atomic<double> angular = 0;
  std::atomic<bool> slowed = false;
  std::atomic<bool> blocks = false;
  std::atomic<RobotClock::duration> furthest_deadline = 0us;
};

class LibraryTest : public testing::Test {
 protected:
  bool drives() {
    return eventually([&] { return wheels.linear == 0.5 && wheels.angular == 0.25; });
  }
  bool rests_as(Robot::State state) {
    return eventually([&] { return wheels.linear == 0 && robot->state() == state; });
  }

  test::Site site;
  Wheels wheels;
  test::Shared<std::string> notices;
  std::optional<Robot> robot{std::in_place, site.write_robot_config(), wheels,
                             [this](const std::string& sentence) { notices.add(sentence); }};
  std::optional<std::jthread> camera{[this](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(66ms)) {
      robot->add_frame(RobotClock::now(), "a picture", {1, 2, 3});
    }
  }};
};

TEST_F(LibraryTest, DrivesByTheModelAndParks) {
  EXPECT_EQ(robot->state(), Robot::State::kParked);
  robot->set_instruction("to aisle 7");
  ASSERT_TRUE(drives());
  EXPECT_TRUE(eventually([&] { return robot->state() == Robot::State::kDriving; }));
  EXPECT_THAT(notices.all(), testing::Contains(HasSubstr("attached to relay-0")));
  EXPECT_GT(wheels.furthest_deadline.load(), 0ms);
  EXPECT_LE(wheels.furthest_deadline.load(), 40ms) << "BROKEN PROMISE";

  const wire::Observation seen = site.seen().all().back();
  EXPECT_EQ(seen.instruction(), "to aisle 7");
  EXPECT_THAT(seen.images(), testing::ElementsAre("a picture"));
  EXPECT_THAT(seen.state(), testing::ElementsAre(1, 2, 3));

  robot->set_instruction("");
  EXPECT_TRUE(rests_as(Robot::State::kParked));
}

TEST_F(LibraryTest, ALocalStopHoldsUntilItIsReleased) {
  robot->set_instruction("go");
  ASSERT_TRUE(drives());
  robot->set_local_stop(true);
  ASSERT_TRUE(rests_as(Robot::State::kHalted));
  robot->set_local_stop(false);
  EXPECT_TRUE(drives());
}

TEST_F(LibraryTest, ASpeedLimitSlowsBothAxesUntilItIsLifted) {
  robot->set_instruction("go");
  ASSERT_TRUE(drives());
  robot->set_speed_limit(0.125);
  EXPECT_TRUE(eventually([&] { return wheels.linear == 0.125 && wheels.angular == 0.0625; }));
  robot->set_speed_limit(0);
  EXPECT_TRUE(rests_as(Robot::State::kHalted));
  robot->set_speed_limit(std::numeric_limits<double>::infinity());
  EXPECT_TRUE(drives());
}

TEST_F(LibraryTest, APressBetweenTwoTicksStillBrakes) {
  robot->set_instruction("go");
  ASSERT_TRUE(drives());
  wheels.slowed = false;
  robot->set_local_stop(true);
  robot->set_local_stop(false);
  EXPECT_TRUE(eventually([&] { return wheels.slowed.load(); }));
}

TEST_F(LibraryTest, StopsWhenTheCameraDoes) {
  robot->set_instruction("go");
  ASSERT_TRUE(drives());
  camera.reset();
  EXPECT_TRUE(rests_as(Robot::State::kHalted));
}

TEST_F(LibraryTest, HaltsAndSaysWhyWhileSendBlocks) {
  robot->set_instruction("go");
  ASSERT_TRUE(drives());
  wheels.blocks = true;
  ASSERT_TRUE(rests_as(Robot::State::kHalted));
  EXPECT_TRUE(eventually([&] {
    return notices.any([](const std::string& text) {
      return text == "halted: the motor loop is late on every tick";
    });
  }));
  wheels.blocks = false;
  EXPECT_TRUE(drives());
}

TEST_F(LibraryTest, OdometryThatOverrunsHaltsItUntilTheFaultIsCleared) {
  robot->set_instruction("go");
  ASSERT_TRUE(eventually([&] {
    if (wheels.linear > 0) robot->add_odometry(RobotClock::now(), 0.9, 0);
    return notices.any([](const std::string& text) {
      return text.starts_with("halted: the base ran faster than it was told");
    });
  }));
  ASSERT_TRUE(rests_as(Robot::State::kHalted));
  robot->clear_fault();
  // Once it has had odometry, a robot halts after a second's driving with none.
  EXPECT_TRUE(eventually([&] {
    robot->add_odometry(RobotClock::now(), wheels.linear, wheels.angular);
    return wheels.linear == 0.5 && wheels.angular == 0.25;
  }));
}

TEST_F(LibraryTest, TheDestructorEndsTheLogAtRest) {
  robot->set_instruction("go");
  ASSERT_TRUE(drives());
  camera.reset();
  robot.reset();
  const test::Logged logged = test::read_log(site.folder() / "log");
  EXPECT_EQ(logged.count(log::Record::kEnd), 1);
  EXPECT_TRUE(wheels.linear == 0 || logged.count(log::Record::kMissed) > 0);
}

TEST_F(LibraryTest, AnInstructionOverTheLimitParksTheRobot) {
  robot->set_instruction("go");
  ASSERT_TRUE(drives());
  robot->set_instruction(std::string(5000, 'x'));
  EXPECT_TRUE(rests_as(Robot::State::kParked));
  EXPECT_THAT(notices.all(), testing::Contains(HasSubstr("over the limit of 4096")));
}

TEST_F(LibraryTest, KeepsItsKeyIfTheNewOneIsBad) {
  robot->reload_key();
  site.folder().write("robot.key", "nonsense");
  EXPECT_THAT([&] { robot->reload_key(); },
              ThrowsMessage<std::runtime_error>(HasSubstr("robot.key")));
  robot->set_instruction("go");
  EXPECT_TRUE(drives());
}

TEST_F(LibraryTest, ABadConfigThrowsWithTheMend) {
  const std::filesystem::path config = site.write_robot_config(500);
  EXPECT_THAT([&] { Robot(config, wheels); },
              ThrowsMessage<std::runtime_error>(HasSubstr("robot.toml:9: limits.base_timeout_ms")));
}

}  // namespace
}  // namespace leash
