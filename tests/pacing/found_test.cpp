// Fleets that the outside check or the search drew, and on which it found a fault.
#include <algorithm>
#include <fstream>
#include <ranges>
#include <sstream>

#include "sim/simulated.h"

namespace leash::sim {
namespace {

Simulated found(std::string_view name) {
  std::ostringstream text;
  text << std::ifstream(fmt::format("{}/tests/pacing/found/{}.toml", LEASH_SOURCE_DIR, name))
              .rdbuf();
  return Simulated(text.str());
}

TEST(Found, APoolThatSeemsJustTooSlowIsStillProbed) {
  EXPECT_GT(found("stale-pace").report.metres, 10);
}

TEST(Found, ASmallerBatchDoesNotMakeRobotsCallsSeemTooFrequent) {
  const Simulated run = found("swinging-batch");
  EXPECT_GT(std::ranges::min(run.report.fresh_share_by_second | std::views::drop(1)), 0.5);
}

TEST(Found, AShortStepThatTurnsThroughZeroIsNotMisattributed) {
  const Simulated run = found("turn-through-zero");
  EXPECT_EQ(run.report.broken_promises, 0);
  EXPECT_GT(run.report.metres, 30);
}

}  // namespace
}  // namespace leash::sim
