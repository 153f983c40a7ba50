// What the robot has done under each of its recent model versions, so that operators can compare
// them. Work counts from the first plan that drives a task, for the version that last drove it.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "wire/messages.pb.h"

namespace leash::robot {

class VersionTally {
 public:
  void begin_task();
  // After begin_task(): a person has taken the robot, or handed it back. No version is credited
  // with what a person does, or timed on that task.
  void note_person(bool has_it) {
    by_person_ = has_it;
    rescued_ = true;
  }
  // A plan of that version starts, or ends the task. `ticks` is the robot's count from its boot.
  void on_plan(std::uint64_t ticks, const std::string& version);
  void add(wire::VersionWork::Count what, std::uint64_t amount = 1);
  // The robot has had its task, and been free to move, for one more tick.
  void add_tick(bool planned);
  void finish_task();

  // As many as fit, the latest first.
  void fill(wire::Telemetry& telemetry, std::size_t room_bytes) const;

 private:
  struct Version {
    wire::VersionWork work;
    std::uint64_t last_ticks = 0;  // When it was last the latest.
  };

  std::vector<Version> versions_;  // The latest is first.
  std::uint64_t task_ticks_ = 0;
  bool driven_ = false;  // The task, by any plan,
  bool mixed_ = false;   // and by more than one version.
  bool by_person_ = false;
  bool rescued_ = false;
};

}  // namespace leash::robot
