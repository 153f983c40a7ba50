// What a small fleet gets from each kind of model, once its servers have found out which it is.
#include <fmt/core.h>

#include "sim/simulated.h"

namespace leash::server {
namespace {

audit::Report fleet_on(const std::string& servers, int robots) {
  return sim::Simulated(fmt::format("duration_s = 15\nwarmup_s = 8\nrelays.count = 1\n"
                                    "robots = {{count = {}, camera_ms = 35, trip_m = [40, 50]}}\n"
                                    "servers = {{count = 2, cancel_step_ms = 0, {}}}",
                                    robots, servers))
      .report;
}

TEST(ServedFleet, LosesLittleToSlotsThatASerialModelDoesNotHave) {
  const std::string serial = "median_ms = 150, tail_from_ms = 200, runs_at_once = 1, slots = ";
  EXPECT_GT(fleet_on(serial + "8", 12).fresh_share, 0.9 * fleet_on(serial + "1", 12).fresh_share);
}

// Calls that are given up leave the queue, so those behind them wait less than their crowd says.
TEST(ServedFleet, FindsTheWidthOfAModelThatDropsLateCalls) {
  const auto metres = [](int slots) {
    double sum = 0;
    for (int seed = 1; seed <= 4; ++seed) {
      sum += sim::Simulated(
                 fmt::format("seed = {}\nduration_s = 30\nwarmup_s = 15\nrobots.count = 20\n"
                             "servers = {{count = 3, runs_at_once = 4, slots = {}}}",
                             seed, slots))
                 .report.metres;
    }
    return sum;
  };
  EXPECT_GT(metres(16), 0.7 * metres(4));
}

TEST(ServedFleet, DrivesAsFarOnOneWideServerAsOnManyNarrowOnes) {
  const auto metres = [](int seed, int expiry_ms, std::string_view servers) {
    return sim::Simulated(fmt::format("seed = {}\nduration_s = 20\nlimits.expire_after_ms = {}\n"
                                      "robots = {{count = 100, frame_kb = 1}}\n"
                                      "servers = {{sigma = 0.25, tail_share = 0.08, {}}}",
                                      seed, expiry_ms, servers))
        .report.metres;
  };
  // One run of either pool strays by a twentieth, so each wide one must match the narrow mean too.
  for (const int expiry_ms : {500, 1500}) {
    std::vector<double> narrows;
    double narrow = 0;
    double wide = 0;
    for (int seed = 1; seed <= 3; ++seed) {
      narrow += narrows.emplace_back(metres(seed, expiry_ms, "count = 64")) / 3;
    }
    for (int seed = 1; seed <= 3; ++seed) {
      const double one = metres(seed, expiry_ms, "count = 1, slots = 64");
      EXPECT_GT(one, 0.85 * std::max(narrow, narrows[seed - 1])) << seed << " " << expiry_ms;
      wide += one / 3;
    }
    EXPECT_GT(wide, 0.9 * narrow) << expiry_ms;
  }
}

TEST(ServedFleet, DrivesAsFarOnOneWideServerWhoseCallsAreOftenLate) {
  const auto metres = [](std::string_view servers) {
    double sum = 0;
    for (int seed = 1; seed <= 12; ++seed) {
      sum += sim::Simulated(fmt::format(R"(
        seed = {}
        relays.count = 1
        duration_s = 30
        limits.expire_after_ms = 1500
        robots = {{count = 16, frame_kb = 1}}
        servers = {{{}, cancel_step_ms = 0, median_ms = 400, sigma = 0.4, tail_share = 0.2}})",
                                        seed, servers))
                 .report.metres;
    }
    return sum;
  };
  EXPECT_GT(metres("count = 1, slots = 24"), 0.9 * metres("count = 24"));
}

TEST(ServedFleet, IsNotHeldUpByTheFirstTrialOfASize) {
  const auto longest_wait_s = [](int batch) {
    double longest_s = 0;
    for (int seed = 1; seed <= 8; ++seed) {
      const sim::Simulated run(fmt::format(R"(
        seed = {}
        relays.count = 1
        duration_s = 20
        warmup_s = 3
        robots = {{count = 1, trip_m = [500, 500]}}
        servers = {{count = 1, median_ms = 60, tail_share = 0.2, cancel_step_ms = 30, batch_cost = 1, batch = {}}})",
                                           seed, batch));
      longest_s = std::max(longest_s, run.report.wait_max_s);
    }
    return longest_s;
  };
  EXPECT_LE(longest_wait_s(8), longest_wait_s(1) + 2);
}

TEST(ServedFleet, IsNotHeldUpByALightlyUsedModelWithAHeavyTail) {
  for (int seed = 1; seed <= 3; ++seed) {
    const sim::Simulated run(fmt::format(
        "seed = {}\nduration_s = 30\nrelays.count = 1\nrobots.count = 7\nservers = {{count = 1, "
        "slots = 16, median_ms = 5, sigma = 0.6, tail_share = 0.2, cancel_step_ms = 1}}",
        seed));
    EXPECT_GT(run.report.fresh_share, 0.8) << seed;
  }
}

// Metres from `from_s` on. The tail is short, since a server that it holds up is half of the pool.
double metres_on(const std::string& keys, int from_s, const std::string& more = "") {
  const sim::Simulated run(
      fmt::format("duration_s = 20\nwarmup_s = {}\nrelays.count = 1\n"
                  "robots = {{count = 54, camera_ms = 35, trip_m = [400, 500]}}\n"
                  "servers = {{count = 2, cancel_step_ms = 0, median_ms = 72, tail_from_ms = 93, "
                  "tail_cap_ms = 200, batch_cost = 0.13, {}}}\n{}",
                  from_s, keys, more));
  EXPECT_EQ(run.report.broken_promises, 0) << keys;
  return run.report.metres;
}

// One run strays by a twentieth with any change of timing, so the means of many are compared.
TEST(ServedFleet, BatchesWithinHalfAMinuteThoughTheModelCompilesOrFailsAtFirst) {
  constexpr int kSeeds = 10;
  const auto mean = [](const std::string& keys, double least) {
    double sum = 0;
    for (int seed = 1; seed <= kSeeds; ++seed) {
      const double metres = metres_on(keys, 30, fmt::format("seed = {}", seed));
      EXPECT_GT(metres, least) << keys << ", seed " << seed;
      sum += metres;
    }
    return sum / kSeeds;
  };
  const double sound = mean("batch = 16", 0);
  EXPECT_GT(mean("batch = 16, compile_ms = 500", 0.8 * sound), 0.93 * sound);
  EXPECT_GT(mean("batch = 16, fails_over_rows = 1, failing_for_s = 5", 0.8 * sound), 0.93 * sound);
}

TEST(ServedFleet, RobotsWithNothingElseDoNotWaitForARestartedPoolsProofs) {
  for (const bool pinned : {false, true}) {
    const sim::Simulated run(fmt::format(R"(
      duration_s = 12
      warmup_s = 0
      robots = {{count = 4, camera_ms = 35, trip_m = [400, 500]{}}}
      servers = [{{name = 'gpu', count = 2, model_version = 'b', median_ms = 72, tail_share = 0, batch = 16, batch_cost = 0.13}}{}]
      faults = [{{at_s = 6, for_s = 2, kind = 'kill', target = 'gpu'}}])",
                                         pinned ? ", model_version = 'b'" : "",
                                         pinned ? ", {name = 'other', count = 8}" : ""));
    EXPECT_EQ(run.report.broken_promises, 0);
    EXPECT_EQ(run.report.fresh_share_by_second.at(7), 0) << pinned;
    EXPECT_GT(run.report.fresh_share_by_second.at(9), 0.3) << pinned;
  }
}

TEST(ServedFleet, IsNotLeftToTheFirstServerOfARestartedPool) {
  const sim::Simulated run(R"(
    duration_s = 18
    warmup_s = 0
    robots = {count = 16, camera_ms = 35, trip_m = [400, 500]}
    servers = {count = 6, median_ms = 72, tail_share = 0, batch = 16, batch_cost = 0.13, compile_ms = 1000}
    faults = [{at_s = 4, for_s = 2, kind = 'kill', target = 'pool:0'},
              {at_s = 4, for_s = 5, kind = 'kill', target = 'pool:1-5'}])");
  double share = 0;
  for (std::size_t second = 12; second < 18; ++second) {
    share += run.report.fresh_share_by_second.at(second) / 6;
  }
  EXPECT_GT(share, 0.55);
}

TEST(ServedFleet, TheWaitInABatcherWithNoDelayIsNotTakenForItsPace) {
  EXPECT_GT(metres_on("slots = 32, dynamic_batch = 16", 20), 0.81 * metres_on("batch = 16", 20));
}

TEST(ServedFleet, SoonDrivesOnTheSizesThatAFailingModelStillTakes) {
  EXPECT_GT(metres_on("batch = 16, fails_over_rows = 2, failing_from_s = 15", 20),
            0.9 * metres_on("batch = 2", 20));
}

TEST(ServedFleet, NeverDrivesOnARowThatIsNotItsOwn) {
  const double single = metres_on("batch = 1", 20);
  for (const char* flaw : {"computes_rows = 1", "computes_rows = 5",
                           "reverses_rows = true, reloaded_version = 'b', reload_at_s = 15"}) {
    EXPECT_GT(metres_on(fmt::format("batch = 16, {}", flaw), 20), 0.85 * single) << flaw;
  }
}

TEST(ServedFleet, KeepsDrivingWhenEveryServerSlowsAtOnce) {
  const sim::Simulated run(
      "duration_s = 10\nwarmup_s = 15\nrobots.count = 100\n"
      "servers = {count = 6, slots = 8, median_ms = 72, tail_from_ms = 93}\n"
      "faults = [{at_s = 15, kind = 'slow', factor = 1.5, target = 'pool'}]");
  for (std::size_t second = 15; second < 25; ++second) {
    EXPECT_GT(run.report.fresh_share_by_second.at(second), 0.9) << second;
  }
}

TEST(ServedFleet, CallsThatWaitInTheModelWhenTheRunEndsAreNoWork) {
  const sim::Simulated run(
      "duration_s = 10\nrobots.count = 54\nservers = {count = 2, median_ms = 72, cancel_step_ms = "
      "0, "
      "tail_from_ms = 93, batch_cost = 0.13, slots = 16, dynamic_batch = 16, queue_delay_ms = 30}\n"
      "faults = [{at_s = 16, kind = 'slow', factor = 100, target = 'pool'}]");
  EXPECT_GT(run.report.metres, 50);
  EXPECT_GT(run.report.pool_busy, 0.5);
  EXPECT_LE(run.report.pool_busy, 1);
}

TEST(ServedFleet, GainsFromBatchesWhoeverFormsThem) {
  const auto on = [](const std::string& keys) {
    return fleet_on("median_ms = 72, tail_from_ms = 93, batch_cost = 0.13, " + keys, 60);
  };
  const audit::Report single = on("batch = 1");
  const audit::Report batched = on("batch = 16");
  EXPECT_GT(batched.metres, 2 * single.metres);
  EXPECT_GT(batched.pool_busy, 0.5);
  EXPECT_LE(batched.pool_busy, 1.001) << "the rows of a call share its time";
  EXPECT_GT(on("slots = 16, dynamic_batch = 16, queue_delay_ms = 1").metres, 2 * single.metres);
  EXPECT_GT(on("slots = 16, dynamic_batch = 16").metres, 1.7 * single.metres);
}

}  // namespace
}  // namespace leash::server
