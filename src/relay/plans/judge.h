// Whose fault a failed call is: its server's, its model version's, or its robot's. No verdict ends
// the calls that could overturn it: see scheduler/trials.h.
#pragma once

#include <cmath>
#include <string>
#include <string_view>

#include "relay/robots/fleet.h"
#include "relay/servers/pool.h"

namespace leash::relay {

class Judge {
 public:
  struct Result {
    Outcome outcome = Outcome::kFailed;
    std::string_view reason;
    double plan_s = INFINITY;
    bool spent = false;        // The plan was invalid only in that it ended too soon.
    bool lacks_input = false;  // The frame did, so the model never saw it.
  };

  Judge(Fleet& fleet, Pool& pool) : fleet_(fleet), pool_(pool) {}

  // The robot's heartbeats say whether a plan that was in time drove.
  void on_answer(Instant now, ServerLink& server, RobotLink& robot, const Job& job,
                 const Result& result);
  // The server is heard, but has not answered the job while that could be of use.
  void on_overdue(Instant now, ServerLink& server, const Job& job);

 private:
  void spread_news(Instant now, const ServerLink& server, const RobotLink& answered);
  void succeed(Instant now, const ServerLink& server, RobotLink& robot, double plan_s);

  Fleet& fleet_;
  Pool& pool_;
};

}  // namespace leash::relay
