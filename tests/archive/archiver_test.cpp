// Both ends of the transfer, joined directly, on disks that fail and lose power.
#include "retention/archiver.h"

#include <gmock/gmock.h>

#include <set>

#include "archive/intake.h"
#include "io/disk/posix_disk.h"
#include "log/read/history.h"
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

// The sealed ones.
Files segments_of(io::Disk& disk) {
  Files files = files_of(disk);
  std::erase_if(files, [](const auto& file) {
    return !log::parse_segment({file.first}) || log::is_open_copy(file.first);
  });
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
    EXPECT_TRUE(files_of(archive).contains(log::segment_name(5, kRunning, log::kOpenVariant)));
    EXPECT_THAT(files_of(robot), ElementsAre(testing::Key(name_of(4)), testing::Key(name_of(5))));
  }

  FlakyDisk robot;
  FlakyDisk archive;
  std::optional<DirectLink> link;
};

TEST(Archiving, SendsTheNewestRecordsWhenTheBacklogsTurnIsOver) {
  Site site;
  Archiver archiver(site.robot, kRunning, 0s);
  const auto run_with_time_for = [&](int segments) {
    return archiver.run(&site.link.emplace(site.archive), false, [&] { return segments-- > 0; });
  };
  ASSERT_TRUE(run_with_time_for(0));
  EXPECT_TRUE(archiver.has_backlog());
  EXPECT_THAT(segments_of(site.archive), ElementsAre(testing::Key(name_of(4))));
  EXPECT_TRUE(files_of(site.archive).contains(log::segment_name(5, kRunning, log::kOpenVariant)));
  EXPECT_TRUE(files_of(site.robot) == five_boots());

  ASSERT_TRUE(run_with_time_for(2));
  EXPECT_TRUE(archiver.has_backlog());
  site.expect_nothing_lost();
  ASSERT_TRUE(run_with_time_for(1));
  EXPECT_FALSE(archiver.has_backlog());
  site.expect_finished();
  const std::vector<log::Segment> history = log::list_history(site.archive).value();
  ASSERT_EQ(history.size(), 5);
  for (std::size_t i = 0; i < history.size(); ++i) {
    EXPECT_EQ(history[i].number, i + 1);
    EXPECT_EQ(history[i].missing_after, "");
  }
}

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
    for (int run = 0; run < 8 * 96; ++run) {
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
    EXPECT_LT(cuts, 8 * 96) << "the last calls were never reached";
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

TEST(Archiving, SendsAllButABadSectorAndKeepsThatSegment) {
  Site site;
  site.robot.unreadable = name_of(1);
  site.robot.bad_sector = 4096;
  EXPECT_THAT(site.run().error().message, HasSubstr("bad sector"));
  std::string zeroed = five_boots().at(name_of(1));
  EXPECT_TRUE(files_of(site.archive)[name_of(1)] == zeroed.replace(4096, 4096, 4096, '\0'));
  site.robot.unreadable.clear();
  EXPECT_TRUE(files_of(site.robot) == five_boots());
}

TEST(Archiving, DISABLED_ABadSectorKeepsNoLaterSegmentForEver) {
  Site site;
  site.robot.unreadable = name_of(1);
  site.robot.bad_sector = 4096;
  log::rig::Drive drive(site.robot, {.boot = 6});
  drive.witnessed = false;
  drive.plan_every = 0;
  Archiver archiver(site.robot, BootId{6}, 1h);
  for (int round = 0; round < 3; ++round) {
    drive.run(13h);
    DirectLink link(site.archive);
    EXPECT_THAT(archiver.run(&link).error().message, HasSubstr("bad sector"));
  }
  for (const int number : {1, 2}) EXPECT_FALSE(site.robot.size_of(name_of(number)).value());
}

TEST(Archiving, GoesOnPastAFileThatItCannotSend) {
  Site site;
  const std::string odd = log::segment_name(1, BootId{1}, "copy");
  put(site.robot, odd, "?");
  EXPECT_THAT(site.run().error().message, HasSubstr("cannot archive " + odd));
  EXPECT_EQ(segments_of(site.archive).size(), 4);
  EXPECT_TRUE(files_of(site.robot).contains(odd));
  EXPECT_TRUE(files_of(site.robot).contains(name_of(2))) << "or its log would have a gap";
  site.robot.memory.set_full(true);
  EXPECT_FALSE(site.run());
  EXPECT_FALSE(files_of(site.robot).contains(name_of(2)));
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

TEST(Archiving, SyncsAFileThatWasCopiedByHandBeforeItConfirmsIt) {
  for (int seed = 0; seed < 8; ++seed) {
    Site site;
    for (std::uint64_t number = 1; number <= 4; ++number) {
      ASSERT_TRUE(
          site.archive.create(name_of(number)).value()->append(five_boots().at(name_of(number))));
      // Others are listed already, so that the first manifest does not take these in.
      put(site.archive, log::kManifestName, "00000000000000ff 1 1\n");
    }
    ASSERT_TRUE(site.run(seed % 2 == 0 ? 0s : 24h));
    EXPECT_EQ(site.link->pieces, 0);
    Random random(seed);
    site.archive.lose_power(random);
    EXPECT_EQ(segments_of(site.archive).size(), 4);
    site.expect_nothing_lost();
  }
}

TEST(Archiving, NeitherSendsNorDeletesAnotherRobotsSegments) {
  Site site;
  DirectLink link(site.archive);
  EXPECT_THAT(Archiver(site.robot, kRunning, 0s, "pickers:8").run(&link).error().message,
              HasSubstr(R"(of the robot "pickers:7")"));
  EXPECT_TRUE(files_of(site.robot) == five_boots());
  EXPECT_THAT(segments_of(site.archive), IsEmpty());
}

TEST(Archiving, ListsEachSegmentWhereverACrashComes) {
  for (int calls = 0; calls < 96; ++calls) {
    Site site;
    Random random(calls);
    site.archive.fail(calls);
    std::ignore = site.run(24h);
    site.archive.lose_power(random);
    ASSERT_TRUE(site.run(24h));
    EXPECT_EQ(log::Manifest::read(site.archive).value().entries().size(), 5) << calls;
  }
}

TEST(Archiving, ACrashNeverMakesASegmentThatCamePassForTheLogsEnd) {
  int unlisted = 0;
  for (int calls = 0; calls < 40; ++calls) {
    Site site;
    Random random(calls);
    site.archive.fail(calls);
    std::ignore = site.run(24h);
    site.archive.lose_power(random);
    const std::vector<log::Segment> history = log::list_history(site.archive).value();
    if (history.empty()) continue;
    unlisted += !log::Manifest::read(site.archive).value().lists(history.back());
    EXPECT_EQ(history.back().sequel, log::Sequel::kElsewhere) << calls;
  }
  EXPECT_GT(unlisted, 1);
}

TEST(Archiving, AManifestThatCouldNotBeReadForAWhileLosesNothing) {
  Site site;
  ASSERT_TRUE(site.run());
  ASSERT_TRUE(site.archive.remove(name_of(2)));
  ASSERT_TRUE(site.archive.remove(name_of(3)));
  const auto lines = [&] { return log::Manifest::read(site.archive).value().entries().size(); };
  site.archive.unreadable = log::kManifestName;
  ASSERT_TRUE(site.run(24h));
  EXPECT_FALSE(site.run(24h)) << "the new one must not take the old one's place";
  site.archive.unreadable = log::kUnreadableManifestName;
  EXPECT_THAT(log::list_history(site.archive).value().back().missing_after,
              HasSubstr("bad sector"));
  ASSERT_TRUE(site.run(24h));
  site.archive.unreadable.clear();
  EXPECT_EQ(lines(), 5);
  ASSERT_TRUE(site.run(24h));
  EXPECT_EQ(lines(), 5);
  EXPECT_FALSE(files_of(site.archive).contains(log::kUnreadableManifestName));
  EXPECT_FALSE(log::Manifest::read(site.archive).value().entries().front().found);
}

TEST(Archiving, GoesOnPastAStoredFileOrAManifestThatCannotBeRead) {
  for (const std::string& bad : {name_of(1), std::string(log::kManifestName)}) {
    Site site;
    ASSERT_TRUE(site.run(24h));
    site.archive.unreadable = bad;
    ASSERT_TRUE(site.run());
    EXPECT_EQ(files_of(site.robot).size(), 2);
    EXPECT_THAT(site.link->warnings, testing::Contains(HasSubstr("bad sector")));
    site.archive.unreadable.clear();
    EXPECT_EQ(segments_of(site.archive).size(), bad == name_of(1) ? 5 : 4);
  }
}

// The robot runs on, and seals a segment before each round.
class RunningRobot : public testing::Test {
 protected:
  RunningRobot() {
    drive.witnessed = false;
    drive.plan_every = 0;
    drive.run(1min);
    for (int i = 0; i < 12; ++i) round();
  }

  void round() {
    drive.run(11min);
    DirectLink link(archive);
    ASSERT_TRUE(archiver.run(&link));
  }

  [[nodiscard]] bool all_is_archived() {
    std::set<std::string> stored;
    for (const auto& [name, bytes] : files_of(archive)) stored.insert(bytes);
    const Files own = files_of(robot);
    return std::all_of(own.begin(), std::prev(own.end()),
                       [&](const auto& file) { return stored.contains(file.second); });
  }

  io::MemoryDisk robot;
  io::MemoryDisk archive;
  log::rig::Drive drive{robot, {.boot = 5}};
  Archiver archiver{robot, kRunning, 24h};
};

TEST_F(RunningRobot, SendsAllAgainToAnArchiveThatHasLostItsDisk) {
  EXPECT_EQ(archiver.losses(), 0);
  for (const auto& [name, bytes] : files_of(archive)) ASSERT_TRUE(archive.remove(name));
  round();
  EXPECT_TRUE(all_is_archived());
  EXPECT_EQ(archiver.losses(), 1);
}

TEST_F(RunningRobot, RefillsAnArchiveAtItsNextCallOrAtItsExit) {
  for (const bool exits : {false, true}) {
    for (const auto& [name, bytes] : files_of(archive)) ASSERT_TRUE(archive.remove(name));
    const std::size_t segments = files_of(robot).size();
    if (!exits) drive.run(61s);
    ASSERT_EQ(files_of(robot).size(), segments);
    DirectLink link(archive);
    ASSERT_TRUE(archiver.run(&link, exits));
    EXPECT_TRUE(all_is_archived());
  }
  EXPECT_EQ(archiver.losses(), 2);
}

TEST_F(RunningRobot, RefillsAnArchiveWhicheverReplyIsLost) {
  for (int replies = 0; replies < 8; ++replies) {
    for (const auto& [name, bytes] : files_of(archive)) ASSERT_TRUE(archive.remove(name));
    drive.run(61s);
    DirectLink dropped(archive);
    dropped.replies_left = replies;
    ASSERT_FALSE(archiver.run(&dropped));
    DirectLink link(archive);
    ASSERT_TRUE(archiver.run(&link));
    EXPECT_TRUE(all_is_archived()) << replies;
    EXPECT_EQ(archiver.losses(), replies + 1);
  }
}

TEST_F(RunningRobot, SendsItsNewestRecordsBeforeAnyOldSegmentInARefill) {
  for (const auto& [name, bytes] : files_of(archive)) ASSERT_TRUE(archive.remove(name));
  drive.run(61s);
  const auto [name, bytes] = *files_of(robot).rbegin();
  const log::Segment open = log::parse_segment({name}).value();
  DirectLink link(archive);
  link.replies_left = static_cast<int>(1 + bytes.size() / retention::kPieceBytes);
  ASSERT_FALSE(archiver.run(&link));
  EXPECT_EQ(archive.size_of(log::segment_name(open.number, open.boot, log::kOpenVariant)).value(),
            log::read_intact_bytes(robot, name).value());
}

TEST(Archiving, NotesTheTimeOfALongSegmentAndFindsDamageAnywhereInIt) {
  io::MemoryDisk robot;
  log::rig::Drive drive(robot, {.boot = 5});
  drive.witnessed = false;
  drive.run(5min);
  drive.wall_step = 3h;
  drive.run(6min);
  const auto [name, bytes] = *files_of(robot).begin();
  const log::Segment segment = log::parse_segment({name, bytes.size()}).value();
  const WallTime ends = log::read_ending(robot, segment).time().value();
  for (const char spoilt : {'-', 'x', '0'}) {
    std::string sent = bytes;
    const std::size_t block = sent.find(std::string(2, 0), 5000) + 2;
    const std::size_t size = sent.find('\0', block) - block;
    if (spoilt != '-') sent.replace(block, size, size, spoilt == '0' ? '\0' : 'x');
    put(robot, name, sent);
    io::MemoryDisk archive;
    DirectLink link(archive);
    link.replies_left = static_cast<int>(2 + bytes.size() / retention::kPieceBytes);
    ASSERT_FALSE(Archiver(robot, kRunning, 24h).run(&link));
    EXPECT_EQ(link.warnings.size(), spoilt != '-');
    EXPECT_EQ(log::Manifest::read(archive).value().entries().at(0).unix_ms,
              ends.time_since_epoch() / 1ms);
  }
}

TEST_F(RunningRobot, FindsAnySegmentThatTheArchiveLacksAtItsExit) {
  for (std::uint64_t number = 1; number <= 5; ++number) {
    ASSERT_TRUE(archive.remove(log::segment_name(number, kRunning)));
    DirectLink link(archive);
    ASSERT_TRUE(archiver.run(&link, true));
    EXPECT_TRUE(all_is_archived());
    EXPECT_EQ(archiver.losses(), number);
  }
}

TEST(Archiving, FindsALossInTheCallThatFirstSendsItsOpenSegment) {
  Site site;
  Archiver archiver(site.robot, BootId{6}, 24h);
  ASSERT_TRUE(archiver.run(&site.link.emplace(site.archive)));
  for (const auto& [name, bytes] : files_of(site.archive)) ASSERT_TRUE(site.archive.remove(name));
  log::rig::Drive(site.robot, {.boot = 6}).run(5s);
  ASSERT_TRUE(archiver.run(&site.link.emplace(site.archive)));
  EXPECT_EQ(segments_of(site.archive).size(), 5);
}

TEST(Archiving, SendsNoBlockThatAPowerCutCouldTakeBack) {
  const log::rig::ScratchFolder folder;
  const auto card = io::make_disk(folder.path()).value();
  const std::string& bytes = five_boots().at(name_of(1));
  const std::size_t half = bytes.size() / 2;
  const auto file = card->create(name_of(1)).value();
  ASSERT_TRUE(file->append(bytes.substr(0, half)) && file->sync());
  ASSERT_TRUE(file->append(bytes.substr(half)));
  Site site;
  Archiver archiver(*card, BootId{1}, 24h);
  const auto sent = [&] {
    EXPECT_TRUE(archiver.run(&site.link.emplace(site.archive)));
    return files_of(site.archive)[log::segment_name(1, BootId{1}, log::kOpenVariant)].size();
  };
  EXPECT_THAT(sent(), testing::AllOf(testing::Gt(0), testing::Le(half)));
  ASSERT_TRUE(file->sync());
  EXPECT_GT(sent(), half);
}

TEST(Archiving, ChecksCopiesInTheFirstCallOfABoot) {
  Site site;
  ASSERT_TRUE(site.run(24h));
  const std::string& sound = five_boots().at(name_of(2));
  put(site.archive, name_of(2), std::string(sound.size(), 'x'));
  DirectLink link(site.archive);
  Archiver restarted(site.robot, kRunning, 24h);
  ASSERT_TRUE(restarted.run(&link));
  EXPECT_EQ(restarted.losses(), 1);
  EXPECT_EQ(std::ranges::count(files_of(site.archive), sound, &Files::value_type::second), 1);
}

TEST_F(RunningRobot, FindsACopyThatWasZeroedLongBeforeItsOwnIsDue) {
  const std::string name = log::segment_name(3, kRunning);
  put(archive, name, std::string(files_of(archive).at(name).size(), '\0'));
  for (int i = 0; i < 8; ++i) round();
  EXPECT_TRUE(all_is_archived());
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

void live(io::Disk& disk, std::uint64_t boot, Duration from, Duration running) {
  log::rig::Drive drive(disk, {.boot = boot, .starts = log::rig::kAfternoon + from});
  drive.plan_every = 0;
  drive.run(running);
  drive.shut_down();
}

bool holds(io::Disk& disk, std::uint64_t boot) {
  return std::ranges::count(log::list_segments(disk).value(), BootId{boot}, &log::Segment::boot) >
         0;
}

TEST(KeepingDays, DoesNotCountASuspend) {
  io::MemoryDisk disk;
  live(disk, 1, 0h, 1min);
  log::rig::Drive drive(disk, {.boot = 2});
  for (int i = 0; i < 8; ++i) {
    drive.run(10s);
    drive.freeze(i % 2 == 0 ? 60h : 9min);
  }
  drive.run(10s);
  live(disk, 5, 1000h, 1min);
  EXPECT_TRUE(Archiver(disk, kRunning, 5min).run(nullptr));
  EXPECT_TRUE(holds(disk, 1));
  EXPECT_TRUE(Archiver(disk, kRunning, 1min).run(nullptr));
  EXPECT_FALSE(holds(disk, 1));
}

// Whatever the new disk's clock says, the restored running did not come after its records.
TEST(KeepingDays, CountsNoRestoredRunningAsLaterAndInTimeDeletesBoth) {
  for (const Duration new_disk_starts : {100h, -100h}) {
    io::MemoryDisk backup;
    for (const std::uint64_t boot : {11, 12, 13}) live(backup, boot, boot * 1h, 35min);
    io::MemoryDisk disk;
    live(disk, 1, new_disk_starts, 1min);
    for (const auto& [name, bytes] : files_of(backup)) put(disk, name, bytes);
    log::rig::Drive drive(disk, {.boot = 5, .starts = log::rig::kAfternoon + 101h});
    drive.plan_every = 0;
    drive.run(1min);
    EXPECT_TRUE(Archiver(disk, kRunning, 30min).run(nullptr));
    EXPECT_TRUE(holds(disk, 1));
    drive.run(45min);
    EXPECT_TRUE(Archiver(disk, kRunning, 30min).run(nullptr));
    EXPECT_EQ(log::list_segments(disk).value().front().boot, kRunning);
    EXPECT_FALSE(holds(disk, 1) || holds(disk, 13));
  }
}

TEST(KeepingDays, TakesNumbersThatFitByChanceForNoProof) {
  for (const bool names_a_boot : {false, true}) {
    io::MemoryDisk backup;
    if (names_a_boot) live(backup, 10, -9h, 1s);
    live(backup, 11, -5h, 65min);
    ASSERT_TRUE(backup.remove(log::list_segments(backup).value().front().name));
    io::MemoryDisk disk;
    live(disk, 1, 0h, 1min);
    for (const auto& [name, bytes] : files_of(backup)) put(disk, name, bytes);
    live(disk, 2, 1h, 1min);
    EXPECT_TRUE(Archiver(disk, BootId{2}, 30min).run(nullptr));
    EXPECT_TRUE(holds(disk, 1));
    live(disk, 3, 2h, 45min);
    EXPECT_TRUE(Archiver(disk, BootId{3}, 30min).run(nullptr));
    EXPECT_FALSE(holds(disk, 1) || holds(disk, 11));
  }
}

TEST(KeepingDays, InTimeDeletesWhatWasRestoredUnderARunningRobot) {
  io::MemoryDisk backup;
  live(backup, 11, -5h, 25min);
  io::MemoryDisk disk;
  log::rig::Drive drive(disk, {.boot = 5});
  drive.plan_every = 0;
  drive.run(1min);
  for (const auto& [name, bytes] : files_of(backup)) put(disk, name, bytes);
  Archiver archiver(disk, kRunning, 30min);
  for (int minutes = 0; minutes < 60; minutes += 5, drive.run(5min)) {
    EXPECT_TRUE(archiver.run(nullptr));
    EXPECT_TRUE(holds(disk, 11) || minutes >= 30);
  }
  EXPECT_FALSE(holds(disk, 11));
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
  Request question = retention::offer_of({name_of(1), 5});
  question.mutable_offer()->add_others()->set_name("../" + name_of(1));
  EXPECT_FALSE(DirectLink(disk).ask(question));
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
