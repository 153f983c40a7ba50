#include "base/line_up.h"

#include <gtest/gtest.h>

#include <tuple>
#include <vector>

namespace leash {
namespace {

using Overlaps = std::vector<std::tuple<int, int, Duration>>;

Overlaps overlaps(Duration step, Duration other_step, Duration until) {
  Overlaps all;
  line_up(step, other_step, until,
          [&](int i, int j, Duration time) { all.emplace_back(i, j, time); });
  return all;
}

TEST(LineUp, EachMomentIsVisitedOnceWithTheStepsThatHoldIt) {
  EXPECT_EQ(overlaps(100ms, 100ms, 150ms), (Overlaps{{0, 0, 100ms}, {1, 1, 50ms}}));
  EXPECT_EQ(overlaps(30ms, 50ms, 100ms),
            (Overlaps{{0, 0, 30ms}, {1, 0, 20ms}, {1, 1, 10ms}, {2, 1, 30ms}, {3, 1, 10ms}}));
  EXPECT_EQ(overlaps(30ms, 50ms, 0ms), Overlaps());
}

}  // namespace
}  // namespace leash
