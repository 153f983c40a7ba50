// A damaged log yields every intact record, says what is missing, and never gives a false row.
#include <set>

#include "log/block.h"
#include "log/read/copy.h"
#include "log/rig/files.h"
#include "log/rig/flaky_disk.h"
#include "replayed.h"
#include "rig/disk/memory_disk.h"

namespace leash::log {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct Placed {
  std::uint64_t begin = 0;  // With its zeros.
  std::uint64_t end = 0;
  Batch batch;
};

std::vector<Placed> blocks_of(io::Disk& disk, const std::string& name) {
  std::vector<Placed> blocks;
  BlockScanner scanner(disk, name, 0);
  while (const std::optional<Block> block = scanner.next().value()) {
    blocks.push_back({block->offset - 1, block->offset + block->bytes + 1});
    EXPECT_TRUE(blocks.back().batch.ParseFromString(std::string(block->payload.value_or("?"))));
  }
  return blocks;
}

class Damaged : public testing::Test {
 protected:
  void record(Duration duration) {
    drive.run_wildly(duration);
    drive.shut_down();
    files = rig::files_of(disk);
    std::tie(first_name, first_bytes) = *files.begin();
    blocks = blocks_of(disk, first_name);
  }

  // The first segment is replaced by `bytes`, which differ from it only from `begin` to `end`.
  void expect_survives(const std::string& bytes, std::size_t begin, std::size_t end) {
    SCOPED_TRACE(fmt::format("bytes {} to {}", begin, end));
    rig::put(disk, first_name, bytes);
    Replayed log(disk);
    const std::set<std::string> yielded(log.records.begin(), log.records.end());
    for (const Placed& block : blocks) {
      if (block.begin < end && block.end > begin) continue;
      for (const Record& record : block.batch.records()) {
        ASSERT_TRUE(yielded.contains(record.SerializeAsString()));
      }
    }
    expect_no_false_row(log.boots[0xb001], drive);
    ASSERT_TRUE(!log.damage.empty() || log.torn > 0);
  }

  io::MemoryDisk disk;
  rig::Drive drive{disk};
  rig::Files files;
  std::string first_name;
  std::string first_bytes;
  std::vector<Placed> blocks;
};

TEST_F(Damaged, ByABadSectorNoMoreThanByItsZeros) {
  record(120s);
  ASSERT_GT(driven_ticks(drive), 0);
  ASSERT_GT(first_bytes.size(), 3 * 4096);
  for (std::size_t at = 0; at < first_bytes.size(); at += 4096) {
    SCOPED_TRACE(at);
    rig::FlakyDisk card;
    for (const auto& [name, bytes] : files) rig::put(card, name, bytes);
    card.unreadable = first_name;
    card.bad_sector = at;
    std::string zeroed = first_bytes;
    zeroed.replace(at, 4096, 4096, '\0').resize(first_bytes.size());
    rig::put(disk, first_name, zeroed);
    const Replayed log(card);
    EXPECT_TRUE(log.records == Replayed(disk).records);
    EXPECT_FALSE(log.damage.empty());
    io::MemoryDisk copy;
    EXPECT_FALSE(copy_log(card, copy));
    EXPECT_TRUE(rig::files_of(copy).at(first_name) == zeroed);
  }
}

TEST_F(Damaged, ByAFlippedBitInAnyByte) {
  record(3s);
  ASSERT_GT(driven_ticks(drive), 0);
  for (std::size_t at = 0; at < first_bytes.size() && !HasFailure(); ++at) {
    std::string bytes = first_bytes;
    bytes[at] = static_cast<char>(bytes[at] ^ (1 << at % 8));
    expect_survives(bytes, at, at + 1);
  }
}

TEST_F(Damaged, BySectorsOfZerosOnesOrNoise) {
  record(30s);
  Random random(1);
  for (std::size_t at = 0; at + 1024 < first_bytes.size() && !HasFailure(); at += 256) {
    std::string bytes = first_bytes;
    const std::uint64_t kind = random() % 3;
    for (std::size_t i = at; i < at + 512; ++i) {
      bytes[i] = static_cast<char>(kind == 0 ? 0 : kind == 1 ? 0xff : random());
    }
    expect_survives(bytes, at, at + 512);
  }
}

TEST_F(Damaged, ByABatchThatIsCutOutWithoutTrace) {
  record(20s);
  for (std::size_t i = 2; i + 1 < blocks.size(); ++i) {
    if (blocks[i].batch.records().empty()) continue;
    std::string bytes = first_bytes;
    bytes.erase(blocks[i].begin, blocks[i].end - blocks[i].begin);
    expect_survives(bytes, blocks[i].begin, blocks[i].end);
    EXPECT_THAT(Replayed(disk).damage,
                ElementsAre(HasSubstr(fmt::format("records {} to {} of boot 000000000000b001",
                                                  blocks[i].batch.first_record(),
                                                  blocks[i + 1].batch.first_record() - 1))));
  }
}

TEST_F(Damaged, ByAMissingSegment) {
  record(25min);
  ASSERT_TRUE(disk.remove(std::next(files.begin())->first));
  Replayed log(disk);
  EXPECT_THAT(log.damage, ElementsAre("segments 2 to 2 are missing", HasSubstr("between ticks")));
  expect_no_false_row(log.boots[0xb001], drive);
  EXPECT_TRUE(log.boots[0xb001].confirmed.contains(drive.motors.back().tick));
}

TEST_F(Damaged, ByASealedSegmentThatIsCutShort) {
  record(11min);
  rig::put(disk, first_name, first_bytes.substr(0, first_bytes.size() / 2));
  Replayed log(disk);
  EXPECT_THAT(log.damage, Contains(HasSubstr("are missing")));
  expect_no_false_row(log.boots[0xb001], drive);
}

TEST_F(Damaged, ByATailTooLongForAPowerCut) {
  record(3s);
  rig::put(disk, first_name, first_bytes + std::string(kMaxBlockBytes + 1, 'x'));
  const Replayed log(disk);
  EXPECT_EQ(log.records, serialized(drive.durable));
  EXPECT_THAT(log.damage, ElementsAre(HasSubstr("are unreadable")));
}

TEST_F(Damaged, AnywhereInTheLastSegmentOfABootThatHasASuccessor) {
  drive.run_wildly(20s);
  rig::Drive(disk, {.boot = 2}).run(1s);
  std::tie(first_name, first_bytes) = *rig::files_of(disk).begin();
  const Replayed whole(disk);
  ASSERT_GT(driven_ticks(drive), 100);
  ASSERT_THAT(whole.damage, IsEmpty());
  for (std::size_t at = 0; at + 1 < first_bytes.size() && !HasFailure(); at += 97) {
    const std::string kept = first_bytes.substr(0, at);
    for (const std::string& bytes : {kept, kept + std::string(first_bytes.size() - at, '\0'),
                                     kept + std::string(first_bytes.size() - at, '?')}) {
      rig::put(disk, first_name, bytes);
      Replayed log(disk);
      EXPECT_THAT(log.damage, Contains(HasSubstr("of boot 000000000000b001 are missing"))) << at;
      EXPECT_THAT(log.boots[0xb001].candidates, IsEmpty()) << "they would be incomplete";
    }
  }
}

TEST_F(Damaged, ByAnOldestSegmentThatIsEmptied) {
  record(11min);
  rig::put(disk, first_name, "");
  EXPECT_THAT(Replayed(disk).damage, ElementsAre(HasSubstr("records 1 to")));
}

TEST_F(Damaged, NotWhileAnyCopyHasEachBatch) {
  record(30s);
  Random random(1);
  const std::string second = segment_name(1, BootId{0xb001}, "copy");
  for (int round = 0; round < 100; ++round) {
    // One is spoilt before some block, and the other after it.
    const std::size_t middle = blocks[1 + random() % (blocks.size() - 2)].begin;
    std::string early = first_bytes;
    const std::size_t from = random() % middle;
    early.replace(from, middle - from, middle - from, round % 3 == 0 ? '\0' : '?');
    std::string late = first_bytes.substr(0, middle + 2000 + random() % first_bytes.size());
    if (round % 2 == 0) std::swap(early, late);
    rig::put(disk, first_name, early);
    rig::put(disk, second, late);
    Replayed log(disk);
    ASSERT_EQ(log.records, serialized(drive.durable));
    EXPECT_THAT(log.damage, IsEmpty());
    EXPECT_EQ(log.torn, 0);
  }
  rig::FlakyDisk failing;
  rig::put(failing, failing.unreadable = first_name, first_bytes);
  EXPECT_THAT(Replayed(failing).damage, ElementsAre(HasSubstr("bad sector")));
  rig::put(failing, second, first_bytes);
  EXPECT_EQ(Replayed(failing).records, serialized(drive.durable));
  EXPECT_THAT(Replayed(failing).damage, IsEmpty());
}

TEST_F(Damaged, NotByOldSegmentsThatAreDeletedWhileItIsRead) {
  drive.run(20s);
  drive.plan_every = 0;
  drive.run(45min);
  files = rig::files_of(disk);
  // The three oldest go at once, at each call to the disk in turn.
  struct Racing : rig::FlakyDisk {
    Result<std::string> read(const std::string& name, std::uint64_t at,
                             std::size_t bytes) override {
      if (reads_left-- == 0) {
        for (int i = 0; i < 3; ++i) EXPECT_TRUE(memory.remove(memory.list().value().front().name));
      }
      return memory.read(name, at, bytes);
    }
    int reads_left = 0;
  };
  for (int reads = 0; reads < 10; ++reads) {
    Racing racing;
    racing.reads_left = reads;
    for (const auto& [name, bytes] : files) rig::put(racing, name, bytes);
    Replayed log(racing);
    EXPECT_THAT(log.damage, IsEmpty()) << reads;
    expect_no_false_row(log.boots[0xb001], drive);
  }
}

TEST_F(Damaged, NotByAListingThatMissesASegmentOnItsWay) {
  drive.plan_every = 0;
  drive.run(25min);
  struct : rig::FlakyDisk {
    Result<std::optional<std::uint64_t>> size_of(const std::string& name) override {
      return memory.size_of(name);
    }
    Result<std::vector<io::FileInfo>> list() override {
      std::vector<io::FileInfo> files = memory.list().value();
      if (lists++ == 0) files.erase(files.begin() + 1);
      return files;
    }
    int lists = 0;
  } racing;
  files = rig::files_of(disk);
  for (const auto& [name, bytes] : files) rig::put(racing, name, bytes);
  EXPECT_THAT(Replayed(racing).damage, IsEmpty());
}

TEST_F(Damaged, NotByOtherFilesOrASecondCopy) {
  record(10s);
  rig::put(disk, "notes.txt", "hello");
  rig::put(disk, segment_name(1, BootId{0xb001}, "copy"), first_bytes);
  const Replayed log(disk);
  EXPECT_EQ(log.records, serialized(drive.durable));
  EXPECT_THAT(log.damage, IsEmpty());
}

TEST_F(Damaged, NotByReservedSpaceThatIsFilledWhileItIsRead) {
  record(20s);
  struct : rig::FlakyDisk {
    Result<std::string> read(const std::string& name, std::uint64_t offset,
                             std::size_t bytes) override {
      return memory.read(name, offset, bytes).map([&](std::string got) {
        if (reads++ == 0) std::fill(got.begin() + 2000, got.end(), '\0');
        return got;
      });
    }
    int reads = 0;
  } racing;
  rig::put(racing, first_name, first_bytes + std::string(100'000, '\0'));
  const Replayed log(racing);
  EXPECT_EQ(log.records, serialized(drive.durable));
  EXPECT_THAT(log.damage, IsEmpty());
  EXPECT_EQ(log.torn, 0);
}

TEST(Blocks, HoldAnyBytes) {
  Random random(1);
  io::MemoryDisk disk;
  std::vector<std::string> payloads;
  std::string file;
  for (std::size_t size = 1; size < 1100; ++size) {
    for (const double zeros : {0.0, 0.01, 1.0}) {
      std::string& payload = payloads.emplace_back(size, '\0');
      for (char& byte : payload) byte = random.chance(zeros) ? '\0' : 'x';
      file += encode_block(payload);
    }
  }
  rig::put(disk, "blocks", file);
  BlockScanner scanner(disk, "blocks", 0);
  for (const std::string& payload : payloads) {
    ASSERT_EQ(scanner.next().value().value_or(Block{}).payload, payload);
  }
  EXPECT_FALSE(scanner.next().value());
}

TEST(Blocks, CannotBeForgedByAnInstruction) {
  Batch forged;
  forged.set_first_record(1000);
  forged.add_records()->mutable_end();
  io::MemoryDisk disk;
  rig::Drive drive(disk);
  drive.instruct("go" + encode_block(forged.SerializeAsString()));
  drive.run(2s);

  auto [name, bytes] = *rig::files_of(disk).begin();
  bytes[bytes.find("go to bay")] = 'G';
  rig::put(disk, name, bytes);
  EXPECT_THAT(Replayed(disk).records,
              testing::Not(Contains(forged.records(0).SerializeAsString())));
}

// A robot that comes to rest at tick 0, and then writes these batches.
class Silent : public testing::Test, public RowVisitor {
 protected:
  static constexpr Tick kDay = 24h / kTickPeriod;

  Silent() {
    Batch& first = add(1);
    first.mutable_recap()->set_format(kFormat);
    first.mutable_recap()->add_records()->mutable_boot()->set_id(1);
    first.mutable_recap()->add_records()->mutable_rest();
    first.mutable_recap()->add_numbers(0);
    first.mutable_recap()->add_numbers(1);
  }

  Batch& add(Tick ticks_run) {
    Batch& batch = batches.emplace_back();
    batch.set_first_record(2);
    batch.set_ticks_run(ticks_run);
    return batch;
  }

  void read_all() {
    std::string bytes;
    for (const Batch& batch : batches) bytes += encode_block(batch.SerializeAsString());
    io::MemoryDisk disk;
    rig::put(disk, segment_name(1, BootId{1}), bytes);
    ASSERT_TRUE(replay(disk, *this));
  }

  void on_row(const Row& /*row*/) override { ++rows; }
  void on_damage(const Damage& found) override { damage.push_back(found.what); }

  std::vector<Batch> batches;
  Tick rows = 0;
  std::vector<std::string> damage;
};

TEST_F(Silent, ForADayHasARowForEachTick) {
  add(kDay);
  read_all();
  EXPECT_EQ(rows, kDay);
  EXPECT_THAT(damage, IsEmpty());
}

TEST_F(Silent, ForYearsIsReportedAndWhatFollowsIsRead) {
  add(10'000 * kDay);
  add(10'000 * kDay + 50);
  read_all();
  EXPECT_EQ(rows, 51);
  EXPECT_THAT(damage, ElementsAre(HasSubstr("ticks 1 to 43199999999 are left out")));
}

TEST_F(Silent, DayAfterDayIsReported) {
  for (Tick day = 1; day <= 1000; ++day) add(day * kDay);
  read_all();
  EXPECT_LT(rows, 3 * kDay);
  EXPECT_THAT(damage, Contains(HasSubstr("are left out")));
}

TEST_F(Silent, BeforeItsOldestSegmentIsSound) {
  batches.front().set_ticks_run(100 * kDay);
  add(100 * kDay + 50);
  read_all();
  EXPECT_EQ(rows, 50);
  EXPECT_THAT(damage, IsEmpty());
}

TEST_F(Silent, UntilAScheduleYearsAheadIsReported) {
  add(2).add_records()->mutable_schedule()->set_first_tick(10'000 * kDay);
  read_all();
  EXPECT_EQ(rows, 2);
  EXPECT_THAT(damage, ElementsAre(HasSubstr("its last schedules reach")));
}

TEST(Formats, ALaterOneIsRefusedWithAdvice) {
  Batch batch;
  batch.mutable_recap()->set_format(kFormat + 1);
  io::MemoryDisk disk;
  rig::put(disk, segment_name(1, BootId{1}), encode_block(batch.SerializeAsString()));
  Visitor nobody;
  const Result<> result = Reader(disk, nobody).read_on();
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("install a later one"));
}

}  // namespace
}  // namespace leash::log
