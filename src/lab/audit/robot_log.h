// What one robot's durable log says about a run.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "base/result.h"
#include "lab/audit/promises/steps.h"
#include "lab/records/records.h"
#include "log/read/course.h"
#include "units/units.h"

namespace leash::audit {

// Whom the log credits with a schedule.
struct Credit {
  FrameNumber frame{};
  Instant captured;
  Epoch epoch{};
  std::string model_version;
  std::string server;
  std::string relay;
  Slowing slowing;
  Duration blend{};  // How far its lease reaches into the first tick of its tail.
  float slowed = 0;  // By the relay, as in log::Schedule.
  std::string person;
};

struct LoggedRow {
  Tick tick = 0;
  Velocity command;
  const Credit* credit = nullptr;  // Null at rest.
  records::Source source = records::Source::kStop;
  bool confirmed = false;
};

struct LoggedBoot {
  BootId id{};
  std::optional<Instant> origin;  // The start of tick 0, unless that record was lost.
  std::vector<LoggedRow> rows;
  std::map<std::uint64_t, Credit> credits;  // By schedule.
  std::map<Tick, Tick> skipped;             // From the first tick to the end of each freeze.
  std::set<Tick> cuts;                      // On which a full brake began.
  std::vector<std::pair<Tick, std::string>> relays;  // Each attachment.
  std::vector<std::pair<Tick, bool>> held;  // By an operator, at each change of its orders.
  // That schedules allow: before which tick, for which frame, and at which two speeds.
  std::set<std::tuple<Tick, FrameNumber, std::int32_t, std::int32_t>> renewals;
  Tick ticks_run = 0;
  std::optional<Tick> ended;

  // One confirmed row, or candidates, or nothing.
  [[nodiscard]] std::span<const LoggedRow> at(Tick tick) const;
};

struct RobotLog {
  std::vector<std::unique_ptr<LoggedBoot>> boots;  // Oldest first.
  std::map<std::string, std::int64_t> refusals;
  std::vector<std::string> losses;

  [[nodiscard]] const LoggedBoot* find(BootId boot) const;
};

// The folders are one robot's disks, oldest first.
Result<RobotLog> read_log(const std::vector<std::filesystem::path>& folders);

void count_refusals(const log::Record& record, std::map<std::string, std::int64_t>& by_reason);
records::Source source_of(const log::Row& row);

}  // namespace leash::audit
