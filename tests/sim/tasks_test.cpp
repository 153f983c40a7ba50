// Tasks that end, priorities, several cameras, goal images and pins, in whole simulated fleets.
#include <set>

#include "io/disk/posix_disk.h"
#include "lab/records/folder.h"
#include "log/read/replay.h"
#include "simulated.h"

namespace leash::sim {
namespace {

// By the second since its boot: the model versions that drove a robot.
std::map<Tick, std::set<std::string>> versions_of(const Simulated& run, const std::string& robot) {
  struct : log::RowVisitor {
    void on_row(const log::Row& row) override {
      if (row.source == log::Source::kPlan)
        driven[row.tick / 50].insert(row.schedule->model_version());
    }
    std::map<Tick, std::set<std::string>> driven;
  } reader;
  EXPECT_TRUE(
      log::replay(*io::open_disk(records::log_folder(run.dir(), robot, 0)).value(), reader));
  return reader.driven;
}

TEST(Tasks, ARobotThatIsDoneCostsNoServer) {
  const std::string fleet = R"(
    warmup_s = 20
    duration_s = 10
    robots = [{count = 4, trip_m = [2, 3], dwell_s = [100], until_done = true, frame_kb = 1},
              {name = "busy", count = 1, frame_kb = 1}]
    [[servers]]
    count = 30
  )";
  const Simulated told(fleet + "says_done = true");
  const Simulated untold(fleet);
  EXPECT_EQ(told.report.groups.at("pickers").server_s, 0);
  EXPECT_GT(untold.report.groups.at("pickers").server_s, 10);
  EXPECT_FALSE(versions_of(told, "pickers:0").empty());
}

TEST(Tasks, PriorityBuysMoreOfAShortPoolUpToTheKeysWeight) {
  const Simulated run(R"(
    duration_s = 90
    relays = {count = 1}
    robots = [{name = "usual", count = 24, weight = 4, priority = 1, frame_kb = 1},
              {name = "urgent", count = 3, weight = 4, priority = 1, frame_kb = 1},
              {name = "capped", count = 3, weight = 1, frame_kb = 1}]
    servers = [{count = 16}]
    faults = [{at_s = 5, kind = "priority", to = 4, target = "urgent"},
              {at_s = 5, kind = "priority", to = 100, target = "capped"}]
  )");
  const auto each = [&](const char* group, int robots) {
    return run.report.groups.at(group).server_s / robots;
  };
  EXPECT_GT(each("urgent", 3), 2.5 * each("usual", 24));
  EXPECT_LT(each("capped", 3), 1.5 * each("usual", 24));
}

TEST(Tasks, ACanaryMovesToANewModelFallsBackAndReturns) {
  const Simulated run(R"(
    warmup_s = 0
    duration_s = 45
    robots = [{count = 4, model_version = "old", frame_kb = 1}]
    servers = [{count = 24, model_version = "old"}, {name = "next", count = 8, model_version = "new"}]
    [[faults]]
    at_s = 10
    for_s = 28
    kind = "pin"
    target = "pickers:0"
    model_version = "new"
    fallback_version = "old"
    [[faults]]
    at_s = 20
    for_s = 8
    kind = "kill"
    target = "next"
  )");
  using testing::ElementsAre;
  auto canary = versions_of(run, "pickers:0");
  EXPECT_THAT(canary[8], ElementsAre("old"));
  EXPECT_THAT(canary[18], ElementsAre("new"));
  EXPECT_THAT(canary[26], ElementsAre("old"));
  EXPECT_THAT(canary[36], ElementsAre("new"));
  EXPECT_THAT(canary[42], ElementsAre("old"));
  for (const auto& [second, versions] : versions_of(run, "pickers:1")) {
    EXPECT_THAT(versions, ElementsAre("old"));
  }
}

// A link forgets a packet that 64 others have overtaken, and a large frame has more than that.
TEST(Tasks, AGoalImageIsNotCrowdedOutByLargeFrames) {
  const std::string fleet = R"(
    warmup_s = 2
    duration_s = 30
    relays = {count = 1}
    servers = [{count = 30, median_ms = 150}]
    [[robots]]
    count = 4
    trip_m = [2, 3]
    chain = true
    frame_kb = 100
    duplicate = 0.05
  )";
  EXPECT_GT(Simulated(fleet + "goal_kb = 24").report.fresh_share,
            0.95 * Simulated(fleet).report.fresh_share);
}

// The audit takes each frame's time from the cameras that fire first.
TEST(Tasks, ViewsAndGoalImagesKeepEveryPromiseOverALossyRadioAndAFailover) {
  const Simulated run(R"(
    warmup_s = 0
    duration_s = 20
    relays = {count = 2}
    robots = [{count = 6, frame_kb = 2, views = 2, views_lead_ms = 30, goal_kb = 40, loss = 0.02}]
    servers = [{count = 40, median_ms = 200}]
    faults = [{at_s = 8, kind = "kill", target = "relays:steering"}]
  )");
  EXPECT_GT(run.fresh_share_in(6), 0.7);
  EXPECT_GT(run.fresh_share_in(15), 0.7);
}

}  // namespace
}  // namespace leash::sim
