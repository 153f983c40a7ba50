#include "host/robot/past_images.h"

#include <gmock/gmock.h>

namespace leash::host {
namespace {

using testing::ElementsAre;

TEST(PastImages, PicksSpacedImagesOldestFirst) {
  PastImages images({.count = 3, .apart = 250ms});
  for (int ms = 0; ms < 2000; ms += 100) images.add(Instant(ms * 1ms), std::to_string(ms));
  EXPECT_THAT(images.before(Instant(2s)), ElementsAre("1100", "1400", "1700"));
}

TEST(PastImages, GivesFewerAtTheStartAndAfterTheCameraStartsOver) {
  PastImages images({.count = 2});
  EXPECT_THAT(images.before(Instant(1s)), ElementsAre());
  images.add(Instant(1s), "a");
  images.add(Instant(2s), "b");
  images.add(Instant(1500ms), "c");
  EXPECT_THAT(images.before(Instant(3s)), ElementsAre("c"));
}

}  // namespace
}  // namespace leash::host
