// All that a replay gives, kept for a test to look at.
#pragma once

#include <gmock/gmock.h>

#include <map>
#include <string>
#include <vector>

#include "log/read/replay.h"
#include "log/rig/drive.h"

namespace leash::log {

struct Told {
  Velocity command;
  std::string source;
  std::uint64_t frame = 0;

  friend bool operator==(const Told&, const Told&) = default;
};

inline Told told(const guard::Command& command) {
  return {command.velocity, std::array{"plan", "brake", "stop"}[static_cast<int>(command.source)],
          static_cast<std::uint64_t>(command.frame)};
}

struct BootRows {
  std::map<Tick, Told> confirmed;
  std::map<Tick, std::vector<Told>> candidates;
};

struct Replayed final : RowVisitor {
  Replayed() = default;
  explicit Replayed(io::Disk& disk) { EXPECT_TRUE(replay(disk, *this)); }

  void on_record(const Record& record) override {
    if (record.has_boot()) boot = record.boot().id();
    records.push_back(record.SerializeAsString());
  }
  void on_row(const Row& row) override {
    const Told what{row.command, name(row.source), row.schedule ? row.schedule->frame() : 0};
    if (row.confirmed) {
      EXPECT_TRUE(boots[boot].confirmed.emplace(row.tick, what).second) << "tick " << row.tick;
    } else {
      boots[boot].candidates[row.tick].push_back(what);
    }
  }
  void on_damage(const Damage& found) override { damage.push_back(found.what); }
  void on_torn_tail(const std::string& /*segment*/, std::uint64_t /*bytes*/) override { ++torn; }

  std::uint64_t boot = 0;
  std::map<std::uint64_t, BootRows> boots;
  std::vector<std::string> records;
  std::vector<std::string> damage;
  int torn = 0;
};

inline std::vector<std::string> serialized(const std::vector<Record>& records) {
  std::vector<std::string> all;
  all.reserve(records.size());
  for (const Record& record : records) all.push_back(record.SerializeAsString());
  return all;
}

inline std::map<Tick, Told> motors_of(const rig::Drive& drive) {
  std::map<Tick, Told> motors;
  for (const guard::Command& command : drive.motors) motors[command.tick] = told(command);
  return motors;
}

inline std::ptrdiff_t driven_ticks(const rig::Drive& drive, Tick from = 0) {
  return std::count_if(drive.motors.begin(), drive.motors.end(), [&](const guard::Command& one) {
    return one.tick >= from && one.source == guard::Source::kPlan;
  });
}

inline void expect_no_false_row(const BootRows& rows, const rig::Drive& drive) {
  const std::map<Tick, Told> motors = motors_of(drive);
  for (const auto& [tick, row] : rows.confirmed) {
    const auto motor = motors.find(tick);
    ASSERT_TRUE(motor != motors.end() && motor->second == row) << "tick " << tick;
  }
}

// P5. Rest after the last record needs no row.
inline void expect_each_command_logged(const BootRows& rows, const rig::Drive& drive) {
  expect_no_false_row(rows, drive);
  for (const guard::Command& command : drive.motors) {
    if (rows.confirmed.contains(command.tick)) continue;
    const auto candidates = rows.candidates.find(command.tick);
    if (candidates != rows.candidates.end()) {
      ASSERT_THAT(candidates->second, testing::Contains(told(command))) << "tick " << command.tick;
    } else {
      ASSERT_EQ(command.velocity, Velocity{}) << "tick " << command.tick;
      ASSERT_TRUE(rows.confirmed.upper_bound(command.tick) == rows.confirmed.end());
    }
  }
}

}  // namespace leash::log
