// Radios and lines that belong to different shards.
#include "sim/simulated.h"

namespace leash::sim {
namespace {

TEST(Places, ManyThreadsGiveTheSameBytesAsOne) {
  const std::string region = R"(
    warmup_s = 0
    duration_s = 3
    limits.expire_after_ms = 1500
    faults = [{kind = "radio_down", target = "wifi:1", at_s = 2}, {kind = "line_rate", target = "b", to = 5, at_s = 2}]
    places = [{name = "a", line_mbit_s = 50}, {name = "b"}, {name = "zone", relays = 0}]
    paths = [{between = ["a", "zone"], jitter_ms = 2, loss = 0.01}, {between = ["b", "zone"]}]
    radios = [{place = "a", roam_every_m = 1}, {name = "other", place = "b", access_ms = 0}]
    robots = [{place = "a", count = 250, frame_kb = 4}, {name = "bs", place = "b", count = 250, frame_kb = 4, delay_ms = 0}]
    servers = [{place = "zone", count = 40}])";
  EXPECT_TRUE(Simulated(region, 1).files() == Simulated(region, 3).files());
}

}  // namespace
}  // namespace leash::sim
