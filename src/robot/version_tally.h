// What the robot has done under each of its last two model versions, so that operators can compare
// them. Work counts from the first plan that drives a task, for the version that last drove it.
#pragma once

#include <cstdint>
#include <string>

#include "wire/messages.pb.h"

namespace leash::robot {

class VersionTally {
 public:
  void begin_task();
  // A plan of that version starts. `ticks` is the robot's count from its boot.
  void on_plan(std::uint64_t ticks, const std::string& version);
  void add(wire::VersionWork::Count what, std::uint64_t amount = 1);
  // The robot has had its task, and been free to move, for one more tick.
  void add_tick();
  void finish_task();

  void fill(wire::Telemetry& telemetry) const { *telemetry.mutable_versions() = versions_; }

 private:
  google::protobuf::RepeatedPtrField<wire::VersionWork> versions_;  // The latest is first.
  std::uint64_t changed_at_ = 0;
  std::uint64_t task_ticks_ = 0;
  bool driven_ = false;  // The task, by any plan,
  bool mixed_ = false;   // and by more than one version.
};

}  // namespace leash::robot
