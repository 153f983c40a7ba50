// The last pin of the robot's own software, which outlasts a restart as its restraints do.
#pragma once

#include "host/robot/motors/restraints.h"
#include "robot/pilot/pilot.h"

namespace leash::host {

class SavedPin {
 public:
  // `restraints` must outlive it. `warn` hears what is inherited.
  SavedPin(Restraints& restraints, robot::Pin configured, const io::Warn& warn);

  // What was saved, unless that took any version, or the config's pin has changed since.
  [[nodiscard]] const robot::Pin& at_start() const { return at_start_; }
  // The start has found a saved pin that could be read.
  [[nodiscard]] bool was_there() const { return was_there_; }
  void save(const robot::Pin& pin);

 private:
  Restraints& restraints_;
  const robot::Pin configured_;
  robot::Pin at_start_;
  bool was_there_ = false;
};

}  // namespace leash::host
