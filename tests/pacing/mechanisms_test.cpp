// One small fleet for each of the scheduler's mechanisms. Each limit lies between what the fleet
// achieves with that mechanism and without it.
#include <algorithm>
#include <cmath>

#include "sim/simulated.h"

namespace leash::sim {
namespace {

using audit::Report;

Report audited(const std::string& scenario) { return Simulated(scenario).report; }

// The most by which the robots of one relay got more or less than their weight earns.
double unfairness(const Report& report) {
  double most = 0;
  for (const auto& [name, share] : report.relays) {
    most = std::max(most, std::abs(share.against_weight - 1));
  }
  return most;
}

// One relay and one server, whose slots hold about ten turns.
Report short_pool(int robots, std::string_view more = "") {
  return audited(fmt::format(R"(
    duration_s = 30
    relays.count = 1
    {}
    robots = [{{count = {}, frame_kb = 1}}]
    servers = [{{count = 1, slots = 30}}])",
                             more, robots));
}

TEST(Frames, GoOnlyOnceRipeAndInTimeToSpareAJolt) {
  const Report report = short_pool(60, "limits.expire_after_ms = 1000");
  EXPECT_GT(report.metres_per_server_s, 1.25) << "ripeness";
  EXPECT_LT(report.jolts_per_m, 1.2) << "momentum";
}

TEST(Frames, KeepTheMomentumOfARobotThatIsSlowToGatherSpeed) {
  EXPECT_GT(short_pool(38, "limits.max_accel = 0.5").metres_per_server_s, 0.052);
}

TEST(Frames, WaitLongerForASlotWhereTheirLeasesAreLong) {
  const Report report = audited(R"(
    duration_s = 60
    relays.count = 1
    robots = [{count = 36, frame_kb = 1, camera_ms = 35, sync_ms = 10}]
    servers = [{count = 3, median_ms = 72, tail_share = 0}])");
  EXPECT_GT(report.metres, 780);
  EXPECT_GT(report.pool_busy, 0.94);
}

TEST(Frames, LeaveMostOfAnOversizedPoolIdle) {
  const Report report = audited(R"(
    duration_s = 15
    relays.count = 1
    robots = [{count = 6, camera_fps = 30, frame_kb = 1}]
    servers = [{count = 1, slots = 96}])");
  EXPECT_GT(report.metres, 78);
  EXPECT_LT(report.pool_busy, 0.53);
}

TEST(Frames, CountOnARetryInPlaceOfASpareCall) {
  const Report report = audited(R"(
    duration_s = 30
    relays.count = 1
    limits.expire_after_ms = 700
    robots = [{count = 20, frame_kb = 1, trip_m = [50, 60]}]
    servers = [{count = 1, slots = 20, median_ms = 80, tail_from_ms = 300, tail_share = 0.15}])");
  EXPECT_GT(report.fresh_share, 0.95);
  EXPECT_LT(report.pool_busy, 0.66);
}

TEST(Tiers, AFewFastServersAddMetres) {
  const Report report = audited(R"(
    duration_s = 30
    relays.count = 1
    robots = [{count = 40, frame_kb = 1}]
    servers = [{count = 20}, {name = "fast", count = 3, median_ms = 150}])");
  EXPECT_GT(report.metres, 170);  // The others alone drive 125 m.
}

TEST(Tiers, SlowServersIdleWhileFastOnesAreEnough) {
  const Report report = audited(R"(
    duration_s = 15
    relays.count = 1
    robots = [{count = 8, frame_kb = 1}]
    servers = [{count = 1, slots = 40},
               {name = "fast", count = 1, slots = 12, median_ms = 100, tail_from_ms = 130}])");
  EXPECT_GT(report.metres, 105);
  EXPECT_LT(report.pool_busy, 0.2);
}

TEST(Tiers, UselessServersIdle) {
  const Report report = audited(R"(
    duration_s = 30
    relays.count = 1
    robots = [{count = 20, frame_kb = 1}]
    servers = [{count = 10}, {name = "slow", count = 10, median_ms = 600}])");
  EXPECT_GT(report.metres, 25);
  EXPECT_LT(report.pool_busy, 0.62);
  EXPECT_LT(report.wasted_share, 0.25);
}

TEST(Line, StartsOnlyTurnsThatHaveRoomAndOwesEachItsMetre) {
  const Report report = short_pool(60);
  EXPECT_GT(report.metres_per_server_s, 0.14);
  EXPECT_LT(report.wait_max_s, 24);
}

TEST(Line, HoldsRobotsUntilTheyAreDueSoTurnsAreLong) {
  const Report report = short_pool(30, "relays.max_wait_s = 60");
  EXPECT_GT(report.metres_per_server_s, 0.21);
  EXPECT_LT(report.jolts_per_m, 5.3);
}

TEST(Line, RelaysAddUpTheirLoadsOnAFewSlots) {
  const Report report = audited(R"(
    duration_s = 90
    robots = [{count = 12, frame_kb = 1}]
    servers = [{count = 6}])");
  EXPECT_GT(report.metres_per_server_s, 0.125);
}

TEST(Line, YieldsToARelayThatIsMoreOverdue) {
  const Report report = audited(R"(
    duration_s = 100
    robots = [{count = 50, frame_kb = 1}]
    servers = [{count = 16}])");
  EXPECT_LT(report.wait_max_s, 50);
}

TEST(Fairness, ServerTimeFollowsWeightOnEveryRelay) {
  const Report report = audited(R"(
    duration_s = 90
    robots = [{count = 24, frame_kb = 1}, {name = "heavy", count = 6, weight = 4, frame_kb = 1}]
    servers = [{count = 30}])");
  EXPECT_LT(unfairness(report), 0.13);
  EXPECT_GT(report.groups.at("heavy").against_weight, 0.86);
}

TEST(Fairness, SlowBoardsGetTheirShareThoughTheyDriveLessFarOnIt) {
  const Report report = audited(R"(
    duration_s = 90
    relays.count = 1
    servers = [{count = 1, slots = 18}]
    robots = [{count = 12, frame_kb = 1},
              {name = "old", count = 12, camera_ms = 35, sync_ms = 10, frame_kb = 1}])");
  for (const auto& [name, share] : report.groups) {
    EXPECT_LT(std::abs(share.against_weight - 1), 0.25) << name;
    EXPECT_LT(share.wait_max_s, 40) << name;
  }
}

// Twenty robots are joined by `count` that have these keys. Gives the newcomers' part of the server
// time.
double part_taken_by(int count, std::string_view keys) {
  const Report report = audited(fmt::format(R"(
    duration_s = 40
    relays.count = 1
    robots = [{{count = 20, frame_kb = 1}}, {{name = "odd", count = {}, frame_kb = 1, {}}}]
    servers = [{{count = 1, slots = 15}}])",
                                            count, keys));
  EXPECT_GT(report.groups.at("pickers").metres, 60);
  return report.groups.at("odd").server_s / (15 * 40);
}

TEST(Fairness, RobotsThatAreTooLateCostNothing) {
  EXPECT_LT(part_taken_by(20, "camera_ms = 200"), 0.01);
}

TEST(Fairness, RobotsThatWouldOnlyCrawlCostLittle) {
  EXPECT_LT(part_taken_by(20, "camera_ms = 150"), 0.35);
}

TEST(Fairness, RobotsThatNoPlanSuitsCostLittle) {
  EXPECT_LT(part_taken_by(10, "limits = {max_speed = 0.3}"), 0.08);
}

TEST(Batches, GrowAndWaitToFillWhileSlotsAreShort) {
  const Report report = audited(R"(
    duration_s = 15
    relays.count = 1
    robots = [{count = 50, frame_kb = 1}]
    servers = [{count = 2, median_ms = 72, tail_from_ms = 93, batch = 16, batch_cost = 0.13}])");
  EXPECT_GT(report.metres, 300);
}

TEST(Batches, ThatTheKnownRowMakesTooDearCostNoMetres) {
  const Report report = audited(R"(
    duration_s = 30
    relays.count = 1
    robots = [{count = 50, frame_kb = 1, camera_ms = 35, sync_ms = 10}]
    servers = [{count = 6, median_ms = 150, tail_share = 0, batch = 4, batch_cost = 0.26}])");
  EXPECT_GT(report.metres, 275);  // Single calls drive 282 m.
}

TEST(Batches, StaySmallEnoughToBeInTime) {
  const Report report = audited(R"(
    warmup_s = 20
    duration_s = 15
    relays.count = 1
    robots = [{count = 30, frame_kb = 1}]
    servers = [{count = 2, median_ms = 100, tail_from_ms = 130, batch = 32, batch_cost = 0.2}])");
  EXPECT_GT(report.metres, 110);
}

}  // namespace
}  // namespace leash::sim
