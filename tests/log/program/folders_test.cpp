// Every command reads all that it is given, names what it could not, and says so in its status.
#include <gmock/gmock.h>

#include <boost/algorithm/string/find_iterator.hpp>
#include <boost/algorithm/string/split.hpp>
#include <fstream>

#include "io/disk/posix_disk.h"
#include "log/block.h"
#include "log/images/clips.h"
#include "log/inspect/wall_time.h"
#include "log/read/manifest.h"
#include "log/rig/drive.h"
#include "log/rig/files.h"
#include "site/program.h"

namespace leash::log {
namespace {

namespace fs = std::filesystem;
using rig::kAfternoon;
using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

auto says(const std::string& words, int status) {
  return AllOf(HasSubstr(words), testing::EndsWith(fmt::format("exit {}", status)));
}

std::size_t count(const std::string& text, const std::string& part) {
  std::vector<std::string> found;
  return boost::find_all(found, text, part).size();
}

std::string window(Duration from, Duration to) {
  return fmt::format(" --from {} --to {}", utc_text(kAfternoon + from), utc_text(kAfternoon + to));
}

std::string block_at(Duration time, const std::string& incident = "") {
  Image image;
  image.set_boot(1);
  image.set_unix_us((kAfternoon + time).time_since_epoch().count());
  image.set_incident(incident);
  if (incident.empty()) {
    image.set_frame(1000 + time / 100ms);
    image.set_jpeg(std::string(600, 'j'));
  }
  return encode_block(image.SerializeAsString());
}

std::string frames(Duration from, Duration to) {
  std::string blocks;
  for (; from <= to; from += 500ms) blocks += block_at(from);
  return blocks;
}

std::string closed(const std::string& blocks) {
  Image end;
  end.set_ends_file(true);
  return blocks + encode_block(end.SerializeAsString());
}

class Folders : public testing::Test {
 protected:
  Folders() { fs::current_path(scratch.path()); }
  void TearDown() override { fs::current_path(home); }

  static void drive(const fs::path& folder, std::uint64_t boot, Duration after = 0s,
                    const std::function<void(rig::Drive&)>& more = {}) {
    const auto disk = io::make_disk(folder).value();
    rig::Drive robot(*disk, {.boot = boot, .starts = kAfternoon + after});
    robot.witnessed = false;
    robot.run(5s);
    if (more) more(robot);
    robot.shut_down();
  }

  static void put_clip(const fs::path& folder, int number, const std::string& bytes) {
    fs::create_directories(folder);
    std::ofstream(folder / fmt::format("{:010}-{:016x}-{}.leashclip", number, 1,
                                       kAfternoon.time_since_epoch() / 1s))
        << bytes;
  }

  static void lose(const fs::path& folder, std::uint64_t number, std::uint64_t boot) {
    ASSERT_TRUE(fs::remove(folder / segment_name(number, BootId{boot})));
  }

  static std::string run(const std::string& arguments) { return test::run(arguments); }

  fs::path home = fs::current_path();
  rig::ScratchFolder scratch;
};

TEST_F(Folders, AnArchiveIsReadThroughLinksAndBesideItsNotes) {
  drive("archive/leeds/tug", 1);
  for (const int boot : {2, 3, 4}) drive("second-disk/tug", boot, boot * 1min);
  fs::create_directory_symlink("../second-disk", "archive/york");
  fs::create_directory_symlink("../archive", "second-disk/circle");
  std::ofstream("archive/keyring.toml.revoked") << "?";
  EXPECT_EQ(count(run("log verify archive"), "tug is intact"), 2);
  for (const char* verb : {"verify", "clips", "export --csv all.csv"})
    EXPECT_THAT(run(fmt::format("log {} archive", verb)), says("", 0));
  fs::remove("archive/keyring.toml.revoked");
  lose("second-disk/tug", 2, 3);
  EXPECT_THAT(run("log verify archive"), says("york/tug is DAMAGED", 1));
  EXPECT_THAT(run("log export archive --csv all.csv"), says("2 to 2 are missing", 1));
  EXPECT_THAT(test::text_of("all.csv"), HasSubstr(",0000000000000004,"));
}

TEST_F(Folders, AStraySegmentHidesNoSiteThatCannotBeRead) {
  drive("archive", 1);
  fs::create_directory("archive/.ros");
  fs::create_directory_symlink("gone", "archive/.ros/latest");
  EXPECT_THAT(run("log verify archive"), says("is intact", 0));
  fs::create_directory_symlink("../unmounted", "archive/york");
  for (const char* command : {"log verify archive", "audit archive"})
    EXPECT_THAT(run(command), says("cannot read archive/york", 2));
}

TEST_F(Folders, OneThatLostAllItsSegmentsIsALossAndCostsTheOthersNothing) {
  drive("archive/busy", 1);
  put_clip("archive/busy", 1, closed(block_at(1s, "marked: bumper")));
  drive("marked", 2);
  lose("marked", 1, 2);
  fs::create_directory("listed");
  std::ofstream("listed/manifest.txt") << "0000000000000003 1 1\n";
  for (const std::string both : {" archive marked", " archive listed"}) {
    for (const char* verb : {"audit --json", "log verify", "log clips", "log export --csv all.csv"})
      EXPECT_THAT(run(verb + both), says("none of its segments", 1)) << verb;
    EXPECT_THAT(run("log clips" + both), HasSubstr("bumper"));
    EXPECT_THAT(test::text_of("all.csv"), HasSubstr(",plan,"));
  }
}

TEST_F(Folders, AnExportNamesOneWithOnlyClipsOrWithNothing) {
  drive("whole", 2);
  put_clip("filmed", 1, closed(frames(1s, 2s)));
  fs::create_directory("empty");
  EXPECT_THAT(run("log export whole filmed --frames out" + window(1s, 2s)), says("filmed", 3));
  EXPECT_EQ(count(test::text_of("out/frames.jsonl"), "\n"), 3);
  EXPECT_THAT(run("log export whole empty --csv all.csv" + window(1s, 2s)), says("empty", 3));
}

TEST_F(Folders, ARobotsCopyAndItsArchiveAreOneRobot) {
  drive("own", 1);
  put_clip("own", 1, closed(frames(1s, 2s)));
  ASSERT_THAT(run("log copy own copy"), says("", 0));
  std::ofstream("copy/0000000001.leashimg") << frames(2s, 3s);
  EXPECT_EQ(run("log export own --csv one.csv"), "exit 0");
  EXPECT_EQ(run("log export own copy --csv both.csv --rosbag bag --frames out"), "exit 0");
  EXPECT_THAT(test::text_of("one.csv"), HasSubstr(",plan,"));
  EXPECT_TRUE(test::text_of("both.csv") == test::text_of("one.csv"));
  EXPECT_EQ(count(test::text_of("bag"), "_no2"), 0);
  EXPECT_EQ(count(test::text_of("out/frames.jsonl"), "\n"), 5);
}

TEST_F(Folders, WhatWasPrunedSinceACopyIsNotKnownAndWhatAFolderLacksIsLost) {
  drive("own", 1, 0s, [](rig::Drive& robot) {
    ASSERT_THAT(run("log copy own copy"), says("", 0));
    robot.run(21min);
  });
  for (const int boot : {2, 3, 4}) drive("own", boot, boot * 1h);
  put_clip("own", 1, closed(frames(1s, 2s)));  // It outlasts its boot's segments.
  for (const int pruned : {1, 2, 3}) {
    lose("own", pruned, 1);
    EXPECT_THAT(run("audit --json copy own"), says("may lack", 0));
    EXPECT_THAT(run("log export copy own --csv all.csv"), says("no folder has what came", 3));
    EXPECT_EQ(count(test::text_of("all.csv"), "T14:05:00"), 0);
    EXPECT_THAT(run("log export copy own --csv all.csv" + window(1min, 2min)),
                says("no record", 3));
    EXPECT_EQ(run("log export copy own --csv all.csv" + window(1s, 3s)), "exit 0");
  }
  std::ofstream("copy/manifest.txt") << "0000000000000001 1 3\n";
  EXPECT_THAT(run("audit --json copy own"), says("2 to 3", 1));
  fs::remove("copy/manifest.txt");
  ASSERT_THAT(run("log copy own a-later-copy"), says("", 0));
  drive("own", 5, 5h);
  lose("own", 7, 5);
  EXPECT_THAT(run("audit --json a-later-copy own"), says("7 to 7 are missing", 1));
}

TEST_F(Folders, FilesThatThisUserMayNotReadAreNoDamage) {
  drive("own", 1);
  fs::permissions("own/" + segment_name(1, BootId{1}), fs::perms::none);
  for (const char* verb : {"log verify", "log show", "audit"}) {
    const std::string line =
        fmt::format("{} '{}' {} own >said 2>&1; printf 'exit %s' $? >>said",
                    geteuid() == 0 ? "setpriv --bounding-set=-dac_override,-dac_read_search" : "",
                    LEASH_PROGRAM, verb);
    ASSERT_EQ(std::system(line.c_str()), 0);
    EXPECT_THAT(test::text_of("said"), says("use sudo", 2));
  }
}

TEST_F(Folders, EveryReaderOfFramesNamesTheirDamage) {
  drive("own", 1);
  const std::string whole = closed(block_at(1s, "halted") + frames(0s, 11s));
  const auto expect = [](const auto& outcome) {
    for (const char* verb : {"export --frames out", "export --mcap out", "export --rosbag out"}) {
      fs::remove_all("out");
      EXPECT_THAT(run(fmt::format("log {} own", verb)), outcome) << verb;
    }
  };
  std::ofstream("own/0000000001.leashimg") << std::string(whole).replace(2000, 9, 9, '?');
  expect(says("damage in 0000000001.leashimg", 1));
  std::ofstream("own/0000000001.leashimg") << whole.substr(0, 2000);
  expect(testing::Eq("exit 0"));

  std::string ruined = whole;
  std::replace_if(ruined.begin() + 2000, ruined.end(), std::identity(), '?');
  put_clip("own", 1, ruined);
  expect(says("are damaged", 1));
  EXPECT_THAT(run("log clips own"), says("are damaged", 1));
  for (const std::size_t zeros : {0, 5000}) {
    put_clip("own", 1, whole.substr(0, 2000) + std::string(zeros, '\0'));
    expect(says("as after a power cut", 3));
  }
  put_clip("own", 1, std::string(whole.size(), '?'));
  EXPECT_THAT(run("log clips own" + window(0s, 4s)), says("unreadable bytes", 3));
}

TEST_F(Folders, TheListSaysWhichClipsEndEarlyOrLackAFile) {
  put_clip("own", 1, closed(block_at(1s, "halted") + frames(0s, 3s)));
  EXPECT_THAT(run("log clips own"), says("cut short by 8.0 s", 0));
  put_clip("own", 2, closed(frames(3500ms, 11s)));
  EXPECT_THAT(run("log clips own"), AllOf(Not(HasSubstr("short")), Not(HasSubstr("not here"))));
  put_clip("later", 2, closed(frames(3500ms, 11s)));
  EXPECT_THAT(run("log clips later"), says("start is not here", 0));
}

TEST_F(Folders, TheListHasAMarkThatGotNoClipJustAfterAnothersClip) {
  drive("own", 1, 0s, [](rig::Drive& robot) {
    for (const char* note : {"near miss", "collision"}) {
      robot.pilot().note_mark(rig::DriveOptions().origin + robot.tick() * kTickPeriod, note);
      robot.run(10'500ms);
    }
  });
  put_clip("own", 1, closed(block_at(5s, incident_of_mark("near miss")) + frames(0s, 15s)));
  const std::string list = run("log clips own" + window(0s, 20s));
  EXPECT_THAT(list, testing::ContainsRegex("no clip here of\n.*collision"));
  EXPECT_EQ(count(list, "near miss"), 1);
}

TEST_F(Folders, TheTrackAndTheMarksThatAnOutageDroppedAreNotKnown) {
  drive("own", 1, 0s, [](rig::Drive& robot) {
    robot.disk_stalled = true;
    robot.run(2s);
    for (int i = 0; i < 400; ++i) {
      const Instant now = rig::DriveOptions().origin + robot.tick() * kTickPeriod;
      robot.pilot().note_track(now, {}, true);
      robot.pilot().note_mark(now, "hit");
      robot.run(1s);
    }
    robot.disk_stalled = false;
    robot.run(10s);
  });
  const std::string dropped = window(300s, 310s);
  EXPECT_THAT(run("log export own --track out" + dropped), says("left out its track", 3));
  for (const char* verb : {"show", "clips", "export --rosbag out"})
    EXPECT_THAT(run(fmt::format("log {} own{}", verb, dropped)), says("left out marks", 3));
  EXPECT_THAT(run("log at own " + utc_text(kAfternoon + 300s)), says("track was left out", 3));
  for (const std::string& kept : {window(1s, 20s), window(410s, 415s)})
    EXPECT_EQ(run("log export own --track out --rosbag bag" + kept), "exit 0");
}

TEST_F(Folders, ATimeWithNoDateIsOnTheDayOfTheNewestBoot) {
  drive("own", 1);
  put_clip("own", 1, closed(block_at(1s, "marked: bumper")));
  drive("other", 2, 48h);
  const std::string ask = "log clips own other --from 14:00Z --to 14:10Z";
  EXPECT_THAT(run(ask), AllOf(HasSubstr("end on different days"), HasSubstr("2026-03-1")));
  drive("other", 3);
  EXPECT_THAT(run(ask), AllOf(HasSubstr("bumper"), Not(HasSubstr("different days"))));
}

TEST_F(Folders, AFrameWithNoPlanHasNoTickIfTheClockShowedItsTimeTwice) {
  drive("own", 1, 0s, [](rig::Drive& robot) {
    robot.wall_step = -2s;
    robot.run(10s);
  });
  put_clip("own", 1, closed(block_at(1s) + block_at(4s) + block_at(8s)));
  EXPECT_EQ(run("log export own --frames out"), "exit 0");
  EXPECT_THAT(test::text_of("out/frames.jsonl"),
              testing::ContainsRegex(R"("tick":50,.*"tick":null,.*"tick":500,)"));
}

TEST_F(Folders, AStopIsInTheWindowOfItsLeasesEnd) {
  drive("own", 1, 0s, [](rig::Drive& robot) {
    const Instant origin = rig::DriveOptions().origin;
    robot.pilot().on_timed_stop(origin + 5s, {.lease_end = origin + 4s});
    robot.run(5s);
  });
  EXPECT_EQ(run("log export own --stops out" + window(3s, 4500ms)), "exit 0");
  EXPECT_EQ(count(test::text_of("out"), "\n"), 2);
  EXPECT_EQ(run("log export own --stops out" + window(4500ms, 6s)), "exit 0");
  EXPECT_EQ(count(test::text_of("out"), "\n"), 1);
}

}  // namespace
}  // namespace leash::log
