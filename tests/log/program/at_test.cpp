// What `leash log at` says where the log is damaged, or ends with no clean exit.
#include <gmock/gmock.h>

#include <fstream>

#include "io/clock.h"
#include "io/disk/posix_disk.h"
#include "log/block.h"
#include "log/inspect/wall_time.h"
#include "log/mark.h"
#include "log/rig/drive.h"
#include "log/rig/files.h"
#include "log/segment.h"
#include "site/program.h"

namespace leash::log {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

auto not_known() {
  return AllOf(testing::AnyOf(HasSubstr("not known"), HasSubstr("NOT KNOWN")), HasSubstr("exit 3"));
}

class LogAt : public testing::Test {
 protected:
  // A computer that was switched on at `start`, and has run since.
  rig::Drive& boot(Duration after) {
    return robot.emplace(
        *disk,
        rig::DriveOptions{.boot = ++boots, .starts = start + after, .origin = Instant(after)});
  }

  std::string at(Duration after) {
    return test::run(fmt::format("log at {} {}", scratch.path().string(), utc_text(start + after)));
  }

  [[nodiscard]] std::filesystem::path segment(std::uint64_t number, std::uint64_t id) const {
    return scratch.path() / segment_name(number, BootId{id});
  }

  static void spoil(const std::filesystem::path& file, double from, double to) {
    const auto size = static_cast<double>(std::filesystem::file_size(file));
    std::fstream(file).seekp(static_cast<std::streamoff>(from * size))
        << std::string(static_cast<std::size_t>((to - from) * size), '?');
  }

  rig::ScratchFolder scratch;
  std::unique_ptr<io::Disk> disk = io::make_disk(scratch.path()).value();
  WallTime start = std::chrono::floor<std::chrono::seconds>(io::system_clock().wall()) - 1h;
  std::uint64_t boots = 0;
  std::optional<rig::Drive> robot;
};

TEST_F(LogAt, AParkedRobotIsSaidToStandOnlyWhileItRuns) {
  boot(0s).run(5s);
  robot->plan_every = 0;
  robot->instruct("");
  robot->run(40s);
  EXPECT_THAT(at(40s), AllOf(HasSubstr("unconfirmed  standing still"), HasSubstr("still running"),
                             HasSubstr("none: parked"), HasSubstr("exit 3")));
  EXPECT_THAT(at(100h), AllOf(HasSubstr("has not come yet"), HasSubstr("exit 3")));
  robot->run(30s);
  EXPECT_THAT(at(40s), AllOf(HasSubstr("doing        standing still"), HasSubstr("exit 0")));
  robot.reset();
  EXPECT_THAT(at(74s), AllOf(HasSubstr("doing        not known"), Not(HasSubstr("standing still")),
                             HasSubstr("none: parked"), HasSubstr("exit 3")));
  EXPECT_THAT(at(10min), AllOf(HasSubstr("no record of"), HasSubstr("exit 3")));
}

TEST_F(LogAt, AQuickRestartIsNotBlamedOnTheClock) {
  boot(0s).run(10s);
  boot(10'300ms).run(5s);
  robot->shut_down();
  EXPECT_THAT(at(10'100ms), AllOf(HasSubstr("0001, tick 505"), HasSubstr("unconfirmed")));
  EXPECT_THAT(at(10'500ms), AllOf(HasSubstr("0002, tick 10"), Not(HasSubstr("0001, tick")),
                                  Not(HasSubstr("clock"))));

  const std::string csv = scratch.path() / "log.csv";
  ASSERT_EQ(test::run(fmt::format("log export {} --csv {}", scratch.path().string(), csv)),
            "exit 0");
  std::ifstream rows(csv);
  std::vector<std::string> times;
  for (std::string row; std::getline(rows, row);) times.push_back(row.substr(0, row.find(',')));
  ASSERT_GT(times.size(), 700);
  EXPECT_TRUE(std::is_sorted(times.begin() + 1, times.end()));
}

TEST_F(LogAt, APrintedTimeNamesItsOwnTick) {
  start += 700us;
  boot(0s).run(5s);
  robot->shut_down();
  EXPECT_THAT(at(2s), HasSubstr("tick 100)"));
}

TEST_F(LogAt, ABootThatLeftNothingDoublesNoTime) {
  boot(0s).plan_every = 0;
  robot->run(2s);
  rig::put(*disk, segment_name(2, BootId{++boots}), "");
  boot(10s).run(10s);
  robot->shut_down();
  EXPECT_THAT(at(15s),
              AllOf(HasSubstr("driving at"), Not(HasSubstr("0001, tick")), HasSubstr("exit 0")));
}

TEST_F(LogAt, ABootThatWasWipedIsNotTakenForRest) {
  boot(0s).plan_every = 0;
  robot->run(2s);
  boot(10s).run(10s);
  boot(5min).run(1s);
  robot.reset();
  std::filesystem::resize_file(segment(2, 2), 0);
  for (const Duration asked : {15s, 100s}) {
    EXPECT_THAT(at(asked), AllOf(HasSubstr("0002 are missing"), HasSubstr("exit 1")));
  }
}

TEST_F(LogAt, AnyLossAtTheEndOfTheNewestBootShowsAlsoAfterTheNextStart) {
  using Harm = std::function<void(const std::filesystem::path&)>;
  const auto cut = [](double share) -> Harm {
    return [=](const std::filesystem::path& file) {
      const auto size = static_cast<double>(std::filesystem::file_size(file));
      std::filesystem::resize_file(file, static_cast<std::uintmax_t>(share * size));
    };
  };
  const Harm noise = [](const std::filesystem::path& file) { spoil(file, 0.7, 1); };
  const Harm removal = [](const std::filesystem::path& file) { std::filesystem::remove(file); };
  const std::string verify = "log verify " + scratch.path().string();
  for (const Harm& harm : {cut(0.999), cut(0.5), cut(0), noise, removal}) {
    // The mark of the last round stays, as when somebody moves the segments away.
    for (const Segment& old : list_segments(*disk).value_or(std::vector<Segment>())) {
      ASSERT_TRUE(disk->remove(old.name));
    }
    boot(0s).run(1s);
    boot(10s).run(10s);
    robot.reset();
    ASSERT_THAT(test::run(verify), AllOf(HasSubstr("exit 0"), Not(HasSubstr("nothing notes"))));
    harm(segment(2, boots));
    for (int starts = 0; starts < 2; ++starts) {
      EXPECT_THAT(test::run(verify), AllOf(HasSubstr("missing"), HasSubstr("exit 1")));
      EXPECT_THAT(at(20'100ms), AllOf(Not(HasSubstr("was one of")), HasSubstr("exit 1")));
      boot(1min + starts * 1min).run(1s);
      robot.reset();
    }
  }
}

TEST_F(LogAt, ADeletedDriveIsUnknownWhateverTheOldestBootsClock) {
  const WallTime right = start;
  for (const WallTime clock : {WallTime(), right - 24h}) {
    boot(0s).run(5s);
    start = clock;
    boot(1min).run(1s);
    start = right;
    boot(5min).run(1s);
    robot.reset();
    const std::vector<Segment> segments = list_segments(*disk).value();
    ASSERT_TRUE(disk->remove(segments.front().name));
    EXPECT_THAT(at(3s), not_known());
    for (const Segment& old : segments) ASSERT_TRUE(disk->remove(old.name));
  }
}

TEST_F(LogAt, AnEndThatNothingNotesIsSaidToBeSo) {
  boot(0s).run(10s);
  robot.reset();
  EXPECT_THAT(at(10'100ms), AllOf(HasSubstr("one of"), Not(HasSubstr("nothing notes"))));
  ASSERT_TRUE(disk->remove(kMarkName));
  EXPECT_THAT(at(10'100ms), AllOf(HasSubstr("one of"), HasSubstr("nothing notes")));
  EXPECT_THAT(test::run("log verify " + scratch.path().string()), HasSubstr("nothing notes"));
}

class CopiedLog : public LogAt {
 protected:
  void SetUp() override { boot(0s).run(10s); }

  void put_back(const rig::Files& files) {
    for (const auto& [name, bytes] : files) rig::put(*disk, name, bytes);
  }

  std::string run(const std::string& verb) {
    return test::run(verb + " " + scratch.path().string());
  }
};

TEST_F(CopiedLog, ABootThatARestoreCutShortIsNotTakenForAPowerCutOrForDamage) {
  const rig::Files backup = rig::files_of(*disk);
  robot->run(10s);
  robot.reset();
  put_back(backup);
  boot(1min).run(2s);
  robot->shut_down();
  EXPECT_THAT(at(9s), AllOf(HasSubstr("driving at"), HasSubstr("exit 0")));
  for (const Duration asked : {10'100ms, 15'000ms}) EXPECT_THAT(at(asked), not_known());
  EXPECT_THAT(at(10'100ms), HasSubstr("Unless it wrote more, it was one of"));
  EXPECT_THAT(at(61s), HasSubstr("exit 0"));
  EXPECT_THAT(run("log verify"), AllOf(HasSubstr("is not known"), HasSubstr("exit 0")));
  for (const char* verb : {"log show", "audit"}) EXPECT_THAT(run(verb), HasSubstr("exit 0"));
}

TEST_F(CopiedLog, BootsThatCameAfterTheBackupOfAStoppedRobotAreUnknown) {
  robot->shut_down();
  robot.reset();
  put_back(rig::files_of(*disk));
  boot(1min).run(2s);
  robot->shut_down();
  EXPECT_THAT(at(30s), not_known());
}

TEST_F(CopiedLog, OneThatTookTheMarkLastLacksTicksWhateverItsFilesTimes) {
  rig::Files copy = rig::files_of(*disk);
  robot->run(3s);
  robot.reset();
  copy[kMarkName] = rig::files_of(*disk).at(kMarkName);
  put_back(copy);
  for (const Duration after_mark : {-3s, 1s}) {
    last_write_time(segment(1, 1), last_write_time(scratch.path() / kMarkName) + after_mark);
    EXPECT_THAT(run("log verify"), AllOf(HasSubstr("again with `log copy`"), HasSubstr("exit 1")));
    EXPECT_THAT(at(12s), AllOf(HasSubstr("are missing"), HasSubstr("exit 1")));
    EXPECT_THAT(at(9s), HasSubstr("driving at"));
  }
}

TEST_F(CopiedLog, OneThatTookTheMarkFirstKeepsItsCandidatesAndKnowsNothingLater) {
  const rig::Files copy = rig::files_of(*disk);
  robot.reset();
  put_back(copy);
  EXPECT_THAT(at(9s), AllOf(HasSubstr("driving at"), HasSubstr("exit 0")));
  EXPECT_THAT(at(10'100ms), HasSubstr("one of"));
  for (const Duration asked : {10'100ms, 12'000ms, 20'000ms}) EXPECT_THAT(at(asked), not_known());
  EXPECT_THAT(run("log verify"), HasSubstr("exit 0"));
}

TEST_F(LogAt, ATimeThatOnlyLostRecordsCouldHoldIsUnknown) {
  boot(0s).run(10s);
  robot->wall_step = -5h;
  robot->run(2s);
  robot->wall_step = 0h;
  robot->run(10s);
  robot->shut_down();
  boot(1min).run(2s);
  robot->shut_down();
  robot.reset();
  EXPECT_THAT(at(11s - 5h), AllOf(HasSubstr("driving at"), HasSubstr("exit 0")));
  EXPECT_THAT(at(-3h), not_known());
  spoil(segment(1, 1), 0.3, 0.7);
  EXPECT_THAT(at(61s), HasSubstr("exit 0"));
  EXPECT_THAT(at(11s - 5h), Not(HasSubstr("exit 0")));
  EXPECT_THAT(at(5h), not_known());
}

TEST_F(LogAt, ALostBootShowsThoughTheClockWasAheadBeforeIt) {
  for (const Duration after : {60min, 1min, 2min}) {
    boot(after).run(1s);
    robot->shut_down();
  }
  robot.reset();
  std::filesystem::remove(segment(2, 2));
  EXPECT_THAT(test::run("log verify " + scratch.path().string()),
              AllOf(HasSubstr("segments 2 to 2 are missing"), HasSubstr("exit 1")));
}

TEST_F(LogAt, AnyRunOfLostBootsShowsThoughTheClockWasAheadBeforeIt) {
  constexpr std::uint64_t kBoots = 40;
  while (boots < kBoots) {
    boot(boots < 2 ? 5h + boots * 1min : boots * 1min).run(100ms);
    robot->shut_down();
  }
  robot.reset();
  for (std::uint64_t last = 3; last < kBoots; ++last) {
    std::filesystem::remove(segment(last, last));
    EXPECT_THAT(test::run("log verify " + scratch.path().string()),
                AllOf(HasSubstr(fmt::format(" to {} are missing", last)), HasSubstr("exit 1")));
  }
}

TEST_F(LogAt, DrivesThatWerePrunedBeforeANewDisksFirstAreUnknown) {
  boot(1min).run(2s);
  robot->shut_down();
  rig::put(*disk, "manifest.txt", "00000000000000aa 1 1\n0000000000000001 1 1\n");
  EXPECT_THAT(at(30s), not_known());
  EXPECT_THAT(at(61s), HasSubstr("exit 0"));
}

TEST_F(LogAt, ADeletedBootEndedByItsLastClock) {
  start += 2h;
  boot(0s).run(1s);
  robot->wall_step = -2h;
  robot->run(2s);
  start -= 2h;
  boot(1min).run(5s);
  robot->shut_down();
  std::filesystem::remove(segment(1, 1));
  EXPECT_THAT(test::run(fmt::format("log show {} --from {}", scratch.path().string(),
                                    utc_text(start + 62s))),
              HasSubstr("exit 0"));
}

TEST_F(LogAt, AStandingRobotsOrdersOutlastACrash) {
  for (const bool by_stop : {false, true}) {
    const Duration began = by_stop ? 10min : 0min;
    boot(began).run(3s);
    robot->plan_every = 0;
    robot->run(10s);
    robot->local_stop = by_stop;
    if (!by_stop) robot->instruct("to bay 9");
    robot->run(200ms);
    robot.reset();
    EXPECT_THAT(at(began + 13'150ms), HasSubstr(by_stop ? "local stop is on" : "to bay 9"));
  }
}

TEST_F(LogAt, ALimitThatKeepsChangingOutlastsACrash) {
  boot(0s).run(3s);
  robot->plan_every = 0;
  robot->run(10s);
  for (int tenths = 9; tenths >= 2; --tenths) {
    robot->speed_limit_um_s = tenths * 100'000;
    robot->run(200ms);
  }
  robot.reset();
  EXPECT_THAT(at(14'550ms), HasSubstr("0.2 m/s"));
}

TEST_F(LogAt, AnArchiveKnowsNothingAfterItsEnd) {
  boot(0s).run(10s);
  robot.reset();
  rig::put(*disk, "manifest.txt", "0000000000000001 1 1\n");
  EXPECT_THAT(at(9s), AllOf(HasSubstr("driving at"), HasSubstr("exit 0")));
  for (const Duration asked : {10'100ms, 12'000ms, 600'000ms}) {
    EXPECT_THAT(at(asked), AllOf(not_known(), HasSubstr("what came next is not here"),
                                 Not(HasSubstr("one of")), Not(HasSubstr("standing")),
                                 Not(HasSubstr("killed"))));
  }
  const std::string folder = scratch.path();
  EXPECT_THAT(test::run("log verify " + folder), HasSubstr("is intact\nexit 0"));
  EXPECT_THAT(test::run("log show " + folder),
              AllOf(Not(HasSubstr("unconfirmed")), HasSubstr("exit 0")));
  EXPECT_THAT(test::run(fmt::format("log export {0} --csv {0}/all.csv", folder)),
              AllOf(HasSubstr("has not reached this archive"), HasSubstr("exit 0")));
  EXPECT_THAT(test::run(fmt::format("log show {} --to {}", folder, utc_text(start + 1min))),
              not_known());
}

TEST_F(LogAt, ABootThatWasCopiedIntoAnArchiveByHandHasItsCandidates) {
  boot(0s).run(2s);
  robot->shut_down();
  boot(1min).run(10s);
  robot.reset();
  rig::put(*disk, "manifest.txt", "0000000000000001 1 1\n");
  EXPECT_THAT(at(70'100ms), AllOf(HasSubstr("one of"), HasSubstr("driving at"), not_known()));
}

TEST_F(LogAt, TheTimeBetweenADisksLastBootAndTheNextDisksFirstIsUnknown) {
  for (const Duration after : {0min, 1min}) {
    boot(after).run(2s);
    robot->shut_down();
  }
  robot.reset();
  rig::Files old_disk = rig::files_of(*disk);
  for (const auto& file : old_disk) ASSERT_TRUE(disk->remove(file.first));
  boot(3min).run(2s);
  robot->shut_down();
  old_disk.erase(kMarkName);
  for (const auto& [name, bytes] : old_disk) rig::put(*disk, name, bytes);
  EXPECT_THAT(at(2min), not_known());
  EXPECT_THAT(at(30s), not_known());
  for (const Duration asked : {61s, 181s}) EXPECT_THAT(at(asked), HasSubstr("exit 0"));
  EXPECT_THAT(test::run("log verify " + scratch.path().string()), HasSubstr("exit 0"));
}

TEST_F(LogAt, AClockThatWasAheadInADisksLastBootHidesNoTimeBetweenDisks) {
  for (const Duration after : {0min, 61min}) {
    robot.emplace(*disk, rig::DriveOptions{.boot = ++boots, .starts = start + after}).run(2s);
    robot->shut_down();
  }
  robot.reset();
  rig::Files old_disk = rig::files_of(*disk);
  for (const auto& file : old_disk) ASSERT_TRUE(disk->remove(file.first));
  robot.emplace(*disk, rig::DriveOptions{.boot = ++boots, .starts = start + 3min}).run(2s);
  robot->shut_down();
  robot.reset();
  old_disk.erase(kMarkName);
  for (const auto& [name, bytes] : old_disk) rig::put(*disk, name, bytes);
  EXPECT_THAT(at(2min), not_known());
  for (const Duration asked : {1s, 181s}) EXPECT_THAT(at(asked), HasSubstr("exit 0"));
}

TEST_F(LogAt, ClocksThatAreUnsetAtAChangeOfDiskPutNoOtherTimeInDoubt) {
  rig::Files all;
  const Duration unset = WallTime(1h) - start;
  for (const auto& on_one_disk : {std::array{0us, unset}, std::array{unset, Duration(3min)}}) {
    for (const Duration after : on_one_disk) {
      robot.emplace(*disk, rig::DriveOptions{.boot = ++boots, .starts = start + after}).run(2s);
      robot->shut_down();
    }
    robot.reset();
    for (const auto& file : rig::files_of(*disk)) {
      if (file.first != kMarkName) all.insert(file);
      ASSERT_TRUE(disk->remove(file.first));
    }
  }
  for (const auto& [name, bytes] : all) rig::put(*disk, name, bytes);
  for (const Duration from : {0s, 180s}) {
    EXPECT_THAT(test::run(fmt::format("log show {} --from {} --to {}", scratch.path().string(),
                                      utc_text(start + from + 500ms), utc_text(start + from + 1s))),
                HasSubstr("exit 0"));
  }
  EXPECT_THAT(at(2min), not_known());
}

TEST_F(LogAt, AnArchiveKnowsNothingAfterABootThatWasCopiedInByHand) {
  boot(0s).run(2s);
  robot->shut_down();
  rig::put(*disk, "manifest.txt", "0000000000000001 1 1\n");
  boot(1min).plan_every = 0;
  robot->run(2s);
  robot.reset();
  EXPECT_THAT(at(70s), not_known());
  boot(2min).run(2s);
  robot->shut_down();
  robot.reset();
  EXPECT_THAT(at(121s), HasSubstr("exit 0"));
  EXPECT_THAT(at(124s), not_known());
  EXPECT_THAT(test::run("log show " + scratch.path().string()), HasSubstr("exit 0"));
}

TEST_F(LogAt, ALostBootIsNamedThoughEachStartsIn1970) {
  for (const Duration after : {0min, 10min, 20min}) {
    robot.emplace(*disk, rig::DriveOptions{.boot = ++boots, .starts = WallTime(20s)}).run(1s);
    robot->wall_step = start + after - WallTime(20s);
    robot->run(10s);
    robot->shut_down();
  }
  robot.reset();
  EXPECT_THAT(at(10min + 5s), AllOf(HasSubstr("driving at"), HasSubstr("exit 0")));
  std::filesystem::resize_file(segment(2, 2), 0);
  EXPECT_THAT(at(10min + 5s), AllOf(HasSubstr("are missing"), HasSubstr("exit 1")));
  std::filesystem::remove(segment(2, 2));
  EXPECT_THAT(at(10min + 5s), AllOf(HasSubstr("are missing"), HasSubstr("exit 1")));
  std::filesystem::remove(segment(1, 1));
  EXPECT_THAT(at(5s), not_known());
  EXPECT_THAT(at(20min + 5s), HasSubstr("exit 0"));
  EXPECT_THAT(
      test::run(fmt::format("log show {} --to {}", scratch.path().string(), utc_text(start + 5s))),
      not_known());
}

TEST_F(LogAt, AShorterCopyHidesNothing) {
  boot(0s).run(2s);
  const std::string shorter = rig::files_of(*disk).begin()->second;
  robot->run(20s);
  robot->shut_down();
  rig::put(*disk, segment_name(1, BootId{1}, "copy"), shorter);
  EXPECT_THAT(at(15s), AllOf(HasSubstr("driving at"), HasSubstr("exit 0")));
}

TEST_F(LogAt, AWholeArchiveIsCheckedBesideWhatIsNoLog) {
  boot(0s).run(5s);
  robot->shut_down();
  const rig::ScratchFolder archive;
  std::filesystem::create_directory_symlink(scratch.path(), archive.path() / "picker-1");
  for (const char* folder : {"lost+found", "picker-2", "picker-4"})
    std::filesystem::create_directory(archive.path() / folder);
  for (const char* file : {"keyring.toml.revoked", "picker-2/incoming.part"})
    std::ofstream(archive.path() / file) << "?";
  const std::string all = archive.path();
  EXPECT_THAT(test::run("log verify " + all + "/*"),
              AllOf(HasSubstr("picker-1 is intact"), HasSubstr("exit 0")));
  EXPECT_THAT(test::run("log verify " + all + "/*.revoked"), HasSubstr("exit 2"));

  // The audit follows the link, and takes a second folder with the same segment for the same log.
  const std::string alone = test::run("audit --json " + scratch.path().string());
  EXPECT_EQ(test::run("audit --json " + all), alone);
  std::filesystem::copy(scratch.path(), archive.path() / "copy");
  EXPECT_EQ(test::run("audit --json " + all), alone);
  std::filesystem::create_directory_symlink(all + "/gone", archive.path() / "picker-3");
  EXPECT_THAT(test::run("audit " + all), AllOf(HasSubstr("picker-3"), HasSubstr("exit 2")));
}

TEST_F(LogAt, AnArchivesFolderWithNoSegmentLeftIsNoBadInput) {
  rig::put(*disk, "manifest.txt", "0000000000000001 1 1\n");
  EXPECT_THAT(test::run("log verify " + scratch.path().string()),
              AllOf(HasSubstr("none of its segments"), HasSubstr("exit 1")));
}

TEST_F(LogAt, DamageIsNamedWhereverItFalls) {
  for (const Duration after : {0min, 10min, 20min, 30min, 40min, 50min}) {
    boot(after).run(20s);
    robot->shut_down();
  }
  robot.reset();
  const auto damaged = [](const char* how) { return AllOf(HasSubstr(how), HasSubstr("exit 1")); };
  EXPECT_THAT(at(9s), AllOf(HasSubstr("driving at"), HasSubstr("exit 0")));
  spoil(segment(1, 1), 0.4, 0.6);
  EXPECT_THAT(at(10s), damaged("are damaged"));
  EXPECT_THAT(at(18s), damaged("are damaged"));
  spoil(segment(2, 2), 0, 0.5);
  EXPECT_THAT(at(10min + 3s), damaged("are damaged"));
  spoil(segment(3, 3), 0.5, 1);
  EXPECT_THAT(at(20min + 18s),
              AllOf(HasSubstr("unreadable bytes"), Not(HasSubstr("standing still"))));
  std::filesystem::remove(segment(5, 5));
  EXPECT_THAT(test::run("audit " + scratch.path().string()),
              damaged("segments 5 to 5 are missing"));
  EXPECT_THAT(at(40min + 5s), damaged("segments 5 to 5 are missing"));
}

}  // namespace
}  // namespace leash::log
