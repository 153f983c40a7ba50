// Logs, clips and an archive's manifest, and all that `leash log` makes of them.
#include <fmt/format.h>

#include <cassert>
#include <sstream>

#include "log/block.h"
#include "log/images/images.h"
#include "log/inspect/inspect.h"
#include "log/inspect/moment.h"
#include "log/inspect/rosbag.h"
#include "log/read/manifest.h"
#include "log/read/replay.h"
#include "log/rig/drive.h"
#include "retention/clip_budget.h"
#include "rig/disk/memory_disk.h"
#include "schema.h"
#include "target.h"

namespace leash::fuzz {
namespace {

constexpr std::uint64_t kBoot = 0xb001;
constexpr std::string_view kBetweenBlocks = "|block|";
constexpr const char* kClipName = "0000000001-000000000000b001-1773064980.leashclip";

void replay(std::string_view file) {
  struct : log::RowVisitor {
    // A few bytes may rightly stand for years at rest.
    void on_row(const log::Row& /*row*/) override {
      if (++rows == 5000) throw std::length_error("enough");
    }
    int rows = 0;
  } visitor;
  io::MemoryDisk disk;
  disk.create(log::segment_name(1, BootId{kBoot})).value()->append(file);
  try {
    log::replay(disk, visitor);
  } catch (const std::length_error&) {
    assert(visitor.rows == 5000);
  }
}

void drive(io::Disk& disk) {
  log::rig::Drive boot(disk, {.boot = kBoot});
  boot.run_wildly(3s);
  boot.shut_down();
}

const Target kLogBytes(
    "log-bytes", 10'000,
    [] {
      io::MemoryDisk disk;
      drive(disk);
      return Inputs{disk.read(disk.list().value().front().name, 0, 1 << 20).value()};
    },
    replay);

// The blocks get right checksums, so that what is in them is read.
std::string with_checksums(std::string_view input) {
  std::string file;
  while (!input.empty()) {
    const std::string_view payload = input.substr(0, input.find(kBetweenBlocks));
    file += log::encode_block(payload);
    input.remove_prefix(std::min(input.size(), payload.size() + kBetweenBlocks.size()));
  }
  return file;
}

Inputs payloads() {
  io::MemoryDisk disk;
  drive(disk);
  log::BlockScanner blocks(disk, disk.list().value().front().name, 0);
  Inputs all;
  while (const std::optional<log::Block> block = blocks.next().value())
    all.emplace_back(block->payload.value());
  return all;
}

const Target kLogRecords(
    "log-records", 10'000,
    [] { return Inputs{fmt::to_string(fmt::join(payloads(), kBetweenBlocks))}; },
    [](std::string_view input) { replay(with_checksums(input)); });

const Target kClips(
    "clips", 10'000,
    [] {
      log::Image image;
      image.set_frame(1);
      image.set_unix_us(1);
      image.set_goal("a goal");
      return Inputs{image.SerializeAsString().append(kBetweenBlocks) + image.SerializeAsString()};
    },
    [](std::string_view input) {
      io::MemoryDisk disk;
      disk.create(kClipName).value()->append(with_checksums(input));
      const log::ImageIndex index = log::ImageIndex::make(disk).value();
      for (const auto& [time, key] : index.between(WallTime::min(), WallTime::max())) {
        assert(index.find(key.first, key.second));
      }
    });

const Target kClipBudget("clip-budget", 10'000, no_seeds, [](std::string_view input) {
  io::MemoryDisk disk;
  disk.create(retention::kClipBudgetName).value()->append(with_checksums(input));
  retention::ClipBudget budget(disk, 1e6, {}, {});
  budget.spend({}, {}, 1'000'000);
  assert(!budget.admit({}, retention::ClipCause::kHalt));
});

// The input rewrites fields of a sound log, clip and manifest.
const Target kInspection("log-fields", 500, noise, [](std::string_view input) {
  static const Inputs sound = payloads();
  Bytes bytes(input);
  const std::uint64_t victim = bytes.number() % sound.size();
  std::string segment;
  for (std::size_t index = 0; index < sound.size(); ++index) {
    log::Batch batch;
    batch.ParseFromString(sound[index]);
    if (index == victim && !batch.records().empty()) {
      log::Record& record =
          *batch.mutable_records(static_cast<int>(bytes.number()) % batch.records_size());
      record.MergeFromString(some_fields(bytes, "log.Record"));
    }
    segment += log::encode_block(batch.SerializeAsString() +
                                 (index == victim ? some_fields(bytes, "log.Batch") : ""));
  }
  const log::Window window{log::rig::kAfternoon, log::rig::kAfternoon + 2s};
  log::Image image;
  image.set_boot(kBoot);
  image.set_frame(1);
  image.set_unix_us(window.to.time_since_epoch() / 1us);
  io::MemoryDisk disk;
  disk.create(log::segment_name(1, BootId{kBoot})).value()->append(segment);
  disk.create(kClipName).value()->append(
      log::encode_block(image.SerializeAsString() + some_fields(bytes, "log.Image")));
  disk.create(log::kManifestName).value()->append("b001 1 1" + std::string(bytes.take(60)));

  std::ostringstream out;
  log::verify(disk, out);
  log::show(disk, window, out);
  log::show_clips(disk, "", window, out);
  log::export_csv(disk, window, out);
  log::export_tasks(disk, window, out);
  log::export_stops(disk, window, out);
  log::export_track(disk, window, out);
  log::export_mcap(disk, window, out);
  log::Rosbag(out).add_robot(disk, window);
  log::export_frames(disk, window, out, [](const std::string& name, const std::string& /*bytes*/) {
    assert(name.find("../") == std::string::npos && !name.starts_with('/'));
    return Result<>();
  });
  const auto moments = log::index_boots(disk).and_then(
      [&](const auto& boots) { return log::find_moments(disk, boots, window.to); });
  for (const log::Moment& moment : moments.value_or(std::vector<log::Moment>()))
    log::explain(moment);
});

}  // namespace
}  // namespace leash::fuzz
