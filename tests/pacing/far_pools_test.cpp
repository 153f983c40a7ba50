// Short pools that are a long way from their relay.
#include "sim/simulated.h"

namespace leash::sim {
namespace {

constexpr std::string_view kFourServers = "count = 4";

// The mean of three seeds. The delay is each way.
double metres_at(int delay_ms, std::string_view servers = kFourServers,
                 std::string_view far = "pool") {
  double sum = 0;
  for (const int seed : {1, 2, 3}) {
    sum += Simulated(fmt::format(R"(
      seed = {}
      duration_s = 20
      relays.count = 1
      robots = {{count = 50, frame_kb = 4, camera_ms = 40}}
      servers = {{{}, median_ms = 42, sigma = 0.06, tail_share = 0, batch = 5}}
      faults = {{kind = "link", target = "{}", at_s = 0, delay_ms = {}}})",
                                 seed, servers, far, delay_ms))
               .report.metres;
  }
  return sum / 3;
}

// A slot that is given its next call only once it is seen idle drives about half as far.
TEST(FarPool, DrivesNearlyAsFarAsANearOne) {
  const double near = metres_at(0);
  EXPECT_GT(metres_at(30), 0.8 * near);
  EXPECT_GT(metres_at(30, "count = 1, slots = 4"), 0.8 * near) << "one server for all GPUs";
  EXPECT_GT(metres_at(30, kFourServers, "pool:50%"), 0.8 * near) << "beside near servers";
}

}  // namespace
}  // namespace leash::sim
