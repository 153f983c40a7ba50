// The archive's copy of the segment that a robot is still writing.
#include <gmock/gmock.h>

#include "archive/intake.h"
#include "log/read/history.h"
#include "log/replayed.h"
#include "log/rig/files.h"
#include "log/rig/flaky_disk.h"
#include "retention/archiver.h"

namespace leash::archive {
namespace {

using log::Replayed;
using log::rig::files_of;
using log::rig::put;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Key;
using testing::Pair;

constexpr BootId kBoot{5};

class OpenSegment : public testing::Test, private retention::ArchiveLink {
 protected:
  Result<> call(retention::Archiver& by) {
    intake_.emplace(archive, [this](const std::string& what) { warnings.push_back(what); });
    return by.run(this);
  }
  Result<> call() { return call(archiver); }

  // As at the robot's next start.
  Result<> call_from_next_boot() {
    log::rig::Drive(robot, {.boot = 6, .starts = log::rig::kAfternoon + 1h}).run(1s);
    retention::Archiver next(robot, BootId{6}, 24h);
    return call(next);
  }

  void expect_all_archived() {
    const Replayed copy(archive);
    EXPECT_TRUE(copy.records == Replayed(robot).records);
    EXPECT_THAT(copy.damage, IsEmpty());
  }

  // The first boot drove on after all that the folder has.
  static void expect_no_end_claimed(io::Disk& folder) {
    EXPECT_THAT(Replayed(folder).boots[5].candidates, IsEmpty());
    EXPECT_EQ(log::list_history(folder).value().front().sequel, log::Sequel::kNeverCame);
  }

  const std::string sealed_name = log::segment_name(1, kBoot);
  const std::string open_name = log::segment_name(1, kBoot, log::kOpenVariant);
  io::MemoryDisk robot;
  log::rig::FlakyDisk archive;
  log::rig::Drive drive{robot, {.boot = 5}};
  retention::Archiver archiver{robot, kBoot, 24h};
  bool knows_parts = true;
  std::size_t bytes_sent = 0;
  std::vector<std::string> warnings;

 private:
  Result<Reply::Kind> ask(const Request& request) override {
    bytes_sent += request.piece().size() + request.offer().part().bytes().size();
    Request heard = request;
    if (!knows_parts && heard.has_offer()) heard.mutable_offer()->clear_part();
    return intake_ ? intake_->take(heard) : fail("no conversation");
  }

  std::optional<Intake> intake_;
};

TEST_F(OpenSegment, IsThereAfterEachCallAndCrossesTheRadioOnce) {
  for (int i = 0; i < 25; ++i) {
    drive.run(1min);
    ASSERT_TRUE(call());
    expect_all_archived();
  }
  drive.shut_down();
  ASSERT_TRUE(call());
  EXPECT_EQ(Replayed(archive).boots[5].confirmed, log::motors_of(drive));
  EXPECT_GT(log::driven_ticks(drive), 0);
  EXPECT_LE(bytes_sent, drive.bytes_written());
  EXPECT_THAT(files_of(archive), ElementsAre(Key(sealed_name), Key(log::segment_name(2, kBoot)),
                                             Key(log::segment_name(3, kBoot, log::kOpenVariant)),
                                             Key("manifest.txt")));
  EXPECT_THAT(warnings, IsEmpty());
}

TEST_F(OpenSegment, HasNoCandidatesAndIsMissedIfItIsDeleted) {
  drive.run(11min);
  ASSERT_TRUE(call());
  EXPECT_THAT(Replayed(archive).boots[5].candidates, IsEmpty()) << "the robot may have written on";
  ASSERT_TRUE(archive.remove(log::segment_name(2, kBoot, log::kOpenVariant)));
  EXPECT_THAT(Replayed(archive).damage, ElementsAre(HasSubstr("were archived, and are missing")));
}

TEST_F(OpenSegment, GivesWayToTheSealedOneAtTheNextStart) {
  drive.run(20s);
  ASSERT_TRUE(call());
  drive.run(5s);
  ASSERT_TRUE(call_from_next_boot());
  expect_all_archived();
  EXPECT_FALSE(files_of(archive).contains(open_name));
  EXPECT_THAT(warnings, IsEmpty());
}

TEST_F(OpenSegment, KeepsWhatTheRobotsDiskThenLoses) {
  drive.run(10s);
  const std::string early = files_of(robot).at(sealed_name);
  drive.run(10s);
  ASSERT_TRUE(call());
  const auto confirmed = Replayed(robot).boots[5].confirmed;
  put(robot, sealed_name, early);
  ASSERT_TRUE(call_from_next_boot());
  EXPECT_EQ(Replayed(archive).boots[5].confirmed, confirmed);
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("holds what the sealed segment does not")));
}

TEST_F(OpenSegment, IsSentAgainToAnArchiveThatHasLostIt) {
  drive.run(20s);
  ASSERT_TRUE(call());
  for (const auto& file : files_of(archive)) ASSERT_TRUE(archive.remove(file.first));
  drive.run(20s);
  ASSERT_TRUE(call());
  expect_all_archived();
}

TEST_F(OpenSegment, EndsWholeWhereverTheArchiveLosesPower) {
  Random random(1);
  for (int round = 0; round < 120; ++round) {
    drive.run(20s);
    archive.fail(static_cast<int>(random() % 12));
    std::ignore = call();
    archive.lose_power(random);
    log::expect_no_false_row(Replayed(archive).boots[5], drive);
    if (round % 5 != 0) continue;
    ASSERT_TRUE(call());
    expect_all_archived();  // The robot's disk may die now.
  }
  EXPECT_GT(archive.failures(), 20);
  ASSERT_TRUE(call_from_next_boot());
  expect_all_archived();
}

TEST_F(OpenSegment, IsSentAgainIfAPowerCutLeftZerosAtItsEnd) {
  drive.run(20s);
  ASSERT_TRUE(call());
  const std::string torn = files_of(archive).at(open_name) + std::string(500, '\0');
  put(archive, open_name, torn);
  drive.run(20s);
  ASSERT_TRUE(call());
  expect_all_archived();
  EXPECT_THAT(Replayed(archive).boots[5].candidates, IsEmpty());
  EXPECT_THAT(files_of(archive), Contains(Pair(testing::_, torn)));
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("differs from what the robot has")));

  // A robot may get that folder back.
  for (const auto& [name, bytes] : files_of(archive)) put(robot, name, bytes);
  ASSERT_TRUE(call_from_next_boot());
  expect_all_archived();
}

TEST_F(OpenSegment, IsOfferedOnceToAnArchiveThatTakesOnlySealedOnes) {
  knows_parts = false;
  for (int i = 0; i < 5; ++i) {
    drive.run(1min);
    ASSERT_TRUE(call());
  }
  EXPECT_LE(bytes_sent, retention::kPieceBytes);
  drive.run(6min);
  ASSERT_TRUE(call());
  EXPECT_THAT(files_of(archive), ElementsAre(Key(sealed_name), Key("manifest.txt")));
}

TEST_F(OpenSegment, IsReadOnThoughItIsSealedUnderTheReader) {
  drive.run(5min);
  ASSERT_TRUE(call());
  const std::vector<log::Segment> history = log::list_history(archive).value();
  drive.run(6min);
  ASSERT_TRUE(call());
  Replayed copy;
  ASSERT_TRUE(log::replay(archive, history, copy));
  EXPECT_THAT(copy.damage, IsEmpty());
  EXPECT_GT(copy.boots[5].confirmed.size(), 5min / kTickPeriod);
}

TEST_F(OpenSegment, HoldsUpNothingOnARobotThatGotItsFolderBackFromTheArchive) {
  drive.run(20s);
  ASSERT_TRUE(call());
  ASSERT_TRUE(robot.remove(sealed_name));
  put(robot, open_name, files_of(archive).at(open_name));
  ASSERT_TRUE(call_from_next_boot());
  expect_all_archived();
  expect_no_end_claimed(archive);
  expect_no_end_claimed(robot);
}

TEST_F(OpenSegment, IsNotTakenForTheEndAfterTheRobotIsRestoredToAnEarlierPoint) {
  drive.run(10s);
  ASSERT_TRUE(call());
  drive.run(10s);
  const log::rig::Files backup = files_of(robot);
  drive.run(10s);
  ASSERT_TRUE(call());
  drive.run(10s);
  for (const auto& [name, bytes] : backup) put(robot, name, bytes);
  ASSERT_TRUE(call_from_next_boot());
  expect_no_end_claimed(archive);
}

TEST(Intake, LetsNoPartChangeWhatItHas) {
  io::MemoryDisk disk;
  const auto give = [&](std::uint64_t offset, const std::string& bytes) {
    Request request;
    request.mutable_offer()->set_name(log::segment_name(1, kBoot));
    request.mutable_offer()->mutable_part()->set_offset(offset);
    request.mutable_offer()->mutable_part()->set_bytes(bytes);
    return Intake(disk, [](const std::string&) {}).take(request);
  };
  EXPECT_EQ(give(0, "abcd"), Reply::APPENDED);
  EXPECT_EQ(give(2, "cdef"), Reply::APPENDED);
  EXPECT_EQ(give(0, "a"), Reply::APPENDED);
  EXPECT_EQ(give(7, "X"), Reply::WANTED);
  EXPECT_EQ(give(UINT64_MAX, "X"), Reply::WANTED);
  EXPECT_FALSE(give(6, std::string(retention::kMaxSegmentBytes, 'X')));
  EXPECT_EQ(files_of(disk).at(log::segment_name(1, kBoot, log::kOpenVariant)), "abcdef");

  EXPECT_EQ(give(4, "XXgh"), Reply::WANTED);
  EXPECT_EQ(give(0, "abcdXX"), Reply::APPENDED);
  EXPECT_EQ(give(0, "Y"), Reply::APPENDED);
  for (const char* kept : {"abcdef", "abcdXX", "Y"})
    EXPECT_THAT(files_of(disk), Contains(Pair(testing::_, kept)));
}

}  // namespace
}  // namespace leash::archive
