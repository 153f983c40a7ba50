// An archive's folder for a robot whose disk was replaced, and what a reader makes of it.
#include "log/read/history.h"

#include <gmock/gmock.h>

#include <set>

#include "archive/intake.h"
#include "log/block.h"
#include "log/read/reader.h"
#include "log/rig/drive.h"
#include "log/rig/files.h"
#include "rig/disk/memory_disk.h"

namespace leash::archive {
namespace {

// As the first release wrote it.
std::string without_previous_boot(io::Disk& disk, const std::string& name) {
  std::string bytes;
  log::BlockScanner scanner(disk, name, 0);
  while (const std::optional<log::Block> block = scanner.next().value()) {
    log::Batch batch;
    EXPECT_TRUE(batch.ParseFromString(std::string(block->payload.value_or("?"))));
    if (batch.has_recap()) {
      batch.mutable_recap()->set_format(1);
      batch.mutable_recap()->clear_previous_boot();
      batch.mutable_recap()->clear_previous_extent();
      batch.mutable_recap()->clear_other_boots();
    }
    bytes += log::encode_block(batch.SerializeAsString());
  }
  return bytes;
}

class ReplacedDisk : public testing::TestWithParam<bool> {
 protected:
  // A boot for each number, with that many segments. Ids fall, so names give no order.
  void live(std::initializer_list<int> boots) {
    io::MemoryDisk disk;
    for (const int segments : boots) {
      log::rig::Drive drive(disk, {.boot = next_boot--, .starts = clock});
      drive.plan_every = 0;
      drive.witnessed = false;
      drive.run((segments - 1) * 11min + 1s);
      drive.shut_down();
      clock += clock_gain;
    }
    const log::rig::Files files = log::rig::files_of(disk);
    for (const auto& [name, bytes] : files) {
      written.emplace_back(name, GetParam() ? without_previous_boot(disk, name) : bytes);
    }
  }

  void copy_by_hand() {
    for (const auto& [name, bytes] : written) log::rig::put(folder, name, bytes);
  }

  void offer(const std::string& name, const std::string& bytes) {
    io::MemoryDisk robot;
    log::rig::put(robot, name, bytes);
    Intake intake(folder, [](const std::string&) {});
    Request request;
    request.mutable_offer()->set_name(name);
    request.mutable_offer()->set_bytes(bytes.size());
    request.mutable_offer()->set_sha256(retention::sha256_of(robot, name).value());
    if (intake.take(request) == Reply::CONFIRMED) return;
    request.set_piece(bytes);
    EXPECT_EQ(intake.take(request), Reply::CONFIRMED);
  }

  // The damage, with these of `written` gone. What is left must come in order.
  std::string damage_without(const std::set<std::size_t>& gone, bool in_order = true) {
    std::vector<std::string> left;
    for (std::size_t i = 0; i < written.size(); ++i) {
      EXPECT_TRUE(folder.remove(written[i].first));
      if (gone.contains(i)) continue;
      log::rig::put(folder, written[i].first, written[i].second);
      left.push_back(written[i].first);
    }
    std::vector<std::string> listed;
    const std::vector<log::Segment> history = log::list_history(folder).value();
    std::ranges::transform(history, std::back_inserter(listed), &log::Segment::name);
    EXPECT_TRUE(!in_order || listed == left) << testing::PrintToString(listed);
    struct : log::Visitor {
      void on_damage(const log::Damage& damage) override { all += damage.what + ";"; }
      void on_unknown(const std::string& what) override { all += "not known: " + what + ";"; }
      std::string all;
    } reader;
    EXPECT_TRUE(log::Reader(folder, reader).read_on());
    return reader.all;
  }

  std::uint64_t next_boot = 99;
  WallTime clock = log::rig::kAfternoon;
  Duration clock_gain = 1h;
  std::vector<std::pair<std::string, std::string>> written;
  io::MemoryDisk folder;
};
INSTANTIATE_TEST_SUITE_P(ByTheFirstRelease, ReplacedDisk, testing::Bool());

TEST_P(ReplacedDisk, ACopyByHandIsInOrderAndShowsEachGap) {
  live({1, 3, 1});
  live({2, 2, 2});
  copy_by_hand();
  EXPECT_EQ(damage_without({}), "");
  EXPECT_EQ(damage_without({0, 1}), "") << "the oldest are deleted on purpose";
  EXPECT_EQ(damage_without({1, 2, 3}), "segments 2 to 4 are missing;");
  EXPECT_EQ(damage_without({2, 3}), "segments 3 to 4 are missing;");
  EXPECT_EQ(damage_without({5, 6}), "segments 1 to 2 of the robot's next disk are missing;");
  EXPECT_EQ(damage_without({7, 8}), "segments 3 to 4 are missing;");
  EXPECT_EQ(damage_without({8}), "segments 4 to 4 are missing;");
  EXPECT_EQ(damage_without({0, 1, 2, 3, 7, 8, 9, 10}),
            "not known: segment 4 is missing, unless it was the oldest: only the wall clock puts "
            "boot 0000000000000060 after it;");
}

TEST_P(ReplacedDisk, AnArchiveMissesAnySegmentButItsOldest) {
  live({1, 2});
  copy_by_hand();  // Before the archive kept a manifest.
  live({3, 1, 2});
  for (std::size_t i = 3; i < written.size(); ++i) offer(written[i].first, written[i].second);
  EXPECT_EQ(damage_without({}), "");
  EXPECT_EQ(damage_without({0}), "");
  for (std::size_t first = 1; first < written.size(); ++first) {
    std::set<std::size_t> gone;
    for (std::size_t last = first; last < written.size(); ++last) {
      gone.insert(last);
      EXPECT_THAT(damage_without(gone), testing::HasSubstr("missing")) << first << " " << last;
    }
  }
}

TEST_P(ReplacedDisk, APrunedFirstBootDoesNotFollowTheNextDisksWhoseNumbersFit) {
  live({2});
  written.back().second = [&] {
    io::MemoryDisk disk;
    log::rig::put(disk, "old", written.back().second);
    return without_previous_boot(disk, "old");
  }();
  live({1});
  copy_by_hand();
  EXPECT_EQ(damage_without({0}), "");
}

TEST_P(ReplacedDisk, AClockThatIsWrongDoesNotReorderOneDisk) {
  clock_gain = -24h;
  live({1, 2, 1});
  copy_by_hand();
  EXPECT_EQ(damage_without({}), "");
}

TEST_P(ReplacedDisk, ABootThatLeftNoTimeGoesWhereItsNumberFits) {
  live({1, 1, 1});
  live({1, 1, 1});
  written[4].second.clear();
  copy_by_hand();
  // No gap is made up. Only the next boot can know that this one once had records.
  EXPECT_THAT(damage_without({}),
              testing::MatchesRegex(GetParam() ? "" : "records 1 to [0-9]+ of boot 0+5f [^;]*;"));
}

TEST_P(ReplacedDisk, AKilledBootThatWasCopiedInBeforeAnyManifestLacksNothing) {
  io::MemoryDisk disk;
  log::rig::Drive(disk, {.boot = 7, .starts = clock - 1h}).run(5s);
  for (const auto& file : log::rig::files_of(disk)) written.emplace_back(file);
  copy_by_hand();
  live({1});
  offer(written[1].first, written[1].second);
  EXPECT_EQ(damage_without({}), "");
  offer(written[0].first, written[0].second);
  EXPECT_THAT(damage_without({}), testing::HasSubstr("never reached")) << "it was sealed, then";
}

TEST_P(ReplacedDisk, ALostBootShowsThoughTheNextOnesClockIsBehind) {
  io::MemoryDisk disk;
  for (const WallTime starts : {clock, clock + 1h, clock - 24h, clock + 3h}) {
    log::rig::Drive drive(disk, {.boot = next_boot--, .starts = starts});
    drive.run(1s);
    drive.shut_down();
  }
  for (const auto& file : log::rig::files_of(disk)) written.emplace_back(file);
  // With no manifest, as on the robot, and then with one.
  if (GetParam())
    for (const auto& [name, bytes] : written) offer(name, bytes);
  EXPECT_EQ(damage_without({}), "");
  EXPECT_THAT(damage_without({1}), testing::HasSubstr("segments 2 to 2"));
  EXPECT_EQ(damage_without({0, 1}), "");
}

// These are also the bytes of a pruned disk and a new one, so their order cannot be known.
TEST_P(ReplacedDisk, AnOlderReleasesLostBootShowsThoughTheClockWasAhead) {
  clock_gain = -1h;
  live({1, 1, 1});
  for (auto& [name, bytes] : written) {
    log::rig::put(folder, name, bytes);
    bytes = without_previous_boot(folder, name);
  }
  EXPECT_THAT(damage_without({1}, false), testing::StartsWith("not known: segment 2 is missing"));
}

TEST_P(ReplacedDisk, ASwappedBoardsOldestArePrunedThoughAnOlderArchiveListedThem) {
  live({1, 1});
  live({1, 1});
  copy_by_hand();
  std::string lines;  // The first board's last boot came only when that board was back.
  for (const std::size_t i : {0, 2, 3, 1}) {
    const log::Segment one = log::parse_segment({written[i].first}).value();
    lines += fmt::format("{0:016x} {1} {1}\n", static_cast<std::uint64_t>(one.boot), one.number);
  }
  log::rig::put(folder, log::kManifestName, lines);
  EXPECT_THAT(damage_without({0, 1}),
              testing::MatchesRegex("not known: [^;]*unless they were the oldest[^;]*;"));
  EXPECT_EQ(damage_without({}), "");
  offer(written[3].first, written[3].second);
  EXPECT_EQ(damage_without({0, 1}), "");
  EXPECT_THAT(damage_without({0, 1, 3}), testing::EndsWith("are missing;"));
}

TEST_P(ReplacedDisk, ABootThatWentOnFromARestoredBootsMiddleIsPrunedThoughItWasListedLate) {
  live({1});
  copy_by_hand();
  const auto with_time = [&](WallTime time) {
    const std::int64_t ms = time.time_since_epoch() / 1ms;
    log::rig::put(folder, log::kManifestName,
                  fmt::format("aa 1 3 9 9 {0} 0\n63 1 1\nbb 3 3 9 9 {0} 0\n", ms));
    return damage_without({});
  };
  EXPECT_EQ(with_time(log::rig::kAfternoon - 1h), "");
  EXPECT_THAT(with_time(log::rig::kAfternoon + 1h), testing::HasSubstr("are missing"));
}

// Each boot's segment goes to the archive at the next start on that disk, or by hand at the end.
TEST_P(ReplacedDisk, NoRunOfRestoresAndSwapsMakesPruningReadAsDamage) {
  for (int seed = 0; seed < 100 && !HasFailure(); ++seed) {
    Random random(2 * seed + (GetParam() ? 1 : 0));
    for (const auto& file : log::rig::files_of(folder)) ASSERT_TRUE(folder.remove(file.first));
    written.clear();
    log::rig::Files board, spare, backup;
    std::string story;
    for (int boot = 0; boot < 8; ++boot) {
      const std::uint64_t step = random() % 6;
      story += "wbr..."[step];
      if (step == 0) std::swap(board, spare);
      if (step == 1) backup = board;
      // It may have been taken before the last boot's last segment.
      if (step == 1 && !backup.empty() && random.chance(0.5)) backup.erase(std::prev(backup.end()));
      if (step == 2) board = backup;
      io::MemoryDisk disk;
      for (const auto& [name, bytes] : board) {
        log::rig::put(disk, name, bytes);
        offer(name, bytes);
      }
      log::rig::Drive drive(disk, {.boot = next_boot += 7, .starts = clock += 1h});
      for (int seals = static_cast<int>(random() % 3); seals >= 0; --seals) {
        drive.run(100ms);
        disk.set_full(seals > 0);
        drive.instruct(fmt::format("to bay {}", seals));
        drive.run(200ms);
        disk.set_full(false);
        drive.run(300ms);
      }
      drive.shut_down();
      for (const auto& file : log::rig::files_of(disk)) {
        if (board.insert(file).second) written.emplace_back(file);
      }
      for (const auto& [name, bytes] : board) {
        if (name != written.back().first) offer(name, bytes);
      }
      const std::size_t pruned = random.chance(0.3) ? random() % written.size() : 0;
      for (std::size_t i = 0; i < pruned; ++i) ASSERT_TRUE(folder.remove(written[i].first));
    }
    for (const auto& [name, bytes] : written) offer(name, bytes);
    std::set<std::size_t> gone;
    for (; gone.size() < written.size(); gone.insert(gone.size())) {
      ASSERT_EQ(damage_without(gone), "") << story << ", less " << gone.size() << "\n"
                                          << log::rig::files_of(folder).at(log::kManifestName);
    }
  }
}

}  // namespace
}  // namespace leash::archive
