#include "ros/session.h"

#include "guard/limits.h"

namespace leash::ros {

Session::Session(const Settings& settings, std::optional<std::uint16_t> introducer)
    : participant(settings, introducer),
      commands(participant, settings.command,
               settings.stamped ? *kTypeOf<TwistStamped> : geometry_msgs_msg_dds__Twist__desc,
               {.lifespan = guard::kCommandLife}),
      status(participant, settings.task_status, *kTypeOf<String>,
             {.delivery = Delivery::kLatched, .depth = kStatusDepth}),
      list(participant, settings.task_list, *kTypeOf<String>, {.delivery = Delivery::kLatched}),
      answers(participant, settings.answer, *kTypeOf<String>, {.depth = 16}) {}

}  // namespace leash::ros
