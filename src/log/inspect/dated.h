// Puts wall-clock times to a log's records and rows.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "log/inspect/coverage.h"
#include "log/inspect/inspect.h"
#include "log/read/replay.h"

namespace leash::log {

class DatedVisitor : public RowVisitor {
 public:
  explicit DatedVisitor(io::Disk& disk) : disk_(disk) {}

  // Gives what lies in `window`.
  Result<Findings> replay_window(Window window);
  // The same, but a time with no record is no finding.
  Result<Findings> replay_what_is_in(Window window);
  Result<> replay_all_of(std::span<const Segment> segments);

  void on_record(const Record& record) final;
  void on_row(const Row& row) final;
  void on_ticks_run(Tick ticks_run) final;
  void on_unknown(const std::string& what) final;
  void on_damage(const Damage& damage) override;
  void on_deleted(const std::string& segment) override;

  [[nodiscard]] const Findings& findings() const { return findings_; }

 protected:
  virtual void on_dated_record(When /*time*/, const Record& /*record*/) {}
  // Before that, and also for those that are read outside the window.
  virtual void on_any_record(const Record& /*record*/) {}
  virtual void on_dated_row(When /*time*/, const Row& /*row*/) {}
  virtual void on_batch(Tick /*ticks_run*/) {}
  // For each Anchor that is read, in the window or not.
  virtual void on_clock(Tick /*from*/, WallTime /*tick_zero*/) {}
  virtual void tell(const std::string& /*finding*/) {}
  // Whether its answer lacks something if the robot left out records of that kind.
  [[nodiscard]] virtual bool needs(Record::BodyCase /*kind*/) const { return false; }

  // Of the boot that is being read.
  [[nodiscard]] const Boot& boot() const { return boot_; }
  [[nodiscard]] const std::string& site() const { return site_; }
  [[nodiscard]] Window window() const { return window_; }
  // When a recent tick started.
  [[nodiscard]] When time_of(Tick tick) const;
  // Whether the next boot, the mark or an archive has noted how far it got.
  [[nodiscard]] bool end_was_noted() const;
  void set_window(Window window) { window_ = window; }
  // Spares an index of its own.
  void note_restarts(std::span<const BootIndex> boots);

 private:
  void begin(const Boot& boot);
  [[nodiscard]] bool in_window(When time) const;
  bool had_restarted(Tick tick);
  void note_left_out(const Record& record);
  void note_unknown(const std::string& what);

  io::Disk& disk_;
  Window window_;
  std::vector<Segment> segments_;
  Findings findings_;
  Coverage coverage_;
  std::optional<Tick> covered_until_;  // In this boot.
  When first_unconfirmed_;             // In the window.
  Boot boot_;
  std::string site_;
  std::optional<std::map<BootId, Tick>> restarts_;  // Absent until they are needed.
  std::map<Tick, WallTime> tick_zeros_;             // By the tick of their anchor. The last few.
};

}  // namespace leash::log
