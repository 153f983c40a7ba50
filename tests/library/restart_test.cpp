#include <gmock/gmock.h>

#include <atomic>
#include <cmath>
#include <fstream>
#include <optional>
#include <sstream>
#include <thread>

#include "leash/robot.h"
#include "site/site.h"

namespace leash {
namespace {

using test::eventually;

class RestartTest : public testing::Test, protected DeadlineMotorBase {
 protected:
  bool at_rest() noexcept override { return true; }
  void send(const MotorCommand& command) noexcept override {
    linear = command.linear_m_s;
    fastest = std::max(fastest.load(), command.linear_m_s);
  }

  // The base must outlive the robot.
  void TearDown() override {
    camera = {};
    robot.reset();
  }

  void start(const std::string& root_keys = "") {
    std::ostringstream rest;
    rest << std::ifstream(site.write_robot_config()).rdbuf();
    DeadlineMotorBase& base = *this;
    robot.emplace(site.folder().write("robot.toml", root_keys + rest.str()), base,
                  [this](const std::string& sentence) { notices.add(sentence); });
    robot->set_instruction("go");
    camera = std::jthread([this](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(66ms)) {
        robot->add_frame(RobotClock::now(), "a picture");
        for (const std::string& view : views.all()) robot->add_view(view, RobotClock::now(), "one");
      }
    });
  }

  // The next robot finds the folder as a kill would have left it, once `saved` is true of it.
  void kill_and_restart(const std::function<bool(const std::string&)>& saved) {
    const std::filesystem::path log = site.folder() / "log";
    ASSERT_TRUE(eventually([&] {
      return std::ranges::any_of(std::filesystem::directory_iterator(log),
                                 [&](const auto& file) { return saved(file.path().filename()); });
    }));
    copy(log, site.folder() / "killed");
    camera = {};
    robot.reset();
    remove_all(log);
    rename(site.folder() / "killed", log);
    linear = fastest = 0;
    start();
  }

  bool says(const std::string& part) {
    return eventually([&] {
      return notices.any([&](const std::string& text) { return text.find(part) != text.npos; });
    });
  }
  bool reaches(double speed) {
    return eventually([&] { return linear == speed; });
  }

  test::Site site;
  test::Shared<std::string> notices;
  test::Shared<std::string> views;
  std::atomic<double> linear = 0;
  std::atomic<double> fastest = 0;
  std::optional<Robot> robot;
  std::jthread camera;
};

TEST_F(RestartTest, ASpeedLimitOutlastsAKill) {
  start();
  ASSERT_TRUE(reaches(0.5));
  robot->set_speed_limit(0.125);
  kill_and_restart([](const std::string& file) { return file == "speed_limit=0.125"; });
  EXPECT_TRUE(says("0.125 m/s stands from before the restart; to lift it: call set_speed_limit"));
  ASSERT_TRUE(reaches(0.125));
  std::this_thread::sleep_for(200ms);
  EXPECT_EQ(fastest, 0.125) << "BROKEN PROMISE";
  robot->set_speed_limit(INFINITY);
  EXPECT_TRUE(reaches(0.5));
}

TEST_F(RestartTest, AnOverrunOutlastsAKill) {
  start();
  ASSERT_TRUE(eventually([&] {
    if (fastest > 0) robot->add_odometry(RobotClock::now(), 0.9, 0);
    return notices.any([](const std::string& text) {
      return text.ends_with("a joystick drove it; to clear the fault: call clear_fault()");
    });
  }));
  kill_and_restart([](const std::string& file) { return file.starts_with("base_overran"); });
  EXPECT_TRUE(says("the base's fault stands from before the restart"));
  ASSERT_TRUE(says("halted: the base ran faster"));
  std::this_thread::sleep_for(1s);
  EXPECT_EQ(robot->state(), Robot::State::kHalted);
  EXPECT_EQ(fastest, 0) << "BROKEN PROMISE";
  robot->clear_fault();
  EXPECT_TRUE(reaches(0.5));
}

TEST_F(RestartTest, TheCameraThatDidNotComeBackIsNamed) {
  views.add("left");
  start(R"(cameras = ["left", "right"])"
        "\n");
  EXPECT_TRUE(says("gives no fresh frames; no fresh image from the right camera"));
  views.add("right");
  EXPECT_TRUE(reaches(0.5));
}

}  // namespace
}  // namespace leash
