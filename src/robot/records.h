// The log's records for what the Pilot and the Guard do.
#pragma once

#include <string_view>

#include "guard/guard.h"
#include "log/record.pb.h"
#include "wire/messages.pb.h"

namespace leash::robot {

log::Record record_at(Tick tick);
log::Record boot_record(std::string_view robot, BootId boot, const guard::Limits& limits,
                        guard::TickGrid grid);
log::Record schedule_record(Tick tick, const guard::Schedule& schedule, const wire::Plan& plan,
                            std::string_view relay);
log::Record done_record(const wire::Plan& plan);
log::Record brake_record(const guard::Report& report);
log::Record speed_limit_record(Tick tick, std::int32_t um_s);

}  // namespace leash::robot
