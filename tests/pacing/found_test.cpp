// Fleets that the outside check drew, and on which it found a fault.
#include <fstream>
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

TEST(Found, AShortStepThatTurnsThroughZeroIsNotMisattributed) {
  const Simulated run = found("turn-through-zero");
  EXPECT_EQ(run.report.broken_promises, 0);
  EXPECT_GT(run.report.metres, 30);
}

}  // namespace
}  // namespace leash::sim
