// What a robot was doing at one time, and why it stopped.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "log/inspect/dated.h"
#include "log/inspect/kept.h"
#include "log/inspect/words.h"

namespace leash::log {

struct DatedText {
  When time;
  std::string what;
};

// The standstill or the brake that the robot was in, or else its next standstill.
struct Stop {
  When began;  // The first tick with no lease. Absent if the log does not have it.
  When at_rest;
  When drove_on;
  bool brief = false;  // It drove on before it was at rest.
  std::string why;
  std::vector<DatedText> events;  // The first few since its last plan started.
  std::size_t more_events = 0;
};

struct Candidate {
  Velocity command;
  Source source = Source::kStop;
  std::optional<Schedule> plan;
};

// Those of the part of the log that an answer rests on.
struct Flaws : Findings, Visitor {
  void on_damage(const Damage& found) override { damage.push_back(describe(found)); }
  void on_torn_tail(const std::string& segment, std::uint64_t bytes) override {
    torn_tails.push_back(describe_torn_tail(segment, bytes));
  }
  void on_deleted(const std::string& segment) override {
    unknown.push_back(describe_deletion(segment));
  }
  // Those that it does not have yet.
  void add(const Flaws& more);

  std::vector<std::string> torn_tails;  // They hold nothing that was used.
};

struct Moment {
  Boot boot;
  Tick tick = 0;
  WallTime time;
  std::vector<Candidate> candidates;  // One, if it is confirmed.
  bool confirmed = false;
  std::string why_none;                          // If there is no candidate.
  std::optional<Schedule> plan;                  // The last one to start by then.
  std::optional<Instruction> plans_instruction;  // The one that it was made for.
  std::optional<Record> instruction;             // These seven were in force.
  std::optional<Record> priority;
  std::optional<Record> pin;
  std::optional<Record> orders;
  std::optional<Record> attached;
  std::optional<Record> hindrance;
  std::optional<Record> speed_limit;
  std::optional<TrackPoint> pose;  // These two are the last by then, if they are recent.
  std::optional<TrackPoint> odometry;
  std::vector<DatedText> marks;  // The first few within some seconds of it.
  std::optional<Stop> stop;      // Absent if it drove on for at least a minute.
  When last_record;              // Only if the boot's log ends before this.
  bool running = false;
  bool end_may_be_lost = false;  // Only with `last_record`.
  Flaws flaws;
};

// None if the log has no record of that time. `now` is the time, or just before it, of the index.
// Several if the clock was set back over it.
Result<std::vector<Moment>> find_moments(io::Disk& disk, std::span<const BootIndex> boots,
                                         WallTime time, WallTime now = WallTime::max());
// For a time with no confirmed moment: of all that should hold it.
Flaws find_flaws(io::Disk& disk, std::span<const BootIndex> boots, WallTime time);

std::string explain(const Moment& moment);
std::string explain(const Flaws& flaws);
// For a time with no moment.
std::string explain_absence(std::span<const BootIndex> boots, WallTime time);

}  // namespace leash::log
