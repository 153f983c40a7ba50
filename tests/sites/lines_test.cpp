// Customers whose lines are thinner than their radios.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "relay/scheduler/media/line_gauge.h"
#include "sim/simulated.h"

namespace leash::sim {
namespace {

constexpr int kShops = 3;

// Like shops beside an ample pod. Each of them names its radio cell alike.
std::string shops(int robots, std::string_view camera, std::string_view line, double falls_to = 0) {
  std::string text = R"(
    warmup_s = 8
    duration_s = 20
    [[servers]]
    place = "zone"
    count = 6
    pod = 6
    median_ms = 85
    [[places]]
    name = "zone"
  )";
  for (int shop = 0; shop < kShops; ++shop) {
    text += fmt::format(R"(
      [[places]]
      name = "c{0}"
      relays = 0
      {3}
      [[paths]]
      between = ["c{0}", "zone"]
      round_trip_ms = 20
      jitter_ms = 4
      [[radios]]
      name = "w{0}"
      place = "c{0}"
      cells = 1
      crowded_cells = 0
      roam_every_m = 0
      fade_every_s = 0
      [[robots]]
      name = "r{0}"
      place = "c{0}"
      count = {1}
      trip_m = [99]
      sync_ms = 10
      {2}
    )",
                        shop, robots, camera, line);
    if (falls_to == 0) continue;
    text += fmt::format("[[faults]]\nkind = 'line_rate'\ntarget = 'c{}'\nat_s = 8\nto = {}\n", shop,
                        falls_to);
  }
  return text;
}

TEST(Lines, RobotsThatFillMostOfALineRideSmoothly) {
  const Simulated run(
      shops(4, "camera_ms = 40\nframe_kb = 48", "line_mbit_s = 10\nline_queue_ms = 200"));
  EXPECT_GT(run.report.fresh_share, 0.92);
  EXPECT_GT(run.report.metres, 0.85 * kShops * 4 * 20);
}

TEST(Lines, RobotsTakeTurnsOnALineThatFallsToAQuarter) {
  const Simulated run(
      shops(8, "camera_ms = 40\nframe_kb = 48", "line_mbit_s = 20\nline_queue_ms = 100", 5));
  EXPECT_LT(run.report.wait_max_s, 15);
  EXPECT_GT(run.report.metres, kShops * 20);
}

TEST(Lines, ALoneRobotDrivesThroughAQueueThatIsALittleShorterThanItsFrames) {
  const Simulated run(
      shops(1, "camera_ms = 60\nframe_kb = 24", "line_mbit_s = 5\nline_queue_ms = 100", 2));
  for (const auto& [name, place] : run.report.places) {
    if (name != "zone") {
      EXPECT_GT(place.metres, 6) << name;
    }
  }
}

// Frames of 100 kbit, each of which takes 20 ms.
double gauged(int at_once, double apart_s, double radio_bit_s = 100e6) {
  relay::LineGauge gauge;
  for (int frame = 0; frame < 24; ++frame) {
    const int round = frame / at_once;
    gauge.add({round * apart_s, round * apart_s + 0.02, 1e5, radio_bit_s});
  }
  return gauge.bit_s();
}

TEST(LineGauge, CountsAllThatCrossesAtOnceAndBlamesNoLineForASlowRadio) {
  EXPECT_NEAR(gauged(1, 0.1), 5e6, 1e3);
  EXPECT_NEAR(gauged(2, 0.1), 10e6, 1e3);
  EXPECT_EQ(gauged(1, 0.1, 6e6), 0);
}

}  // namespace
}  // namespace leash::sim
