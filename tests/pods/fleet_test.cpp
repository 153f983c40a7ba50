// Simulated sites whose GPUs stand in pods.
#include "sim/simulated.h"

namespace leash::sim {
namespace {

// A GPU with pi0.5's curve carries about eleven robots smoothly.
constexpr std::string_view kBatchingGpus = R"(
  batch_curve = [42.3, 56.0, 66.1, 79.3, 87.2]
  median_ms = 42.3
  sigma = 0.06
  tail_share = 0
  cancel_step_ms = 0
)";

struct Region {
  int sites = 6;
  int robots = 6;  // At each.
  int gpus = 4;
  int pod = 4;
  std::string first_site;    // More keys of its place,
  std::string first_robots;  // and of its robots.
  std::string more;          // Tables.

  [[nodiscard]] Simulated run() const {
    std::string text = "warmup_s = 10\nduration_s = 8\n[[places]]\nname = 'zone'\nrelays = 0\n";
    for (int site = 0; site < sites; ++site) {
      text += fmt::format(R"(
        [[places]]
        name = "site-{0}"
        {2}
        [[paths]]
        between = ["site-{0}", "zone"]
        round_trip_ms = 10
        [[robots]]
        name = "robots-{0}"
        place = "site-{0}"
        count = {1}
        trip_m = [99]
        frame_kb = 2
        camera_ms = 40
        sync_ms = 10
        {3}
      )",
                          site, robots, site == 0 ? first_site : "", site == 0 ? first_robots : "");
    }
    return Simulated(fmt::format("{}\n[[servers]]\nplace = 'zone'\ncount = {}\npod = {}{}{}", text,
                                 gpus, pod, kBatchingGpus, more));
  }
};

std::string fault(std::string_view kind, std::string_view target, std::string_view more = "") {
  return fmt::format("[[faults]]\nkind = '{}'\ntarget = '{}'\nat_s = 10.5\n{}\n", kind, target,
                     more);
}

double fresh_at(const Simulated& run, int site) {
  return run.report.places.at(fmt::format("site-{}", site)).fresh_share;
}

TEST(Pods, SmallSitesRideSmoothlyOnGpusThatAloneCouldNotCarryThem) {
  const Simulated pooled = Region{}.run();
  for (int site = 0; site < 6; ++site) EXPECT_GT(fresh_at(pooled, site), 0.97);
  EXPECT_LT(pooled.report.jolts_per_m, 0.1);
  EXPECT_LT(Region{.pod = 1}.run().report.fresh_share, 0.8);
}

TEST(Pods, AShortPoolKeepsItsGpusDrivingAndSharesThemEvenly) {
  for (const int robots : {9, 12, 24}) {
    const Simulated run = Region{.robots = robots}.run();
    EXPECT_GT(run.report.metres_per_server_s, 10) << robots;
    for (int site = 0; site < 6; ++site)
      EXPECT_NEAR(fresh_at(run, site) / run.report.fresh_share, 1, 0.2) << robots;
  }
}

TEST(Pods, SmallSitesStaySmoothInAPoolThatIsAFifthShort) {
  const Simulated run = Region{.sites = 12, .robots = 5}.run();
  EXPECT_LT(run.report.jolts_per_m, 0.4);
  EXPECT_GT(run.report.metres_per_server_s, 9.5);
}

TEST(Pods, SitesOfOneRobotDoNotCollapseAShortPool) {
  EXPECT_GT((Region{.sites = 24, .robots = 1, .gpus = 2}.run().report.metres_per_server_s), 7);
}

TEST(Pods, RobotsSpreadOverPodsAndLeaveOneThatDies) {
  const Simulated run = Region{.robots = 10, .gpus = 12, .more = fault("kill", "pool:0-3")}.run();
  EXPECT_GT(run.report.fresh_share, 0.96);
}

// It is 0.96 if frames wait for their first pod.
TEST(Pods, FramesPassOnFromAPodWhoseCallsRunLong) {
  const Simulated run(fmt::format(R"(
    warmup_s = 10
    duration_s = 4
    faults = [{{kind = "pause", target = "pool:0-2", at_s = 10.5, for_s = 0.45}},
              {{kind = "pause", target = "pool:4-6", at_s = 11.5, for_s = 0.45}},
              {{kind = "pause", target = "pool:8-10", at_s = 12.5, for_s = 0.45}}]
    robots = [{{count = 124, trip_m = [99], frame_kb = 2, camera_ms = 20, sync_ms = 10}}]
    [[servers]]
    count = 16
    pod = 4
    {})",
                                  kBatchingGpus));
  EXPECT_GT(run.report.fresh_share, 0.975);
}

// It is about 9 s if their turns aim at the whole of the longest wait.
TEST(Pods, TheFewRobotsOfASiteThatLackAirHaveShortWaits) {
  const Simulated run(fmt::format(R"(
    warmup_s = 10
    duration_s = 20
    radios = [{{cells = 1, crowded_cells = 0, mbit_s = [6], roam_every_m = 0, fade_every_s = 0}}]
    robots = [{{name = "far", count = 4, trip_m = [99], frame_kb = 40}},
              {{name = "rest", count = 90, radios = [], trip_m = [99], frame_kb = 2}}]
    [[servers]]
    count = 12
    pod = 12
    {})",
                                  kBatchingGpus));
  EXPECT_THAT(run.report.wait_max_s, testing::AllOf(testing::Gt(3), testing::Lt(7)));
}

TEST(Pods, ABadGpuCostsOnlyItsShare) {
  for (const std::string& its :
       {fault("kill", "pool:2"), fault("pause", "pool:2"), fault("rejects", "pool:2"),
        fault("slow", "pool:2", "factor = 4")}) {
    EXPECT_GT((Region{.gpus = 5, .pod = 5, .more = its}.run().report.fresh_share), 0.96) << its;
  }
}

// It is out for 4 s with its proof, and the other GPUs are a seventh too few meanwhile.
TEST(Pods, AGpusRestartMakesRobotsSkipFramesAndNotTakeTurns) {
  const std::string restart = fault("drain", "pool:2", "for_s = 1");
  const Simulated run = Region{.robots = 9, .gpus = 5, .pod = 5, .more = restart}.run();
  EXPECT_LT(run.report.stops_per_100m, 1);
  EXPECT_GT(run.report.metres, 0.93 * 54 * 8);
}

TEST(Pods, AGpusDeathDoesNotCollapseAPoolThatIsShortAlready) {
  const Simulated run =
      Region{.robots = 18, .gpus = 5, .pod = 5, .more = fault("kill", "pool:2")}.run();
  EXPECT_GT(run.report.metres / 8 / 4, 10);
}

TEST(Pods, AGpuWhosePlansBreakTheLimitsIsSetAsideUntilItMends) {
  const std::string wrong = "[[faults]]\nkind = 'wrong_plans'\ntarget = 'pool:4'\nat_s = 0\n";
  const Simulated run = Region{.gpus = 5, .pod = 5, .more = wrong}.run();
  EXPECT_GT(run.report.fresh_share, 0.98);
  EXPECT_LT(run.report.jolts_per_m, 0.1);
  // These robots need every GPU.
  const std::string spell = fault("wrong_plans", "pool:3", "for_s = 0.5");
  EXPECT_GT((Region{.robots = 7, .more = spell}.run().report.fresh_share), 0.9);
}

TEST(Pods, AStandbyTakesOverItsSitesCredit) {
  const Simulated run = Region{.more = fault("kill", "site-0-relays:0")}.run();
  EXPECT_GE(run.report.relay_moves, 6);
  EXPECT_GT(fresh_at(run, 0), 0.95);
}

TEST(Pods, AReserveAndACapMoveASitesShare) {
  const Simulated reserved = Region{.robots = 18, .first_site = "reserved_slots = 2"}.run();
  EXPECT_GT(fresh_at(reserved, 0), 0.85);
  EXPECT_LT(fresh_at(reserved, 1), 0.6);
  const Simulated capped = Region{.sites = 2, .robots = 24, .first_site = "max_slots = 1"}.run();
  EXPECT_LT(capped.report.groups.at("robots-0").server_s, 1.3 * 8);
  EXPECT_GT(fresh_at(capped, 0), 0.35);
  EXPECT_GT(fresh_at(capped, 1), 0.95);
}

std::string canary() {
  return fmt::format("[[servers]]\nname = 'canary'\nplace = 'zone'\ncount = 2\npod = 2\n{}{}",
                     "model_version = 'next'", kBatchingGpus);
}

TEST(Pods, PinnedRobotsHaveTheirPodAndOthersKeepClearOfIt) {
  const Simulated run =
      Region{.sites = 4, .robots = 12, .first_robots = "model_version = 'next'", .more = canary()}
          .run();
  for (int site = 0; site < 4; ++site) EXPECT_GT(fresh_at(run, site), 0.93);
}

TEST(Pods, RobotsFallBackWhenTheirPinsPodDies) {
  const Simulated run =
      Region{.sites = 4,
             .first_robots = "model_version = 'next'\nfallback_version = 'fake-1'",
             .more = canary() + fault("kill", "canary")}
          .run();
  EXPECT_GT(fresh_at(run, 0), 0.9);
}

TEST(Pods, ASiteUsesPodsAndLoneServersTogether) {
  const std::string lone =
      fmt::format("[[servers]]\nname = 'lone'\nplace = 'zone'\ncount = 4{}", kBatchingGpus);
  const Simulated run = Region{.sites = 2, .robots = 34, .more = lone}.run();
  EXPECT_GT(run.report.fresh_share, 0.9);
}

TEST(Pods, ASlowModelOnALanDrivesAsFarInPodsAsOnLoneServers) {
  const auto metres = [](int pod) {
    return Simulated(fmt::format(R"(
      warmup_s = 5
      duration_s = 15
      robots = [{{count = 40, frame_kb = 2}}]
      servers = [{{count = 20, pod = {}}}])",
                                 pod))
        .report.metres;
  };
  EXPECT_GT(metres(10), 0.9 * metres(1));
}

TEST(Pods, SitesThatShareASlowModelDriveAsFarOnPodsAsOnLoneServers) {
  std::string sites;
  for (int site = 0; site < 12; ++site) {
    sites += fmt::format(R"(
      [[places]]
      name = "site-{0}"
      [[paths]]
      between = ["site-{0}", "zone"]
      round_trip_ms = 4
      [[robots]]
      name = "robots-{0}"
      place = "site-{0}"
      count = 10
    )",
                         site);
  }
  const auto metres = [&](int pod) {
    return Simulated(fmt::format(R"(
      duration_s = 30
      servers = [{{place = "zone", count = 50, pod = {}}}]
      [[places]]
      name = "zone"
      relays = 0
      {})",
                                 pod, sites))
        .report.metres;
  };
  const double alone = metres(1);
  EXPECT_GT(alone, 100);
  EXPECT_GT(metres(10), 0.9 * alone);
}

}  // namespace
}  // namespace leash::sim
