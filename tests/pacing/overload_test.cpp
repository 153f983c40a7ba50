// Relays that are short of processor time.
#include "sim/simulated.h"

namespace leash::sim {
namespace {

TEST(Overload, ARelayThatIsFarTooSlowStillDrivesItsShare) {
  const auto metres_with = [](int cpu_factor) {
    double sum = 0;
    for (const int seed : {1, 2, 3}) {
      sum += Simulated(fmt::format(R"(
        seed = {}
        duration_s = 20
        relays = {{count = 1, cpu_factor = {}}}
        robots = {{count = 100, frame_kb = 4}}
        servers = {{count = 50}})",
                                   seed, cpu_factor))
                 .report.metres;
    }
    return sum;
  };
  EXPECT_GT(metres_with(100), 0.2 * metres_with(30));
}

}  // namespace
}  // namespace leash::sim
