// What lost packets cost a smooth ride.
#include "sim/simulated.h"

namespace leash::sim {
namespace {

// 36 robots whose plans join with about 50 ms to spare, on a pod that is 10 ms away.
audit::Report smooth_site(std::string_view radio, std::string_view faults) {
  return Simulated(fmt::format(R"(
    warmup_s = 8
    duration_s = 20
    faults = [{}]
    places = [{{name = "site"}}, {{name = "zone", relays = 0}}]
    paths = [{{between = ["site", "zone"], round_trip_ms = 10}}]
    radios = [{{place = "site", cells = 6, crowded_cells = 0, {}}}]
    robots = [{{place = "site", count = 36, trip_m = [99], frame_kb = 24, camera_ms = 40, sync_ms = 10}}]
    [[servers]]
    name = "gpus"
    place = "zone"
    count = 4
    pod = 4
    batch_curve = [42.3, 56.0, 66.1, 79.3, 87.2]
    median_ms = 42.3
    sigma = 0.06
    tail_share = 0
    cancel_step_ms = 0)",
                               faults, radio))
      .report;
}

constexpr std::string_view kSoundRadio = "roam_every_m = 0, fade_ms = 0";

// It is 0.984 if no plan goes again.
TEST(Losses, ShortFadesCostLittle) {
  EXPECT_GT(smooth_site("roam_every_m = 0, fade_every_s = 2, fade_ms = 40", "").fresh_share, 0.99);
}

// There are 1.6 if a robot that hears nothing asks only every 100 ms.
TEST(Losses, RoamsOfAFifthOfASecondSeldomStopARobot) {
  EXPECT_LT(smooth_site("roam_every_m = 2, roam_ms = 200, fade_ms = 0", "").stops_per_100m, 0.8);
}

// It is 0.97 if no answer goes again.
TEST(Losses, ALineThatLosesOnePacketInThirtyCostsLittle) {
  const std::string_view loss = "{kind = 'link', target = 'gpus', at_s = 8, loss = 0.033}";
  EXPECT_GT(smooth_site(kSoundRadio, loss).fresh_share, 0.99);
}

// There are 4 if a relay waits for the answers to requests that never arrived.
TEST(Losses, ALineThatDropsWholeRequestsSeldomStopsARobot) {
  const std::string_view drops =
      "{kind = 'line_down', target = 'site', at_s = 8, for_s = 0.015, every_s = 0.31}";
  EXPECT_LT(smooth_site(kSoundRadio, drops).stops_per_100m, 0.5);
}

}  // namespace
}  // namespace leash::sim
