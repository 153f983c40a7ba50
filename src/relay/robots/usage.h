// The slots that a robot's calls have lately held, in the mean. scheduler/overdrafts.h keeps it.
#pragma once

namespace leash::relay {

struct Usage {
  double slots = 0;
  double overdue = 0;      // Those of them whose calls were long past being of use.
  bool overdrawn = false;  // It gets no turn.
};

}  // namespace leash::relay
