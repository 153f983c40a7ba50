// What a real Pilot wrote, against what its Guard told the motors.
#include "log/rig/files.h"
#include "log/rig/flaky_disk.h"
#include "log/space.h"
#include "replayed.h"

namespace leash::log {
namespace {

using testing::IsEmpty;

class Durability : public testing::TestWithParam<int> {
 protected:
  static rig::DriveOptions options(std::uint64_t boot) {
    return {.boot = boot, .expire_after = std::chrono::milliseconds(GetParam())};
  }
};
INSTANTIATE_TEST_SUITE_P(Expiry, Durability, testing::Values(500, 1500));

TEST_P(Durability, AfterACleanExitEveryTickIsConfirmed) {
  for (std::uint64_t boot = 1; boot <= 20; ++boot) {
    io::MemoryDisk disk;
    rig::Drive drive(disk, options(boot));
    drive.run_wildly(60s);
    drive.shut_down();

    Replayed log(disk);
    EXPECT_GT(driven_ticks(drive), 200);
    EXPECT_EQ(log.boots[boot].confirmed, motors_of(drive)) << "boot " << boot;
    EXPECT_THAT(log.boots[boot].candidates, IsEmpty());
    EXPECT_EQ(log.records, serialized(drive.durable));
    EXPECT_THAT(log.damage, IsEmpty());
    EXPECT_EQ(log.torn, 0);
  }
}

TEST_P(Durability, FreezesWhileTheDiskIsFullConfirmNothingThatWasNotSent) {
  io::MemoryDisk disk;
  rig::Drive drive(disk, options(1));
  drive.run(3s);
  disk.set_full(true);
  for (int freezes = 0; freezes < 300; ++freezes) {
    drive.run(80ms);
    drive.freeze(70ms);
  }
  disk.set_full(false);
  const Tick mended = drive.tick();
  drive.run(5s);
  drive.shut_down();

  Replayed log(disk);
  expect_each_command_logged(log.boots[1], drive);
  EXPECT_GT(driven_ticks(drive, mended), 10);
  EXPECT_TRUE(log.boots[1].candidates.upper_bound(mended + 20) == log.boots[1].candidates.end());
  EXPECT_THAT(log.damage, IsEmpty());
}

TEST_P(Durability, PowerLossAtEachCallToTheDiskLosesNoCommand) {
  int torn = 0;
  int cut_while_moving = 0;
  for (int calls = 0; calls < 600; ++calls) {
    SCOPED_TRACE(calls);
    Random random(calls);
    rig::FlakyDisk disk;
    const std::uint64_t boot = 1 + calls % 7;
    rig::Drive drive(disk, options(boot));
    disk.fail(calls);
    while (disk.failures() == 0) drive.run_wildly(20ms);
    cut_while_moving += !drive.motors.empty() && drive.motors.back().velocity != Velocity{};
    drive.run_wildly(from_seconds(random.uniform(0, 2)));
    disk.lose_power(random);

    rig::Drive next(disk, options(100));
    next.run(2s);
    next.shut_down();

    Replayed log(disk);
    expect_each_command_logged(log.boots[boot], drive);
    EXPECT_EQ(log.boots[100].confirmed, motors_of(next));
    EXPECT_THAT(log.damage, IsEmpty());
    torn += log.torn;
  }
  EXPECT_GT(torn, 100);
  EXPECT_GT(cut_while_moving, 100);
}

TEST_P(Durability, AfterFailedCallsTheLogGoesOnAndHoldsEachRecordOnce) {
  for (int calls = 0; calls < 200; ++calls) {
    SCOPED_TRACE(calls);
    Random random(calls);
    rig::FlakyDisk disk;
    rig::Drive drive(disk, options(1));
    drive.plan_every = 10;
    disk.fail(calls, 1 + calls % 9);
    while (disk.failures() == 0) drive.run(20ms);
    drive.run(3s);
    const Tick recovered = drive.tick();
    drive.run(1s);
    drive.shut_down();
    if (calls % 4 < 2) disk.lose_power(random);

    Replayed log(disk);
    EXPECT_GT(driven_ticks(drive, recovered), 0);
    EXPECT_EQ(log.boots[1].confirmed, motors_of(drive));
    EXPECT_EQ(log.records, serialized(drive.durable));
    EXPECT_THAT(log.damage, IsEmpty());
  }
}

TEST(FullDisk, StopsPlansButNoTickAndLeavesNoLitter) {
  io::MemoryDisk disk;
  rig::Drive drive(disk);
  drive.run(5s);
  disk.set_full(true);
  drive.run(2s);
  const Tick lease_over = drive.tick();
  drive.run(60s);
  EXPECT_EQ(driven_ticks(drive, lease_over), 0);
  EXPECT_EQ(std::ssize(drive.motors), drive.tick());

  disk.set_full(false);
  drive.run(5s);
  drive.shut_down();
  EXPECT_GT(driven_ticks(drive, lease_over), 100);
  EXPECT_EQ(rig::files_of(disk).size(), 2);
  EXPECT_EQ(Replayed(disk).boots[0xb001].confirmed, motors_of(drive));
}

TEST(Notes, AreAllKeptOnASoundDiskHoweverManyCome) {
  io::MemoryDisk disk;
  rig::Drive drive(disk);
  drive.plan_every = 0;
  for (int i = 0; i < 1000; ++i) {
    drive.instruct(fmt::format("go to bay {}", i));
    if (i < 600) drive.run(i % 4 == 0 ? 20ms : 0ms);
  }
  drive.shut_down();
  EXPECT_EQ(std::ranges::count_if(drive.durable, &Record::has_instruction), 1001);
}

struct IdlePorts : robot::PilotPorts {
  bool order(const guard::Order& /*order*/) override { return true; }
  void append(Batch /*batch*/) override {}
  WallTime wall_clock() override { return {}; }
};

TEST(Notes, ARelaysReasonIsWrittenWithinHalfASecond) {
  IdlePorts ports;
  const Instant now(10s);
  for (const auto reason : {Hindrance::NO_SERVERS, Hindrance::NO_TURN}) {
    robot::LogFeed feed({Instant(1s)}, ports);
    feed.note_hindrance(now, reason, now);
    EXPECT_LE(feed.next_flush(), now + 500ms);
  }
}

TEST(Notes, ADoneIsWrittenAtOnceAndIsUnsyncedUntilThatSucceeds) {
  IdlePorts ports;
  const Instant now(10s);
  robot::LogFeed feed({Instant(1s)}, ports);
  feed.note(now, Record::kAttached).mutable_attached();
  EXPECT_GT(feed.next_flush(), now);
  feed.note(now, Record::kDone).mutable_done();
  EXPECT_LE(feed.next_flush(), now);
  for (const bool ok : {false, true}) {
    EXPECT_TRUE(feed.has_unsynced(Record::kDone));
    const Instant sent = std::max(now, feed.next_flush());
    feed.flush(sent);
    EXPECT_TRUE(feed.has_unsynced(Record::kDone));
    feed.on_done(sent, ok);
  }
  EXPECT_FALSE(feed.has_unsynced(Record::kDone));
}

TEST(Segments, AreSealedByAgeAndEachCanBeReadAlone) {
  io::MemoryDisk disk;
  rig::Drive drive(disk);
  drive.run_wildly(45min);
  drive.shut_down();
  const rig::Files files = rig::files_of(disk);
  EXPECT_EQ(files.size(), 5);

  std::map<Tick, Told> all;
  for (const auto& [name, bytes] : files) {
    io::MemoryDisk alone;
    rig::put(alone, name, bytes);
    Replayed log(alone);
    EXPECT_THAT(log.damage, IsEmpty());
    expect_no_false_row(log.boots[0xb001], drive);
    all.merge(log.boots[0xb001].confirmed);
  }
  EXPECT_EQ(all, motors_of(drive));
}

TEST(Segments, AreSealedOnAParkedRobotToo) {
  io::MemoryDisk disk;
  rig::Drive drive(disk);
  drive.instruct("");
  drive.plan_every = 0;
  drive.run(12min);
  EXPECT_EQ(rig::files_of(disk).size(), 2);
}

TEST(Following, GivesEachRecordOnceWhileOldSegmentsAreDeleted) {
  io::MemoryDisk disk;
  rig::Drive drive(disk);
  Replayed log;
  Reader reader(disk, log);
  while (drive.tick() < 25min / kTickPeriod) {
    drive.run_wildly(7s);
    ASSERT_TRUE(reader.read_on());
    const std::vector<Segment> segments = list_segments(disk).value();
    if (segments.size() > 1) {
      ASSERT_TRUE(disk.remove(segments.front().name));
    }
  }
  EXPECT_EQ(log.records, serialized(drive.durable));
  EXPECT_THAT(log.damage, IsEmpty());
}

TEST(HoursLeft, AssumeDrivingOrTheMeasuredRateIfThatIsHigher) {
  EXPECT_DOUBLE_EQ(hours_left(50'000'000, 1000, 24h), 10);
  EXPECT_DOUBLE_EQ(hours_left(50'000'000, 50'000'000, 2h), 2);
  EXPECT_DOUBLE_EQ(hours_left(50'000'000, 300, 0s), 10);
  EXPECT_DOUBLE_EQ(hours_left(0, 0, 0s), 0);
}

}  // namespace
}  // namespace leash::log
