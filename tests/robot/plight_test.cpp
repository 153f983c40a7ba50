// When a robot waits for a person.
#include "robot/plight.h"

#include <gmock/gmock.h>

#include "rig/piloted.h"

namespace leash::robot {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using wire::Plea;

class InAPlight : public testing::Test, protected rig::Piloted {
 protected:
  // With no velocity, no plans come.
  void pass(Duration time, std::optional<Velocity> velocity) {
    for (int tick = 0; tick < time / kTickPeriod; ++tick) {
      if (velocity && tick % 5 == 0) offer(plan(100ms, *velocity));
      board.run_for(kTickPeriod);
      if (fix_ && grips_) fix_->position.x_m += static_cast<float>(speed().linear_um_s / 50e6);
      plight_.on_fix(fix_);
      plight_.on_report(
          {.speed_limit_um_s = robot.speed_limit_um_s, .command = robot.motors.commands().back()},
          pilot);
      plea_ = plight_.review(board.now(), taker_, desk_heard_);
    }
  }

  void jam() {
    pilot.set_stop_reason(log::Hindrance::BASE_ASTRAY);
    robot.local_stop = true;
    pass(1s, {});
    robot.local_stop = false;
  }

  [[nodiscard]] std::optional<Plea::Why> why() const {
    return plea_ ? std::optional(plea_->why()) : std::nullopt;
  }

  std::optional<Fix> fix_ = Fix{};
  bool grips_ = true;
  std::string taker_;
  Instant desk_heard_ = Instant::min();
  std::vector<std::string> incidents_;
  Plight plight_{[this](const std::string& words) { incidents_.push_back(words); }};
  std::optional<Plea> plea_;
};

constexpr Velocity kAhead{500'000, 0};

TEST_F(InAPlight, SpinningWheelsAreStuckAndNoProgress) {
  pass(12s, kAhead);
  EXPECT_FALSE(why());
  grips_ = false;
  const std::uint64_t driven_um = pilot.tally().driven_um;
  pass(11s, kAhead);
  EXPECT_EQ(why(), Plea::STUCK);
  EXPECT_LT(pilot.tally().driven_um - driven_um, 2'100'000);
  const Tally before = pilot.tally();
  pass(5s, kAhead);
  EXPECT_EQ(pilot.tally().driven_um, before.driven_um);
  EXPECT_EQ(pilot.tally().waited, before.waited + 5s);
  EXPECT_THAT(plea_.value().waited_s(), testing::AnyOf(5, 6));
  grips_ = true;
  pass(1s, kAhead);
  EXPECT_FALSE(why());
  EXPECT_THAT(incidents_, ElementsAre("stuck"));
}

TEST_F(InAPlight, APolicyThatStandsIsStuckHoweverOftenItsTaskIsGivenAnew) {
  for (int i = 0; i < 4; ++i) {
    pilot.set_instruction(board.now(), "go");
    pass(3s, Velocity{});
  }
  EXPECT_EQ(why(), Plea::STUCK);
  pilot.set_instruction(board.now(), "");
  pass(100ms, {});
  EXPECT_FALSE(why());
}

TEST_F(InAPlight, NoTurnAHoldALowLimitAndNoPositionAreNotThat) {
  pass(30s, {});
  robot.local_stop = robot.only_held = true;
  pass(30s, kAhead);
  robot.local_stop = robot.only_held = false;
  robot.speed_limit_um_s = 10'000;
  pass(60s, kAhead);
  robot.speed_limit_um_s = guard::kNoSpeedLimit;
  fix_.reset();
  pass(30s, kAhead);
  EXPECT_THAT(incidents_, IsEmpty());
  EXPECT_GT(pilot.tally().driven_um, 10'000'000);
}

TEST_F(InAPlight, ABlockedRobotStopsPushingAfterThreeTries) {
  fix_.reset();
  for (int round = 0; round < 2; ++round) {
    for (int tries = 0; tries < 3; ++tries) {
      pass(500ms, kAhead);
      EXPECT_EQ(speed(), kAhead);
      EXPECT_FALSE(why());
      jam();
    }
    pass(5s, kAhead);
    EXPECT_EQ(speed(), Velocity{});
    EXPECT_EQ(why(), Plea::BLOCKED);
    EXPECT_EQ(pilot.motion(board.now()), wire::HALTED);
    pilot.set_instruction(board.now(), "go");
  }
}

TEST_F(InAPlight, JamsThatAreAMetreApartAndPushesAtRestAreNoTries) {
  fix_.reset();
  for (int i = 0; i < 5; ++i) {
    pass(3s, kAhead);
    jam();
  }
  for (int i = 0; i < 5; ++i) {
    pass(1s, {});
    jam();
  }
  pass(500ms, kAhead);
  EXPECT_EQ(speed(), kAhead);
}

TEST_F(InAPlight, ACallForHelpEndsWithATakeoverAndASilentDeskLeavesTheRobotWaiting) {
  plight_.ask("door shut");
  plight_.ask("door shut");
  pass(1s, {});
  EXPECT_EQ(why(), Plea::ASKED);
  EXPECT_THAT(incidents_, ElementsAre("asked for help: door shut"));
  taker_ = "ana";
  pass(2s, {});
  desk_heard_ = board.now();
  pass(2s, {});
  EXPECT_FALSE(why());
  pass(2s, {});
  EXPECT_EQ(why(), Plea::LEFT);
  taker_.clear();
  pass(100ms, {});
  EXPECT_FALSE(why());
}

}  // namespace
}  // namespace leash::robot
