// Each fault has its effect, breaks no promise, and is recovered from.
#include "lab/records/folder.h"
#include "sim/simulated.h"

namespace leash::sim {
namespace {

using testing::Contains;
using testing::Key;

// The fault lasts from 3 s to 7 s.
std::string fleet_with(std::string_view fault, int seed = 1) {
  return fmt::format(R"(
    seed = {}
    warmup_s = 0
    duration_s = 12
    limits = {{expire_after_ms = 1500}}
    relays = {{count = 2}}
    robots = [{{count = 3, frame_kb = 3}}]
    servers = [{{count = 8, tail_share = 0}}]
    faults = [{{at_s = 3, for_s = 4, {}}}])",
                     seed, fault);
}

TEST(Sim, OneSeedGivesOneFolder) {
  const std::string fault = "kind = 'power_loss', target = 'pickers', at_step = 'writing'";
  const Simulated first(fleet_with(fault));
  EXPECT_TRUE(first.files() == Simulated(fleet_with(fault)).files());
  EXPECT_NE(first.report.metres, Simulated(fleet_with(fault, 2)).report.metres);
}

TEST(Sim, TheLogDoesNotConfirmACommandThatLeftLate) {
  const Simulated run(R"(
    duration_s = 5
    robots = [{count = 1}]
    servers = [{count = 8}]
    [[faults]]
    at_s = 1
    for_s = 10
    kind = "pause"
    target = "pickers"
    at_step = "sending"
    share = 0.1)");
  EXPECT_GT(run.report.verdict.unconfirmed_commands + run.report.verdict.discarded_commands, 0);
}

// The first of each pair puts a ramp's ticks off. The link is a line of 115,200 baud.
TEST(Sim, ShortStallsInARampCostNoTickOnAKeepersSlowLink) {
  const Simulated run(R"(
    duration_s = 20
    robots = [{count = 4, base = "keeper", base_link_ms = 3.6}]
    servers = [{count = 8}]
    faults = [{kind = "pause", target = "pickers", at_s = 1, for_s = 0.011, every_s = 0.4013},
              {kind = "pause", target = "pickers", at_s = 1.089, for_s = 0.011, every_s = 0.4013}])");
  EXPECT_EQ(run.report.verdict.missed_ticks, 0);
}

TEST(Sim, AShortStallCostsNoTickOnAKeepersSlowLinkAtEitherEndOfALease) {
  for (const char* limits :
       {"stop_within_m = 0.05", "expire_after_ms = 800, accept_within_ms = 400"}) {
    const Simulated run(fmt::format(R"(
      duration_s = 60
      limits = {{{}}}
      robots = [{{count = 16, base = "keeper", base_link_ms = 3.6, camera_fps = 29}}]
      servers = [{{count = 32}}]
      [[faults]]
      kind = "pause"
      target = "pickers"
      at_s = 1
      at_step = "sending"
      share = 0.1
      hold_ms = 11)",
                                    limits));
    EXPECT_EQ(run.report.verdict.missed_ticks, 0) << limits;
    EXPECT_GT(run.report.metres, 5);
  }
}

TEST(Sim, ALateBlendDoesNotSpeedUpABaseThatReadsStamps) {
  const Simulated run(R"(
    duration_s = 90
    limits = {base_timeout_ms = 50}
    robots = [{count = 16, base = "stamped", camera_fps = 29}]
    servers = [{count = 16}]
    faults = [{kind = "pause", target = "pickers", at_s = 1, for_s = 0.019, every_s = 0.1013}])");
  EXPECT_EQ(run.report.broken_promises, 0);
  EXPECT_GT(run.report.metres, 5);
}

TEST(Sim, FreezesAsPlansStartOnATimeoutBaseCostNoLaterTickAndDrawNoStopOut) {
  for (const auto& [brake, hold_ms] : {std::pair(10.3, 40), {5.0, 100}}) {
    const Simulated run(fmt::format(R"(
      warmup_s = 1
      duration_s = 30
      limits = {{max_speed = 1.03, brake = {}, max_turn_rate = 1.25, turn_brake = 5.967, )"
                                    R"(max_accel = 6, base_timeout_ms = 90}}
      servers = [{{count = 8, slots = 12, median_ms = 300}}]
      robots = [{{count = 10, base = "timeout", trip_m = [2, 9], chain = true, frame_kb = 1}}]
      [[faults]]
      kind = "pause"
      target = "pickers"
      at_s = 2
      at_step = "sending"
      share = 0.3
      hold_ms = {})",
                                    brake, hold_ms));
    EXPECT_EQ(run.report.broken_promises, 0) << hold_ms;
    EXPECT_GT(run.report.metres, 50);
  }
}

TEST(Sim, ARelayWithASlowProcessorServesFewerRobotsAndGoesOn) {
  const auto metres_with = [](int cpu_factor) {
    return Simulated(fmt::format(R"(
      warmup_s = 10
      duration_s = 10
      limits = {{expire_after_ms = 1000}}
      relays = {{count = 1, cpu_factor = {}}}
      robots = [{{count = 40}}]
      servers = [{{count = 40}}])",
                                 cpu_factor))
        .report.metres;
  };
  const double unhindered = metres_with(0);
  EXPECT_GT(metres_with(1), 0.95 * unhindered);
  EXPECT_LT(metres_with(100), 0.7 * unhindered);
}

TEST(Sim, AnOverloadedRelayRecovers) {
  const Simulated run(fleet_with("kind = 'slow_cpu', target = 'relays', factor = 1000"));
  EXPECT_LT(run.fresh_share_in(6), 0.5);
  EXPECT_GT(run.fresh_share_in(11), 0.8);
}

TEST(Sim, ASlowProcessorsWorkQuickensWhenItsFaultEnds) {
  const Simulated run(R"(
    warmup_s = 0
    duration_s = 12
    relays = {count = 1, uplink = "all"}
    robots = [{count = 2, camera_fps = 30}]
    servers = [{count = 2, slots = 4, median_ms = 100, tail_share = 0}]
    faults = [{at_s = 3, for_s = 4, kind = "slow_cpu", target = "relays", factor = 100},
              {at_s = 4, for_s = 1, kind = "slow_cpu", target = "relays", factor = 1000}])");
  EXPECT_LT(run.fresh_share_in(4), 0.5);
  EXPECT_GT(run.fresh_share_in(6), 0.8) << "the lesser fault alone is bearable";
}

TEST(Sim, EachGroupKeepsItsOwnLimits) {
  const Simulated run(R"(
    warmup_s = 4
    duration_s = 4
    limits = {max_accel = 0.05}
    robots = [{count = 1}, {name = "bold", count = 1, limits = {expire_after_ms = 1500, max_accel = 2}}]
    servers = [{count = 12}])");
  EXPECT_GT(run.report.groups.at("bold").metres, 2 * run.report.groups.at("pickers").metres);
  EXPECT_EQ(run.report.limits.expire_after, 1500ms);
  EXPECT_GT(run.report.verdict.oldest_at_end, 500ms);
}

// Each call holds several robots' frames.
class MidBatch : public testing::TestWithParam<const char*> {};

TEST_P(MidBatch, TheOtherServersKeepTheFleetDriving) {
  const Simulated run(fmt::format(R"(
    warmup_s = 0
    duration_s = 12
    limits = {{expire_after_ms = 1000}}
    relays = {{count = 2}}
    robots = [{{count = 24, frame_kb = 1}}]
    servers = [{{count = 4, median_ms = 120, tail_share = 0, batch = 16, batch_cost = 0.05}}]
    faults = [{{at_s = 5, for_s = 3, target = "pool:0-1", {}}}])",
                                  GetParam()));
  EXPECT_GT(run.fresh_share_in(7), 0.3 * run.fresh_share_in(4));
  EXPECT_GT(run.fresh_share_in(11), 0.8 * run.fresh_share_in(4));
}

INSTANTIATE_TEST_SUITE_P(Sim, MidBatch,
                         testing::Values("kind = 'kill'", "kind = 'pause'", "kind = 'drain'",
                                         "kind = 'cut'", "kind = 'slow', factor = 30"));

class Stopping : public testing::TestWithParam<const char*> {};

TEST_P(Stopping, TheFleetStandsAndThenDrivesAgain) {
  const Simulated run(fleet_with(GetParam()));
  EXPECT_GT(run.fresh_share_in(2), 0.8);
  EXPECT_EQ(run.fresh_share_in(6), 0);
  EXPECT_GT(run.fresh_share_in(11), 0.8);
}

INSTANTIATE_TEST_SUITE_P(
    Sim, Stopping,
    testing::Values(
        "kind = 'kill', target = 'pickers'", "kind = 'kill', target = 'relays'",
        "kind = 'kill', target = 'pool'", "kind = 'pause', target = 'pickers'",
        "kind = 'pause', target = 'relays'", "kind = 'pause', target = 'pool'",
        "kind = 'power_loss', target = 'pickers'", "kind = 'wipe', target = 'pickers'",
        "kind = 'drain', target = 'pickers'", "kind = 'drain', target = 'relays'",
        "kind = 'drain', target = 'pool'", "kind = 'cut', target = 'relays', from = 'pool'",
        "kind = 'cut', target = 'relays', from = 'pickers', one_way = true",
        "kind = 'link', target = 'pickers', delay_ms = 300",
        "kind = 'link', target = 'pool', loss = 1", "kind = 'disk_stall', target = 'pickers'",
        "kind = 'disk_full', target = 'pickers'", "kind = 'slow', target = 'pool', factor = 3",
        "kind = 'local_stop', target = 'pickers'", "kind = 'camera_stall', target = 'pickers'"));

class Harmless : public testing::TestWithParam<const char*> {};

TEST_P(Harmless, TheFleetDrivesOn) {
  const Simulated run(fleet_with(GetParam()));
  EXPECT_GT(run.fresh_share_in(6), 0.8);
  for (const auto& failover : run.report.failovers) EXPECT_EQ(failover.without_lease.count(), 3);
  EXPECT_EQ(run.report.verdict.missed_ticks, 0);
}

INSTANTIATE_TEST_SUITE_P(Sim, Harmless,
                         testing::Values("kind = 'kill', target = 'relays:steering'",
                                         "kind = 'pause', target = 'relays:steering'",
                                         "kind = 'clock_step', target = 'pickers', by_ms = -5000",
                                         "kind = 'link', target = 'pickers', duplicate = 1",
                                         "kind = 'failover', target = 'pickers'"));

TEST(Sim, EachRepeatOfAFaultFindsTheRelayThatSteersThen) {
  const Simulated run(R"(
    warmup_s = 0
    duration_s = 16
    robots = [{count = 3, frame_kb = 3, trip_m = [50, 50]}]
    servers = [{count = 8}]
    faults = [{at_s = 3, for_s = 1, every_s = 5, kind = "kill", target = "relays:steering"}])");
  EXPECT_EQ(run.records().hosts().at(0).faults.size(), 6);
  ASSERT_EQ(run.report.failovers.size(), 3);
  for (const auto& failover : run.report.failovers) EXPECT_EQ(failover.without_lease.count(), 3);
}

TEST(Sim, AStalledDiskCostsNoTick) {
  EXPECT_EQ(
      Simulated(fleet_with("kind = 'disk_stall', target = 'pickers'")).report.verdict.missed_ticks,
      0);
}

TEST(Sim, AWipedDiskIsKeptForTheAudit) {
  const Simulated run(fleet_with("kind = 'wipe', target = 'pickers:1'"));
  EXPECT_EQ(records::log_folders(run.dir(), "pickers:0").size(), 1);
  EXPECT_EQ(records::log_folders(run.dir(), "pickers:1").size(), 2);
}

TEST(Sim, ADrainEndsInACleanExit) {
  const Simulated run(fleet_with("kind = 'drain', target = 'relays:0'"));
  const std::vector<records::Life> lives = run.records().hosts().at(0).lives;
  EXPECT_TRUE(std::ranges::any_of(lives, [](const records::Life& life) {
    return life.node == "relays:0" && life.event == records::Life::Event::kExited && life.at < 5s;
  }));
}

TEST(Sim, AMisbehavingRelayMeetsEachOfTheRobotsChecks) {
  const Simulated run(fleet_with("kind = 'misbehave', target = 'relays', share = 0.7"));
  for (const char* reason :
       {"other_robot", "other_epoch", "other_instruction", "unknown_frame", "wrong_checksum"}) {
    EXPECT_THAT(run.report.verdict.refusals, Contains(Key(reason)));
  }
}

TEST(Sim, AFaultIsRecordedUnderItsPlaceInTheFile) {
  const Simulated run(
      fleet_with("kind = 'pause', target = 'pickers', at_step = 'synced'}, {at_s = 8, kind = "
                 "'kill', target = 'pool:0'"));
  const std::vector<records::Fault> faults = run.records().hosts().at(0).faults;
  EXPECT_EQ(faults.at(0).index, 0);
  EXPECT_EQ(faults.back().index, 1);
}

TEST(Sim, AFrozenWriteStartsNoOldPlanOnABaseThatReadsStamps) {
  const Simulated run(R"(
    duration_s = 20
    limits = {expire_after_ms = 1500, base_timeout_ms = 50}
    robots = [{count = 30, base = 'stamped', frame_kb = 4}]
    servers = [{count = 100, median_ms = 450, sigma = 0.05}]
    faults = [{kind = 'pause', target = 'pickers', at_step = 'sending', hold_ms = 28, at_s = 1}]
  )");
  EXPECT_GE(run.records().hosts().at(0).faults.size(), 100);
  EXPECT_GT(run.fresh_share_in(20), 0);
}

TEST(Sim, AShortStallCostsAKeeperOnASlowLinkNoTick) {
  for (const auto& [limits, median_ms] :
       {std::pair{"stop_within_m = 0.1", 300}, {"expire_after_ms = 1000", 460}}) {
    const Simulated run(fmt::format(R"(
      duration_s = 10
      limits.{}
      robots = [{{count = 8, base = 'keeper', base_link_ms = 3, frame_kb = 4}}]
      servers = [{{count = 30, median_ms = {}, sigma = 0.05}}]
      faults = [{{kind = 'pause', target = 'pickers', at_step = 'sending', hold_ms = 11, at_s = 1}}]
    )",
                                    limits, median_ms));
    EXPECT_EQ(run.report.verdict.missed_ticks, 0) << limits;
    EXPECT_GT(run.report.metres, 10) << limits;
  }
}

class Ambushed : public testing::TestWithParam<std::tuple<const char*, std::string_view>> {};

TEST_P(Ambushed, NoPromiseBreaks) {
  const auto [kind, step] = GetParam();
  const Simulated run(
      fleet_with(fmt::format("kind = '{}', target = 'pickers', at_step = '{}'", kind, step)));
  EXPECT_GE(run.records().hosts().at(0).faults.size(), 6);
  EXPECT_GT(run.fresh_share_in(11), 0.8);
}

INSTANTIATE_TEST_SUITE_P(Sim, Ambushed,
                         testing::Combine(testing::Values("disk_stall", "local_stop", "failover",
                                                          "power_loss", "pause"),
                                          testing::ValuesIn(lab::kStepNames)));

}  // namespace
}  // namespace leash::sim
