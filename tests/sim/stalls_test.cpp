// A host that stalls voids a trial in real time, so driving under heavy stalls is judged here.
#include <cmath>
#include <numeric>

#include "base/random.h"
#include "rig/quick_pool.h"
#include "sim/simulated.h"

namespace leash::sim {
namespace {

struct HostStalls {
  int stall_ms = 0;
  int percent = 0;
  double least_share = 0;  // Of the metres that the fleet drives meanwhile on a calm host.
};

constexpr int kStallsFrom = 4;
constexpr int kStallsUntil = 24;
constexpr int kDuration = 32;

// As on one host, every node freezes at once, at random moments.
std::string stalled_fleet(const HostStalls& stalls, std::uint64_t seed) {
  std::string text =
      fmt::format("seed = {}\nwarmup_s = 0\nduration_s = {}{}[[robots]]\ncount = 4\n", seed,
                  kDuration, rig::quick_pool());
  if (stalls.percent == 0) return text;
  Random random(seed);
  const double stall_s = stalls.stall_ms / 1e3;
  const double mean_gap_s = stall_s * (100 - stalls.percent) / stalls.percent;
  const auto gap_s = [&] { return 0.001 - mean_gap_s * std::log(1 - random.uniform()); };
  double at = kStallsFrom + gap_s();
  while (at < kStallsUntil) {
    for (const char* target : {"pickers", "relays", "pool"}) {
      text += fmt::format("[[faults]]\nkind = 'pause'\ntarget = '{}'\nat_s = {:.3f}\nfor_s = {}\n",
                          target, at, stall_s);
    }
    at += stall_s + gap_s();
  }
  return text;
}

double metres_between(const Simulated& run, int from, int until) {
  const auto& metres = run.report.metres_by_second;
  return std::accumulate(metres.begin() + from, metres.begin() + until, 0.0);
}

// The robots' ticks have different phases, so the stalls strike each stop at other moments.
audit::Report stops_under(const std::string& base, int stalls, double longest_s) {
  std::string text = fmt::format(
      "warmup_s = 0\nduration_s = 32\n[limits]\nexpire_after_ms = 1500\n"
      "[[servers]]\ncount = 10\nmedian_ms = 40\n"
      "[[robots]]\ncount = 20\nframe_kb = 1\ncamera_fps = 5.03\n{}\n",
      base);
  const auto add = [&](const char* kind, double at, double length) {
    text += fmt::format("[[faults]]\nkind = '{}'\ntarget = 'pickers'\nat_s = {}\nfor_s = {}\n",
                        kind, at, length);
  };
  Random random(1);
  for (int stop = 1; stop <= 20; ++stop) {
    double at = 1.5 * stop + 0.1 * random.uniform();
    add("local_stop", at, 0.3);
    for (int left = stalls; left > 0; --left) {
      // The last is one that a tick outlasts, unless its stop is behind.
      const double length = left == 1 ? 0.0119 : longest_s - 0.004 * random.uniform();
      add("pause", at, length);
      at += length + 0.02 + 0.03 * random.uniform();
    }
  }
  return Simulated(text).report;
}

TEST(StallsInOneStop, CostATickOnlyPastThoseThatFitAndThenBreakNoPromise) {
  const std::string timeout = "\nlimits = {base_timeout_ms = 50}";
  for (const auto& [base, fitting] : {std::pair("base = 'timeout'" + timeout, 2),
                                      {"base = 'stamped'\nbase_limiter = true" + timeout, 3}}) {
    EXPECT_EQ(stops_under(base, fitting, 0.012).verdict.missed_ticks, 0) << base;
    EXPECT_GT(stops_under(base, 4, 0.0199).verdict.missed_ticks, 0) << base;
  }
}

class StallingHost : public testing::TestWithParam<HostStalls> {};

TEST_P(StallingHost, BreaksNoPromiseAndTheFleetDrivesOnAndThenRecovers) {
  for (const std::uint64_t seed : {1, 2, 3}) {
    const Simulated calm(stalled_fleet({}, seed));
    const Simulated stalled(stalled_fleet(GetParam(), seed));
    const auto share = [&](int from, int until) {
      return metres_between(stalled, from, until) / metres_between(calm, from, until);
    };
    EXPECT_EQ(stalled.report.broken_promises, 0);
    EXPECT_GT(share(kStallsFrom, kStallsUntil), GetParam().least_share) << seed;
    EXPECT_GT(share(kStallsUntil + 3, kDuration), 0.8) << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Of, StallingHost,
                         testing::Values(HostStalls{11, 50, 0.85}, HostStalls{25, 4, 0.55},
                                         HostStalls{25, 10, 0.28}, HostStalls{25, 35, 0.035},
                                         HostStalls{200, 10, 0.55}),
                         [](const auto& test) {
                           return fmt::format("{}Ms{}Percent", test.param.stall_ms,
                                              test.param.percent);
                         });

}  // namespace
}  // namespace leash::sim
