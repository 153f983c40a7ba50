#include "log/inspect/dated.h"

#include <algorithm>

#include "base/try.h"
#include "log/inspect/wall_time.h"
#include "log/inspect/words.h"
#include "log/read/folders.h"
#include "log/read/history.h"

namespace leash::log {
namespace {

// Rows lag behind records by at most one batch.
constexpr std::size_t kAnchorsKept = 8;

std::string describe_hole(Window hole) {
  if (hole.from == WallTime::min()) return "this folder has no record up to " + local_text(hole.to);
  return fmt::format("this folder has no record from {} {}", local_text(hole.from),
                     hole.to == WallTime::max() ? "on" : "to " + local_text(hole.to));
}

}  // namespace

Result<Findings> DatedVisitor::replay_what_is_in(Window window) {
  window_ = window;
  if (const std::optional<Damage> loss = find_total_loss(disk_)) on_damage(*loss);
  if (window.is_all())
    return replay_all_of(TRY(list_history(disk_))).map([&] { return findings_; });
  const std::vector<BootIndex> boots = TRY(index_boots(disk_));
  note_restarts(boots);
  for (const BootIndex& boot : boots) TRY(replay_all_of(boot.covering(disk_, window)));
  for (const Damage& damage : missing_in(boots, window)) on_damage(damage);
  return findings_;
}

Result<Findings> DatedVisitor::replay_window(Window window) {
  TRY(replay_what_is_in(window));
  if (window.is_all()) return findings_;
  for (const Window hole : coverage_.holes_in(window)) note_unknown(describe_hole(hole));
  if (first_unconfirmed_) {
    note_unknown("some ticks are unconfirmed, the first at " + local_text(first_unconfirmed_));
  }
  return findings_;
}

Result<> DatedVisitor::replay_all_of(std::span<const Segment> segments) {
  segments_.assign(segments.begin(), segments.end());
  return replay(disk_, segments, *this);
}

void DatedVisitor::on_record(const Record& record) {
  if (record.has_boot()) begin(record.boot());
  if (record.has_anchor()) {
    tick_zeros_[record.tick()] = tick_zero_of(record);
    on_clock(record.tick(), tick_zero_of(record));
    if (tick_zeros_.size() > kAnchorsKept) tick_zeros_.erase(tick_zeros_.begin());
  }
  if (record.has_unlisted_since() && needs(record.body_case())) note_left_out(record);
  on_any_record(record);
  if (const When time = time_of(record.tick()); in_window(time)) on_dated_record(time, record);
}

void DatedVisitor::note_left_out(const Record& record) {
  const When from = time_of(record.unlisted_since());
  const When to = time_of(record.tick());
  if (from && to && from <= to && !window_.overlaps({*from, *to})) return;
  note_unknown(fmt::format("its disk was out, so the robot left out {} from {} to {}",
                           record.has_track()    ? "its track"
                           : record.has_marked() ? "marks"
                                                 : "some events",
                           local_text(from), local_text(to)));
}

void DatedVisitor::on_row(const Row& row) {
  if (!row.confirmed && had_restarted(row.tick)) return;
  const When time = time_of(row.tick);
  if (!in_window(time)) return;
  if (!row.confirmed && !first_unconfirmed_) first_unconfirmed_ = time;
  on_dated_row(time, row);
}

void DatedVisitor::on_ticks_run(Tick ticks_run) {
  for (Tick from = covered_until_.value_or(ticks_run); from < ticks_run;) {
    const auto anchor = tick_zeros_.upper_bound(from);
    const Tick to = anchor == tick_zeros_.end() ? ticks_run : std::min(anchor->first, ticks_run);
    if (const When time = time_of(from)) coverage_.add({*time, *time + (to - from) * kTickPeriod});
    from = to;
  }
  covered_until_ = ticks_run;
  on_batch(ticks_run);
}

// A window is judged by the time that its records cover.
void DatedVisitor::on_unknown(const std::string& what) {
  covered_until_.reset();
  if (window_.is_all()) note_unknown(what);
}

void DatedVisitor::note_unknown(const std::string& what) {
  tell(findings_.unknown.emplace_back("not known: " + what));
}

void DatedVisitor::on_damage(const Damage& damage) {
  tell(findings_.damage.emplace_back(describe(damage)));
}

// Before the first record of a whole log, it leaves no hole in what is given.
void DatedVisitor::on_deleted(const std::string& segment) {
  if (window_.is_all() && boot_.id() == 0) return;
  note_unknown(describe_deletion(segment));
}

When DatedVisitor::time_of(Tick tick) const {
  if (tick_zeros_.empty()) return std::nullopt;
  const auto later = tick_zeros_.upper_bound(tick);
  return (later == tick_zeros_.begin() ? later : std::prev(later))->second + tick * kTickPeriod;
}

bool DatedVisitor::end_was_noted() const {
  return std::ranges::any_of(segments_, [&](const Segment& one) {
    return one.boot == BootId{boot_.id()} && one.sequel != Sequel::kNext && one.least_records > 0;
  });
}

// The first anchor comes after the first records, so this looks ahead for it.
void DatedVisitor::begin(const Boot& boot) {
  boot_ = boot;
  site_ = site_of(disk_, boot.robot());
  tick_zeros_.clear();
  coverage_.begin_boot();
  covered_until_.reset();
  const auto find = [&] { return std::ranges::find(segments_, BootId{boot.id()}, &Segment::boot); };
  if (find() == segments_.end()) segments_ = list_history(disk_).value_or(segments_);
  for (auto segment = find(); segment != segments_.end() && tick_zeros_.empty(); ++segment) {
    if (segment->boot != BootId{boot.id()}) break;
    if (const When zero = read_opening(disk_, *segment).tick_zero) tick_zeros_[0] = *zero;
  }
}

void DatedVisitor::note_restarts(std::span<const BootIndex> boots) {
  restarts_.emplace();
  for (const BootIndex& boot : boots) {
    if (boot.restart) (*restarts_)[boot.segments.front().boot] = *boot.restart;
  }
}

bool DatedVisitor::had_restarted(Tick tick) {
  if (!restarts_) note_restarts(index_boots(disk_).value_or(std::vector<BootIndex>()));
  const auto restart = restarts_->find(BootId{boot_.id()});
  return restart != restarts_->end() && tick >= restart->second;
}

bool DatedVisitor::in_window(When time) const {
  return time ? *time >= window_.from && *time <= window_.to : window_.is_all();
}

}  // namespace leash::log
