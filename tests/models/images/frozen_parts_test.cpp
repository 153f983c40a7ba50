// Pictures that have frozen before they were encoded, and sound ones that look much like those.
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>

#include "jpeg/frame_filter.h"
#include "models/images/photographs.h"

namespace leash::models {
namespace {

constexpr int kWidth = 320;
constexpr int kHeight = 240;
constexpr int kFrames = 12;

struct Scene {
  double light = 1;
  double noise = 4;  // The most, either way.
  bool has_clock = false;
  std::function<bool(int x, int y)> is_frozen = [](int, int) { return false; };
};

// After the first.
int frames_taken(const Scene& scene, Shot shot = {}) {
  shot.width = kWidth;
  shot.height = kHeight;
  jpeg::FrameFilter filter(jpeg::Camera::kSensor);
  Random sensor(1);
  std::string rgb(std::size_t{3} * kWidth * kHeight, '\0');
  int taken = -1;
  for (int frame = 0; frame <= kFrames; ++frame) {
    Random texture(2);
    for (int i = 0; i < 3 * kWidth * kHeight; ++i) {
      const int x = i / 3 % kWidth;
      const int y = i / 3 / kWidth;
      const double level = 10 + scene.light * (0.3 * y + texture.uniform(0, 120));
      if (scene.has_clock && y < 16 && x < 40 + 5 * frame) {
        rgb[i] = static_cast<char>(sensor());
      } else if (frame == 0 || !scene.is_frozen(x, y)) {
        rgb[i] = static_cast<char>(std::lround(level + sensor.uniform(-scene.noise, scene.noise)));
      }
    }
    std::string file = compress(rgb, shot);
    taken += filter.clean(file) ? 1 : 0;
  }
  return taken;
}

TEST(FrozenParts, AQuarterOfAJpegIsSeenWhereverItLies) {
  for (const Shot& shot : {Shot{}, Shot{.down = 2, .optimised = true}, Shot{.grey = true}}) {
    EXPECT_EQ(frames_taken({.is_frozen = [](int, int y) { return y >= 180; }}, shot), 0);
    EXPECT_EQ(frames_taken({.is_frozen = [](int x, int) { return x >= 240; }}, shot), 0);
    EXPECT_EQ(frames_taken({.is_frozen = [](int x, int y) { return x >= 160 && y >= 120; }}, shot),
              0);
  }
}

TEST(FrozenParts, AStuckDimPictureIsSeenThoughAClockChangesItsTables) {
  const Scene stuck{.light = 0.15, .has_clock = true, .is_frozen = [](int, int) { return true; }};
  EXPECT_EQ(frames_taken(stuck, {.optimised = true}), 0);
}

TEST(FrozenParts, ASoundCameraPassesThoughItsSceneIsStillDimAndQuiet) {
  for (const double light : {1.0, 0.15}) {
    for (const bool has_clock : {false, true}) {
      EXPECT_EQ(frames_taken({light, 1, has_clock}, {.down = 2}), kFrames) << light;
    }
  }
}

TEST(FrozenParts, AColouredLineOnAGreyPictureIsNoFrozenColour) {
  jpeg::FrameFilter filter(jpeg::Camera::kSensor);
  Random sensor(1);
  for (int frame = 0; frame < kFrames; ++frame) {
    std::string rgb;
    for (int i = 0; i < kWidth * kHeight; ++i) {
      const bool is_line = std::abs(i % kWidth - 165 - i / kWidth * 7 / 24) < 2;
      rgb += is_line ? "\xff\1\1" : std::string(3, static_cast<char>(sensor()));
    }
    std::string file = compress(rgb, {.width = kWidth, .height = kHeight, .across = 1});
    ASSERT_TRUE(filter.clean(file)) << frame;
  }
}

TEST(FrozenParts, ARestartTrustsNoneOfAStuckDriversBuffers) {
  jpeg::FrameFilter filter(jpeg::Camera::kSensor);
  for (std::uint64_t turn = 0; turn < 64; ++turn) {
    std::string frame = photograph({.seed = turn % 32});
    ASSERT_NE(filter.clean(frame), true) << turn;
  }
  std::string fresh = photograph({.seed = 32});
  EXPECT_EQ(filter.clean(fresh), true);
}

}  // namespace
}  // namespace leash::models
