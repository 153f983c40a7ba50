// Robots whose disks are restored, replaced and swapped, and what their archives then say.
#include <gmock/gmock.h>

#include <deque>

#include "archive/intake.h"
#include "log/read/history.h"
#include "log/rig/drive.h"
#include "log/rig/files.h"
#include "log/rig/flaky_disk.h"
#include "retention/archiver.h"
#include "rig/disk/memory_disk.h"

namespace leash::archive {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class Lifetime : public testing::Test, private retention::ArchiveLink {
 protected:
  // Boots' ids fall, so names give no order. It may be backed up while it runs.
  void boot(int segments, bool exits = true, log::rig::Files* backup = nullptr) {
    log::rig::Drive drive(
        *disk, {.boot = --last_boot, .starts = starts_in_1970 ? WallTime() : clock + 1h});
    clock += 1h;
    drive.plan_every = 0;
    drive.witnessed = false;
    drive.run(1s);
    if (starts_in_1970) drive.wall_step = clock.time_since_epoch();
    if (backup != nullptr) *backup = log::rig::files_of(*disk);
    drive.run((segments - 1) * 11min + 1s);
    if (exits) drive.shut_down();
    lived.push_back(BootId{last_boot});
  }

  // The newest is open, unless a later boot is about to begin.
  void send(bool all) {
    intake_.emplace(*archive, [](const std::string&) {});
    ASSERT_TRUE(retention::Archiver(*disk, BootId{all ? 0 : last_boot}, 1000h).run(this));
  }

  void change_disk(const log::rig::Files& files = {}) {
    disk = &disks.emplace_back();
    for (const auto& [name, bytes] : files) log::rig::put(*disk, name, bytes);
  }

  struct Reading : log::Visitor {
    void on_record(const log::Record& record) override {
      if (record.has_boot()) boots.push_back(BootId{record.boot().id()});
    }
    void on_damage(const log::Damage& found) override { damage.push_back(found.what); }
    void on_unknown(const std::string& what) override { unknown.push_back(what); }
    std::vector<BootId> boots;
    std::vector<std::string> damage;
    std::vector<std::string> unknown;
  };

  Reading read() {
    Reading reading;
    EXPECT_TRUE(log::Reader(*archive, reading).read_on());
    return reading;
  }

  void remove(const log::Segment& segment) {
    for (const io::FileInfo& file : segment.files()) ASSERT_TRUE(archive->remove(file.name));
  }

  std::deque<io::MemoryDisk> disks{2};
  io::MemoryDisk* disk = &disks[0];
  io::MemoryDisk* archive = &disks[1];
  std::uint64_t last_boot = 1000;
  WallTime clock = log::rig::kAfternoon;
  bool starts_in_1970 = false;
  std::vector<BootId> lived;

 private:
  Result<Reply::Kind> ask(const Request& request) override {
    return intake_ ? intake_->take(request) : fail("no conversation");
  }

  std::optional<Intake> intake_;
};

class RandomLifetime : public Lifetime, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, RandomLifetime, testing::Range(0, 12));

TEST_P(RandomLifetime, ReadsInOrderAndMissesAnySegmentButTheOldest) {
  Random random(GetParam());
  std::vector<log::rig::Files> backups(1);
  for (int boots = 0; boots < 8; ++boots) {
    boot(1 + static_cast<int>(random() % 3), true, &backups.emplace_back());
    send(true);
    backups.push_back(log::rig::files_of(*disk));
    if (random.chance(0.5)) change_disk(backups[random() % backups.size()]);
  }
  EXPECT_EQ(read().boots, lived);
  EXPECT_THAT(read().damage, IsEmpty());

  const std::vector<log::Segment> history = log::list_history(*archive).value();
  const log::rig::Files files = log::rig::files_of(*archive);
  for (std::size_t i = 1; i < history.size(); ++i) {
    remove(history[i]);
    EXPECT_THAT(read().damage, testing::Contains(HasSubstr("missing"))) << history[i].name;
    for (const auto& [name, bytes] : files) log::rig::put(*archive, name, bytes);
  }
  for (const log::Segment& oldest : history) {
    remove(oldest);
    EXPECT_THAT(read().damage, IsEmpty()) << "up to " << oldest.name;
    EXPECT_THAT(read().unknown, IsEmpty()) << "up to " << oldest.name;
  }
}

TEST_P(RandomLifetime, OnBoardsThatAreSwappedReadsInOrderAndCanBePruned) {
  Random random(GetParam());
  starts_in_1970 = GetParam() % 2 == 0;
  const std::array boards{disk, &disks.emplace_back(), &disks.emplace_back()};
  for (int boots = 0; boots < 10; ++boots) {
    if (random.chance(0.4)) disk = boards.at(random() % boards.size());
    boot(1 + static_cast<int>(random() % 2));
    send(false);
  }
  for (io::MemoryDisk* board : boards) {
    disk = board;
    send(true);
  }
  EXPECT_EQ(read().boots, lived);
  const std::vector<log::Segment> history = log::list_history(*archive).value();
  for (const log::Segment& oldest : history) {
    EXPECT_THAT(read().damage, IsEmpty()) << "from " << oldest.name;
    EXPECT_THAT(read().unknown, IsEmpty()) << "from " << oldest.name;
    remove(oldest);
  }
}

TEST_F(Lifetime, TheEndThatADeadDiskNeverSentIsNamed) {
  boot(3, false);
  send(false);
  EXPECT_THAT(read().damage, IsEmpty());
  EXPECT_THAT(read().unknown, IsEmpty()) << "every archive lacks the last minute";
  change_disk();
  boot(2, false);
  send(false);
  EXPECT_THAT(read().unknown, ElementsAre(HasSubstr("never reached this archive")));
}

TEST_F(Lifetime, ReadsThatFailAtTheBootAfterAPowerCutDamageNothing) {
  struct : log::rig::FlakyDisk {
    void jot(const std::string& name, std::string_view bytes) override {
      if (keeps_marks) log::rig::put(memory, name, std::string(bytes));
    }
    bool keeps_marks = true;
  } flaky;
  disk = &flaky.memory;
  {
    log::rig::Drive cut(flaky, {.boot = --last_boot});
    cut.run(2s);
    flaky.keeps_marks = false;
    cut.run(2s);
  }
  flaky.unreadable = log::list_segments(flaky).value().back().name;
  log::rig::Drive next(flaky, {.boot = --last_boot, .starts = clock + 1h});
  next.run(1s);
  next.shut_down();
  send(true);
  EXPECT_THAT(read().damage, IsEmpty());
}

TEST_F(Lifetime, ReadsThatFailDamageNothingBesideAnEarlierCopyIfTheMarkIsWhole) {
  struct : log::rig::FlakyDisk {
    void jot(const std::string& name, std::string_view bytes) override {
      log::rig::put(memory, name, std::string(bytes));
    }
  } flaky;
  disk = &flaky.memory;
  {
    log::rig::Drive killed(flaky, {.boot = --last_boot});
    killed.run(2s);
    flaky.unreadable = log::list_segments(flaky).value().back().name;
    log::rig::put(*archive, flaky.unreadable, log::rig::files_of(*disk).at(flaky.unreadable));
    killed.run(2s);
  }
  log::rig::Drive next(flaky, {.boot = --last_boot, .starts = clock + 1h});
  next.run(1s);
  next.shut_down();
  send(true);
  EXPECT_THAT(read().damage, IsEmpty());
}

TEST_F(Lifetime, ReadsThatFailOnARestoredDiskHideNoLostEnd) {
  log::rig::Files backup;
  boot(2, false, &backup);
  send(false);
  log::rig::FlakyDisk restored;
  disk = &restored.memory;
  for (const auto& [name, bytes] : backup) log::rig::put(*disk, name, bytes);
  restored.unreadable = log::list_segments(restored).value().back().name;
  log::rig::Drive next(restored, {.boot = --last_boot, .starts = clock + 1h});
  next.run(1s);
  next.shut_down();
  send(true);
  EXPECT_THAT(read().unknown, ElementsAre(HasSubstr("never reached this archive")));
}

TEST_F(Lifetime, DamageToTheEndOfAnArchiveShows) {
  boot(2, false);
  send(true);
  const log::Segment last = log::list_segments(*archive).value().back();
  log::rig::put(*archive, last.name, archive->read(last.name, 0, last.bytes - 5).value());
  EXPECT_THAT(read().damage, ElementsAre(HasSubstr("are missing")));
}

TEST_F(Lifetime, BootsThatWereSentLateMayStillBeDeletedFirst) {
  for (int boots = 0; boots < 4; ++boots) boot(1);
  send(true);
  std::string manifest;
  for (const int i : {3, 0, 1, 2}) {
    manifest += fmt::format("{:016x} {} {}\n", static_cast<std::uint64_t>(lived[i]), i + 1, i + 1);
  }
  log::rig::put(*archive, log::kManifestName, manifest);
  for (int i = 0; i < 3; ++i) {
    remove(log::list_history(*archive).value().front());
    EXPECT_THAT(read().damage, IsEmpty());
  }
}

}  // namespace
}  // namespace leash::archive
