#include "host/robot/images/cameras.h"

#include <gmock/gmock.h>

#include <map>

namespace leash::host {
namespace {

struct Lens {
  std::string name;
  Duration first;
  Duration period;
  Duration lag{};  // Until an image is delivered.
};

// For each frame after the first second: how old its oldest image is when it is complete.
std::vector<Duration> ages_with(const std::vector<Lens>& lenses) {
  std::multimap<Duration, std::pair<std::string, Duration>> shots;
  std::vector<std::string> others;
  for (const auto& [name, first, period, lag] : lenses) {
    if (!name.empty()) others.push_back(name);
    for (Duration at = first; at < 3s; at += period) shots.emplace(at + lag, std::pair(name, at));
  }
  Cameras cameras(others);
  std::vector<Duration> ages;
  for (const auto& [at, shot] : shots) {
    const auto& [name, captured] = shot;
    const auto frame =
        cameras.add(Instant(at), name, Instant(captured), std::to_string(captured.count()), {});
    if (!frame || at < 1s) continue;
    std::int64_t oldest = std::stoll(std::string(frame->image));
    for (const robot::View& view : frame->views) {
      oldest = std::min<std::int64_t>(oldest, std::stoll(std::string(view.image)));
    }
    EXPECT_EQ(frame->views.size(), others.size());
    EXPECT_EQ(frame->captured, Instant(Duration(oldest)));
    ages.push_back(Instant(at) - frame->captured);
  }
  return ages;
}

using testing::AllOf;
using testing::Each;
using testing::Le;
using testing::SizeIs;

TEST(Cameras, ThoseThatFireTogetherArePairedSoWhicheverStartedFirst) {
  EXPECT_THAT(ages_with({{"", 0ms, 50ms}, {"wrist", 55ms, 50ms}}), AllOf(SizeIs(40), Each(5ms)));
  EXPECT_THAT(ages_with({{"", 50ms, 50ms}, {"wrist", 5ms, 50ms}}), AllOf(SizeIs(40), Each(5ms)));
  EXPECT_THAT(ages_with({{"", 100ms, 50ms}, {"left", 1ms, 50ms}, {"right", 2ms, 50ms}}),
              AllOf(SizeIs(40), Each(2ms)));
}

TEST(Cameras, ThoseThatAlternateGiveOneFrameAPeriod) {
  EXPECT_THAT(ages_with({{"", 0ms, 50ms}, {"wrist", 25ms, 50ms}}), AllOf(SizeIs(40), Each(25ms)));
}

TEST(Cameras, NoFrameWaitsInVainForOneThatDeliversLate) {
  EXPECT_THAT(ages_with({{"", 0ms, 50ms, 5ms}, {"wrist", 0ms, 50ms, 60ms}}),
              AllOf(SizeIs(testing::Ge(40)), Each(60ms)));
}

TEST(Cameras, AnImageThatComesAgainMakesNoFrame) {
  Cameras one({});
  EXPECT_TRUE(one.add(Instant(1s), "", Instant(1s), "a", {}));
  EXPECT_FALSE(one.add(Instant(2s), "", Instant(1s), "a", {}));
  EXPECT_TRUE(one.add(Instant(2s), "", Instant(2s), "b", {}));
  Cameras two({"wrist"});
  EXPECT_FALSE(two.add(Instant(1s), "", Instant(1s), "a", {}));
  EXPECT_TRUE(two.add(Instant(1s), "wrist", Instant(1s), "a", {}));
  EXPECT_FALSE(two.add(Instant(2s), "", Instant(1s), "a", {}));
  EXPECT_FALSE(two.add(Instant(2s), "wrist", Instant(2s), "b", {}));
}

TEST(Cameras, TheSlowestSetsTheRateAndTheFastestTheAge) {
  EXPECT_THAT(ages_with({{"", 0ms, 33ms}, {"mast", 7ms, 100ms}}),
              AllOf(SizeIs(20), Each(Le(20ms))));
}

}  // namespace
}  // namespace leash::host
