// A few real processes with a quick model and slots to spare, so that robots drive without a break
// unless a fault stops them.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <string>

#include "lab/report/conclude.h"
#include "lab/run/run.h"
#include "log/rig/files.h"
#include "rig/quick_pool.h"

namespace leash::lab {

// It lasts eight seconds. `rest` may begin with more keys of the robots.
inline Scenario small_fleet(const std::string& rest = "") {
  return or_throw(parse_scenario("warmup_s = 0\nduration_s = 8" + leash::rig::quick_pool() +
                                 "[[robots]]\ncount = 4\n" + rest));
}

// Likewise, in one cell of a site, whose servers are 40 ms away. `rest` may begin with keys of the
// radio.
inline Scenario far_fleet(const std::string& rest = "") {
  return or_throw(parse_scenario(R"(
    warmup_s = 0
    duration_s = 8
    places = [{name = "site"}, {name = "zone", relays = 0}]
    paths = [{between = ["site", "zone"], round_trip_ms = 40}]
    robots = [{place = "site", count = 4}]
    servers = [{place = "zone", count = 8, median_ms = 60, tail_share = 0}]
    [[radios]]
    place = "site"
    cells = 1
    fade_ms = 0
    rejoin_s = 1
  )" + rest));
}

// It lasts from 2 s to 4 s.
inline std::string fault(const std::string& kind, const std::string& target,
                         const std::string& keys = "") {
  return fmt::format("[[faults]]\nat_s = 2\nfor_s = 2\nkind = \"{}\"\ntarget = \"{}\"\n{}\n", kind,
                     target, keys);
}

// The words in capitals tell tools/witness.py that no stall excuses the failure.
inline void expect_kept(const audit::Report& report) {
  const bool is_certain = report.broken_promises > report.verdict.doubtful_ticks;
  EXPECT_EQ(report.broken_promises, 0)
      << (is_certain ? "BROKEN PROMISE\n" : "") << report::to_text({report});
  EXPECT_TRUE(report.crashes.empty()) << "CRASHED\n" << report::to_text({report});
}

inline void expect_kept_and_driving_at_end(const audit::Report& report) {
  expect_kept(report);
  EXPECT_GT(report.fresh_share_by_second.at(7), 0);
  EXPECT_GT(report.metres, 1);
}

}  // namespace leash::lab
