#include "host/robot/images/past_images.h"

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
  EXPECT_THAT(images.before(Instant(2s)), ElementsAre("c"));
}

TEST(PastImages, StartsAnewAfterTheCameraPaused) {
  for (const Duration pause : {Duration(700ms), Duration(20s)}) {
    PastImages images({.count = 3, .apart = 250ms});
    for (int ms = 0; ms <= 2000; ms += 100) images.add(Instant(ms * 1ms), "old");
    EXPECT_THAT(images.before(Instant(2400ms)), ElementsAre("old", "old", "old"));
    EXPECT_THAT(images.before(Instant(2s + pause)), ElementsAre());
    images.add(Instant(2s + pause), "new");
    EXPECT_THAT(images.before(Instant(2300ms + pause)), ElementsAre("new"));
  }
}

TEST(PastImages, KeepsThoseOfASlowCamera) {
  PastImages images({.count = 2});
  for (int ms = 0; ms < 4000; ms += 800) images.add(Instant(ms * 1ms), std::to_string(ms));
  EXPECT_THAT(images.before(Instant(4s)), ElementsAre("2400", "3200"));
}

}  // namespace
}  // namespace leash::host
