// What ended a plan's lease, judged by the records from its start to the next plan's.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "log/record.pb.h"
#include "units/units.h"

namespace leash::log {

// The cause is the first thing that ended it. What happens during the brake, or at rest, is none.
class Lease {
 public:
  // `hindrance` is the one in force at its start, in words. Empty: none.
  Lease(const Schedule& schedule, std::string hindrance);

  // `done`: the model has said so of the last task.
  void add(const Record& record, const Boot& boot, bool done);

  // The first tick that it did not drive.
  [[nodiscard]] Tick end() const { return end_; }
  [[nodiscard]] bool was_cut() const { return !cut_by_.empty(); }
  [[nodiscard]] std::string why_it_ended(bool drove_on) const;

 private:
  void add_hindrance(const Record& record, const std::string& words);
  void add_instruction(const Record& record, bool done);

  Tick first_;
  Tick end_;
  std::uint64_t frame_;
  std::string released_by_;   // The person who had let go of the stick.
  bool left_course_ = false;  // By a Brake or a Missed, in the lease or in its tail.
  std::string cut_by_;
  std::string halted_by_;    // A fault brakes as the local stop does, and is logged just before.
  std::string recalled_by_;  // An instruction that came too near its end to need a Brake.
  std::string hindrance_;    // In force at its end, or later found to have been.
  std::string found_later_;  // One that may have begun on either side of its end.
  std::string refused_;
  std::optional<Lapse> lapse_;
  // Once set, something new has come up, and nothing later explains why it was not renewed.
  std::optional<std::string> afterwards_;
  bool done_just_after_ = false;
};

}  // namespace leash::log
