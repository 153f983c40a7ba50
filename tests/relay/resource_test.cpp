#include "relay/scheduler/media/resource.h"

#include "base/time.h"
#include "relay/by_hand.h"
#include "relay/robots/watch.h"

namespace leash::relay {
namespace {

// Turns that want `wanted` in all cross a queue that carries `carries`. Gives what crossed in the
// last second, and the queue's time then.
std::pair<double, double> cross(Resource& resource, Instant& now, double wanted, double carries,
                                double path_s = 0) {
  constexpr double kStepS = 0.02;
  double backlog = 0;
  double crossed = 0;
  for (int step = 0; step < 1000; ++step, now += from_seconds(kStepS)) {
    resource.reset(0);
    for (int turn = 0; turn < 100 && resource.admits(wanted / 100); ++turn) {
      resource.book(wanted / 100);
      backlog += wanted / 100 * kStepS;
    }
    const double served = std::min(backlog, carries * kStepS);
    backlog = std::min(backlog - served, carries / 2);
    resource.on_carried(served);
    resource.on_delay(path_s + backlog / carries, 0.04);
    resource.correct(now);
    if (step >= 950) crossed += served;
  }
  return {crossed, backlog / carries};
}

TEST(Resource, LearnsWhatAnUnknownLinkCarriesAndThatItHasGrown) {
  Resource link;
  Instant now{1h};
  const auto [crossed, queued_s] = cross(link, now, 100, 40);
  EXPECT_GT(crossed, 30);
  EXPECT_LT(queued_s, 0.15);
  EXPECT_NEAR(cross(link, now, 100, 1000).first, 100, 1);
}

TEST(Resource, GivesUpHoldingBackWhereThatShortensNoDelay) {
  for (const double path_s : {0.05, 0.07, 0.2}) {
    Resource link;
    Instant now{1h};
    EXPECT_NEAR(cross(link, now, 100, 1000, path_s).first, 100, 1) << path_s;
  }
}

TEST(Resource, GrowsFarPastItsForecastOnlyIfFramesAreQuickerThanThat) {
  Resource cell(10);
  Instant now{1h};
  EXPECT_NEAR(cross(cell, now, 100, 1000).first, 12, 1);
  EXPECT_NEAR(cross(cell, now, 100, 1000, -0.03).first, 100, 1);
}

TEST(Resource, AFewSlowFramesCutTheCapacityOnlyOfARelayThatSeesMuchOfTheCell) {
  for (const double share : {0.1, 1.0}) {
    Resource cell(0.55);
    cell.set_share(share);
    Instant now;
    for (int span = 0; span < 4; ++span) {
      cell.reset(0);
      cell.book(0.5 * share);
      cell.on_carried(0.5 * share);
      for (int frame = 0; frame < 3; ++frame) cell.on_delay(0.02, 0.015);
      cell.correct(now += 1s);
    }
    EXPECT_EQ(cell.capacity() < 0.55, share == 1);
  }
}

TEST(Calendar, PutsAFrameOffOnlyIfItWouldQueueForLong) {
  Calendar calendar;
  const auto place = [&](int robot) {
    return calendar.place(0, {static_cast<LinkId>(robot), 1, 0.03}, 0.1, 0.4);
  };
  EXPECT_EQ(place(1), 1);
  EXPECT_EQ(place(2), 1);
  EXPECT_GT(place(3), 1.05);
}

TEST(Calendar, TakesTheFrameBeforeIfThatIsCheaperAndFree) {
  Calendar calendar;
  const auto place = [&](int robot) {
    return calendar.place(0, {static_cast<LinkId>(robot), 1, 0.03}, 0.1, 0.8, 0.2);
  };
  EXPECT_EQ(place(1), 1);
  EXPECT_DOUBLE_EQ(place(2), 0.9);
  EXPECT_EQ(place(3), 1);
}

using Cell = ByHand;

TEST_F(Cell, IsDividedBetweenRelaysByWhatTheirRobotsWant) {
  add_tier(350ms, 100);
  wire::Profile profile = usual_profile();
  profile.mutable_radio()->set_cell("dock");
  profile.mutable_radio()->set_kbit_s(100);
  RobotLink* robot = &add_robot(profile);
  Shares shares(15s);
  shares.divide({&robot, 1}, pool_, 1);
  airtime_.sweep(now_, fleet_, shares);
  const Resource& air = robot->air.cell->air;
  const double alone = air.room();
  wire::Census other;
  airtime_.describe(now_, other);
  ASSERT_EQ(other.air_size(), 1);
  other.mutable_air(0)->set_wanted(3 * other.air(0).wanted());
  airtime_.share_with(now_, {{"other", &other}});
  EXPECT_NEAR(air.room(), alone / 4, 1e-4);
  airtime_.share_with(now_, {});
  EXPECT_EQ(air.room(), alone);
}

TEST_F(Cell, IsEachCustomersOwnWhateverItsName) {
  add_tier(350ms, 100);
  wire::Profile profile = usual_profile();
  profile.mutable_radio()->set_cell("dock");
  profile.mutable_radio()->set_kbit_s(100);
  std::vector robots{&add_robot(profile, 1, "c1"), &add_robot(profile, 1, "c1"),
                     &add_robot(profile, 1, "c2")};
  EXPECT_EQ(robots[0]->air.cell, robots[1]->air.cell);
  EXPECT_NE(robots[0]->air.cell, robots[2]->air.cell);
  Shares shares(15s);
  shares.divide(robots, pool_, 1);
  airtime_.sweep(now_, fleet_, shares);
  const double alone = robots[2]->air.cell->air.room();
  wire::Census other;
  airtime_.describe(now_, other);
  ASSERT_EQ(other.air_size(), 2);
  other.mutable_air()->RemoveLast();
  airtime_.share_with(now_, {{"other", &other}});
  EXPECT_LT(robots[0]->air.cell->air.room(), alone);
  EXPECT_EQ(robots[2]->air.cell->air.room(), alone);
}

TEST_F(Cell, DISABLED_BooksARobotByItsStatedRateOnlyIfItsFramesBearThatOut) {
  wire::Profile profile = usual_profile();
  profile.set_frame_bytes(30'000);
  profile.mutable_radio()->set_cell("dock");
  profile.mutable_radio()->set_kbit_s(6'000);
  for (const Duration takes : {2ms, 40ms}) {
    RobotLink& robot = add_robot(profile);
    says(robot).set_primary(1);
    hear(robot);
    const double stated_s = robot.air.frame_s;
    now_ += 100ms;
    hand_frame(robot, takes);
    Airtime::on_frame(now_, robot);
    hear(robot);
    EXPECT_NEAR(robot.air.frame_s / stated_s, takes == 2ms ? 0.1 : 1, 0.02);
  }
}

using Standby = ByHand;

TEST_F(Standby, AlarmsForABurstOfDoubtsAndNotForALossyRadio) {
  for (int i = 0; i < 100; ++i) {
    RobotLink& robot = add_robot();
    says(robot).set_epoch(0);
    says(robot).set_primary(7);
    hear(robot);
  }
  Watch watch;
  watch.sweep(now_, fleet_);
  for (int i = 0; i < 200; ++i) EXPECT_FALSE(watch.on_doubt(now_ += 20ms, 7));
  int alarms = 0;
  for (int i = 0; i < 10; ++i) alarms += watch.on_doubt(now_ += 1ms, 7) ? 1 : 0;
  EXPECT_EQ(alarms, 1);
}

TEST(SingleTurn, ItsOwnDelayKeepsNoOtherOutForGood) {
  Resource cell;
  Instant now;
  for (int span = 0; span < 30; ++span) {
    cell.reset(0);
    cell.book(0.03);
    for (int frame = 0; frame < 3; ++frame) {
      cell.on_carried(0.01);
      cell.on_delay(0.05, 0.045);
    }
    cell.correct(now += 1s);
  }
  EXPECT_TRUE(cell.admits(0.03));
}

}  // namespace
}  // namespace leash::relay
