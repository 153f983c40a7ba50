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

// It lasts from 2 s to 4 s.
inline std::string fault(const std::string& kind, const std::string& target,
                         const std::string& keys = "") {
  return fmt::format("[[faults]]\nat_s = 2\nfor_s = 2\nkind = \"{}\"\ntarget = \"{}\"\n{}\n", kind,
                     target, keys);
}

inline void expect_kept_and_driving_at_end(const audit::Report& report) {
  EXPECT_EQ(report.broken_promises, 0) << report::to_text({report});
  EXPECT_TRUE(report.crashes.empty()) << report::to_text({report});
  EXPECT_GT(report.fresh_share_by_second.at(7), 0);
  EXPECT_GT(report.metres, 1);
}

}  // namespace leash::lab
