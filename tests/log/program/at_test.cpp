// What `leash log at` says where the log is damaged, or ends with no clean exit.
#include <gmock/gmock.h>

#include <fstream>

#include "io/clock.h"
#include "io/disk/posix_disk.h"
#include "log/inspect/wall_time.h"
#include "log/rig/drive.h"
#include "log/rig/files.h"
#include "log/segment.h"
#include "site/program.h"

namespace leash::log {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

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

TEST_F(LogAt, AParkedRobotStandsStillWhileItRunsAndMayHaveOnceItIsKilled) {
  boot(0s).run(5s);
  robot->plan_every = 0;
  robot->instruct("");
  robot->run(40s);
  EXPECT_THAT(at(40s), AllOf(HasSubstr("doing        standing still"), HasSubstr("still running"),
                             HasSubstr("none: parked"), HasSubstr("exit 0")));
  EXPECT_THAT(at(100h), HasSubstr("has not come yet"));
  robot.reset();
  EXPECT_THAT(at(40s), AllOf(HasSubstr("standing still"), HasSubstr("killed or lost power"),
                             HasSubstr("none: parked"), Not(HasSubstr("no record of"))));
  EXPECT_THAT(at(10min), AllOf(HasSubstr("no record of"), HasSubstr("killed or lost power")));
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
