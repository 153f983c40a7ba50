#include "robot/tally/timesheet.h"

#include <gtest/gtest.h>

#include "units/units.h"

namespace leash::robot {
namespace {

using log::Hindrance;

class TimesheetTest : public testing::Test {
 protected:
  // Plans ask for `asked_`, and the robot ramps as the guard would have it.
  void drive(int ticks) {
    for (int tick = 0; tick < ticks; ++tick) {
      sheet_.add_driven(tick == 0, speed_ = std::min(speed_ + accel_ / kTicksPerSecond, asked_));
    }
  }
  void stand(int ticks, Hindrance::Reason why = Hindrance::NONE) {
    for (int tick = 0; tick < ticks; ++tick) {
      sheet_.add_unplanned(why, speed_ = std::max(speed_ - brake_ / kTicksPerSecond, 0.0));
    }
  }
  // How long plans of that length, with gaps between, take to show as creeping. At most a minute.
  Duration time_to_creep(int plan, int gap, Hindrance::Reason why = Hindrance::NONE) {
    Duration time{};
    for (; time < 1min && !said().has_creep(); time += (plan + gap) * kTickPeriod) {
      drive(plan);
      stand(gap, why);
    }
    return std::min<Duration>(time, 1min);
  }
  [[nodiscard]] wire::Spent said() const {
    wire::Telemetry telemetry;
    sheet_.fill(telemetry);
    return telemetry.spent();
  }

  Timesheet sheet_;
  double speed_ = 0;
  double asked_ = 1;
  double accel_ = 1.5;
  double brake_ = 4;
};

TEST_F(TimesheetTest, TheWorseACrawlIsTheSoonerItShows) {
  EXPECT_EQ(time_to_creep(4, 1), 1min);
  EXPECT_LT(time_to_creep(4, 2), 6s);
  EXPECT_EQ(said().creep().percent(), 66);
  EXPECT_NEAR(said().creep().plan_ms(), 80, 2);
  EXPECT_LT(said().creep().speed_percent(), 20);
  EXPECT_EQ(said().creep().cause(), wire::Spent::GAP);
  sheet_ = {};
  EXPECT_LT(time_to_creep(5, 20, Hindrance::TOO_LATE), 3500ms);
  EXPECT_EQ(said().creep().cause(), wire::Spent::TOO_LATE);
}

TEST_F(TimesheetTest, StopsBetweenPlansShowSoonOnAShortPoolToo) {
  EXPECT_LT(time_to_creep(4, 3), 4s);
  sheet_ = {};
  stand(100, Hindrance::NO_TURN);
  EXPECT_LT(time_to_creep(4, 3), 4s);
}

TEST_F(TimesheetTest, AGentleRampMakesACrawlOfShortGaps) {
  accel_ = 0.4;
  EXPECT_LT(time_to_creep(17, 3), 5s);
  EXPECT_GT(said().creep().percent(), 80);
}

TEST_F(TimesheetTest, LongGapsAreNoCrawlForARobotThatKeepsItsSpeed) {
  accel_ = 4;
  EXPECT_EQ(time_to_creep(12, 7), 1min);
  accel_ = 1.5;
  brake_ = 1;  // As in an eased stop.
  EXPECT_EQ(time_to_creep(8, 8), 1min);
}

TEST_F(TimesheetTest, SlowPlansAreNoCrawl) {
  asked_ = 0.1;
  EXPECT_EQ(time_to_creep(16, 4), 1min);
}

TEST_F(TimesheetTest, OnlyDrivingEndsACrawl) {
  time_to_creep(5, 20);
  drive(100);
  stand(3000, Hindrance::NO_TURN);
  for (int tick = 0; tick < 3000; ++tick) sheet_.add_halted(0);
  EXPECT_TRUE(said().has_creep()) << "two good seconds may be luck, and standing shows nothing";
  drive(150);
  EXPECT_FALSE(said().has_creep());
}

TEST_F(TimesheetTest, TurnsAndNewTasksAreNoCrawl) {
  for (int turn = 0; turn < 100; ++turn) {
    turn % 2 == 0 ? stand(500, Hindrance::NO_TURN) : sheet_.start_afresh();
    stand(40);
    drive(20);
    for (int tick = 0; tick < 40; ++tick) sheet_.add_idle(speed_ = 0);
    ASSERT_FALSE(said().has_creep());
  }
  EXPECT_EQ(said().ticks(wire::Spent::STARTING), 4000);
}

TEST_F(TimesheetTest, ANewTaskNowAndThenHidesNoCrawl) {
  for (int task = 0; task < 3; ++task) {
    sheet_.start_afresh();
    for (int plan = 0; plan < 4; ++plan) {
      stand(30);
      drive(20);
    }
  }
  EXPECT_TRUE(said().has_creep());
}

TEST_F(TimesheetTest, StartsThatFollowEachOtherCloselyAreNotExcused) {
  for (const int driven : {6, 0}) {
    sheet_ = {};
    for (int task = 0; task < 10; ++task) {
      sheet_.start_afresh();
      stand(19);
      drive(driven);
    }
    EXPECT_EQ(said().creep().cause(), wire::Spent::STARTING) << driven;
  }
}

TEST_F(TimesheetTest, AnOutageIsNotOverUntilTheRobotDrivesOrWaitsItsTurn) {
  drive(100);
  stand(500, Hindrance::NO_RELAY);
  stand(10);
  EXPECT_EQ(said().recovers_from(), wire::Spent::NO_RELAY);
  drive(1);
  EXPECT_FALSE(said().has_recovers_from());
  stand(500, Hindrance::NO_SERVERS);
  stand(50, Hindrance::NO_TURN);
  EXPECT_FALSE(said().has_recovers_from());
}

TEST_F(TimesheetTest, OneOutageIsNoCrawlButItsEndMustBeShown) {
  drive(100);
  stand(5000, Hindrance::MODEL_FAILS);
  drive(25);
  stand(500, Hindrance::NO_TURN);
  EXPECT_FALSE(said().has_creep());
  EXPECT_EQ(said().recovers_from(), wire::Spent::MODEL_FAILS);
  drive(50);
  EXPECT_FALSE(said().has_recovers_from());
}

}  // namespace
}  // namespace leash::robot
