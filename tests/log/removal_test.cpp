// Someone removes the log from a real disk under a robot that drives.
#include <fstream>

#include "io/disk/posix_disk.h"
#include "log/rig/files.h"
#include "replayed.h"

namespace leash::log {
namespace {

namespace fs = std::filesystem;

class Removal : public testing::Test {
 protected:
  // Every command after the lease that was running is in a log at the configured place.
  void expect_logged_after(const std::function<void()>& meddle) {
    drive.run(2s);
    meddle();
    const Tick from = drive.tick() + 2s / kTickPeriod;
    drive.run(6s);
    drive.shut_down();
    const auto reopened = io::open_disk(folder);
    ASSERT_TRUE(reopened);
    Replayed log(**reopened);
    EXPECT_GT(driven_ticks(drive, from), 100);
    std::erase_if(drive.motors, [&](const guard::Command& one) { return one.tick < from; });
    std::erase_if(log.boots[0xb001].confirmed, [&](const auto& row) { return row.first < from; });
    EXPECT_EQ(log.boots[0xb001].confirmed, motors_of(drive));
  }

  rig::ScratchFolder scratch;
  fs::path folder = scratch.path() / "var" / "log";
  fs::path segment = folder / segment_name(1, BootId{0xb001});
  std::unique_ptr<io::Disk> disk = io::make_disk(folder).value();
  rig::Drive drive{*disk};
};

TEST_F(Removal, OfTheFolderAndItsParent) {
  expect_logged_after([&] { fs::remove_all(folder.parent_path()); });
  EXPECT_FALSE(io::make_disk(folder)) << "the new folder has a writer too";
}

TEST_F(Removal, OfTheOpenSegment) {
  expect_logged_after([&] { fs::remove(segment); });
}

TEST_F(Removal, ByMovingTheFolderAway) {
  expect_logged_after([&] { fs::rename(folder, scratch.path() / "old"); });
}

TEST_F(Removal, ByEmptyingTheOpenSegment) {
  expect_logged_after([&] { fs::resize_file(segment, 0); });
}

TEST_F(Removal, StopsPlansWhileNoFolderCanBeMade) {
  drive.run(2s);
  ASSERT_GT(driven_ticks(drive), 0);
  fs::remove_all(folder);
  std::ofstream(folder) << "in the way";
  const Tick from = drive.tick() + 1500ms / kTickPeriod;
  drive.run(6s);
  EXPECT_EQ(driven_ticks(drive, from), 0);
  fs::remove(folder);
  drive.run(3s);
  EXPECT_GT(driven_ticks(drive, from), 0);
}

}  // namespace
}  // namespace leash::log
