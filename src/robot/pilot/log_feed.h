// Gathers records into batches, and keeps one batch in flight.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>

#include "guard/refusal.h"
#include "guard/ticks.h"
#include "log/hindrance.h"
#include "log/record.pb.h"
#include "robot/pilot/pilot_ports.h"
#include "robot/pilot/sync_times.h"

namespace leash::robot {

using RefusalCounts = std::array<std::uint64_t, guard::kRefusalCount>;

class LogFeed {
 public:
  LogFeed(guard::TickGrid grid, PilotPorts& ports) : grid_(grid), ports_(ports) {}

  // To be synced at once, and never dropped.
  log::Record& add(Tick tick);
  // Never dropped either, but what it says is among the candidates that durable records give. So it
  // waits for the next plan's sync, which a sync of its own could hold up.
  log::Record& confirm(Tick tick);
  // To be synced with the next batch, which an order from the robot's own software starts. In a
  // long outage it may replace the last of its kind, and then says so.
  log::Record& note(Instant now, log::Record::BodyCase kind);
  void note_hindrance(Instant now, log::Hindrance::Reason reason, Instant last_frame,
                      std::string_view restraints = {}, log::Reasons others = 0,
                      Duration camera_lag = {});
  // Unless it is wanted `soon`, it waits for whichever batch comes next.
  void note_track(Instant now, log::Track track, bool soon);
  void count(Instant now, guard::Refusal refusal);
  // Call it on each tick. It logs a step of the wall clock.
  void watch_clock(Instant now);
  // Adds the last record of all.
  void close(Instant now, Tick tick, const log::End& end);
  // Everything that happened before this tick has been added.
  void set_ticks_run(Tick ticks) { ticks_run_ = ticks; }

  // Has a batch start by then, though it be empty, to time the disk.
  void sync_by(Instant time) {
    if (ready() && !closed_) due_ = std::min(due_, time);
  }
  // Starts a batch if one is due and none is in flight.
  void flush(Instant now);
  void on_done(Instant now, bool ok);
  [[nodiscard]] Instant next_flush() const { return sent_at_ ? kNever : due_; }

  // A record added now would be in a batch that starts now.
  [[nodiscard]] bool ready() const { return !sent_at_ && !failing_; }
  [[nodiscard]] bool failing() const { return failing_; }
  [[nodiscard]] bool finished() const { return closed_ && records_.empty() && ready(); }
  [[nodiscard]] bool has_unsynced(log::Record::BodyCase kind) const;
  // So much is waiting that whatever the log can do without should be left out.
  [[nodiscard]] bool crowded() const;
  [[nodiscard]] Duration in_flight_for(Instant now) const { return now - sent_at_.value_or(now); }
  [[nodiscard]] const SyncTimes& sync_times() const { return sync_times_; }
  [[nodiscard]] const RefusalCounts& refusals() const { return refusals_; }

 private:
  void hurry();
  void prompt(Instant now);
  log::Record& new_record(Instant now);
  // The record takes the place of the last spare one of its kind, and says so.
  void replace_spare(log::Record::BodyCase kind, log::Record& record);
  void add_refusals(Instant now);
  Duration wall_offset(Instant now);
  void set_anchor(log::Record& record, Instant now, Duration offset);

  guard::TickGrid grid_;
  PilotPorts& ports_;
  log::Batch batch_;                                            // In flight, or to be tried again.
  google::protobuf::RepeatedPtrField<log::Record> records_;     // For the next batch.
  log::Record ignored_;                                         // Notes that come after the end.
  std::map<log::Record::BodyCase, const log::Record*> spares_;  // Notes that the next may replace.
  Tick ticks_run_ = 0;
  Instant due_ = kNever;
  std::optional<Instant> sent_at_;
  Instant first_sent_at_;  // Of `batch_`.
  Instant next_prompt_ = Instant::min();
  bool prompted_ = false;
  bool ordered_to_stand_ = false;
  bool failing_ = false;
  bool closed_ = false;
  RefusalCounts refusals_{};
  RefusalCounts logged_refusals_{};
  Instant anchor_due_ = Instant::min();
  Duration logged_offset_{};
  Duration seen_offset_{};
  SyncTimes sync_times_;
};

}  // namespace leash::robot
