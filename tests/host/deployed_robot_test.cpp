// What holds while a robot's control thread is held up.
#include "host/robot/deployed_robot.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>
#include <thread>

#include "site/site.h"

namespace leash::host {
namespace {

using test::eventually;

struct WatchedBase final : MotorBase {
  guard::Senses sense() override {
    after_call_ = call_returned;
    return {.base_at_rest = true};
  }
  void send(const guard::Command& command) override {
    const bool planned = command.source == guard::Source::kPlan;
    if (planned) frame = command.frame;
    if (after_call_) ++(planned ? planned_after_call : others_after_call);
  }

  std::atomic<FrameNumber> frame;
  std::atomic<bool> call_returned = false;
  std::atomic<int> planned_after_call = 0;
  std::atomic<int> others_after_call = 0;

 private:
  bool after_call_ = false;
};

class HeldUpTest : public testing::Test {
 protected:
  void SetUp() override {
    robot.set_task({.instruction = "go"});
    ASSERT_TRUE(drives_after(FrameNumber{}));
    loop_.post([this] {
      held_.count_down();
      released.wait(false);
    });
    held_.wait();
  }
  void TearDown() override {
    release();
    robot.shut_down();
  }

  void release() {
    released = true;
    released.notify_all();
  }
  void add_frame() { robot.add_frame(loop_.clock().now(), {"a picture"}, {}); }
  bool drives_after(FrameNumber frame) {
    return eventually([&] {
      add_frame();
      std::this_thread::sleep_for(66ms);
      return base.frame > frame;
    });
  }

 private:
  test::Site site_;
  io::Loop loop_;
  std::latch held_{1};

 protected:
  std::atomic<bool> released = false;
  WatchedBase base;
  DeployedRobot robot{
      loop_, load_config(site_.write_robot_config(), read_deadline_robot_config).value(), base, {}};

 private:
  std::jthread thread_{[this] { loop_.run(); }};
};

TEST_F(HeldUpTest, NoTickThatBeginsAfterSetTaskHasReturnedDrivesTheOldTask) {
  robot.set_task({.instruction = "elsewhere"});
  base.call_returned = true;
  ASSERT_TRUE(eventually([&] { return base.others_after_call > 0; }));
  EXPECT_EQ(base.planned_after_call, 0);
  release();
  EXPECT_TRUE(drives_after(base.frame));
}

TEST_F(HeldUpTest, FramesDoNotPileUp) {
  constexpr std::uint64_t kFrames = 100'000;
  for (std::uint64_t frame = 0; frame < kFrames; ++frame) add_frame();
  robot.set_task({.instruction = "elsewhere"});
  base.call_returned = true;
  ASSERT_TRUE(eventually([&] { return base.others_after_call > 0; }));
  release();
  ASSERT_TRUE(drives_after(base.frame));
  EXPECT_LT(base.frame, FrameNumber{kFrames});
}

}  // namespace
}  // namespace leash::host
