#include "log/recap.h"

#include <utility>

namespace leash::log {

static bool replaces(const Record& record, const Record& old) {
  if (record.has_schedule() || record.has_brake()) return false;
  if (sets_course(record)) return sets_course(old) || old.has_brake();
  return old.body_case() == record.body_case();
}

void add_to(Summary& summary, const Record& record) {
  if (record.has_missed())
    summary.set_missed_ticks(summary.missed_ticks() + record.missed().ticks());
  if (!record.has_anchor()) return;
  const Duration zero = tick_zero_of(record).time_since_epoch();
  const auto& zeros = summary.tick_zeros_us();
  if (zeros.empty() || std::chrono::abs(Duration(*zeros.rbegin()) - zero) >= kSameClock) {
    summary.add_tick_zeros_us(zero.count());
  }
}

void RecapKeeper::add(Batch batch) {
  std::uint64_t number = batch.first_record();
  for (Record& record : *batch.mutable_records()) {
    if (record.has_started()) running_schedule_ = record.started().schedule();
    std::erase_if(records_, [&](const auto& old) { return replaces(record, old.second); });
    records_[number++] = std::move(record);
  }
  std::erase_if(records_, [&](const auto& entry) {
    const Record& old = entry.second;
    const bool can_never_start = old.has_schedule() && old.schedule().id() != running_schedule_ &&
                                 old.schedule().first_tick() < batch.ticks_run();
    return can_never_start || old.has_refusals() || old.has_done() || old.has_stop() ||
           old.has_track() || old.has_marked() || old.has_lapse() || old.has_looked();
  });
}

Recap RecapKeeper::recap() const {
  Recap recap;
  for (const auto& [number, record] : records_) {
    recap.add_numbers(number);
    *recap.add_records() = record;
  }
  return recap;
}

}  // namespace leash::log
