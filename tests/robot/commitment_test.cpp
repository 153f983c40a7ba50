#include "robot/pilot/commitment.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

namespace leash::robot {
namespace {

class Committed : public testing::Test {
 protected:
  static constexpr Duration kFramesApart = 70ms;
  static constexpr int kWithModel = 5;

  Committed() { commitment_.set_wanted(true); }

  static Instant capture_of(std::uint64_t frame) {
    return Instant(100s) + static_cast<int>(frame) * kFramesApart;
  }

  wire::Running tell(std::int32_t speed_limit = guard::kNoSpeedLimit) {
    ++frame_;
    return commitment_.tell(FrameNumber{frame_}, capture_of(frame_), {}, speed_limit);
  }

  // The model keeps to the turn rate that it is told, or else picks the frame's number. Gives the
  // turn rate of each plan that starts.
  std::vector<int> drive(int frames, int steps = 30) {
    std::vector<int> turns;
    for (std::deque<wire::Plan> with_model; frames > 0; --frames) {
      const wire::Running running = tell();
      wire::Plan& plan = with_model.emplace_back();
      plan.mutable_frame()->set_number(frame_);
      plan.set_step_us(100'000);
      for (int step = 0; step < steps; ++step) {
        plan.add_linear_um_s(static_cast<int>((capture_of(frame_) - capture_of(0)) / 1ms) +
                             100 * step);
        plan.add_angular_urad_s(running.step_us() == 0 ? static_cast<int>(frame_)
                                                       : running.angular_urad_s(0));
      }
      if (with_model.size() <= kWithModel) continue;
      const wire::Plan& oldest = with_model.front();
      commitment_.on_planned_tick(capture_of(frame_));
      commitment_.on_start(capture_of(frame_), oldest, capture_of(oldest.frame().number()));
      turns.push_back(oldest.angular_urad_s(0));
      with_model.pop_front();
    }
    return turns;
  }

  Commitment commitment_;
  std::uint64_t frame_ = 0;
};

TEST_F(Committed, FramesThatChoseApartAllComeToOneChoice) {
  EXPECT_THAT(drive(20), testing::ElementsAre(1, 2, 3, 4, 5, 6, 1, 1, 1, 1, 1, 1, 1, 1, 1));
}

TEST_F(Committed, TheStepsCountFromTheNewCaptureAndAreRenewed) {
  drive(100);
  const wire::Running running = tell(300'000);
  // Each step's speed is the time at which it begins.
  EXPECT_EQ(running.linear_um_s(0) * 1ms + Duration(running.passed_us()), 101 * kFramesApart);
  EXPECT_GE(running.linear_um_s_size(), 22);
  EXPECT_EQ(Duration(running.delay_us()), kWithModel * kFramesApart);
  EXPECT_THAT(running.limits(), testing::ElementsAre(0.3F, 1.5, 1.5, 3, 4, 6, 0));
}

TEST_F(Committed, UnderASpeedLimitTheStepsPassOnlyAsFastAsTheyAreDriven) {
  wire::Plan plan;
  plan.mutable_frame()->set_number(++frame_);
  plan.set_step_us(100'000);
  plan.mutable_linear_um_s()->Resize(2, 1'000'000);
  plan.mutable_angular_urad_s()->Resize(2, 0);
  commitment_.on_planned_tick(capture_of(1));
  commitment_.on_start(capture_of(1), plan, capture_of(1));
  EXPECT_EQ(tell(250'000).passed_us(), 17'500);
  EXPECT_EQ(tell(500'000).passed_us(), 52'500);
  const wire::Running lifted = tell();
  EXPECT_EQ(lifted.passed_us(), 22'500);
  EXPECT_EQ(lifted.linear_um_s_size(), 1);
}

TEST_F(Committed, APlanThatIsNearlyOverGivesWayToTheNewest) {
  drive(10, 7);
  EXPECT_EQ(tell().angular_urad_s(0), 5);
}

TEST_F(Committed, ARobotThatHasStoodIsCommittedToNothing) {
  drive(10);
  frame_ += 6;
  EXPECT_FALSE(tell().linear_um_s().empty());
  EXPECT_TRUE(tell().linear_um_s().empty());
}

}  // namespace
}  // namespace leash::robot
