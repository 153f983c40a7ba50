#include "log/outline.h"

#include "log/recap.h"

namespace leash::log {

Opening read_opening(io::Disk& disk, const Segment& segment) {
  Opening opening;
  // A boot's first recap has no anchor yet, but the batch after it does.
  for (const Batch& batch : first_batches(disk, segment, 2)) {
    if (batch.has_recap()) opening.tick = batch.ticks_run();
    if (batch.recap().has_previous_boot())
      opening.previous_boot = BootId{batch.recap().previous_boot()};
    for (const Record& record : batch.has_recap() ? batch.recap().records() : batch.records()) {
      if (record.has_anchor() && !opening.tick_zero) opening.tick_zero = tick_zero_of(record);
      if (record.has_boot()) opening.tick_origin = Duration(record.boot().tick_origin_us());
      if (batch.has_recap() && sets_course(record)) opening.course_set = record.tick();
    }
  }
  return opening;
}

Ending read_ending(io::Disk& disk, const Segment& segment) {
  struct : Visitor {
    void on_record(const Record& record) override {
      if (record.has_anchor()) ending.tick_zero = tick_zero_of(record);
      ending.clean |= record.has_end();
      if (sets_course(record)) ending.at_rest = record.has_rest();
    }
    void on_torn_tail(const std::string& /*segment*/, std::uint64_t /*bytes*/) override {
      ending.torn = true;
    }
    void on_ticks_run(Tick ticks_run) override { ending.tick = ticks_run; }
    Ending ending;
  } last;
  return Reader(disk, last).read({&segment, 1}) ? last.ending : Ending{};
}

}  // namespace leash::log
