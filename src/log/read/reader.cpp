#include "log/read/reader.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/try.h"
#include "log/read/history.h"

namespace leash::log {
namespace {

// Never falls within a file.
auto place_of(const Batch& batch) {
  return std::tuple(batch.first_record(), batch.ticks_run(), !batch.has_recap(),
                    batch.records_size());
}

// Of those with the earliest batch, one that met no damage on its way there.
const BatchScanner* earliest_of(const std::deque<BatchScanner>& copies) {
  const auto rank = [](const BatchScanner& copy) {
    return std::tuple(!copy.has_batch(), place_of(copy.batch()), !copy.damage().empty());
  };
  const BatchScanner& first = *std::ranges::min_element(copies, {}, rank);
  return first.has_batch() ? &first : nullptr;
}

bool is_gone(io::Disk& disk, const std::string& name) {
  const Result<std::optional<std::uint64_t>> bytes = disk.size_of(name);
  return bytes && !*bytes;
}

}  // namespace

Result<> Reader::read_on() { return read_on(TRY(list_history(disk_))); }

Result<> Reader::read_on(std::span<const Segment> history, std::size_t skipped) {
  auto from = std::ranges::find_if(history, [&](const Segment& one) { return one.is(segment_); });
  if (from == history.end()) {  // The folder may even have begun again from 1.
    from = std::ranges::find_if(history.subspan(skipped),
                                [&](const Segment& one) { return !listed_.contains(one.name); });
  }
  listed_.clear();
  for (const Segment& segment : history) listed_.insert(segment.name);
  return read({from, history.end()});
}

Result<> Reader::read(std::span<const Segment> segments) {
  for (auto segment = segments.begin(); segment != segments.end(); ++segment) {
    const bool told = segment->is(segment_) && !segment_.missing_after.empty();
    const bool doubted = segment->is(segment_) && !segment_.doubt.empty();
    begin(*segment);
    if (!TRY(read_copies())) {
      segment_.name.clear();
      continue;
    }
    check_end();
    const auto next = std::next(segment);
    const bool last_of_boot = next == segments.end() || next->boot != segment->boot;
    const bool cut_short = last_of_boot && boot_ == segment->boot && !ended_;
    if (cut_short && segment->sequel != Sequel::kNone) visitor_.on_cut_short();
    if (!told && !segment->missing_after.empty()) {
      report(segment->missing_after, true);
    } else if (cut_short && segment->sequel == Sequel::kNeverCame) {
      visitor_.on_unknown(
          fmt::format("what the robot wrote after {} never reached this archive", segment->name));
    }
    if (!doubted && !segment->doubt.empty()) visitor_.on_unknown(segment->doubt);
  }
  return {};
}

void Reader::begin(const Segment& segment) {
  if (!segment.is(segment_)) {
    offsets_.clear();
    if (!segment_.name.empty()) {
      previous_file_ = segment_.name;
      may_begin_late_ = segment.begins_folder;
    }
  }
  segment_ = segment;
}

Result<bool> Reader::read_copies() {
  Copies copies;
  for (const io::FileInfo& file : segment_.files()) {
    std::uint64_t& offset = offsets_[file.name];
    // After a failed sync, the writer may start the newest segment afresh.
    if (file.bytes < offset) offset = 0;
    copies.emplace_back(disk_, file.name, offset).next();
  }
  std::vector<bool> had_last(copies.size(), true);
  while (const BatchScanner* first = earliest_of(copies)) {
    const Batch& batch = first->batch();
    if (batch.recap().format() > kFormat) {
      return fail("{} has log format {}, and this release reads up to {}: install a later one",
                  first->name(), batch.recap().format(), kFormat);
    }
    if (!first->damage().empty()) visitor_.on_damage({first->name(), first->damage()});
    take(batch);
    const auto place = place_of(batch);
    for (std::size_t i = 0; i < copies.size(); ++i) {
      had_last[i] = copies[i].has_batch() && place_of(copies[i].batch()) == place;
      if (had_last[i]) copies[i].next();
    }
  }
  for (const BatchScanner& copy : copies) offsets_[copy.name()] = copy.offset();
  const auto failed = [](const BatchScanner& copy) { return copy.error().has_value(); };
  if (std::ranges::all_of(copies, failed) && was_deleted()) return false;
  check_tails(copies, had_last);
  return true;
}

void Reader::check_tails(const Copies& copies, const std::vector<bool>& had_last) {
  const std::vector<io::FileInfo> files = segment_.files();
  std::uint64_t longest_read = 0;
  for (std::size_t i = 0; i < copies.size(); ++i) {
    if (!copies[i].error()) longest_read = std::max(longest_read, files[i].bytes + 1);
  }
  bool told_torn = false;
  for (std::size_t i = 0; i < copies.size(); ++i) {
    const BatchScanner& copy = copies[i];
    const std::uint64_t unreadable = had_last[i] ? copy.unreadable_bytes() : 0;
    if (const std::optional<Error>& error = copy.error()) {
      if (files[i].bytes < longest_read) continue;
      // Otherwise the next segment tells what was lost.
      const bool is_last = segment_.sequel != Sequel::kNext;
      if (is_last) enter_boot({});
      report(error->message, boot_ == segment_.boot);
      if (is_last) visitor_.on_cut_short();
    } else if (unreadable > kMaxBlockBytes) {
      // Each block is synced before the next is written, so a power cut tears only one.
      report(fmt::format("{} bytes from byte {} on are unreadable", unreadable, copy.offset()),
             true);
    } else if (unreadable > 0 && !std::exchange(told_torn, true)) {
      visitor_.on_torn_tail(copy.name(), unreadable);
    }
  }
}

bool Reader::was_deleted() {
  if (!is_gone(disk_, segment_.name)) return false;
  if (previous_file_.empty() || is_gone(disk_, previous_file_)) {
    may_begin_late_ = true;
    if (boot_ == segment_.boot) visitor_.on_cut_short();
    visitor_.on_deleted(segment_.name);
    return true;
  }
  // The writer takes back a new segment in which nothing became durable.
  return segment_.sequel == Sequel::kNone && segment_.least_records == 0;
}

void Reader::check_end() {
  const bool began = boot_ == segment_.boot;
  if (segment_.least_records <= (began ? next_record_ : 0) &&
      segment_.least_ticks_run <= (began ? ticks_run_ : 0)) {
    return;
  }
  // Whoever follows a log comes by here again and again.
  if (std::exchange(told_end_of_, segment_.name) == segment_.name) return;
  enter_boot({});
  report_loss(segment_.least_records, segment_.least_ticks_run,
              segment_.ends_at_mark ? "; if this is a copy of a running robot's folder, make it "
                                      "again with `log copy`"
                                    : "");
  visitor_.on_cut_short();
}

void Reader::enter_boot(const Batch& batch) {
  if (std::exchange(boot_, segment_.boot) == segment_.boot) return;
  ticks_run_ = 0;
  next_record_ = 1;
  ended_ = false;
  const auto& records = batch.has_recap() ? batch.recap().records() : batch.records();
  Record bare;
  bare.mutable_boot()->set_id(static_cast<std::uint64_t>(segment_.boot));
  visitor_.on_record(!records.empty() && records[0].has_boot() ? records[0] : bare);
}

void Reader::take(const Batch& batch) {
  const auto give = [&](const Record& record) {
    ended_ |= record.has_end();
    visitor_.on_record(record);
  };
  const bool in_mid_boot = boot_ == segment_.boot;
  enter_boot(batch);
  const bool excused = std::exchange(may_begin_late_, false) && batch.has_recap();
  if (batch.first_record() > next_record_) {
    if (!excused) {
      report_loss(batch.first_record(), batch.ticks_run());
    } else if (in_mid_boot && segment_.begins_folder) {
      visitor_.on_cut_short();
      visitor_.on_unknown(fmt::format("no folder has what came just before {}", segment_.name));
    }
    const Recap& recap = batch.recap();
    for (int i = 0; i < recap.records_size(); ++i) {
      if (recap.numbers(i) >= next_record_) give(recap.records(i));
    }
  }

  // A batch that was retried after a failed sync can be in the log twice.
  std::uint64_t number = batch.first_record();
  for (const Record& record : batch.records()) {
    if (number++ >= next_record_) give(record);
  }
  next_record_ = std::max(next_record_, number);
  ticks_run_ = std::max(ticks_run_, batch.ticks_run());
  visitor_.on_ticks_run(ticks_run_);
}

void Reader::report_loss(std::uint64_t until_record, Tick until_tick, std::string_view advice) {
  const std::string what = until_record > next_record_
                               ? fmt::format("records {} to {}", next_record_, until_record - 1)
                               : "the last batches";
  report(fmt::format("{} of boot {:016x} are missing, between ticks {} and {}{}", what,
                     static_cast<std::uint64_t>(segment_.boot), ticks_run_, until_tick, advice),
         true);
}

void Reader::report(std::string what, bool records_lost) {
  visitor_.on_damage({segment_.name, std::move(what), records_lost});
}

}  // namespace leash::log
