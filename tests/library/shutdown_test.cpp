// The ways in which a program with a robot ends.
#include <gmock/gmock.h>
#include <openssl/ssl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "leash/robot.h"
#include "site/site.h"

namespace leash {
namespace {

using test::eventually;

struct LastCommand final : DeadlineMotorBase {
  bool at_rest() noexcept override { return true; }
  void send(const MotorCommand& command) noexcept override { m_s = command.linear_m_s; }

  std::atomic<double> m_s = 0;
};

class Shutdown : public testing::Test {
 protected:
  bool drives(Robot& robot) {
    robot.set_instruction("go");
    return eventually([&] {
      robot.add_frame(RobotClock::now(), "a picture");
      std::this_thread::sleep_for(50ms);
      return base.m_s == 0.5;
    });
  }

  test::Site site;
  LastCommand base;
};

TEST_F(Shutdown, ANoticeMayCallTheRobotUntilTheDestructorReturns) {
  std::atomic<Robot*> self = nullptr;
  std::atomic<bool> heard_end = false;
  std::atomic<TaskId> task{};
  std::string reason;
  {
    Robot robot(site.write_robot_config(), base, [&](const std::string& sentence) {
      if (sentence.find("priority") == std::string::npos || task == TaskId{}) return;
      eventually([&] { return heard_end.load(); });
      std::this_thread::sleep_for(700ms);  // Time for the robot to sign off, and be freed.
      reason = self.load()->task_status(task).reason;
    });
    self = &robot;
    ASSERT_TRUE(drives(robot));
    robot.on_task_end([&](const TaskStatus& /*status*/) { heard_end = true; });
    task = robot.queue_task({"and back"});
    robot.set_priority(task, -1);
  }
  EXPECT_EQ(reason, "the robot shut down");
}

TEST_F(Shutdown, CallbacksTakeNoSignalFromTheProgram) {
  test::Shared<int> blocked;
  const auto look = [&](const auto& /*news*/) {
    sigset_t mask;
    pthread_sigmask(SIG_BLOCK, nullptr, &mask);
    blocked.add(sigismember(&mask, SIGTERM));
  };
  {
    Robot robot(site.write_robot_config(), base, look);
    robot.on_task_end(look);
    robot.on_answer(look);
    ASSERT_TRUE(drives(robot));
  }
  EXPECT_THAT(blocked.all(), testing::AllOf(testing::Contains(1), testing::Each(1)));
}

struct Driver : Shutdown {
  void TestBody() override {}
  using Shutdown::base;
  using Shutdown::drives;
  using Shutdown::site;
};

// It runs in a fork, made before any thread: an emulator cannot start this program anew.
// The verdict comes when a global that is older than the robot would be destroyed.
[[noreturn]] void exit_while_driving(bool from_listener, int pauses = 0) {
  static std::atomic<int> ends_heard = 0;
  static std::unique_ptr<Driver> driver;
  static std::unique_ptr<Robot> robot;
  static const bool stays_unfreed = from_listener;
  std::atexit([] {
    const bool braked = driver->base.m_s == 0;
    const bool heard = ends_heard == 1;
    const bool can_dial = OPENSSL_init_ssl(0, nullptr) == 1;
    robot.reset();
    const int ends = test::read_log(driver->site.folder() / "log").count(log::Record::kEnd);
    driver.reset();
    const int status = braked && heard && can_dial && ends == 1 ? 0 : 1;
    // Its ended threads are then never joined, by design, which a sanitizer's _exit() would report.
    if (stays_unfreed) syscall(SYS_exit_group, status);
    _exit(status);
  });
  driver = std::make_unique<Driver>();
  robot = std::make_unique<Robot>(driver->site.write_robot_config(), driver->base);
  if (!driver->drives(*robot)) _exit(2);
  alarm(60);
  robot->on_task_end([from_listener, pauses](const TaskStatus& /*status*/) {
    for (int i = 0; i < pauses; ++i) {
      std::ignore = raise(SIGSTOP);
      std::this_thread::sleep_for(500ms);
    }
    std::this_thread::sleep_for(700ms);  // Longer than the robot takes to stop.
    ++ends_heard;
    if (from_listener) std::exit(3);  // NOLINT(concurrency-mt-unsafe)
  });
  if (!from_listener) std::exit(3);  // NOLINT(concurrency-mt-unsafe)
  robot->finish_task(robot->tasks().front().id);
  while (true) pause();
}

TEST(ShutdownDeathTest, AnExitBrakesTheRobotBeforeAnyStaticIsGone) {
  EXPECT_EXIT(exit_while_driving(false), testing::ExitedWithCode(0), "");
}

TEST(ShutdownDeathTest, AListenerMayExit) {
  EXPECT_EXIT(exit_while_driving(true), testing::ExitedWithCode(0), "");
}

// The first is in the brake, and the second in the wait for the listener.
TEST(ShutdownDeathTest, NoPauseUsesUpTheTimeThatAnExitWaits) {
  const pid_t child = fork();
  if (child == 0) exit_while_driving(false, 2);
  int status = -1;
  for (const Duration pause : {10'500ms, 3500ms}) {
    waitpid(child, &status, WUNTRACED);
    ASSERT_TRUE(WIFSTOPPED(status)) << status;
    std::this_thread::sleep_for(pause);
    kill(child, SIGCONT);
  }
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
}

[[noreturn]] void exit_twice_while_driving() {
  static std::unique_ptr<Driver> driver;
  std::atexit([] {
    while (true) pause();  // For whichever exit comes second.
  });
  std::atexit([] {
    const bool braked = driver->base.m_s == 0;
    const int ends = test::read_log(driver->site.folder() / "log").count(log::Record::kEnd);
    driver.reset();
    syscall(SYS_exit_group, braked && ends == 1 ? 0 : 1);
  });
  driver = std::make_unique<Driver>();
  static Robot& robot = *new Robot(driver->site.write_robot_config(), driver->base);
  if (!driver->drives(robot)) _exit(2);
  alarm(60);
  robot.on_task_end([](const TaskStatus& /*status*/) {
    std::exit(3);  // NOLINT(concurrency-mt-unsafe)
  });
  std::exit(3);  // NOLINT(concurrency-mt-unsafe)
}

TEST(ShutdownDeathTest, AListenersExitDoesNotCutShortTheBrakeOfTheExitThatEndedItsTask) {
  EXPECT_EXIT(exit_twice_while_driving(), testing::ExitedWithCode(0), "");
}

TEST_F(Shutdown, AForkedChildDestroysItsCopyWithoutTouchingTheRobot) {
  std::optional<Robot> robot(std::in_place, site.write_robot_config(), base);
  ASSERT_TRUE(drives(*robot));
  if (fork() == 0) {
    alarm(30);
    robot.reset();
    _exit(0);
  }
  int status = -1;
  wait(&status);
  EXPECT_EQ(status, 0);
  EXPECT_TRUE(drives(*robot));
}

}  // namespace
}  // namespace leash
