#include "log/batches.h"

#include <algorithm>
#include <utility>

#include "units/units.h"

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
         is_time(record.schedule().captured_us()) && is_time(record.anchor().unix_us()) &&
         is_tick(record.unlisted_since()) && is_tick(record.instruction().task_began());
}

bool parse(const Block& block, Batch& batch) {
  if (!block.payload) return false;
  if (!batch.ParseFromArray(block.payload->data(), static_cast<int>(block.payload->size()))) {
    return false;
  }
  const Recap& recap = batch.recap();
  return is_tick(batch.ticks_run()) && recap.numbers_size() == recap.records_size() &&
         is_tick(recap.previous_extent().ticks_run()) && is_time(recap.previous_end_us()) &&
         is_tick(recap.previous_segment().missed_ticks()) &&
         std::ranges::all_of(recap.previous_segment().tick_zeros_us(), is_time) &&
         std::ranges::all_of(batch.records(), is_sane) &&
         std::ranges::all_of(recap.records(), is_sane);
}

}  // namespace

BatchScanner::BatchScanner(io::Disk& disk, std::string name, std::uint64_t offset)
    : disk_(disk), name_(std::move(name)), offset_(offset) {}

bool BatchScanner::next() {
  has_batch_ = false;
  damage_.clear();
  unreadable_bytes_ = 0;
  for (bool looked_twice = false;;) {
    if (!blocks_) blocks_.emplace(disk_, name_, offset_);
    const Result<std::optional<Block>> next = blocks_->next();
    if (!next) {
      error_ = next.error();
      return false;
    }
    const std::optional<Block>& block = *next;
    if (!block) return false;
    if (!parse(*block, batch_)) {
      unreadable_bytes_ += block->bytes;
      continue;
    }
    // Two zeros lie between blocks. More are a block that was wiped.
    if (std::exchange(unreadable_bytes_, 0) > 0 || block->offset > offset_ + 2) {
      // Or they were reserved space, which a running writer filled just after it had been read.
      if (!std::exchange(looked_twice, true)) {
        blocks_.reset();
        continue;
      }
      damage_ = fmt::format("bytes {} to {} are damaged", offset_, block->offset - 1);
    }
    offset_ = block->offset + block->bytes;
    return has_batch_ = true;
  }
}

}  // namespace leash::log
