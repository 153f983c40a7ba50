// No verdict on a server, a version or a robot may end the calls that would overturn it.
#include <string>

#include "sim/simulated.h"

namespace leash::sim {
namespace {

audit::Report report_of(std::string_view fleet, int seed = 1) {
  return Simulated(fmt::format("seed = {}\nrelays.count = 1\n{}", seed, fleet)).report;
}

double speed_of(const audit::Report& report, const std::string& group) {
  return report.groups.at(group).metres / report.groups.at(group).wanting_s;
}

class BadServer : public testing::TestWithParam<std::string> {};

TEST_P(BadServer, CostsNoMoreThanItsDeath) {
  for (const int slots : {2, 8}) {
    const auto metres = [&](std::string_view kind) {
      return report_of(fmt::format(R"(
        warmup_s = 8
        duration_s = 20
        limits.expire_after_ms = 1000
        robots = [{{count = 16, frame_kb = 1}}]
        servers = [{{count = 3, slots = {0}}}, {{name = "bad", count = 1, slots = {0}, median_ms = 200}}]
        faults = [{{at_s = 5, kind = "{1}", target = "bad"}}])",
                                   slots, kind))
          .metres;
    };
    EXPECT_GT(metres(GetParam()), 0.93 * metres("kill")) << slots << " slots";
  }
}

TEST_P(BadServer, ThatIsACanaryLeavesALoneRobotToItsFallbackUntilItIsMended) {
  const Simulated run(fmt::format(R"(
    warmup_s = 0
    duration_s = 30
    relays.count = 1
    robots = [{{count = 1, trip_m = [90], model_version = "new", fallback_version = "fake-1"}}]
    servers = [{{count = 1, slots = 4, median_ms = 120, tail_share = 0}},
               {{name = "new", count = 1, slots = 4, median_ms = 120, tail_share = 0, model_version = "new"}}]
    faults = [{{at_s = 5, for_s = 12, kind = "{}", target = "new"}}])",
                                  GetParam()));
  for (int second = 8; second < 30; ++second) EXPECT_GT(run.fresh_share_in(second), 0.9) << second;
  int late_answers = 0;
  const records::RobotRecords robot = run.records().read("pickers:0").value();
  for (const records::Answer& answer : robot.answers) {
    if (answer.at < 23s) continue;
    ++late_answers;
    EXPECT_EQ(answer.server, "new:0");
  }
  EXPECT_GT(late_answers, 15);
}

TEST_P(BadServer, ThatIsTheWholePoolIsUsedAgainSoonAfterItsSpell) {
  const Simulated run(fmt::format(R"(
    warmup_s = 0
    duration_s = 26
    relays.count = 1
    limits.expire_after_ms = 1000
    robots = [{{count = 20, frame_kb = 1, trip_m = [90]}}]
    servers = [{{count = 24}}]
    faults = [{{at_s = 0.8, for_s = 19.2, kind = "{}", target = "pool"}}])",
                                  GetParam()));
  EXPECT_GT(run.fresh_share_in(22), 0.5);
  EXPECT_GT(run.fresh_share_in(24), 0.9);
}

INSTANTIATE_TEST_SUITE_P(Faults, BadServer,
                         testing::Values("rejects", "wrong_plans", "short_plans", "loses_requests"),
                         [](const auto& test) { return test.param; });

TEST(BadCanary, OnWhichRobotsWouldCrawlIsLeft) {
  const audit::Report report = report_of(R"(
    duration_s = 15
    robots = [{count = 2, trip_m = [90], model_version = "new", fallback_version = "fake-1"}]
    servers = [{count = 1, slots = 4, median_ms = 100, tail_share = 0},
               {name = "new", count = 2, slots = 8, median_ms = 450, sigma = 0.02, tail_share = 0, model_version = "new"}])");
  EXPECT_GT(speed_of(report, "pickers"), 0.9);
}

TEST(BadCanary, WhoseFewSlotsAllHangIsLeft) {
  for (const int servers : {1, 2, 4}) {
    const Simulated run(fmt::format(R"(
      warmup_s = 0
      duration_s = 12
      relays.count = 1
      robots = [{{count = 4, frame_kb = 1, trip_m = [90], model_version = "new", fallback_version = "fake-1"}}]
      servers = [{{count = 8, median_ms = 150}},
                 {{name = "new", count = {}, slots = {}, median_ms = 150, cancel_step_ms = 0, model_version = "new"}}]
      faults = [{{at_s = 5, for_s = 2, kind = "slow", target = "new", factor = 80}}])",
                                    servers, 4 / servers));
    for (int second = 8; second < 12; ++second) {
      EXPECT_GT(run.fresh_share_in(second), 0.8) << servers << " servers, second " << second;
    }
  }
}

TEST(BadCanary, ThatIsQuickAndWrongDoesNotTakeAllOfANewRobotsTrials) {
  const audit::Report report = report_of(R"(
    duration_s = 15
    robots = [{count = 1, trip_m = [90], model_version = "fake-1"},
              {name = "new", count = 1, trip_m = [90], start_at_s = 6}]
    servers = [{count = 1, slots = 8, median_ms = 200, tail_share = 0},
               {name = "next", count = 6, slots = 2, median_ms = 100, model_version = "next"}]
    faults = [{at_s = 0, kind = "wrong_plans", target = "next"}])");
  EXPECT_GT(speed_of(report, "new"), 0.9);
}

// So many robots, on those servers.
double metres_on(int robots, std::string_view servers) {
  return report_of(fmt::format(R"(
    duration_s = 20
    robots = [{{count = {}, frame_kb = 1, trip_m = [90]}}]
    servers = [{}])",
                               robots, servers))
      .metres;
}

TEST(ErraticServer, KeepsTheWorkThatTheOthersCannotDo) {
  const std::string bad =
      R"({name = "bad", count = 1, slots = 16, median_ms = 200, bad_share = 0.25})";
  const double alone = metres_on(6, bad);
  for (const char* spare : {"slots = 1, median_ms = 440", "slots = 16, median_ms = 420",
                            "slots = 1, median_ms = 200"}) {
    EXPECT_GT(metres_on(6, fmt::format("{}, {{count = 1, sigma = 0.02, {}}}", bad, spare)),
              0.9 * alone)
        << spare;
  }
}

TEST(ErraticServer, ThatIsTheOnlyOneOfItsVersionGetsNoWorkThatOthersCanDo) {
  const std::string sound = "{count = 12, median_ms = 300}";
  EXPECT_GT(
      metres_on(
          4,
          sound +
              R"(, {name = "bad", count = 1, slots = 4, median_ms = 100, bad_share = 0.5, model_version = "v2"})"),
      0.97 * metres_on(4, sound));
}

TEST(UselessServers, TeachTheTierThatTheyFirstJoinNothing) {
  const auto metres = [](int useless) {
    double sum = 0;
    for (const int seed : {1, 2, 3}) {
      sum += report_of(fmt::format(R"(
        duration_s = 20
        limits = {{max_speed = 1.5, brake = 6}}
        robots = [{{count = 8, frame_kb = 1, camera_fps = 30, camera_ms = 10, sync_ms = 10, delay_ms = 5, jitter_ms = 10}}]
        servers = [{{count = 13, median_ms = 342}}, {{name = "useless", count = {}, median_ms = 940}}])",
                                   useless),
                       seed)
                 .metres;
    }
    return sum;
  };
  EXPECT_GT(metres(24), 0.9 * metres(1));
}

TEST(Probes, ReachTheOneGoodServerAmongManyThatStaySlow) {
  for (const int good : {0, 4, 8}) {
    const audit::Report report = report_of(fmt::format(R"(
      warmup_s = 17
      duration_s = 4
      robots = [{{count = 1, trip_m = [90]}}]
      servers = [{{count = 9, slots = 4, median_ms = 100, tail_share = 0}}]
      faults = [{{at_s = 5, kind = "slow", target = "pool", factor = 9}},
                {{at_s = 11, kind = "slow", target = "pool:{}", factor = 0.111}}])",
                                                       good));
    EXPECT_GT(report.fresh_share, 0.9) << good;
  }
}

TEST(Probes, ReachAQuickServerThatWasFiledWithSlowerOnes) {
  const audit::Report report = report_of(R"(
    warmup_s = 22
    duration_s = 5
    robots = [{count = 1, trip_m = [90]}, {name = "needy", count = 1, trip_m = [90], camera_ms = 260}]
    servers = [{count = 1, slots = 8, median_ms = 300, sigma = 0.02, tail_share = 0},
               {name = "quick", count = 1, slots = 8, median_ms = 100, sigma = 0.02, tail_share = 0},
               {name = "third", count = 1, slots = 8, median_ms = 300, sigma = 0.02, tail_share = 0, start_at_s = 12}]
    faults = [{at_s = 6, for_s = 9, kind = "slow", target = "quick", factor = 3}])");
  EXPECT_GT(speed_of(report, "needy"), 0.5);
}

TEST(Probes, ComeFromARobotWithNoServerIfTheRestArePinned) {
  const audit::Report report = report_of(R"(
    duration_s = 5
    robots = [{count = 1, trip_m = [90], model_version = "fake-1"},
              {name = "needy", count = 1, trip_m = [90], camera_ms = 250}]
    servers = [{count = 1, slots = 8},
               {name = "next", count = 1, slots = 4, median_ms = 50, model_version = "next", start_at_s = 5}])");
  EXPECT_GT(speed_of(report, "needy"), 0.8);
}

}  // namespace
}  // namespace leash::sim
