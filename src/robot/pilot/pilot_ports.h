// What a Pilot needs from whatever runs it.
#pragma once

#include "base/time.h"
#include "guard/signals.h"
#include "log/record.pb.h"
#include "wire/messages.pb.h"

namespace leash::robot {

// No call here blocks, or calls back into the Pilot before it returns.
class PilotPorts {
 public:
  virtual ~PilotPorts() = default;

  // Queues an order for the Guard's next tick. False if there is no room; the Pilot tries again.
  virtual bool order(const guard::Order& order) = 0;
  // Starts log::Writer::append. No other batch comes until on_log_done() has answered this one.
  virtual void append(log::Batch batch) = 0;
  // Only for the log's anchors.
  virtual WallTime wall_clock() = 0;
  // The gate has let this plan in. `done`: it says so of the present instruction. False if the
  // robot is about to park for that, so that the plan is not worth scheduling.
  virtual bool plan_admitted(const wire::Plan& /*plan*/, Instant /*captured*/, bool /*done*/) {
    return true;
  }
};

}  // namespace leash::robot
