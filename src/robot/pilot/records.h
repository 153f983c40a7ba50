// The log's records for what the Pilot and the Guard do.
#pragma once

#include <string_view>

#include "guard/signals.h"
#include "log/record.pb.h"
#include "robot/pilot/timed_stop.h"
#include "wire/messages.pb.h"

namespace leash::robot {

void fill(log::Boot& out, std::string_view robot, BootId boot, const guard::Limits& limits,
          guard::TickGrid grid);
void fill(log::Schedule& out, const guard::Schedule& schedule, const wire::Plan& plan,
          std::string_view relay);
void fill(log::TimedStop& out, const TimedStop& stop, guard::TickGrid grid);
void fill(log::Done& out, const wire::Plan& plan);
void fill(log::Brake& out, const guard::Report& report);

}  // namespace leash::robot
