#include "log/read/outline.h"

#include <algorithm>

#include "base/try.h"
#include "log/read/reader.h"

namespace leash::log {
namespace {

// More than the writer reserves.
constexpr std::uint64_t kTailBytes = 320 << 10;

void take_recap(const Batch& batch, Opening& opening) {
  opening.tick = batch.ticks_run();
  opening.recap = batch.recap();
  opening.recap.clear_records();
  opening.recap.clear_numbers();
  for (const Record& record : batch.recap().records()) {
    if (sets_course(record)) opening.course_set = record.tick();
    // Of the schedules whose time has passed, a recap keeps only the last that started.
    if (record.has_schedule() && record.schedule().first_tick() < batch.ticks_run()) {
      opening.last_start = record.schedule().first_tick();
    }
  }
}

}  // namespace

std::optional<WallTime> set_time(Tick tick, std::optional<WallTime> tick_zero) {
  constexpr WallTime kEarliestTime{std::chrono::years(50)};
  const WallTime time = tick_zero.value_or(WallTime()) + tick * kTickPeriod;
  return tick_zero && time >= kEarliestTime ? std::optional(time) : std::nullopt;
}

std::optional<WallTime> previous_end(const Recap& recap) {
  return set_time(0, WallTime(Duration(recap.previous_end_us())));
}

Opening read_opening(io::Disk& disk, const Segment& segment) {
  Opening opening;
  for (const io::FileInfo& file : segment.files()) {
    if (opening.tick && opening.tick_zero) break;
    std::optional<WallTime> tick_zero;
    // A boot's first recap has no anchor yet, but the batch after it does.
    for (BatchScanner scanner(disk, file.name, 0); !tick_zero && scanner.next();) {
      const Batch& batch = scanner.batch();
      if (batch.has_recap()) take_recap(batch, opening);
      for (const Record& record : batch.has_recap() ? batch.recap().records() : batch.records()) {
        if (record.has_anchor() && !tick_zero) tick_zero = tick_zero_of(record);
        if (!record.has_boot()) continue;
        opening.tick_origin = Duration(record.boot().tick_origin_us());
        opening.robot = record.boot().robot();
      }
    }
    if (tick_zero) opening.tick_zero = tick_zero;
  }
  return opening;
}

Result<Owners> Owners::make(io::Disk& disk) { return Owners(disk, TRY(list_segments(disk))); }

const std::string& Owners::of(BootId boot) {
  const auto [entry, is_new] = names_.try_emplace(boot);
  std::string& name = entry->second;
  if (!is_new) return name;
  for (const Segment& segment : segments_) {
    if (segment.boot == boot && name.empty()) name = read_opening(*disk_, segment).robot;
  }
  return name;
}

Ending read_ending(io::Disk& disk, Segment segment) {
  struct : Visitor {
    void on_record(const Record& record) override {
      if (record.has_anchor()) ending.tick_zero = tick_zero_of(record);
      ending.clean |= record.has_end();
      if (sets_course(record)) ending.at_rest = record.has_rest();
      if (past_recap || !record.has_missed()) add_to(ending.summary, record);
    }
    void on_torn_tail(const std::string& /*segment*/, std::uint64_t /*bytes*/) override {
      ending.torn = true;
    }
    void on_damage(const Damage& damage) override {
      if (ending.damage.empty()) ending.damage = damage.what;
    }
    void on_cut_short() override { ending.cut_short = true; }
    void on_ticks_run(Tick ticks_run) override {
      ending.tick = ticks_run;
      past_recap = true;
    }
    Ending ending;
    bool past_recap = false;
  } last;
  segment.sequel = Sequel::kNone;
  return Reader(disk, last).read({&segment, 1}) ? last.ending : Ending{};
}

Summary read_summary(io::Disk& disk, const Segment& segment, const Opening& next) {
  const bool told = next.recap.has_previous_segment() && segment.missing_after.empty();
  return told ? next.recap.previous_segment() : read_ending(disk, segment).summary;
}

std::optional<WallTime> read_last_tick_zero(io::Disk& disk, const Segment& segment) {
  std::optional<WallTime> tick_zero;
  const std::uint64_t from = segment.bytes - std::min(segment.bytes, 2 * kTailBytes);
  for (BatchScanner scanner(disk, segment.name, from); scanner.next();) {
    for (const Record& record : scanner.batch().records()) {
      if (record.has_anchor()) tick_zero = tick_zero_of(record);
    }
  }
  return tick_zero;
}

Extent read_reach(io::Disk& disk, const Segment& segment) {
  Extent extent;
  extent.set_boot(static_cast<std::uint64_t>(segment.boot));
  extent.set_segment(segment.number);
  for (const std::uint64_t tail : {kTailBytes / 32, kTailBytes, segment.bytes}) {
    BatchScanner scanner(disk, segment.name, segment.bytes - std::min(tail, segment.bytes));
    while (scanner.next()) {
      extent.set_records(scanner.batch().first_record() + scanner.batch().records_size());
      extent.set_ticks_run(scanner.batch().ticks_run());
    }
    if (extent.records() > 0) break;
  }
  return extent;
}

Result<std::uint64_t> read_intact_bytes(io::Disk& disk, const std::string& name,
                                        std::uint64_t from) {
  const std::uint64_t synced = disk.unsynced_from(name).value_or(UINT64_MAX);
  BatchScanner scanner(disk, name, from);
  while (scanner.next() && scanner.offset() <= synced) from = scanner.offset();
  if (const std::optional<Error>& error = scanner.error()) return tl::unexpected(*error);
  return from;
}

}  // namespace leash::log
