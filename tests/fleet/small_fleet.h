// A few real processes with a quick model and slots to spare, so that robots drive without a break
// unless a fault stops them.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <stdexcept>
#include <string>

#include "lab/report/conclude.h"
#include "lab/run/run.h"
#include "log/rig/files.h"

namespace leash::lab {

template <typename T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  if constexpr (!std::is_void_v<T>) return *std::move(result);
}

// It lasts eight seconds. `rest` may begin with more keys of the robots.
inline Scenario small_fleet(const std::string& rest = "") {
  return must(parse_scenario(R"(
warmup_s = 0
duration_s = 8
[relays]
count = 2
[[servers]]
count = 4
slots = 4
median_ms = 100
tail_share = 0
[[robots]]
count = 4
)" + rest));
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
