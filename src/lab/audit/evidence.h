// All that the witnesses and the robot's own log say about one robot.
#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "lab/audit/promises/verdict.h"
#include "lab/audit/robot_log.h"
#include "lab/audit/run.h"

namespace leash::audit {

using FrameKey = std::pair<BootId, FrameNumber>;

// A stretch of one slot's time.
struct Job {
  std::string server;
  Span span;
  double share = 1;  // Of the slot.
};

// What became of one frame.
struct FrameTrail {
  const records::Frame* frame = nullptr;
  std::vector<Job> jobs;
  std::vector<const records::Answer*> answers;
  std::vector<const records::Command*> commands;
  std::vector<const records::Plan*> plans;
};

class Evidence {
 public:
  Evidence(const Run& of_run, lab::NodeIndex index, const records::RobotRecords& witnessed,
           const RobotLog& logged);

  [[nodiscard]] const guard::Limits& limits() const {
    return run.scenario().robot_group(node).limits;
  }
  [[nodiscard]] Instant tick_start(BootId boot, Tick tick) const;
  [[nodiscard]] Duration run_time(Instant instant) const { return robot.clock.reaches(instant); }
  [[nodiscard]] const FrameTrail& trail(BootId boot, FrameNumber frame) const;
  // The frames that were worked on or that drove.
  [[nodiscard]] const std::map<FrameKey, FrameTrail>& trails() const { return trails_; }
  // The log's rows that agree with this command in all that the physics saw.
  [[nodiscard]] std::vector<const LoggedRow*> logged_as(const records::Motor& row) const;

  const Run& run;
  const lab::NodeIndex node;
  const lab::Node& robot;
  const records::RobotRecords& records;
  const RobotLog& log;

 private:
  void add_work(const records::Work& work);

  std::map<BootId, Instant> origins_;
  std::map<FrameKey, FrameTrail> trails_;
};

// P4: the loop ran on every tick of every life of the robot.
void check_ticks(const Evidence& evidence, Verdict& verdict);

// A command between ticks changes no speed, and holds it only for a fresh, newer and logged plan.
void check_renewals(const Evidence& evidence, Verdict& verdict);

// From a takeover's confirmation, nobody else drives until the robot is taken away or handed back.
// That counts with P2. A person drives only under a takeover, and never on a longer lease.
void check_drivers(const Evidence& evidence, Verdict& verdict);

// P5: the log and the motors agree, and each command follows from the answer that the log credits.
void check_credit(const Evidence& evidence, Verdict& verdict);

}  // namespace leash::audit
