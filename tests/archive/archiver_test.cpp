// Both ends of the transfer, joined directly, on disks that fail and lose power.
#include "retention/archiver.h"

#include <gmock/gmock.h>

#include "archive/intake.h"
#include "log/rig/drive.h"
#include "log/rig/files.h"
#include "log/rig/flaky_disk.h"

namespace leash::archive {
namespace {

using log::rig::Files;
using log::rig::files_of;
using log::rig::FlakyDisk;
using log::rig::put;
using retention::ArchiveLink;
using retention::Archiver;
using retention::kMaxSegmentBytes;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr BootId kRunning{5};

class DirectLink final : public ArchiveLink {
 public:
  explicit DirectLink(io::Disk& disk)
      : intake_(disk, [this](const std::string& what) { warnings.push_back(what); }) {}

  Result<Reply::Kind> ask(const Request& request) override {
    Request copy = request;
    if (garbles && copy.has_piece()) copy.mutable_piece()->back() ^= 1;
    pieces += request.has_piece();
    Result<Reply::Kind> reply = intake_.take(copy);
    if (replies_left-- == 0) return fail("the reply was lost");
    return reply;
  }

  int replies_left = -1;
  bool garbles = false;
  int pieces = 0;
  std::vector<std::string> warnings;

 private:
  Intake intake_;
};

// A segment for each of five boots. The last is still being written.
const Files& five_boots() {
  static const Files files = [] {
    io::MemoryDisk disk;
    for (std::uint64_t boot = 1; boot <= 5; ++boot) log::rig::Drive(disk, {.boot = boot}).run(60s);
    return files_of(disk);
  }();
  return files;
}

std::string name_of(std::uint64_t number) { return log::segment_name(number, BootId{number}); }

Files segments_of(io::Disk& disk) {
  Files files = files_of(disk);
  std::erase_if(files, [](const auto& file) { return !log::parse_segment({file.first}); });
  return files;
}

struct Site {
  Site() {
    for (const auto& [name, bytes] : five_boots()) put(robot, name, bytes);
  }

  Result<> run(Duration keep = 0s) {
    link.emplace(archive);
    return Archiver(robot, kRunning, keep).run(&*link);
  }

  void expect_nothing_lost() {
    Files all = segments_of(archive);
    all.merge(files_of(robot));
    EXPECT_TRUE(all == five_boots());
  }

  void expect_finished() {
    Files sealed = five_boots();
    sealed.erase(name_of(5));
    EXPECT_TRUE(segments_of(archive) == sealed);
    EXPECT_THAT(files_of(robot), ElementsAre(testing::Key(name_of(4)), testing::Key(name_of(5))));
  }

  FlakyDisk robot;
  FlakyDisk archive;
  std::optional<DirectLink> link;
};

TEST(Archiving, CopiesWhatIsSealedAndDeletesWhatIsConfirmed) {
  Site site;
  ASSERT_TRUE(site.run());
  site.expect_finished();
  EXPECT_GT(site.link->pieces, 4);
  EXPECT_THAT(site.link->warnings, IsEmpty());
}

TEST(Archiving, LosesNothingIfEitherSideLosesPowerAtAnyCallToItsDisk) {
  for (FlakyDisk Site::*side : {&Site::robot, &Site::archive}) {
    int cuts = 0;
    for (int run = 0; run < 8 * 72; ++run) {
      SCOPED_TRACE(run);
      Site site;
      Random random(run);
      (site.*side).fail(run / 8);
      cuts += !site.run();
      site.robot.lose_power(random);
      site.archive.lose_power(random);
      site.expect_nothing_lost();
      ASSERT_TRUE(site.run());
      site.expect_finished();
    }
    EXPECT_GE(cuts, 3 * 8);
    EXPECT_LT(cuts, 8 * 72) << "the last calls were never reached";
  }
}

TEST(Archiving, LosesNothingIfAnyReplyIsLost) {
  for (int replies = 0; replies < 12; ++replies) {
    Site site;
    Random random(replies);
    DirectLink link(site.archive);
    link.replies_left = replies;
    EXPECT_FALSE(Archiver(site.robot, kRunning, 0s).run(&link));
    site.archive.lose_power(random);
    site.expect_nothing_lost();
    ASSERT_TRUE(site.run());
    site.expect_finished();
  }
}

TEST(Archiving, ConfirmsNothingThatReadsBackWrongOrDoesNotFit) {
  Site site;
  DirectLink link(site.archive);
  link.garbles = true;
  EXPECT_THAT(Archiver(site.robot, kRunning, 0s).run(&link).error().message,
              HasSubstr("does not read back"));
  site.archive.memory.set_full(true);
  EXPECT_THAT(site.run().error().message, HasSubstr("full"));
  EXPECT_TRUE(files_of(site.robot) == five_boots());
}

TEST(Archiving, NeverReplacesAStoredSegmentNorTrustsItsSize) {
  Site site;
  std::string other = five_boots().at(name_of(1));
  other[500] ^= 1;
  put(site.archive, name_of(1), other);
  ASSERT_TRUE(site.run());

  const Files stored = files_of(site.archive);
  EXPECT_TRUE(stored.at(name_of(1)) == other);
  EXPECT_TRUE(std::next(stored.begin())->second == five_boots().at(name_of(1)));
  EXPECT_THAT(site.link->warnings, ElementsAre(HasSubstr("a second, different copy")));
}

TEST(Archiving, KeepsDamagedAndEmptySegmentsAndSaysSo) {
  Site site;
  std::string damaged = five_boots().at(name_of(2));
  damaged[5000] ^= 1;
  put(site.robot, name_of(1), "");
  put(site.robot, name_of(2), damaged);
  ASSERT_TRUE(site.run());
  EXPECT_EQ(files_of(site.archive).at(name_of(1)), "");
  EXPECT_TRUE(files_of(site.archive).at(name_of(2)) == damaged);
  EXPECT_THAT(site.link->warnings, ElementsAre(HasSubstr("came damaged")));
}

TEST(Archiving, GoesOnPastAFileThatItCannotSend) {
  Site site;
  const std::string odd = log::segment_name(1, BootId{1}, "copy");
  put(site.robot, odd, "?");
  EXPECT_THAT(site.run().error().message, HasSubstr("cannot archive " + odd));
  EXPECT_EQ(segments_of(site.archive).size(), 4);
  EXPECT_TRUE(files_of(site.robot).contains(odd));
}

TEST(Archiving, WithDaysToKeepCopiesOnceAndAsksAgainBeforeDeleting) {
  Site site;
  ASSERT_TRUE(site.run(24h));
  EXPECT_TRUE(files_of(site.robot) == five_boots());
  ASSERT_TRUE(site.run(24h));
  EXPECT_EQ(site.link->pieces, 0);

  ASSERT_TRUE(site.archive.remove(name_of(1)));
  ASSERT_TRUE(site.run(30s));
  site.expect_finished();
}

TEST(AFullDisk, LosesItsArchivedSegmentsEarlyAndNeverAnOnlyCopy) {
  Site site;
  site.robot.memory.set_full(true);
  EXPECT_TRUE(Archiver(site.robot, kRunning, 24h).run(nullptr));
  site.archive.memory.set_full(true);
  EXPECT_FALSE(site.run(24h));
  EXPECT_TRUE(files_of(site.robot) == five_boots());
  site.archive.memory.set_full(false);
  ASSERT_TRUE(site.run(24h));
  site.expect_finished();
}

TEST(KeepingDays, CountsRunningTimeAndIgnoresTheWallClock) {
  io::MemoryDisk disk;
  log::rig::Drive first(disk, {.boot = 1, .starts = WallTime{}});
  first.plan_every = 0;
  first.run(35min);
  log::rig::Drive second(disk, {.boot = 5});
  second.plan_every = 0;
  second.wall_step = 100'000h;
  const auto oldest_after = [&](Duration running) {
    second.run(running);
    EXPECT_TRUE(Archiver(disk, kRunning, 30min).run(nullptr));
    return log::list_segments(disk).value().front().number;
  };
  EXPECT_EQ(oldest_after(1min), 1);   // 25 minutes are sealed after it.
  EXPECT_EQ(oldest_after(11min), 2);  // 35 after the first, and 25 after this one.
  EXPECT_EQ(oldest_after(10min), 3);
}

TEST(Intake, RefusesWhatNoRobotWouldSend) {
  io::MemoryDisk disk;
  const auto offer = [](const std::string& name, std::uint64_t bytes) {
    Request request;
    request.mutable_offer()->set_name(name);
    request.mutable_offer()->set_bytes(bytes);
    request.mutable_offer()->set_sha256("x");
    return request;
  };
  Request piece;
  piece.set_piece("12345");
  EXPECT_FALSE(DirectLink(disk).ask(piece));
  EXPECT_FALSE(DirectLink(disk).ask({}));
  EXPECT_FALSE(DirectLink(disk).ask(offer("../" + name_of(1), 5)));
  EXPECT_FALSE(DirectLink(disk).ask(offer(name_of(1) + "/../../" + name_of(1), 5)));
  EXPECT_FALSE(DirectLink(disk).ask(offer(name_of(1), kMaxSegmentBytes + 1)));
  DirectLink link(disk);
  EXPECT_EQ(link.ask(offer(name_of(1), 4)), Reply::WANTED);
  EXPECT_FALSE(link.ask(piece));
  EXPECT_THAT(log::list_segments(disk).value(), IsEmpty());
}

TEST(Intake, GivesEachNameAFolderOfItsOwn) {
  EXPECT_EQ(folder_name("pickers:7"), "pickers:7");
  EXPECT_EQ(folder_name(".."), "%2E.");
  EXPECT_EQ(folder_name("a/b%2Fc.d"), "a%2Fb%252Fc.d");
}

}  // namespace
}  // namespace leash::archive
