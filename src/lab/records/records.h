// What the test equipment witnesses during a run. Each `at` is on the run's clock, which counts
// from the start of the run. Each Instant is on the robot's own clock. Nodes are named like
// "pickers:7", "relays:0" and "pool:12". A pod's work and answers have the name of its first GPU.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "units/units.h"

namespace leash::records {

enum class Source : std::uint8_t { kStop, kPlan, kBrake, kWatchdog };

// From the physics: a command that came to a robot's base. While the base brakes by itself there
// is a kWatchdog row every 20 ms, the last of them at exactly zero, with the boot of the last
// command, and `sent` carried forward on that command's clock.
struct Motor {
  Duration at{};
  BootId boot{};
  Tick tick = 0;  // Unused in a kWatchdog row, like `valid_until` and `frame`.
  Instant sent;
  Instant valid_until;
  Velocity velocity;
  Velocity base_before;  // The base's speed when the command came.
  Source source = Source::kStop;
  FrameNumber frame{};
  bool discarded = false;  // It came past its `accept_by`, and never reached a motor.
  // It was sent before `tick`, which has a row of its own unless it is missed. A renewal is such a
  // row: a kPlan with the present velocity, and the frame of the plan that is to start on `tick`.
  bool between_ticks = false;
  std::uint32_t trip = 0;  // From 1. It is 0 while the robot dwells.
  std::int64_t to_goal_um = 0;
};

// Whether a renewal reached the base before that row. They may share a microsecond.
inline bool renews_before(const Motor& renewal, const Motor& row) {
  return renewal.at == row.at ? renewal.tick <= row.tick : renewal.at < row.at;
}

// From the physics: a trip began or ended, whether or not commands were coming.
struct Trip {
  Duration at{};
  std::uint32_t trip = 0;
  bool ended = false;
  std::int64_t to_goal_um = 0;
};

// From a camera, before the frame leaves the robot.
struct Frame {
  Duration at{};  // Of the capture.
  BootId boot{};
  FrameNumber frame{};
  Instant captured;
};

// From a model: it began or stopped work on a frame, for whatever reason. Work that a dead server
// never ended lasts until that server's Life record.
struct Work {
  Duration at{};
  std::string server;
  BootId boot{};
  FrameNumber frame{};
  bool ended = false;
  // The part of a slot that the frame had: the rows of a call share one. Exact once it has ended.
  std::uint32_t share_ppm = 1'000'000;
};

// From a model, before the answer leaves.
struct Answer {
  Duration at{};
  std::string server;
  BootId boot{};
  FrameNumber frame{};
  std::string model_version;
  bool bad = false;
  Duration step{};
  std::vector<float> steps;  // v in m/s, then w in rad/s, for each step.
};

// From a person's desk, before the command leaves.
struct Command {
  Duration at{};
  std::string person;
  BootId boot{};
  FrameNumber frame{};
  Duration step{};
  Velocity velocity;
};

// From a person's desk: what the person asked for, or was told.
struct Takeover {
  enum class Event : std::uint8_t { kTakes, kTakesFromOthers, kConfirmed, kHandsBack };

  Duration at{};
  std::string person;
  Event event = Event::kTakes;
};

// From a relay, before the plan leaves.
struct Plan {
  Duration at{};
  std::string relay;
  BootId boot{};
  Epoch epoch{};
  FrameNumber frame{};
};

// A node started or ended.
struct Life {
  enum class Event : std::uint8_t {
    kStarted,
    kExited,   // Cleanly and on request: a drain, or the end of the run.
    kKilled,   // By a fault, or at the end of a run that does not wait for a clean exit.
    kCrashed,  // Nobody asked for it.
  };

  Duration at{};
  std::string node;
  Event event = Event::kStarted;
  bool in_crowd = false;  // Of a start: the robot shares its process, and its disk is simulated.
};

// A fault was made or undone: one record for each node of its target, or one with the name of
// the cells or the place that it strikes. A GPU whose pod it spares is named like "pool:12/model".
struct Fault {
  Duration at{};
  std::uint32_t index = 0;  // Its place among the scenario's faults.
  std::string kind;         // As a scenario spells it. A frozen robot's is "pause".
  std::string node;
  bool undone = false;
};

// From an operator. A confirmation has one record for each relay that said it had saved the word.
struct Order {
  enum class Event : std::uint8_t { kConfirmed, kLifting, kLifted };

  Duration at{};
  std::string giver;
  Event event = Event::kConfirmed;
  std::string id;
  std::string relay;
};

// The bare timer of this folder's host should have woken at `at`, and woke `late` after it.
struct HoldUp {
  static constexpr Duration kPeriod = 500us;  // From each time that it woke until it is due again.

  Duration at{};
  Duration late{};
};

// What a node's process used. Several records for one node add up, but for the peak. Zero: unknown.
struct Usage {
  std::string node;
  Duration cpu{};
  std::int64_t peak_memory_bytes = 0;
  std::int64_t sent_bytes = 0;
  std::int64_t received_bytes = 0;
  std::int64_t frame_bytes = 0;  // That a robot sent in the measured time, with parity and repeats.
};

// One cell of a radio, over the measured time.
struct CellUse {
  std::uint32_t radio = 0;  // Its place among the scenario's.
  std::uint32_t cell = 0;
  Duration sending{};  // The next two are parts of it.
  Duration marked{};
  Duration collided{};
  Duration robot_time{};          // For which each robot was in it, summed.
  std::int64_t packets = 0;       // That came to its queues.
  std::int64_t aged_packets = 0;  // They waited too long.
  std::int64_t lost_packets = 0;  // To a fade, a roam or a failed access point.
};

// One direction of a place's line, over the measured time. Bytes are those of IP packets.
struct LineUse {
  std::uint32_t place = 0;
  bool inward = false;
  std::int64_t carried_bytes = 0;
  std::int64_t dropped_bytes = 0;  // The queue was full, or the line was down.
};

// How well a process that stands in for radios and lines kept time, in the measured time.
struct Punctuality {
  static constexpr Duration kLate = 5ms;

  std::int64_t deliveries = 0;
  std::int64_t late = 0;
  std::int64_t missed = 0;  // Messages that were lost on their way to it.
  bool restarted = false;   // Its machine rejoined the run, so its radios and lines began afresh.
};

// Everything about one robot. Each list is in the order of `at`.
struct RobotRecords {
  std::vector<Motor> motors;
  std::vector<Motor> renewals;  // The rows that were sent between ticks.
  std::vector<Trip> trips;
  std::vector<Frame> frames;
  std::vector<Work> work;
  std::vector<Answer> answers;
  std::vector<Plan> plans;
  std::vector<Command> commands;
  std::vector<Takeover> takeovers;

  // Of `motors` and `renewals`, in the order in which they came.
  void for_each_command(const auto& visit) const {
    auto renewal = renewals.begin();
    for (const Motor& row : motors) {
      for (; renewal != renewals.end() && renews_before(*renewal, row); ++renewal) visit(*renewal);
      visit(row);
    }
    for (; renewal != renewals.end(); ++renewal) visit(*renewal);
  }
};

// Everything else that one host recorded.
struct HostRecords {
  std::vector<Life> lives;
  std::vector<Fault> faults;
  std::vector<HoldUp> hold_ups;
  std::vector<Usage> usage;
  std::vector<CellUse> cells;
  std::vector<LineUse> lines;
  std::vector<Punctuality> punctuality;
  std::vector<Order> orders;
};

}  // namespace leash::records
