#include "robot/pilot/log_feed.h"

#include <algorithm>
#include <string>
#include <utility>

#include "log/hindrance.h"

namespace leash::robot {
namespace {

constexpr int kCrowd = 256;
constexpr Duration kNoteWithin = 5s;
// By then a plan's batch has taken a record along, or the robot stands.
constexpr Duration kRidesWithin = 500ms;
constexpr Duration kPromptPeriod = 100ms;
constexpr Duration kRetryAfter = 200ms;
constexpr Duration kAnchorPeriod = 60s;
constexpr Duration kWallClockStep = 50ms;
// Relays send no plans to a robot whose syncs take too long, so no plan would show that the disk
// has recovered. While syncs are this slow, the feed keeps timing them.
constexpr Duration kSlowSync = 100ms;
// From this on it would only crawl, and gets few turns. Such syncs are timed now and then.
constexpr Duration kCostlySync = 25ms;

bool is_step(Duration one, Duration other) {
  return std::chrono::abs(one - other) >= kWallClockStep;
}

}  // namespace

log::Record& LogFeed::add(Tick tick) {
  hurry();
  return new_record(grid_.start_of(tick));
}

log::Record& LogFeed::confirm(Tick tick) {
  if (!failing_) due_ = std::min(due_, grid_.start_of(tick) + kRidesWithin);
  return new_record(grid_.start_of(tick));
}

log::Record& LogFeed::note(Instant now, log::Record::BodyCase kind) {
  if (closed_) return ignored_ = {};
  due_ = std::min(due_, now + kNoteWithin);
  // The robot's software hears of a `done` only once it is synced.
  if (kind == log::Record::kDone || records_.size() >= kCrowd / 2) hurry();
  if (kind == log::Record::kInstruction || kind == log::Record::kPin ||
      kind == log::Record::kOrders || kind == log::Record::kSpeedLimit ||
      kind == log::Record::kPriority || kind == log::Record::kMarked ||
      kind == log::Record::kLooked) {
    prompt(now);
  }
  const bool disk_is_out = failing_ || in_flight_for(now) > kSlowSync;
  // The first of a kind may be what explains a stop, and the last is what is in force.
  const bool is_spare =
      disk_is_out && crowded() &&
      std::ranges::find(records_, kind, &log::Record::body_case) != records_.end();
  log::Record& record = new_record(now);
  if (is_spare) replace_spare(kind, record);
  return record;
}

void LogFeed::replace_spare(log::Record::BodyCase kind, log::Record& record) {
  if (const log::Record* older = std::exchange(spares_[kind], &record)) {
    record.set_unlisted_since(older->has_unlisted_since() ? older->unlisted_since()
                                                          : older->tick());
    const auto place = std::find(records_.pointer_begin(), records_.pointer_end(), older);
    records_.DeleteSubrange(static_cast<int>(place - records_.pointer_begin()), 1);
  }
}

void LogFeed::note_hindrance(Instant now, log::Hindrance::Reason reason, Instant last_frame,
                             std::string_view restraints, log::Reasons others,
                             Duration camera_lag) {
  constexpr std::size_t kMostBytes = 500;
  log::Hindrance& record = *note(now, log::Record::kHindrance).mutable_hindrance();
  record.set_reason(reason);
  for (const log::Hindrance::Reason other : log::members_of(others)) record.add_others(other);
  if (!restraints.empty()) record.set_restraints(std::string(restraints.substr(0, kMostBytes)));
  if (sync_times_.median() > kCostlySync) record.set_sync_ms(sync_times_.median() / 1ms);
  if (reason == log::Hindrance::CAMERA_SILENT) {
    record.set_awaited_since(grid_.tick_at(std::max(last_frame, grid_.origin)));
  } else if (reason == log::Hindrance::TOO_LATE || reason == log::Hindrance::NO_PLANS) {
    record.set_camera_lag_ms(camera_lag / 1ms);
  } else if (reason == log::Hindrance::LOG_FAILED || reason == log::Hindrance::LOG_STALLED) {
    record.set_awaited_since(grid_.tick_at(std::max(first_sent_at_, grid_.origin)));
  }
  const bool was_ordered =
      std::exchange(ordered_to_stand_, log::is_an_order(reason) || others != 0);
  if ((was_ordered || ordered_to_stand_) && !closed_) prompt(now);
  if (reason != log::Hindrance::NONE && !closed_ && !failing_) {
    due_ = std::min(due_, now + kRidesWithin);
  }
}

void LogFeed::note_track(Instant now, log::Track track, bool soon) {
  if (closed_) return;
  log::Record& record = new_record(now);
  *record.mutable_track() = std::move(track);
  // While the disk is out, the room is for what explains a stop.
  if (records_.size() > kCrowd / 2) replace_spare(log::Record::kTrack, record);
  if (soon) due_ = std::min(due_, now + kNoteWithin);
}

void LogFeed::count(Instant now, guard::Refusal refusal) {
  ++refusals_[static_cast<std::size_t>(refusal)];
  if (!closed_) due_ = std::min(due_, now + kNoteWithin);
}

void LogFeed::close(Instant now, Tick tick, const log::End& end) {
  add_refusals(now);
  *add(tick).mutable_end() = end;
  closed_ = true;
}

bool LogFeed::has_unsynced(log::Record::BodyCase kind) const {
  return std::ranges::count(batch_.records(), kind, &log::Record::body_case) > 0 ||
         std::ranges::count(records_, kind, &log::Record::body_case) > 0;
}

bool LogFeed::crowded() const { return records_.size() >= kCrowd; }

void LogFeed::flush(Instant now) {
  if (now < next_flush()) return;
  // A retry takes on nothing new, so what comes in an outage can still be thinned out.
  if (!failing_) {
    if (!closed_) {
      add_refusals(now);
      const Duration offset = wall_offset(now);
      if (now >= anchor_due_ || is_step(offset, logged_offset_))
        set_anchor(new_record(now), now, offset);
    }
    batch_.mutable_records()->Swap(&records_);
    spares_.clear();
    batch_.set_ticks_run(ticks_run_);
    first_sent_at_ = now;
  }
  if (std::exchange(prompted_, false)) next_prompt_ = now + kPromptPeriod;
  sent_at_ = now;
  due_ = kNever;
  ports_.append(batch_);
}

void LogFeed::on_done(Instant now, bool ok) {
  const Duration took = in_flight_for(now);
  sent_at_.reset();
  const bool retried = std::exchange(failing_, !ok);
  if (failing_) {
    due_ = now + kRetryAfter;
    return;
  }
  batch_.Clear();
  sync_times_.add(took);
  if (retried && !records_.empty()) due_ = now;
  if (closed_) return;
  due_ = std::min(due_, anchor_due_);
  const Duration usual = sync_times_.median();
  if (usual <= kCostlySync) return;
  const bool mending = took < usual / 2;
  due_ = std::min(due_, now + (usual > kSlowSync || mending ? kSlowSync : kNoteWithin));
}

void LogFeed::hurry() {
  const bool waiting_to_retry = failing_ && !sent_at_;
  if (!waiting_to_retry) due_ = std::min(due_, grid_.origin);
}

// Plans wait for the same disk, so a stream of orders shares its syncs.
void LogFeed::prompt(Instant now) {
  if (failing_) return;
  due_ = std::min(due_, std::max(now, next_prompt_));
  prompted_ = true;
}

log::Record& LogFeed::new_record(Instant now) {
  log::Record& record = *records_.Add();
  record.set_tick(std::max<Tick>(grid_.tick_at(now), 0));
  return record;
}

void LogFeed::add_refusals(Instant now) {
  if (refusals_ == logged_refusals_) return;
  log::Refusals& record = *new_record(now).mutable_refusals();
  for (std::size_t i = 0; i < refusals_.size(); ++i) {
    if (refusals_[i] == logged_refusals_[i]) continue;
    log::Refusals::Count& count = *record.add_counts();
    count.set_reason(std::string(guard::kRefusalNames[i]));
    count.set_plans(refusals_[i] - logged_refusals_[i]);
  }
  logged_refusals_ = refusals_;
}

// A thread that is held up between reading the two clocks sees a step too, but only once.
void LogFeed::watch_clock(Instant now) {
  const Duration offset = wall_offset(now);
  if (is_step(offset, std::exchange(seen_offset_, offset)) || !is_step(offset, logged_offset_))
    return;
  if (closed_ || anchor_due_ == Instant::min()) return;
  set_anchor(note(now, log::Record::kAnchor), now, offset);
  hurry();
}

Duration LogFeed::wall_offset(Instant now) {
  return ports_.wall_clock().time_since_epoch() - now.time_since_epoch();
}

void LogFeed::set_anchor(log::Record& record, Instant now, Duration offset) {
  record.mutable_anchor()->set_unix_us(
      (grid_.start_of(record.tick()) + offset).time_since_epoch().count());
  logged_offset_ = offset;
  anchor_due_ = now + kAnchorPeriod;
}

}  // namespace leash::robot
