#include "ops/node/odometer.h"
#include "ops/scene.h"
#include "robot/tally/version_tally.h"

namespace leash::ops {
namespace {

// The scene's first robot counts its work as a real one does.
class ByVersion : public Scene {
 protected:
  ByVersion() { report(); }

  void drive(const std::string& version, int seconds) {
    tally_.on_plan(robot(0).telemetry().ticks(), version);
    for (int tick = 0; tick < seconds * kTicksPerSecond; ++tick) tally_.add_tick(true);
  }
  void finish() {
    tally_.finish_task();
    tally_.begin_task();
  }
  // By version.
  Json report(bool has_room = true) {
    next();
    robot(0).mutable_telemetry()->clear_versions();
    tally_.fill(*robot(0).mutable_telemetry(), has_room ? 400 : 0);
    relay(0).clear_versions();
    odometer_.see(now_, relay(0));
    const Json status = next(0);
    Json all;
    for (const Json& work : status["versions"]) all[work["version"].get<std::string>()] = work;
    return all;
  }

  robot::VersionTally tally_;
  Odometer odometer_;
};

TEST_F(ByVersion, ATaskThatTwoVersionsDroveIsDoneByTheLastAndTimesNeither) {
  drive("bad", 100);
  drive("good", 2);
  finish();
  drive("good", 10);
  finish();
  const Json all = report();
  EXPECT_EQ(all["bad"]["tasks_done"], 0);
  EXPECT_EQ(all["bad"]["robot_s"], 100);
  EXPECT_EQ(all["good"]["tasks_done"], 2);
  EXPECT_EQ(all["good"]["mean_task_s"], 10);
}

TEST_F(ByVersion, ATaskThatNoPlanDroveCountsForNobody) {
  drive("v1", 1);
  finish();
  finish();
  EXPECT_EQ(report()["v1"]["tasks_done"], 1);
}

TEST_F(ByVersion, NoWorkIsCountedTwice) {
  drive("v1", 5);
  report();
  report(false);
  EXPECT_EQ(report()["v1"]["robot_s"], 5);
  drive("v1", 60);  // At another relay.
  robot(0).set_epoch(3);
  report();
  for (const char* version : {"v2", "v3", "v1"}) {
    drive(version, 1);
    report();
  }
  EXPECT_EQ(report()["v1"]["robot_s"], 6);
}

TEST_F(ByVersion, AVersionThatFinishesNothingIsNamedOnceThatIsPlainAndUntilItIsRolledBack) {
  for (int task = 0; task < 10; ++task) {
    drive("good", 10);
    finish();
  }
  drive("bad", 100);
  report();
  EXPECT_EQ(next_verdict(), "well none");
  drive("bad", 20);
  report();
  EXPECT_EQ(next_verdict(), "warning version_lags");
  EXPECT_THAT(words_, testing::HasSubstr("finish 12 under \"good\""));
  drive("good", 1);
  report();
  EXPECT_EQ(next_verdict(), "well none");
}

TEST_F(ByVersion, AVersionIsNotBlamedForTheTimeInWhichItHadNoServer) {
  for (int task = 0; task < 10; ++task) {
    drive("v1", 10);
    finish();
  }
  drive("v2", 5);
  for (int tick = 0; tick < 600 * kTicksPerSecond; ++tick) tally_.add_tick(false);
  EXPECT_EQ(report()["v2"]["robot_s"], 605);
  EXPECT_EQ(next_verdict(), "well none");
}

TEST_F(ByVersion, ThreeVersionsThatTakeTurnsBetweenReportsLoseNothing) {
  for (const char* version : {"v1", "v2", "v3", "v1", "v2", "v3"}) drive(version, 1);
  const Json all = report();
  ASSERT_EQ(all.size(), 3);
  for (const Json& work : all) EXPECT_EQ(work["robot_s"], 2);
}

TEST_F(ByVersion, ThePlanThatDrivesOnIntoTheNextTaskCountsItsMetres) {
  drive("v1", 1);
  finish();
  tally_.add(wire::VersionWork::DRIVEN_UM, 300'000);
  EXPECT_EQ(report()["v1"]["metres"], 0.3);
}

TEST_F(ByVersion, ARegionSumsItsSites) {
  drive("v1", 5);
  relay(0).add_shadows()->add_counts(7);
  relay(0).add_shadow_servers()->set_name("trial");
  report();
  Region region;
  region.update(now_, 0, {{"leeds", {states_}}, {"york", {states_}}});
  Json json = region_json(region);
  EXPECT_EQ(json["versions"][0]["robot_s"], 10);
  EXPECT_EQ(json["shadows"][0]["calls"], 14);
  EXPECT_EQ(json["shadow_servers"].size(), 1);
}

}  // namespace
}  // namespace leash::ops
