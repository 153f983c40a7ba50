#include "host/robot/cameras.h"

#include <gmock/gmock.h>

#include <map>

namespace leash::host {
namespace {

struct Lens {
  std::string name;
  Duration first;
  Duration period;
};

// For each frame after the first second: how old its oldest image is when it is complete.
std::vector<Duration> ages_with(const std::vector<Lens>& lenses) {
  std::multimap<Duration, std::string> shots;
  std::vector<std::string> others;
  for (const auto& [name, first, period] : lenses) {
    if (!name.empty()) others.push_back(name);
    for (Duration at = first; at < 3s; at += period) shots.emplace(at, name);
  }
  Cameras cameras(others);
  std::vector<Duration> ages;
  for (const auto& [at, name] : shots) {
    const auto frame = cameras.add(name, Instant(at), std::to_string(at.count()), {});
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

TEST(Cameras, TheSlowestSetsTheRateAndTheFastestTheAge) {
  EXPECT_THAT(ages_with({{"", 0ms, 33ms}, {"mast", 7ms, 100ms}}),
              AllOf(SizeIs(20), Each(Le(20ms))));
}

}  // namespace
}  // namespace leash::host
