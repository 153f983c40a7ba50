// Simulated sites that share a pool.
#include "sim/simulated.h"

namespace leash::sim {
namespace {

// Each of two sites has 12 robots, which need about 5 of the 10 slots.
Simulated sharing(std::string_view keys_of_calm, int more_robots, std::string_view faults = "") {
  return Simulated(fmt::format(R"(
    warmup_s = 10
    duration_s = 15
    limits.expire_after_ms = 1500
    faults = [{}]
    places = [{{name = "calm" {}}}, {{name = "busy", planned_slots = 5}}, {{name = "zone", relays = 0}}]
    paths = [{{between = ["calm", "zone"], round_trip_ms = 6}}, {{between = ["busy", "zone"], round_trip_ms = 6}}]
    robots = [{{name = "few", place = "calm", count = 12, trip_m = [99]}},
              {{name = "many", place = "busy", count = {}, weight = 8, trip_m = [99]}}]
    servers = [{{place = "zone", count = 10}}])",
                               faults, keys_of_calm, 12 + more_robots));
}

double metres_at(const Simulated& run, const std::string& site) {
  return run.report.places.at(site).metres;
}

TEST(Sites, OnesBurstOfHeavyRobotsCostsAnotherLittle) {
  const std::string keys = ", planned_slots = 5";
  EXPECT_GT(metres_at(sharing(keys, 36), "calm"), 0.85 * metres_at(sharing(keys, 0), "calm"));
}

TEST(Sites, AReserveAndACapMoveASitesShare) {
  const double plain = metres_at(sharing(", planned_slots = 1", 36), "calm");
  EXPECT_GT(metres_at(sharing(", planned_slots = 1, reserved_slots = 6", 36), "calm"), 1.3 * plain);
  EXPECT_LT(metres_at(sharing(", planned_slots = 5, max_slots = 1", 36), "calm"), 0.75 * plain);
}

TEST(Sites, AStandbyInheritsTheSlotsOfItsOwnSitesRelay) {
  const std::string keys = ", planned_slots = 5";
  const Simulated run = sharing(keys, 36, "{kind = 'kill', target = 'calm-relays:0', at_s = 15}");
  EXPECT_GE(run.report.relay_moves, 12);
  EXPECT_GT(metres_at(run, "calm"), 0.85 * metres_at(sharing(keys, 36), "calm"));
}

TEST(Sites, GoalImagesCountOnAThinLine) {
  for (int seed = 1; seed <= 2; ++seed) {
    const Simulated run("seed = " + std::to_string(seed) + R"(
      warmup_s = 8
      duration_s = 8
      places = [{name = "site", line_mbit_s = 65}, {name = "zone", relays = 0}]
      paths = [{between = ["site", "zone"], round_trip_ms = 14}]
      robots = [
        {place = "site", name = "goals", count = 40, trip_m = [99], frame_kb = 2, goal_kb = 46},
        {place = "site", name = "plain", count = 40, trip_m = [99], frame_kb = 48}]
      [[servers]]
      place = "zone"
      count = 8
      batch = 16
      batch_cost = 0.1
      median_ms = 42
      tail_share = 0)");
    for (const auto& [name, group] : run.report.groups) EXPECT_GT(group.metres, 135) << name;
  }
}

TEST(Sites, AThinLineIsKeptFullAndDoesNotOverflow) {
  double metres = 0;
  for (int seed = 1; seed <= 8; ++seed) {
    const Simulated run("seed = " + std::to_string(seed) + R"(
      warmup_s = 8
      duration_s = 8
      places = [{name = "site", line_mbit_s = 65}, {name = "zone", relays = 0}]
      paths = [{between = ["site", "zone"], round_trip_ms = 14}]
      robots = [{place = "site", count = 80, trip_m = [99], camera_ms = 40, sync_ms = 10, frame_kb = 48}]
      [[servers]]
      place = "zone"
      count = 8
      batch_curve = [42.3, 56.0, 66.1, 79.3, 87.2]
      median_ms = 42.3
      sigma = 0.06
      tail_share = 0)");
    metres += run.report.metres;
  }
  EXPECT_GT(metres / 8, 372) << "frames that leave as they come drive 335 m, and paced ones 400";
}

// Robots at "pinned" can use only 3 of the 13 slots.
Simulated with_pins(std::string_view keys, int pinned, int others, std::string_view faults = "",
                    std::string_view version = "v2") {
  return Simulated(fmt::format(R"(
    warmup_s = 15
    duration_s = 15
    limits.expire_after_ms = 1500
    faults = [{}]
    places = [{{name = "pinned", planned_slots = 5 {}}}, {{name = "other", planned_slots = 5}}, {{name = "zone", relays = 0}}]
    paths = [{{between = ["pinned", "zone"], round_trip_ms = 6}}, {{between = ["other", "zone"], round_trip_ms = 6}}]
    robots = [{{name = "few", place = "pinned", count = {}, model_version = "{}", trip_m = [99]}},
              {{name = "rest", place = "other", count = {}, trip_m = [99]}}]
    servers = [{{name = "old", place = "zone", count = 10, model_version = "v1"}},
               {{name = "new", place = "zone", count = 3, model_version = "v2"}}])",
                               faults, keys, pinned, version, others));
}

TEST(Sites, ASiteAtItsCapTradesItsSlotsWhenItsRobotsChangeVersion) {
  const std::string keys = ", max_slots = 3";
  const std::string pin = "{kind = 'pin', target = 'few', model_version = 'v2', at_s = 6}";
  EXPECT_GT(metres_at(with_pins(keys, 6, 2, pin, "v1"), "pinned"),
            0.75 * metres_at(with_pins(keys, 6, 2, "", "v1"), "pinned"));
}

TEST(Sites, ASiteKeepsNoSlotOfAVersionThatItCannotUse) {
  EXPECT_GT(metres_at(with_pins(", reserved_slots = 6", 20, 40), "other"),
            0.85 * metres_at(with_pins(", reserved_slots = 3, max_slots = 3", 20, 40), "other"));
}

}  // namespace
}  // namespace leash::sim
