#include "log/images/images.h"

#include <cmath>

#include "log/images/image_budget.h"
#include "log/rig/files.h"
#include "log/rig/flaky_disk.h"

namespace leash::log {
namespace {

Image image_of(std::uint64_t boot, std::uint64_t frame, std::size_t bytes = 100'000) {
  Image image;
  image.set_boot(boot);
  image.set_frame(frame);
  image.set_jpeg(fmt::format("{}/{}", boot, frame) + std::string(bytes, 'x'));
  return image;
}

bool has(const ImageIndex& index, const Image& image) {
  const auto found = index.find(BootId{image.boot()}, FrameNumber{image.frame()});
  return found && found->jpeg() == image.jpeg();
}

TEST(ImageRing, StaysWithinItsBytesAcrossBootsAndKeepsTheNewest) {
  io::MemoryDisk disk;
  for (std::uint64_t boot = 1; boot <= 3; ++boot) {
    ImageRing ring(disk, kMinRingBytes);
    for (std::uint64_t frame = 1; frame <= 50; ++frame) {
      ASSERT_TRUE(ring.add(image_of(boot, frame)));
      std::uint64_t total = 0;
      const std::vector<io::FileInfo> files = disk.list().value();
      for (const io::FileInfo& file : files) total += file.bytes;
      ASSERT_LE(total, kMinRingBytes);
    }
  }
  const ImageIndex index = ImageIndex::make(disk).value();
  for (std::uint64_t frame = 1; frame <= 50; ++frame) {
    EXPECT_TRUE(has(index, image_of(3, frame)));
    EXPECT_FALSE(index.find(BootId{1}, FrameNumber{frame}));
  }
  EXPECT_TRUE(has(index, image_of(2, 41)));
}

TEST(ImageBudget, SpreadsADaysBytesOverTheDayHoweverLongTheRobotStoodBefore) {
  const Instant start(100h);
  ImageBudget budget(Instant(), 2e9);
  std::uint64_t sent = 0;
  Instant last = start;
  for (Instant now = start; now < start + 24h; now += 100ms) {
    ASSERT_LE(now - last, now < start + 5min ? 100ms : 1200ms);
    if (!budget.allows_another(now, sent)) continue;
    sent += 24'000;
    last = now;
  }
  EXPECT_NEAR(static_cast<double>(sent), 2e9, 24'000);
}

TEST(ImageBudget, ARestartBringsOnlyOneImageAndNoBudgetLeavesNoneOut) {
  ImageBudget budget(Instant(), 2e9);
  EXPECT_TRUE(budget.allows_another(Instant(), 0));
  EXPECT_FALSE(budget.allows_another(Instant(1s), 24'000));
  EXPECT_TRUE(ImageBudget(Instant(), HUGE_VAL).allows_another(Instant(), 1'000'000'000));
}

TEST(ImageRing, KeepsWhatWasSyncedThroughFailuresAndPowerLoss) {
  for (int seed = 0; seed < 8; ++seed) {
    Random random(seed);
    rig::FlakyDisk disk;
    ImageRing ring(disk, kMinRingBytes);
    disk.fail(1, 1);
    EXPECT_FALSE(ring.add(image_of(1, 1)));
    ASSERT_TRUE(ring.add(image_of(1, 2, 512 * 1024)));
    ASSERT_TRUE(ring.sync());
    ASSERT_TRUE(ring.add(image_of(1, 3)));
    disk.lose_power(random);

    const ImageIndex index = ImageIndex::make(disk).value();
    EXPECT_FALSE(index.find(BootId{1}, FrameNumber{1}));
    EXPECT_TRUE(has(index, image_of(1, 2, 512 * 1024)));
    EXPECT_TRUE(has(index, image_of(1, 3)) || !index.find(BootId{1}, FrameNumber{3}));
  }
}

TEST(ImageRing, HasTheGoalOfEachFrameThatItHasAndStoresItOnceInAFile) {
  io::MemoryDisk disk;
  ImageRing ring(disk, kMinRingBytes);
  const std::string goal(100'000, 'g');
  for (std::uint64_t frame = 1; frame <= 200; ++frame) {
    Image image = image_of(1, frame);
    image.set_goal(goal);
    image.set_goal_digest(7);
    ASSERT_TRUE(ring.add(image));
  }
  const ImageIndex index = ImageIndex::make(disk).value();
  EXPECT_FALSE(index.find(BootId{1}, FrameNumber{1}));
  for (std::uint64_t frame = 150; frame <= 200; ++frame) {
    EXPECT_TRUE(index.find(BootId{1}, FrameNumber{frame}).value_or(Image()).goal() == goal);
  }
}

TEST(ImageRing, GivesWayWhenOtherFilesFillTheDisk) {
  struct : rig::FlakyDisk {
    Result<std::uint64_t> free_bytes() override {
      std::uint64_t free = size;
      const std::vector<io::FileInfo> files = list().value();
      for (const io::FileInfo& file : files) free -= file.bytes;
      return free;
    }
    std::uint64_t size = 0;
  } disk;
  for (const std::uint64_t frames_before : {1, 60}) {
    disk.size = 1'000'000'000;
    ImageRing ring(disk, kMinRingBytes);
    for (std::uint64_t frame = 1; frame <= frames_before; ++frame)
      ASSERT_TRUE(ring.add(image_of(1, frame)));
    disk.size -= disk.free_bytes().value() - 500'000;
    for (std::uint64_t frame = 1; frame <= 40; ++frame) {
      EXPECT_EQ(ring.add(image_of(2, frame)).has_value(), frames_before > 1);
      ASSERT_GE(disk.free_bytes().value(), frames_before > 1 ? 2'000'000 : 500'000);
    }
  }
}

TEST(ImageRing, LeavesANearlyFullDiskToTheLog) {
  io::MemoryDisk disk;
  ImageRing ring(disk, 5 * disk.free_bytes().value());
  EXPECT_FALSE(ring.add(image_of(1, 1)));
  EXPECT_TRUE(rig::files_of(disk).empty());
}

}  // namespace
}  // namespace leash::log
