#include "log/reader.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/try.h"
#include "log/block.h"
#include "log/history.h"

namespace leash::log {
namespace {

// Times beyond these are no robot's, and sums of them could overflow.
bool is_tick(Tick tick) { return tick >= 0 && tick < Tick{1} << 36; }
bool is_time(std::int64_t us) {
  return us > -(std::int64_t{1} << 53) && us < std::int64_t{1} << 53;
}

bool is_sane(const Record& record) {
  return is_tick(record.tick()) && is_tick(record.schedule().first_tick()) &&
         is_tick(record.missed().ticks()) && is_time(record.boot().tick_origin_us()) &&
         is_time(record.schedule().captured_us()) && is_time(record.anchor().unix_us());
}

bool parse(const Block& block, Batch& batch) {
  if (!block.payload) return false;
  if (!batch.ParseFromArray(block.payload->data(), static_cast<int>(block.payload->size()))) {
    return false;
  }
  const Recap& recap = batch.recap();
  return is_tick(batch.ticks_run()) && recap.numbers_size() == recap.records_size() &&
         std::ranges::all_of(batch.records(), is_sane) &&
         std::ranges::all_of(recap.records(), is_sane);
}

}  // namespace

std::vector<Batch> first_batches(io::Disk& disk, const Segment& segment, std::size_t count) {
  std::vector<Batch> batches;
  BlockScanner scanner(disk, segment.name, 0);
  while (batches.size() < count) {
    const std::optional<Block> block = scanner.next().value_or(std::nullopt);
    Batch batch;
    if (!block || !parse(*block, batch)) break;
    batches.push_back(std::move(batch));
  }
  return batches;
}

Result<> Reader::read_on() {
  const std::vector<Segment> segments = TRY(list_history(disk_));
  auto from = std::ranges::find(segments, segment_.name, &Segment::name);
  if (from == segments.end()) {  // It has been deleted meanwhile.
    from =
        std::ranges::find_if(segments, [&](const auto& one) { return one.name > segment_.name; });
  }
  return read({from, segments.end()});
}

Result<> Reader::read(std::span<const Segment> segments) {
  for (const Segment& segment : segments) {
    // After a failed sync, the writer may start the newest segment afresh.
    if (segment.name != segment_.name || segment.bytes < offset_) offset_ = 0;
    const bool told = segment.name == segment_.name && !segment_.missing_after.empty();
    segment_ = segment;
    TRY(read_segment());
    if (!told && !segment.missing_after.empty()) report(segment.missing_after, true);
  }
  return {};
}

Result<> Reader::read_segment() {
  std::optional<BlockScanner> scanner(std::in_place, disk_, segment_.name, offset_);
  bool looked_twice = false;
  std::uint64_t unreadable_bytes = 0;
  Batch batch;
  while (true) {
    const Result<std::optional<Block>> next = scanner->next();
    if (!next) {
      report(next.error().message, true);
      return {};
    }
    const std::optional<Block>& block = *next;
    if (!block) break;
    if (!parse(*block, batch)) {
      unreadable_bytes += block->bytes;
      continue;
    }
    if (batch.recap().format() > kFormat) {
      return fail("{} has log format {}, and this release reads up to {}: install a later one",
                  segment_.name, batch.recap().format(), kFormat);
    }
    // Two zeros lie between blocks. More are a block that was wiped.
    if (std::exchange(unreadable_bytes, 0) > 0 || block->offset > offset_ + 2) {
      // Or they were reserved space, which a running writer filled just after it had been read.
      if (!std::exchange(looked_twice, true)) {
        scanner.emplace(disk_, segment_.name, offset_);
        continue;
      }
      report(fmt::format("bytes {} to {} are damaged", offset_, block->offset - 1));
    }
    looked_twice = false;
    offset_ = block->offset + block->bytes;
    take(batch);
  }
  // Each block is synced before the next is written, so a power cut tears only one.
  if (unreadable_bytes > kMaxBlockBytes) {
    report(fmt::format("{} bytes from byte {} on are unreadable", unreadable_bytes, offset_), true);
  } else if (unreadable_bytes > 0) {
    visitor_.on_torn_tail(segment_.name, unreadable_bytes);
  }
  return {};
}

void Reader::take(const Batch& batch) {
  if (boot_ != segment_.boot) {
    // Old segments are deleted on purpose, so the first boot may begin anywhere.
    const bool may_begin_late = !boot_ && batch.has_recap();
    boot_ = segment_.boot;
    ticks_run_ = 0;
    next_record_ = 1;
    const auto& records = batch.has_recap() ? batch.recap().records() : batch.records();
    Record bare;
    bare.mutable_boot()->set_id(static_cast<std::uint64_t>(segment_.boot));
    visitor_.on_record(!records.empty() && records[0].has_boot() ? records[0] : bare);
    if (may_begin_late) take_recap(batch);
  }
  if (batch.first_record() > next_record_) {
    report(fmt::format("records {} to {} of boot {:016x} are missing, between ticks {} and {}",
                       next_record_, batch.first_record() - 1,
                       static_cast<std::uint64_t>(segment_.boot), ticks_run_, batch.ticks_run()),
           true);
    take_recap(batch);
  }

  // A batch that was retried after a failed sync can be in the log twice.
  std::uint64_t number = batch.first_record();
  for (const Record& record : batch.records()) {
    if (number++ >= next_record_) visitor_.on_record(record);
  }
  next_record_ = std::max(next_record_, number);
  ticks_run_ = std::max(ticks_run_, batch.ticks_run());
  visitor_.on_ticks_run(ticks_run_);
}

void Reader::take_recap(const Batch& batch) {
  const Recap& recap = batch.recap();
  for (int i = 0; i < recap.records_size(); ++i) {
    if (recap.numbers(i) >= next_record_) visitor_.on_record(recap.records(i));
  }
  next_record_ = std::max(next_record_, batch.first_record());
}

void Reader::report(std::string what, bool records_lost) {
  visitor_.on_damage({segment_.name, std::move(what), records_lost});
}

}  // namespace leash::log
