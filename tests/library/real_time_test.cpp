// A robot on a computer that gives it no real-time priority.
#include <gmock/gmock.h>
#include <linux/capability.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <future>
#include <memory>

#include "leash/robot.h"
#include "site/program.h"
#include "site/site.h"

namespace leash {
namespace {

class RealTimeTest : public testing::Test, public DeadlineMotorBase {
 public:
  bool at_rest() noexcept override { return true; }
  void send(const MotorCommand& command) noexcept override {
    ++commands;
    moved = moved || command.linear_m_s > 0;
  }

 protected:
  void SetUp() override {
    ASSERT_EQ(getrlimit(RLIMIT_RTPRIO, &limit_), 0);
    const rlimit none{.rlim_cur = 0, .rlim_max = limit_.rlim_max};
    ASSERT_EQ(setrlimit(RLIMIT_RTPRIO, &none), 0);
  }
  void TearDown() override { setrlimit(RLIMIT_RTPRIO, &limit_); }

  // Capabilities belong to a thread, and pass to those that it starts.
  std::unique_ptr<Robot> start_unprivileged(const std::filesystem::path& config) {
    const auto start = [&] {
      __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3, .pid = 0};
      std::array<__user_cap_data_struct, 2> capabilities{};
      EXPECT_EQ(syscall(SYS_capget, &header, capabilities.data()), 0);
      capabilities[0].effective &= ~(1U << CAP_SYS_NICE);
      EXPECT_EQ(syscall(SYS_capset, &header, capabilities.data()), 0);
      return std::make_unique<Robot>(config, *this,
                                     [this](const std::string& text) { notices.add(text); });
    };
    return std::async(std::launch::async, start).get();
  }

  test::Site site;
  test::Shared<std::string> notices;
  std::atomic<int> commands = 0;
  std::atomic<bool> moved = false;

 private:
  rlimit limit_{};
};

TEST_F(RealTimeTest, WithoutItARobotDoesNotStartAndNamesTheMend) {
  const std::string allowing = test::text_of(site.write_robot_config());
  const auto config = site.folder().write("robot.toml", allowing.substr(allowing.find("key")));
  EXPECT_THAT([&] { start_unprivileged(config); },
              testing::ThrowsMessage<std::runtime_error>(
                  testing::ContainsRegex("LimitRTPRIO.*require_real_time = false")));
  EXPECT_EQ(commands, 0);
  EXPECT_FALSE(exists(site.folder() / "log"));
}

TEST_F(RealTimeTest, ARobotThatNeedsNoneWarnsAndDrives) {
  const auto robot = start_unprivileged(site.write_robot_config());
  robot->set_instruction("go");
  EXPECT_TRUE(test::eventually([&] {
    robot->add_frame(RobotClock::now(), "a picture", {});
    return moved.load();
  }));
  EXPECT_THAT(notices.all(), testing::Contains(testing::HasSubstr("no real-time priority")));
}

}  // namespace
}  // namespace leash
